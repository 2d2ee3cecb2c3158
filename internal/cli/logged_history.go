//go:build cgo && unix

package cli

import (
	"fmt"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/replica/archive"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// loggedHistory extends an archive by the later certificates in a vote log, which stays writable on a full disk.
type loggedHistory struct {
	audit.History
	latestBatch    uint64
	encodedByBatch map[uint64][]byte
}

func loadLoggedHistory(stored audit.History, logPath string) (*loggedHistory, error) {
	attachments, err := signer.ReadAttachments(logPath, stored.GetNetworkID())
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", logPath, err)
	}
	history := &loggedHistory{stored, stored.GetLatestBatch(), map[uint64][]byte{}}
	for _, attachment := range attachments {
		var chain wire.Chain
		if err := codec.Decode(attachment, &chain); err != nil {
			return nil, fmt.Errorf("decode the certificates in %s: %w", logPath, err)
		}
		for _, commit := range chain.Commits {
			history.encodedByBatch[commit.Header.Batch], history.latestBatch = codec.Encode(&commit), max(history.latestBatch, commit.Header.Batch)
		}
	}
	return history, nil
}

func (history *loggedHistory) GetLatestBatch() uint64 { return history.latestBatch }

// CheckRange leaves a gap in the vote log to ReadRange.
func (history *loggedHistory) CheckRange(from, to uint64) error {
	return history.History.CheckRange(from, min(to, history.History.GetLatestBatch()))
}

func (history *loggedHistory) ReadRange(from, to uint64, visit func(encoded []byte) error) error {
	lastArchived := history.History.GetLatestBatch()
	err := history.History.ReadRange(from, min(to, lastArchived), visit)
	for batch := max(from, lastArchived+1); batch <= to && err == nil; batch++ {
		if history.encodedByBatch[batch] == nil {
			return fmt.Errorf("batch %d: %w", batch, archive.ErrNotFound)
		}
		err = visit(history.encodedByBatch[batch])
	}
	return err
}
