package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// recentBatchCount is the number of latest certificates that a bundle ends with,
// so that a checkpoint obtained shortly before the export is among them.
const recentBatchCount = 32

// ErrInvalidRange reports a request for batches that the history does not have yet.
var ErrInvalidRange = errors.New("invalid range")

// History reads certificates, with the methods and errors of [archive.Archive].
type History interface {
	GetNetworkID() protocol.Hash
	GetOldestBatch() uint64
	GetLatestBatch() uint64
	CheckRange(from, to uint64) error
	ReadRange(from, to uint64, visit func(encoded []byte) error) error
	FindByTime(timeUnixMillis int64) (*protocol.LeaderCertificate, error)
	BuildHistoryPath(ctx context.Context, batch, treeSize uint64) (protocol.Path, error)
}

// Source holds what a node knows. Handovers is complete and in order.
type Source struct {
	History   History
	Handovers []*protocol.Handover
	Evidence  []*protocol.Evidence
	// GenesisSetHash is the hash of member set 0, or zero if it is unknown. It is used only without Handovers.
	GenesisSetHash protocol.Hash
	// Parameters are those of the latest member set, or zero if they are unknown.
	Parameters protocol.Parameters
	// tail is the consecutive certificates that end a joined bundle, from its last reported batch on. An export that reports on that batch keeps them.
	tail batchRange
}

// batchRange is the batches from first to last, inclusive.
type batchRange struct{ first, last uint64 }

// Export is a bundle whose batches are all present in its source.
type Export struct {
	source   Source
	manifest Manifest
	reported batchRange
	// recent is linked to reported by path. It is unused if path is nil.
	recent batchRange
	path   *protocol.Path
	// extension, if not nil, follows the other certificates.
	extension *extension
}

// extension is a history proof and the certificates after it, up to lastBatch, copied from another bundle.
type extension struct {
	records []record
	// runStart is the first of the consecutive batches that end with lastBatch.
	runStart, lastBatch uint64
}

// PrepareExport resolves request against source. It reads only a few certificates, unless the history tree must be recomputed.
func PrepareExport(ctx context.Context, source Source, request document.ExportRequest) (*Export, error) {
	history := source.History
	latest := history.GetLatestBatch()
	manifest := Manifest{
		NetworkID:         history.GetNetworkID(),
		FirstBatch:        cmp.Or(request.FromBatch, history.GetOldestBatch()),
		LastBatch:         cmp.Or(request.ToBatch, request.CheckpointBatch, latest),
		InstantUnixMillis: request.InstantUnixMillis,
	}
	if instant := request.InstantUnixMillis; instant != nil {
		certificate, err := history.FindByTime(*instant)
		if errors.Is(err, archive.ErrNotFound) && !errors.Is(err, archive.ErrPruned) {
			return nil, fmt.Errorf("%w: at=%s is before batch 1", ErrInvalidRange, document.FormatTime(*instant))
		} else if err != nil {
			return nil, fmt.Errorf("find the batch at %s: %w", document.FormatTime(*instant), err)
		}
		if certificate.Header.Batch >= latest && certificate.Header.TimeUnixMillis < *instant {
			return nil, fmt.Errorf("%w: at=%s, expected at most %s, the time of the latest batch",
				ErrInvalidRange, document.FormatTime(*instant), document.FormatTime(certificate.Header.TimeUnixMillis))
		}
		manifest.FirstBatch, manifest.LastBatch = certificate.Header.Batch, certificate.Header.Batch
	}
	checkpointBatch := cmp.Or(request.CheckpointBatch, latest)
	// A batch before the retained ones is either pruned, which CheckRange reports, or stored until the next checkpoint.
	if request.FromBatch == 0 && manifest.LastBatch > 0 {
		manifest.FirstBatch = min(manifest.FirstBatch, manifest.LastBatch)
	}
	if !slices.IsSorted([]uint64{1, manifest.FirstBatch, manifest.LastBatch, checkpointBatch, latest}) {
		return nil, fmt.Errorf("%w: from=%d to=%d checkpoint_batch=%d, expected them in ascending order from 1 to %d, the latest batch",
			ErrInvalidRange, manifest.FirstBatch, manifest.LastBatch, checkpointBatch, latest)
	}
	export := &Export{source: source, manifest: manifest, reported: batchRange{manifest.FirstBatch, min(latest, manifest.LastBatch+protocol.MaxSealLag)}}
	if manifest.LastBatch >= source.tail.first {
		export.reported.last = max(export.reported.last, min(source.tail.last, checkpointBatch))
	}
	// linkCheckpoint would report a pruned batch as a gap, which the caller expects to be repaired.
	if err := history.CheckRange(export.reported.first, export.reported.last); errors.Is(err, archive.ErrPruned) {
		return nil, err
	}
	export.includeEntryProofs(checkpointBatch)
	if err := export.linkCheckpoint(ctx, checkpointBatch, request.CheckpointBatch != 0); err != nil {
		return nil, err
	}
	return export, cmp.Or(history.CheckRange(export.reported.first, export.reported.last), export.checkFirstMemberSet())
}

// MaxSearchedBatchCount is the longest run of void batches that a bundle includes for the proofs of entries.
// The bundle of one batch thus stays below the 1 MiB that the status page reads.
const MaxSearchedBatchCount = 1200

