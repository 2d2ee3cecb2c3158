package feed

import (
	"errors"
	"fmt"
	"slices"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// GetExportHistory returns the history up to the batch that is now the latest.
func (f *Feed) GetExportHistory() audit.History {
	return exportHistory{f.archive, f, f.GetLatestBatch()}
}

// exportHistory adds the certificates that are still only in memory to the archive.
type exportHistory struct {
	Archive
	feed        *Feed
	latestBatch uint64
}

func (h exportHistory) GetLatestBatch() uint64 { return h.latestBatch }

// findRecent returns the certificates in memory that end the range, and the batch before them.
func (h exportHistory) findRecent(from, to uint64) (lastArchived uint64, recent []*protocol.LeaderCertificate) {
	for ; to >= from; to-- {
		r := h.feed.GetRecentRecord(to)
		if r == nil {
			break
		}
		recent = append(recent, r.Certificate)
	}
	slices.Reverse(recent)
	return to, recent
}

func (h exportHistory) CheckRange(from, to uint64) error {
	lastArchived, _ := h.findRecent(from, to)
	return h.Archive.CheckRange(from, lastArchived)
}

func (h exportHistory) ReadRange(from, to uint64, visit func(encoded []byte) error) error {
	lastArchived, recent := h.findRecent(from, to)
	err := h.Archive.ReadRange(from, lastArchived, visit)
	for index := 0; err == nil && index < len(recent); index++ {
		err = visit(codec.Encode(recent[index]))
	}
	return err
}

func (h exportHistory) FindByTime(timeUnixMillis int64) (*protocol.LeaderCertificate, error) {
	r, err := h.feed.FindByTime(timeUnixMillis)
	if errors.Is(err, ErrNotCertified) {
		return nil, fmt.Errorf("%w: %w", audit.ErrInvalidRange, err)
	} else if err != nil {
		return nil, err
	}
	return r.Certificate, nil
}
