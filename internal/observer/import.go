package observer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// maxEmptyPassCount consecutive passes over the sources without a new batch end an import.
const maxEmptyPassCount = 3

// Errors of [ImportHistory].
var (
	ErrFork       = errors.New("two valid certificates contradict each other")
	ErrIncomplete = errors.New("no source supplied some batches or proofs")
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
	var frontierErr error
	err = useStore(ctx, config, func(ctx context.Context, destination *store, sources []*source) error {
		if err := importHandovers(ctx, destination, sources); err != nil {
			return err
		}
		if err := destination.archive.VerifyAllRecords(ctx); err != nil {
			return err
		}
		destination.loadLatest()
		reportedBatch, err := importLatest(ctx, sources)
		if setNumber := destination.trust.GetLatestVerifier().MemberSet.Number; setNumber < destination.minSetNumber && slices.ContainsFunc(sources, (*source).hasReportedBatch) {
			return errors.Join(fmt.Errorf("%w: the usable handovers end at setNumber=%d, expected at least %d from %s or %s", ErrIncomplete, setNumber, destination.minSetNumber, handoverlog.SetNumberFileName, handoverHashFileName), err)
		}
		if err != nil {
			return err
		}
		for emptyPassCount := 0; emptyPassCount < maxEmptyPassCount && destination.countMissing() > 0 && !destination.isForked.Load(); {
			if repairGaps(ctx, destination, sources) || importProofs(ctx, destination, sources) {
				emptyPassCount = 0
				config.Logger.Info("batches imported", "missing_batch_count", destination.archive.CountMissingBatches())
			} else if emptyPassCount++; !channels.WaitForDelay(ctx, maxRetryDelay) {
				return ctx.Err()
			}
		}
		for _, s := range sources {
			// The archive may have lacked this batch at the first comparison.
			if batch := s.latestBatch.Load(); batch > 0 && batch < destination.getLastRetiredBatch() {
				s.reportError(ctx, s.fetchBatch(ctx, batch))
			}
		}
		destination.followHandovers()
		if importFrontier(ctx, sources); destination.lacksFrontier() {
			frontierErr = fmt.Errorf("%w: the history tree up to latestBatch=%d is incomplete, so a node cannot continue from this archive alone", ErrIncomplete, destination.getLatestBatch())
		}
		result = ImportResult{destination.getLatestBatch(), destination.archive.CountMissingBatches(), len(destination.findings.Proofs)}
		switch missingProofCount := destination.missingProofCount.Load(); {
		case destination.isForked.Load():
			return ErrFork
		case result.MissingBatchCount > 0 || result.LatestBatch == 0 || missingProofCount > 0:
			return fmt.Errorf("%w: latestBatch=%d missingBatchCount=%d missingProofCount=%d", ErrIncomplete, result.LatestBatch, result.MissingBatchCount, missingProofCount)
		case destination.countMissing() > 0:
			return fmt.Errorf("%w: a handover up to latestBatch=%d is missing", ErrIncomplete, result.LatestBatch)
		case result.LatestBatch < reportedBatch:
			return fmt.Errorf("%w: latestBatch=%d, but a source reports batch %d and does not serve it", ErrIncomplete, result.LatestBatch, reportedBatch)
		}
		for _, s := range sources {
			// It may hold later batches than the others.
			if s.latestBatch.Load() == 0 && !s.isRefuted {
				return s.newNoBatchError()
			}
		}
		if frontierErr == nil {
			// An expired segment keeps its gaps, and an export would start in it.
			err = destination.archive.RemoveAllExpiredSegments(ctx)
		}
		return err
	})
	return result, errors.Join(err, frontierErr)
}

func (s *source) hasReportedBatch() bool { return s.status.Load().Batch > 0 }

func (s *source) newNoBatchError() error {
	return fmt.Errorf("%w: source %s served no batch, so its latest batch is unknown; repair it or leave it out", ErrIncomplete, s.client.GetFirstNodeURL())
}

// importLatest stores the latest batch of each source, and fails if none supplies one.
// reportedBatch is the highest batch in the status of a source that is not refuted.
func importLatest(ctx context.Context, sources []*source) (reportedBatch uint64, err error) {
	var failures []error
	for _, s := range sources {
		err := s.fetchLatest(ctx)
		isUnsupplied := func() bool {
			return !s.isRefuted && max(1, s.status.Load().Batch) > s.latestBatch.Load()
		}
		for attemptCount := 1; attemptCount < maxEmptyPassCount && isUnsupplied() && channels.WaitForDelay(ctx, maxRetryDelay); attemptCount++ {
			reportedBatch = max(reportedBatch, s.status.Load().Batch)
			err = s.fetchLatest(ctx)
		}
		if err == nil && s.latestBatch.Load() == 0 {
			err = s.newNoBatchError()
		}
		if s.reportError(ctx, err); err != nil && (s.latestBatch.Load() == 0 || errors.Is(err, client.ErrInvalidAnswer)) {
			failures = append(failures, err)
		}
	}
	if len(failures) == len(sources) {
		return 0, errors.Join(failures...)
	}
	return reportedBatch, ctx.Err()
}

// importProofs asks all sources at once for the missing proofs, and reports whether any supplied one.
func importProofs(ctx context.Context, destination *store, sources []*source) (hasProgressed bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	missingCount := destination.missingProofCount.Load()
	var requests sync.WaitGroup
	for _, s := range sources {
		requests.Go(func() {
			if s.reportError(ctx, s.fetchMissingProofs(ctx)); destination.missingProofCount.Load() == 0 {
				cancel()
			}
		})
	}
	requests.Wait()
	return destination.missingProofCount.Load() < missingCount
}
