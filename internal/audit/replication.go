package audit

import (
	"cmp"
	"io"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// ListMissingProofs returns [Extent.MissingProofs] for a bundle of handovers and proofs that ends at lastHeader.
func ListMissingProofs(handovers []*protocol.Handover, proofs []*protocol.Evidence, lastHeader *protocol.Header) []MissingProof {
	inventory := proofInventory{handovers: handovers, accusedBySet: map[protocol.Hash][]protocol.Bitmap{}}
	for _, proof := range proofs {
		hash := proof.First.MemberSetHash
		inventory.accusedBySet[hash] = append(inventory.accusedBySet[hash], proof.ComputeAccused())
	}
	return inventory.listMissingProofs(lastHeader)
}

// Visitor receives the content of a bundle, with unverified signatures. Either function may be nil.
type Visitor struct {
	// VisitCertificate receives certificates in ascending order. Each header authenticates the one before by a hash.
	VisitCertificate func(*protocol.LeaderCertificate) error
	VisitEvidence    func(*protocol.Evidence) error
}

// ReadBundle passes the records of input to visitor, and stops at the first error.
func (visitor Visitor) ReadBundle(input io.Reader) error {
	records, err := newRecordReader(input)
	for chain := (&auditor{reportBuilder: newReportBuilder(nil, nil)}); err == nil && chain.lastType != recordEnd; {
		var current record
		if current, err = records.readRecord(); err == nil {
			err = visitor.visitRecord(chain, current)
		}
		chain.lastType = current.kind
	}
	return err
}

func (visitor Visitor) visitRecord(chain *auditor, current record) error {
	if err := chain.checkOrder(current.kind); err != nil {
		return err
	}
	switch {
	case current.kind == recordManifest:
		return codec.Decode(current.payload, &chain.report.Manifest)
	case current.kind == recordHistoryProof:
		return chain.checkRecord(current)
	case current.kind == recordCertificate:
		certificate := new(protocol.LeaderCertificate)
		headerHash, err := protocol.DecodeCertificate(current.payload, certificate)
		if err := cmp.Or(err, chain.checkLink(&certificate.Header)); err != nil {
			return err
		}
		chain.previous, chain.previousHash, chain.path = &certificate.Header, headerHash, nil
		if chain.report.LatestBatch = certificate.Header.Batch; visitor.VisitCertificate != nil {
			return visitor.VisitCertificate(certificate)
		}
	case current.kind == recordEvidence && visitor.VisitEvidence != nil:
		proof := new(protocol.Evidence)
		if err := codec.Decode(current.payload, proof); err != nil {
			return err
		}
		return visitor.VisitEvidence(proof)
	}
	return nil
}
