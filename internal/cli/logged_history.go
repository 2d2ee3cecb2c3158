//go:build cgo && unix

package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/overflowlog"
	"laketon.example/laketon/internal/wire"
)

// addLoggedCertificates adds to history the certificates for request that only the overflow log or the vote log in dataDirectory holds.
func addLoggedCertificates(history *archive.Archive, dataDirectory string, overflow overflowlog.Records, request document.ExportRequest) error {
	lastBatch, logged := findLastRequestedBatch(history, request), slices.Clone(overflow.Certificates)
	if lastBatch == 0 && request.InstantUnixMillis == nil && overflow.HasDamagedTail {
		return fmt.Errorf("%w: %s in %s ends with a damaged or torn record, so the latest batch is unknown", archive.ErrNotFound, overflowlog.FileName, dataDirectory)
	}
	// A request within the archive does not depend on the vote log.
	if lastBatch == 0 || lastBatch > history.GetLatestBatch() || len(logged) > 0 {
		voted, err := readVoteLogCertificates(filepath.Join(dataDirectory, signer.LogFileName), history.GetNetworkID())
		if err != nil {
			return err
		}
		logged = append(logged, voted...)
	}
	slices.SortStableFunc(logged, func(a, b *protocol.LeaderCertificate) int { return cmp.Compare(a.Header.Batch, b.Header.Batch) })
	for index, certificate := range logged {
		// A gap after the requested batches must not fail the export.
		if lastBatch != 0 && certificate.Header.Batch > max(lastBatch, history.GetLatestBatch())+1 {
			break
		}
		if err := history.AddUnwritten(logged[index:index+1], false); err != nil {
			return err
		}
	}
	return nil
}

// findLastRequestedBatch returns 0 if request has no upper bound, or an instant that history cannot resolve by itself.
func findLastRequestedBatch(history *archive.Archive, request document.ExportRequest) uint64 {
	if request.InstantUnixMillis != nil && request.CheckpointBatch == 0 {
		if found, err := history.FindByTime(*request.InstantUnixMillis); err == nil && found.Header.Batch < history.GetLatestBatch() {
			return found.Header.Batch
		}
	}
	return max(request.ToBatch, request.CheckpointBatch)
}

func readVoteLogCertificates(logPath string, networkID protocol.Hash) (certificates []*protocol.LeaderCertificate, err error) {
	attachments, err := signer.ReadAttachments(logPath, networkID)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", logPath, err)
	}
	for _, attachment := range attachments {
		var chain wire.Chain
		if err := codec.Decode(attachment, &chain); err != nil {
			return nil, fmt.Errorf("decode the certificates in %s: %w", logPath, err)
		}
		for _, commit := range chain.Commits {
			certificates = append(certificates, &commit)
		}
	}
	return certificates, nil
}
