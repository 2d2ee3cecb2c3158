// Package reader applies the final batches in order. It waits for a batch that it cannot get, unless every peer has pruned that.
package reader

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/fetch"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// lookaheadCount is the number of batches that are fetched concurrently.
const lookaheadCount = 8

// Reader is the only writer of the stream.
type Reader struct {
	*core.Services
	Fetcher *fetch.Fetcher
	// Lanes is nil unless HasLanes is set.
	Lanes Lanes
	// ReplayBatchCount is the minimum number of batches that an empty store replays.
	ReplayBatchCount uint64
	// DiscardPending, unless it is nil, receives each pending key whose outcome peers have pruned or that follows a lost entry, and lets the reader discard it.
	DiscardPending func(key string)
}

// finalBatch is the result of loading one batch. content is nil if the batch is void or pruned.
type finalBatch struct {
	batch   *chain.Batch
	content *stream.Content
	pruned  *peer.PrunedError
	finalAt time.Time
}

// ReadBatches follows ReplayKeys. It returns nil once ctx ends, or [ErrUndecidedEntries], [ErrDiverged] or [queue.ErrMissingEntries].
func (reader *Reader) ReadBatches(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return reader.decideMissingEntries(ctx) })
	tasks.Go(func() error { return reader.followStream(ctx) })
	return tasks.Wait()
}

func (reader *Reader) followStream(ctx context.Context) error {
	if reader.Batches.GetState() == nil {
		if err := reader.restoreState(ctx, 0); err != nil {
			return err
		}
	}
	for ctx.Err() == nil {
		err := reader.applyBatches(ctx)
		if pruned, isPruned := errors.AsType[*peer.PrunedError](err); isPruned {
			err = reader.restoreState(ctx, pruned.FirstBatch)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// applyBatches returns nil once ctx ends, a *peer.PrunedError for a batch that peers have pruned, or [ErrDiverged].
func (reader *Reader) applyBatches(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if reader.Lanes != nil {
		reader.Lanes.LoadState(ctx)
	}
	var loads []chan finalBatch
	for number := reader.Batches.GetAppliedBatch() + 1; ; number++ {
		load := make(chan finalBatch, 1)
		reader.Goroutines.Go(func() { load <- reader.loadBatch(ctx, number) })
		if loads = append(loads, load); len(loads) < lookaheadCount {
			continue
		}
		appliedBatch := reader.Batches.GetAppliedBatch()
		reader.ReportFailure(core.OperationDisk, errors.Join(reader.Batches.PruneBatches(), reader.Shards.PruneShards(appliedBatch), reader.Proposals.PruneShards(appliedBatch)))
		final := <-loads[0]
		if loads = loads[1:]; ctx.Err() != nil {
			return nil
		} else if final.pruned != nil {
			return final.pruned
		} else if final.content != nil {
			if err := reader.checkDescriptor(&final.content.Body.Descriptor); err != nil {
				return err
			}
		}
		if applied := reader.completeContent(ctx, &final); applied != nil {
			reader.applyBatch(ctx, final, applied)
		} else if final.pruned != nil {
			return final.pruned
		}
	}
}

// retryStep is RetryOperation for a step that the stream needs to continue after appliedBatch.
func (reader *Reader) retryStep(ctx context.Context, operation core.Operation, appliedBatch uint64, attempt func() error) bool {
	return reader.RetryOperation(ctx, operation, func() error {
		err := attempt()
		if ctx.Err() == nil {
			reader.RecordStreamFailure(appliedBatch, err)
		}
		return err
	})
}

// loadBatch waits until a batch is final and fetches it. The result is incomplete if ctx has ended.
func (reader *Reader) loadBatch(ctx context.Context, number uint64) (final finalBatch) {
	batch, digest, pruned := reader.waitForSeal(ctx, number)
	if final.batch, final.pruned, final.finalAt = batch, pruned, time.Now(); digest == nil {
		if reader.Lanes != nil && pruned == nil && ctx.Err() == nil {
			reader.Lanes.HandleFinalBatch(number, nil)
		}
		return final
	}
	var timeout time.Duration
	reader.retryStep(ctx, core.OperationFetch, number-1, func() (err error) {
		// Only an attempt that has timed out suggests a slow link. A longer timeout also lets a silent peer delay the next attempt.
		startTime := time.Now()
		timeout = max(timeout, batch.GetRequestTimeout())
		if reader.Lanes != nil {
			final.content, err = reader.fetchCut(ctx, batch, *digest)
		} else {
			final.content, err = reader.Fetcher.FetchContent(ctx, batch, *digest, timeout)
		}
		if time.Since(startTime) >= timeout {
			timeout = backoff.DoubleDelay(timeout, 0, peer.TransferTimeout)
		}
		if errors.As(err, &final.pruned) {
			return nil
		} else if err != nil {
			return fmt.Errorf("no gateway has supplied the sealed batch=%d of leader=%d: %w", number, batch.Header.Leader, err)
		}
		return nil
	})
	return final
}

// waitForSeal returns a batch and its final digest. digest is nil if the batch is void, its certificates are pruned, or ctx has ended.
func (reader *Reader) waitForSeal(ctx context.Context, number uint64) (batch *chain.Batch, digest *protocol.Hash, pruned *peer.PrunedError) {
	reader.retryStep(ctx, core.OperationNode, number-1, func() (err error) {
		if batch, digest, err = reader.findSeal(ctx, number); errors.As(err, &pruned) {
			return nil
		}
		return err
	})
	return batch, digest, pruned
}

// findSeal is one attempt of waitForSeal.
func (reader *Reader) findSeal(ctx context.Context, number uint64) (batch *chain.Batch, digest *protocol.Hash, err error) {
	if batch, err = reader.Chain.WaitForBatch(ctx, number); err == nil {
		_, digest, err = reader.Chain.WaitForSeal(ctx, number)
	}
	return batch, digest, err
}

func (reader *Reader) applyBatch(ctx context.Context, final finalBatch, applied *lane.Outcome) {
	outcome, deliveries := reader.Batches.GetState().ApplyContent(final.batch.Verifier.MemberSet, final.batch.Header, final.content, applied)
	if outcome.IsInvalid {
		reader.Logger.Warn("leader sealed an invalid batch", "batch", outcome.Batch, "leader", final.batch.Header.Leader, "violation", final.content.Violation)
	}
	isStored := reader.retryStep(ctx, core.OperationDisk, outcome.Batch-1, func() error {
		err := reader.Queue.ApplyBatch(outcome.Batch, deliveries)
		if err == nil {
			err = reader.Batches.AppendBatch(outcome, final.content, deliveries)
		}
		if err != nil {
			reader.StoreFailure.Store(&err)
			return err
		}
		reader.StoreFailure.Store(nil)
		return nil
	})
	if isStored && reader.Lanes != nil {
		reader.Lanes.HandleApplied(applied)
	}
	reader.Metrics.Batches.WithLabelValues(string(outcome.GetStatus())).Inc()
	reader.Metrics.DeliveredEntries.Add(float64(len(deliveries)))
	reader.Metrics.ApplyDelay.Observe(time.Since(final.finalAt).Seconds())
}
