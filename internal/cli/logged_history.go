//go:build cgo && unix

package cli

import (
	"fmt"
	"maps"
	"slices"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// loggedHistory adds the certificates that an archive lacks from a vote log and an overflow log, which stay writable on a full disk.
type loggedHistory struct {
	audit.History
	latestBatch    uint64
	encodedByBatch map[uint64][]byte
}

func loadLoggedHistory(stored audit.History, logPath string, overflow []*protocol.LeaderCertificate) (*loggedHistory, error) {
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
			history.addCertificate(&commit)
		}
	}
	for _, certificate := range overflow {
		history.addCertificate(certificate)
	}
	return history, nil
}

func (history *loggedHistory) addCertificate(certificate *protocol.LeaderCertificate) {
	if history.History.CheckRange(certificate.Header.Batch, certificate.Header.Batch) == nil {
		return
	}
	history.encodedByBatch[certificate.Header.Batch], history.latestBatch = codec.Encode(certificate), max(history.latestBatch, certificate.Header.Batch)
}

// truncateAfter keeps, beyond the archive, only the consecutive batches that can record the seal of lastBatch, because the logs have no history tree and may have a gap.
func (history *loggedHistory) truncateAfter(lastBatch uint64) {
	endBatch := max(min(lastBatch, history.latestBatch), history.History.GetLatestBatch())
	for endBatch < lastBatch+protocol.MaxSealLag && history.encodedByBatch[endBatch+1] != nil {
		endBatch++
	}
	history.latestBatch = endBatch
}

func (history *loggedHistory) GetLatestBatch() uint64 { return history.latestBatch }

// splitRange passes the batches from to to, in ascending order, to visitLogged if a log holds them and otherwise to visitArchived.
func (history *loggedHistory) splitRange(from, to uint64, visitArchived func(from, to uint64) error, visitLogged func(encoded []byte) error) error {
	for _, batch := range slices.Sorted(maps.Keys(history.encodedByBatch)) {
		if batch < from || batch > to {
			continue
		}
		if err := visitArchived(from, batch-1); err != nil {
			return err
		}
		if err := visitLogged(history.encodedByBatch[batch]); err != nil {
			return err
		}
		from = batch + 1
	}
	return visitArchived(from, to)
}

func (history *loggedHistory) CheckRange(from, to uint64) error {
	return history.splitRange(from, to, history.History.CheckRange, func([]byte) error { return nil })
}

func (history *loggedHistory) ReadRange(from, to uint64, visit func(encoded []byte) error) error {
	return history.splitRange(from, to, func(from, to uint64) error { return history.History.ReadRange(from, to, visit) }, visit)
}
