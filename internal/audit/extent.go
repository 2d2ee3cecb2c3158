package audit

import (
	"cmp"
	"fmt"
	"io"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// extentReader applies those checks of an audit that need no genesis.
type extentReader struct {
	// chain has no trust store.
	chain     *auditor
	inventory proofInventory
	// runStart is the first of the last consecutive batches.
	runStart uint64

	// These describe the member set of the last header. For the genesis set, setHash and epochLength are zero until records show them.
	setNumber   int
	setHash     protocol.Hash
	epochLength uint64
}

// ReadExtent reads input to its end and checks that it is a complete bundle: its records are intact, its headers
// are linked and cover the manifest, and its handovers lead to their member sets. It needs no genesis and verifies no signature.
func ReadExtent(input io.Reader) (*Extent, error) {
	records, err := newRecordReader(input)
	if err != nil {
		return nil, err
	}
	chain := &auditor{reportBuilder: newReportBuilder(nil, nil)}
	reader := &extentReader{chain: chain, inventory: proofInventory{accusedBySet: map[protocol.Hash][]protocol.Bitmap{}}}
	for chain.lastType != recordEnd {
		current, err := records.readRecord()
		if err == nil {
			err = markInvalid(reader.addRecord(current))
		}
		if err != nil {
			return nil, fmt.Errorf("record %d at byte %d: %w", current.index, current.offset, err)
		}
		chain.lastType = current.kind
	}
	return &Extent{
		Manifest: chain.report.Manifest, FirstCheckpointBatch: max(chain.report.LastBatch, reader.runStart), LastCheckpointBatch: chain.report.LatestBatch,
		ByteCount: records.next.offset, MissingProofs: reader.inventory.listMissingProofs(chain.previous),
	}, nil
}

func (reader *extentReader) addRecord(current record) error {
	if err := reader.chain.checkOrder(current.kind); err != nil {
		return err
	}
	switch current.kind {
	case recordManifest:
		return codec.Decode(current.payload, &reader.chain.report.Manifest)
	case recordHandover:
		return reader.addHandover(current)
	case recordCertificate:
		return reader.addCertificate(current.payload)
	case recordHistoryProof:
		return reader.chain.checkRecord(current)
	case recordEvidence:
		return reader.inventory.addEvidence(current.payload)
	default:
		return reader.checkEvidenceSets()
	}
}

// checkEvidenceSets requires the member set of each evidence record to be one of the bundle.
func (reader *extentReader) checkEvidenceSets() error {
	isBundleSet := indexSetHashes(reader.inventory.handovers)
	isBundleSet[reader.setHash] = true
	for setHash := range reader.inventory.accusedBySet {
		if !isBundleSet[setHash] {
			return fmt.Errorf("no handover leads to memberSetHash=%s of an evidence record", setHash)
		}
	}
	return nil
}

func (reader *extentReader) addHandover(current record) error {
	if err := reader.inventory.addHandover(current.payload); err != nil {
		return err
	}
	handover := reader.inventory.handovers[current.index-1]
	reader.setHash = cmp.Or(reader.setHash, handover.Certificate.Header.MemberSetHash)
	return checkHandoverNumber(handover, current.index)
}

func (reader *extentReader) addCertificate(payload []byte) error {
	chain, certificate := reader.chain, new(protocol.LeaderCertificate)
	headerHash, err := protocol.DecodeCertificate(payload, certificate)
	if err != nil {
		return err
	}
	header := &certificate.Header
	if err := cmp.Or(chain.checkLink(header), reader.checkMemberSet(header)); err != nil {
		return err
	}
	if chain.path != nil {
		reader.runStart = header.Batch
	}
	chain.previous, chain.previousHash, chain.path, chain.report.LatestBatch = header, headerHash, nil, header.Batch
	return nil
}

// checkMemberSet requires the handovers up to the member set of header, and that of header itself if it is a reported one.
func (reader *extentReader) checkMemberSet(header *protocol.Header) error {
	handovers := reader.inventory.handovers
	for ; reader.setNumber < len(handovers) && handovers[reader.setNumber].Certificate.Header.Batch < header.Batch; reader.setNumber++ {
		handover := handovers[reader.setNumber]
		reader.setHash, reader.epochLength = handover.Certificate.Header.NextMemberSetHash, uint64(handover.Update.Parameters.EpochLength)
	}
	if reader.setHash = cmp.Or(reader.setHash, header.MemberSetHash); header.MemberSetHash != reader.setHash {
		return fmt.Errorf("no handover leads to the member set of batch %d: the source lacks those after member set %d", header.Batch, reader.setNumber)
	}
	if parent := reader.chain.previous; reader.epochLength == 0 && parent != nil && parent.Batch+1 == header.EpochStart {
		reader.epochLength = header.EpochStart - parent.EpochStart
	}
	isHandover := header.Batch+1 == header.EpochStart+reader.epochLength && header.NextMemberSetHash != header.MemberSetHash
	if isHandover && reader.setNumber == len(handovers) && reader.chain.report.containsBatch(header.Batch) {
		return newMissingHandoverError(header.Batch)
	}
	return nil
}
