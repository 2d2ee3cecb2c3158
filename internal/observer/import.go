package observer

import (
	"context"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol/document"
)

// maxEmptyPassCount consecutive passes over the sources without a new batch end an import.
const maxEmptyPassCount = 3

// Errors of [ImportHistory].
var (
	ErrFork       = errors.New("two valid certificates contradict each other")
	ErrIncomplete = errors.New("no source supplied some batches")
)

// ImportResult describes the archive after an import.
type ImportResult struct {
	LatestBatch       uint64 `json:"latest_batch"`
	MissingBatchCount uint64 `json:"missing_batch_count"`
	ProofCount        int    `json:"proof_count"`
}

// ImportHistory verifies and stores the certificates, handovers and proofs that a stopped
// member's data directory lacks. It keeps what it has stored even if it fails.
func ImportHistory(ctx context.Context, config Config) (result ImportResult, err error) {
	err = useStore(ctx, config, func(ctx context.Context, destination *store, sources []*source) error {
		fetchHandovers(ctx, sources)
		var failures []error
		for _, s := range sources {
			if err := s.importLatest(ctx); err != nil {
				failures = append(failures, err)
			}
		}
		if len(failures) == len(sources) {
			return errors.Join(failures...)
		}
		for emptyPassCount := 0; emptyPassCount < maxEmptyPassCount && destination.archive.CountMissingBatches() > 0; {
			if repairGaps(ctx, destination, sources) {
				emptyPassCount = 0
				config.Logger.Info("batches imported", "missing_batch_count", destination.archive.CountMissingBatches())
			} else if emptyPassCount++; !channels.WaitForDelay(ctx, maxRetryDelay) {
				return ctx.Err()
			}
		}
		result = ImportResult{destination.getLatestBatch(), destination.archive.CountMissingBatches(), len(destination.findings.Proofs)}
		switch {
		case destination.isForked.Load():
			return ErrFork
		case result.MissingBatchCount > 0 || result.LatestBatch == 0:
			return fmt.Errorf("%w: latestBatch=%d missingBatchCount=%d", ErrIncomplete, result.LatestBatch, result.MissingBatchCount)
		}
		return nil
	})
	return result, err
}

// importLatest is fetchLatest for a source that may have had no new batch for long, as when the whole cluster is down.
// Such a source refuses its list of accused members only if that is empty, and still serves the batches that it holds.
func (s *source) importLatest(ctx context.Context) error {
	surveyErr := s.fetchLatest(ctx)
	if problem, isProblem := errors.AsType[*document.Problem](surveyErr); !isProblem || problem.Type != document.ProblemCatchingUp {
		return surveyErr
	}
	status, err := s.client.GetStatus(ctx)
	if err != nil || status.Batch == 0 {
		return errors.Join(surveyErr, err)
	}
	latest, err := s.client.GetBatch(ctx, status.Batch)
	if err == nil {
		s.storeEvent(client.Event{Certificate: latest})
	}
	return err
}