// includeEntryProofs extends the bundle, at most to checkpointBatch, by the certificates that prove the entries of the requested batches.
// A proof ends at the first sealed batch whose descriptor has the state after the entry, which follows any number of void ones.
func (export *Export) includeEntryProofs(checkpointBatch uint64) {
	parameters, reported := export.source.Parameters, &export.reported
	firstBatch := export.manifest.LastBatch + entry.ComputeStateLag(parameters) + uint64(parameters.SealLag)
	if !parameters.HasGateway() || firstBatch > checkpointBatch {
		return
	}
	// Any error only ends the search, also that of a gap.
	_ = export.source.History.ReadRange(firstBatch, min(checkpointBatch, firstBatch+MaxSearchedBatchCount), func(encoded []byte) error {
		certificate := new(protocol.LeaderCertificate)
		if err := codec.Decode(encoded, certificate); err != nil || certificate.Header.SealDigest == nil {
			return err
		} else if export.source.History.CheckRange(reported.first, certificate.Header.Batch) == nil {
			reported.last = max(reported.last, certificate.Header.Batch)
		}
		return io.EOF
	})
}

// checkFirstMemberSet detects a source that has lost all its handovers, which [ReadExtent] cannot tell from one of the genesis set.
func (export *Export) checkFirstMemberSet() error {
	if len(export.source.Handovers) > 0 {
		return nil
	}
	history, isSetHash := export.source.History, map[protocol.Hash]bool{}
	if genesisSetHash := export.source.GenesisSetHash; !genesisSetHash.IsZero() {
		isSetHash[genesisSetHash] = true
	}
	for _, batch := range []uint64{history.GetOldestBatch(), export.reported.first} {
		// An unreadable batch shows no change of the member set.
		_ = history.ReadRange(batch, batch, func(encoded []byte) error {
			if certificate := new(protocol.LeaderCertificate); codec.Decode(encoded, certificate) == nil {
				isSetHash[certificate.Header.MemberSetHash] = true
			}
			return nil
		})
	}
	if len(isSetHash) > 1 {
		return fmt.Errorf("%w: the source lacks the handovers before batch %d; export from another node", archive.ErrIncomplete, export.reported.first)
	}
	return nil
}

// linkCheckpoint extends the bundle to checkpointBatch. Unless isRequired is
// set, a history with gaps gives a bundle without that extension.
func (export *Export) linkCheckpoint(ctx context.Context, checkpointBatch uint64, isRequired bool) error {
	history, reported := export.source.History, &export.reported
	if checkpointBatch <= reported.last+recentBatchCount {
		if isRequired || history.CheckRange(reported.last, checkpointBatch) == nil {
			reported.last = max(reported.last, checkpointBatch)
		}
		return nil
	}
	export.recent = batchRange{checkpointBatch - recentBatchCount + 1, checkpointBatch}
	path, err := history.BuildHistoryPath(ctx, reported.last, export.recent.first-1)
	if err = cmp.Or(err, history.CheckRange(export.recent.first, export.recent.last)); err == nil {
		export.path = &path
	} else if isRequired || !errors.Is(err, archive.ErrIncomplete) {
		return err
	}
	return nil
}

// WriteBundle streams the bundle to output. After an error, the output has no end record.
func (export *Export) WriteBundle(output io.Writer) error {
	writer, source := newRecordWriter(output), export.source
	writeValue := func(kind recordType, value codec.Value) {
		_ = writer.writeRecord(kind, codec.Encode(value)) // Flush returns the error.
	}
	finalBatch := export.reported.last
	if export.path != nil {
		finalBatch = export.recent.last
	}
	if export.extension != nil {
		finalBatch = export.extension.lastBatch
	}
	writeValue(recordManifest, &export.manifest)
	handovers := slices.DeleteFunc(slices.Clone(source.Handovers), func(handover *protocol.Handover) bool { return handover.Certificate.Header.Batch > finalBatch })
	for _, handover := range handovers {
		writeValue(recordHandover, handover)
	}
	isBundleSet := indexSetHashes(handovers)
	writeCertificates := func(batches batchRange) error {
		return source.History.ReadRange(batches.first, batches.last, func(encoded []byte) error {
			// Without handovers, only a header names the bundle's member set. The reader refuses a malformed one.
			if len(isBundleSet) == 0 {
				if certificate := new(protocol.LeaderCertificate); codec.Decode(encoded, certificate) == nil {
					isBundleSet[certificate.Header.MemberSetHash] = true
				}
			}
			return writer.writeRecord(recordCertificate, encoded)
		})
	}
	err := writeCertificates(export.reported)
	if err == nil && export.path != nil {
		writeValue(recordHistoryProof, export.path)
		err = writeCertificates(export.recent)
	}
	if err != nil {
		return err
	}
	for _, copied := range cmp.Or(export.extension, new(extension)).records {
		_ = writer.writeRecord(copied.kind, copied.payload) // Flush returns the error.
	}
	for _, evidence := range source.Evidence {
		if isBundleSet[evidence.First.MemberSetHash] {
			writeValue(recordEvidence, evidence)
		}
	}
	return cmp.Or(writer.writeRecord(recordEnd, nil), writer.buffer.Flush())
}

// indexSetHashes returns the hashes of the member sets that handovers retire or name.
func indexSetHashes(handovers []*protocol.Handover) map[protocol.Hash]bool {
	isSetHash := map[protocol.Hash]bool{}
	for _, handover := range handovers {
		header := &handover.Certificate.Header
		isSetHash[header.MemberSetHash], isSetHash[header.NextMemberSetHash] = true, true
	}
	return isSetHash
}
