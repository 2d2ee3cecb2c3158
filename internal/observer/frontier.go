package observer

import (
	"context"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// A node continues after its archive only with the frontier of the history tree before its latest batch.
// If earlier batches are pruned or lost, a source supplies that.

// lacksFrontier has bounded work, so it can miss a gap while the history file is recomputed.
func (s *store) lacksFrontier() bool {
	_, err := s.archive.ReadFrontier(max(1, s.archive.GetLatestBatch()) - 1)
	return errors.Is(err, archive.ErrIncomplete)
}

// fetchFrontier stores the source's frontier before maxBatch or an earlier batch, if a stored header authenticates it.
func (s *source) fetchFrontier(ctx context.Context, maxBatch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, maxFetchDuration)
	defer cancel()
	frontier, err := s.client.GetFrontier(ctx, maxBatch)
	if hasProblemType(err, document.ProblemCatchingUp, document.ProblemBatchPruned) {
		return nil
	} else if err != nil {
		return err
	}
	// The signatures of a retired member set prove nothing by themselves.
	stored, err := s.store.archive.ReadUnverified(frontier.Certificate.Batch)
	if errors.Is(err, archive.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if actual, expected := frontier.Certificate.HeaderHash, stored.Header.ComputeHash(); actual != expected {
		return fmt.Errorf("%w: the frontier's batch %d has headerHash=%s, expected %s", client.ErrInvalidAnswer, stored.Header.Batch, actual, expected)
	}
	return s.store.archive.PutFrontier(frontier.GetDecoded())
}

// runFrontierRepairs asks the sources in turn while the frontier is missing, until ctx ends.
func runFrontierRepairs(ctx context.Context, sources []*source) {
	for delay := maxRetryDelay; channels.WaitForDelay(ctx, delay); delay = backoff.DoubleDelay(delay, 0, maxProofRetryDelay) {
		importFrontier(ctx, sources)
	}
}

func importFrontier(ctx context.Context, sources []*source) {
	for _, s := range sources {
		if s.store.lacksFrontier() {
			s.reportError(ctx, s.fetchFrontier(ctx, s.store.archive.GetLatestBatch()))
		}
		// History proofs of retained batches need the frontier at the start of retention.
		if oldest := s.store.archive.FindHeaderWithoutFrontier(); oldest != nil {
			s.reportError(ctx, s.fetchFrontier(ctx, oldest.Batch))
		}
	}
}
