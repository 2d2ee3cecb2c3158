package observer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/wire"
)

// A node continues after its archive only with the frontier of the history tree before its latest batches.
// If earlier batches are pruned or lost, the history proof in a source's bundle supplies that.

// findRestartHeader returns the first of the last maxCount consecutive stored headers up to maxBatch, or nil. A node's start applies wire.MaxChainCommitCount.
func (s *store) findRestartHeader(maxBatch uint64, maxCount int) *protocol.Header {
	if run, _ := s.archive.ReadLatestRun(maxBatch, maxCount); len(run) > 0 {
		return &run[0].Header
	}
	return nil
}

// lacksFrontier has bounded work, so it can miss a gap while the history file is recomputed.
func (s *store) lacksFrontier() bool {
	header := s.findRestartHeader(archive.MaxBatch, wire.MaxChainCommitCount)
	if header == nil {
		return false
	}
	_, err := s.archive.ReadFrontier(header.Batch - 1)
	return errors.Is(err, archive.ErrIncomplete)
}

// checkOpenBatches fails if the archive lacks one of the last SealLag batches, whose seals the next headers record.
func (s *store) checkOpenBatches() error {
	latestBatch, sealLag := s.getLatestBatch(), uint64(s.getParameters().SealLag)
	if s.archive.CheckRange(max(s.archive.GetOldestBatch(), latestBatch-min(latestBatch, sealLag)+1), latestBatch) != nil {
		return fmt.Errorf("%w: one of the last seal_lag=%d batches up to latestBatch=%d is missing, so a node cannot continue from this archive alone", ErrIncomplete, sealLag, latestBatch)
	}
	return nil
}

// fetchFrontier stores the frontier before the batchCount batches up to lastBatch, which the history root of a stored header authenticates.
func (s *source) fetchFrontier(ctx context.Context, lastBatch uint64, batchCount int) error {
	request, exists := audit.BuildFrontierRequest(min(lastBatch, s.latestBatch.Load()))
	if !exists {
		return nil
	}
	header := s.store.findRestartHeader(request.CheckpointBatch, batchCount)
	if header == nil || header.Batch+uint64(batchCount) <= request.CheckpointBatch {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, proofFetchTimeout)
	defer cancel()
	var frontier protocol.Frontier
	err := client.DownloadBundle(ctx, s.client.HTTPClient.Transport, s.nodeURL, request, func(input io.Reader) (err error) {
		frontier, err = audit.ReadFrontier(input, header.Batch)
		return err
	})
	switch {
	case hasProblemType(err, document.ProblemCatchingUp, document.ProblemBatchPruned):
		return nil
	case err != nil:
		return err
	case frontier.GetSize() != header.Batch-1 || frontier.ComputeRoot() != header.HistoryRoot:
		return fmt.Errorf("%w: the history proof does not match the history root of batch %d", client.ErrInvalidAnswer, header.Batch)
	}
	return s.store.archive.PutFrontier(frontier)
}

// runFrontierRepairs asks the sources in turn while the frontier is missing, until ctx ends.
func runFrontierRepairs(ctx context.Context, sources []*source) {
	for delay := maxRetryDelay; channels.WaitForDelay(ctx, delay); delay = min(2*delay, maxProofRetryDelay) {
		importFrontier(ctx, sources)
	}
}

func importFrontier(ctx context.Context, sources []*source) {
	for _, s := range sources {
		if s.store.lacksFrontier() {
			s.reportError(ctx, s.fetchFrontier(ctx, archive.MaxBatch, wire.MaxChainCommitCount))
		}
		// A source refuses a bundle with a gap.
		firstRunEnd, lastRunEnd := s.store.archive.FindCompleteRuns(audit.FrontierRequestDistance + 1)
		if lastRunEnd < s.store.getLatestBatch() && s.store.lacksFrontier() {
			s.reportError(ctx, s.fetchFrontier(ctx, lastRunEnd, 1))
		}
		// History proofs of retained batches need the frontier at the start of retention, which has the same cached nodes as this one.
		if oldest := s.store.archive.FindHeaderWithoutFrontier(); oldest != nil {
			s.reportError(ctx, s.fetchFrontier(ctx, max(firstRunEnd, oldest.Batch+audit.FrontierRequestDistance), audit.FrontierBatchCount))
		}
	}
}
