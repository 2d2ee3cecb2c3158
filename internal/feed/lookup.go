package feed

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// maxArchiveReaders limits concurrent archive reads, so that replaying clients
// cannot occupy the disk or an unbounded number of threads.
const maxArchiveReaders = 4

// Archive reads stored certificates. A lookup without a result fails with
// archive.ErrNotFound or archive.ErrIncomplete. It is safe for concurrent use.
type Archive interface {
	audit.History
	ReadCertificate(batch uint64) (*protocol.LeaderCertificate, error)
	// FindByRound returns the first certificate with a round of at least round.
	FindByRound(round uint64) (*protocol.LeaderCertificate, error)
	// FindFrontier returns a frontier of the history tree with at most maxSize batches.
	FindFrontier(maxSize uint64) (protocol.Frontier, error)
}

// Errors of a lookup, which can also fail with [archive.ErrPruned].
var (
	ErrNotCertified     = errors.New("the answer is after the latest batch that the node holds")
	ErrNotFetched       = errors.New("the node has not fetched the batch yet")
	ErrBeforeFirstBatch = errors.New("the instant is before batch 1")
)

// GetOldestBatch returns the lowest batch that the archive retains.
func (f *Feed) GetOldestBatch() uint64 { return f.archive.GetOldestBatch() }

// GetLatestBatch returns the highest batch that the node holds, or 0. Once a
// certificate is published, it does not touch the archive.
func (f *Feed) GetLatestBatch() uint64 { return f.GetSnapshotBatch(f.GetSnapshot()) }

// GetSnapshotBatch returns the latest batch in the state that snapshot describes.
func (f *Feed) GetSnapshotBatch(snapshot *Snapshot) uint64 {
	switch {
	case snapshot.Latest != nil:
		return snapshot.Latest.Header.Batch
	case f.storedHead != nil:
		return f.storedHead.Batch
	}
	return f.archive.GetLatestBatch()
}

// GetLatestRecord returns the record of the highest batch that the node holds.
func (f *Feed) GetLatestRecord() (*Record, error) { return f.GetRecord(max(1, f.GetLatestBatch())) }

// GetRecord returns the record of batch.
func (f *Feed) GetRecord(batch uint64) (*Record, error) {
	if batch > f.GetLatestBatch() {
		return nil, ErrNotCertified
	}
	if r := f.GetRecentRecord(batch); r != nil {
		return r, nil
	}
	return f.readArchive(func() (*protocol.LeaderCertificate, error) { return f.archive.ReadCertificate(batch) })
}

func (f *Feed) readArchive(read func() (*protocol.LeaderCertificate, error)) (*Record, error) {
	f.archiveReaders <- struct{}{}
	defer func() { <-f.archiveReaders }()
	certificate, err := read()
	if err != nil {
		return nil, TranslateArchiveError(err)
	}
	if _, err := f.trust.FindVerifier(certificate.Header.MemberSetHash); err != nil {
		// The node is fetching the handovers that it has lost.
		return nil, ErrNotFetched
	}
	return newRecord(f.trust, certificate), nil
}

// FindByRound returns the record that proves the outcome of round.
func (f *Feed) FindByRound(round uint64) (*Record, error) {
	latest, err := f.GetLatestRecord()
	if err != nil {
		return nil, err
	}
	if round > latest.Header.Round {
		return nil, ErrNotCertified
	}
	if r := f.findLastRecord(func(header *protocol.Header) bool { return header.ParentRound < round && round <= header.Round }); r != nil {
		return r, nil
	}
	return f.readArchive(func() (*protocol.LeaderCertificate, error) { return f.archive.FindByRound(round) })
}

// FindByTime returns the last batch with a time of at most timeUnixMillis, once
// no future batch can change that answer.
func (f *Feed) FindByTime(timeUnixMillis int64) (*Record, error) {
	if r := f.findLastRecord(func(header *protocol.Header) bool { return header.TimeUnixMillis <= timeUnixMillis }); r != nil {
		// The candidate is too early only if the archive holds batches from a gap after it.
		if err := f.confirmLastAt(r, timeUnixMillis); !errors.Is(err, ErrNotFetched) && !errors.Is(err, archive.ErrPruned) {
			return r, err
		}
	}
	r, err := f.readArchive(func() (*protocol.LeaderCertificate, error) { return f.archive.FindByTime(timeUnixMillis) })
	if errors.Is(err, ErrNotFetched) {
		return nil, f.explainMissingTime(timeUnixMillis)
	}
	if err != nil {
		return nil, err
	}
	return r, f.confirmLastAt(r, timeUnixMillis)
}

