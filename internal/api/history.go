package api

import (
	"errors"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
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
}

// Errors of a history lookup.
var (
	errNotCertified = errors.New("the answer is after the latest batch that the node holds")
	errNotFetched   = errors.New("the node has not fetched the batch yet")
)

// history joins the recent certificates in memory with the archive, which lags
// behind them and may have gaps.
type history struct {
	trust   *protocol.TrustStore
	feed    *feed
	archive Archive
	readers chan struct{}
}

func newHistory(trust *protocol.TrustStore, feed *feed, archive Archive) *history {
	return &history{trust: trust, feed: feed, archive: archive, readers: make(chan struct{}, maxArchiveReaders)}
}

// getLatestBatch returns the highest batch that the node holds, or 0. Once a
// certificate is published, it does not touch the archive.
func (h *history) getLatestBatch() uint64 {
	if latest := h.feed.getSnapshot().latest; latest != nil {
		return latest.header.Batch
	}
	return h.archive.GetLatestBatch()
}

func (h *history) getLatest() (*record, error) { return h.getBatch(max(1, h.getLatestBatch())) }

func (h *history) getBatch(batch uint64) (*record, error) {
	if batch > h.getLatestBatch() {
		return nil, errNotCertified
	}
	if r := h.feed.getRecord(batch); r != nil {
		return r, nil
	}
	return h.readArchive(func() (*protocol.LeaderCertificate, error) { return h.archive.ReadCertificate(batch) })
}

func (h *history) readArchive(read func() (*protocol.LeaderCertificate, error)) (*record, error) {
	h.readers <- struct{}{}
	defer func() { <-h.readers }()
	certificate, err := read()
	if err != nil {
		return nil, translateArchiveError(err)
	}
	return newRecord(h.trust, certificate), nil
}

// findByRound returns the record that proves the outcome of round.
func (h *history) findByRound(round uint64) (*record, error) {
	latest, err := h.getLatest()
	if err != nil {
		return nil, err
	}
	if round > latest.header.Round {
		return nil, errNotCertified
	}
	if r := h.feed.findLastRecord(func(header *protocol.Header) bool { return header.ParentRound < round && round <= header.Round }); r != nil {
		return r, nil
	}
	return h.readArchive(func() (*protocol.LeaderCertificate, error) { return h.archive.FindByRound(round) })
}

// findByTime returns the last batch with a time of at most timeUnixMillis, once
// no future batch can change that answer.
func (h *history) findByTime(timeUnixMillis int64) (*record, error) {
	if r := h.feed.findLastRecord(func(header *protocol.Header) bool { return header.TimeUnixMillis <= timeUnixMillis }); r != nil {
		// The candidate is too early only if the archive holds batches from a gap after it.
		if err := h.confirmLastAt(r, timeUnixMillis); !errors.Is(err, errNotFetched) {
			return r, err
		}
	}
	r, err := h.readArchive(func() (*protocol.LeaderCertificate, error) { return h.archive.FindByTime(timeUnixMillis) })
	if errors.Is(err, errNotFetched) {
		return nil, h.explainMissingTime(timeUnixMillis)
	}
	if err != nil {
		return nil, err
	}
	return r, h.confirmLastAt(r, timeUnixMillis)
}

func (h *history) confirmLastAt(candidate *record, timeUnixMillis int64) error {
	certificate, err := candidate.getDocument()
	if err != nil {
		return err
	}
	isLast, err := certificate.IsLastAt(timeUnixMillis, func() (*document.Certificate, error) {
		child, err := h.getBatch(certificate.Batch + 1)
		if err != nil {
			return nil, err
		}
		return child.getDocument()
	})
	if err == nil && !isLast {
		return errNotFetched
	}
	return err
}

func (h *history) explainMissingTime(timeUnixMillis int64) error {
	if h.archive.GetOldestBatch() > 1 {
		return errNotFetched
	}
	first, err := h.getBatch(1)
	if err != nil {
		return err
	}
	if first.header.TimeUnixMillis <= timeUnixMillis {
		return errNotFetched
	}
	return newProblem(document.ProblemBatchNotFound, "at=%s is before batch 1, which has time %s",
		document.FormatTime(timeUnixMillis), document.FormatTime(first.header.TimeUnixMillis))
}