func (f *Feed) confirmLastAt(candidate *Record, timeUnixMillis int64) error {
	certificate, err := candidate.GetDocument()
	if err != nil {
		return err
	}
	isLast, err := certificate.IsLastAt(timeUnixMillis, func() (*document.Certificate, error) {
		child, err := f.GetRecord(certificate.Batch + 1)
		if err != nil {
			return nil, err
		}
		return child.GetDocument()
	})
	if err == nil && !isLast {
		return ErrNotFetched
	}
	return err
}

func (f *Feed) explainMissingTime(timeUnixMillis int64) error {
	if f.archive.GetOldestBatch() > 1 {
		return ErrNotFetched
	}
	first, err := f.GetRecord(1)
	if err != nil {
		return err
	}
	if first.Header.TimeUnixMillis <= timeUnixMillis {
		return ErrNotFetched
	}
	return fmt.Errorf("%w, which has time %s", ErrBeforeFirstBatch, document.FormatTime(first.Header.TimeUnixMillis))
}

// TranslateArchiveError returns [ErrNotFetched] if err reports a gap in the archive, and otherwise err.
func TranslateArchiveError(err error) error {
	if !errors.Is(err, archive.ErrPruned) && (errors.Is(err, archive.ErrNotFound) || errors.Is(err, archive.ErrIncomplete)) {
		return ErrNotFetched
	}
	return err
}

// FindSeal returns the seal of batch, which is open until a later header records it. It prefers the earliest such header.
func (f *Feed) FindSeal(batch uint64) (*document.Seal, error) {
	if seal := f.findEarlySeal(batch); seal != nil {
		return seal, nil
	}
	r, err := f.getRecordingRecord(batch)
	isOpen := errors.Is(err, ErrNotCertified)
	if isOpen {
		r, err = f.GetRecord(batch)
	}
	if err != nil {
		return nil, err
	}
	certificate, err := r.GetDocument()
	switch {
	case err != nil:
		return nil, err
	case isOpen:
		return document.NewOpenSeal(certificate, r.sealClaim.Load()), nil
	}
	return document.NewFinalSeal(certificate), nil
}

// getRecordingRecord returns the first certificate that has the outcome of batch as its SealDigest.
func (f *Feed) getRecordingRecord(batch uint64) (*Record, error) {
	recordingBatch := f.trust.FindRecordingBatch(batch)
	r, err := f.GetRecord(recordingBatch)
	// A handover that raises the seal lag may have arrived in between. The trust store has it before the feed has a later certificate.
	if f.trust.FindRecordingBatch(batch) != recordingBatch {
		return f.getRecordingRecord(batch)
	}
	return r, err
}

// findEarlySeal passes over an unreadable batch, because the one after it repeats the seal.
func (f *Feed) findEarlySeal(batch uint64) *document.Seal {
	if f.trust.GetLatestVerifier().MemberSet.Parameters.CountEarlySeals() == 0 {
		return nil
	}
	for number, recordingBatch := batch+1, f.trust.FindRecordingBatch(batch); number < recordingBatch; number++ {
		r, err := f.GetRecord(number)
		if err != nil || r.Header.FindEarlySeal(batch) == nil {
			continue
		}
		if certificate, err := r.GetDocument(); err == nil {
			return document.NewEarlySeal(certificate, batch)
		}
	}
	return nil
}

// FindFrontier returns maxBatch, or the latest batch before it whose frontier the archive has, with that frontier.
func (f *Feed) FindFrontier(maxBatch uint64) (*document.Frontier, error) {
	maxBatch = min(maxBatch, f.GetLatestBatch())
	if maxBatch == 0 {
		return nil, ErrNotFetched
	}
	var frontier protocol.Frontier
	record, err := f.readArchive(func() (_ *protocol.LeaderCertificate, err error) {
		if frontier, err = f.archive.FindFrontier(maxBatch - 1); err != nil {
			return nil, err
		}
		return f.archive.ReadCertificate(frontier.GetSize() + 1)
	})
	if err != nil {
		return nil, err
	}
	certificate, err := record.GetDocument()
	return &document.Frontier{Certificate: certificate, Encoded: codec.Encode(&frontier)}, err
}
