package reader

import (
	"context"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
)

// RepairBatches rebuilds each stored batch that a read has found damaged from the peers' copies, until ctx ends.
// After a failure, the next read of the batch causes another attempt.
func (reader *Reader) RepairBatches(ctx context.Context) {
	reader.Goroutines.Go(func() { reader.repairLostRanges(ctx) })
	reader.Goroutines.Go(func() { reader.scrubBatches(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case number := <-reader.Batches.GetDamagedBatches():
			damage := reader.Batches.CheckRecords(number)
			if !errors.Is(damage, store.ErrDamaged) {
				continue
			}
			reader.ReportFailure(core.OperationDisk, damage)
			if err := reader.repairRange(ctx, number); err != nil {
				reader.ReportFailure(core.OperationRestore, err)
				// The attempt's own reads have queued the batch again, which would repeat it without end.
				for range len(reader.Batches.GetDamagedBatches()) {
					<-reader.Batches.GetDamagedBatches()
				}
			}
		}
	}
}

// repairLostRanges does not wait for a read of a batch whose file is known to be damaged, because peers may prune it first.
func (reader *Reader) repairLostRanges(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case lost := <-reader.Batches.GetLostRanges():
			for number := max(lost.First, reader.Batches.GetFirstBatch()); number <= lost.Last && ctx.Err() == nil; number++ {
				reader.waitForRepair(ctx, number)
			}
		}
	}
}

// waitForRepair returns once the stored batch with the given number is intact or not retained, peers have pruned it, or ctx has ended.
func (reader *Reader) waitForRepair(ctx context.Context, number uint64) {
	reader.RetryOperation(ctx, core.OperationRestore, func() error {
		if !errors.Is(reader.Batches.CheckRecords(number), store.ErrDamaged) {
			return nil
		}
		err := reader.repairRange(ctx, number)
		if errors.As(err, new(*peer.PrunedError)) {
			reader.ReportFailure(core.OperationRestore, err)
			return nil
		}
		return err
	})
}

// repairRange repairs the batch with the number first, and the damaged ones that directly follow it.
func (reader *Reader) repairRange(ctx context.Context, first uint64) error {
	if first < reader.Chain.FindStreamStart() {
		return reader.Batches.SaveRepair(&stream.Outcome{State: stream.NewInitialState(reader.Chain.FindVerifier(first), first)}, nil)
	}
	state, err := reader.findStateBefore(ctx, first)
	if err != nil {
		return fmt.Errorf("repair batch=%d: %w", first, err)
	}
	for number := state.Batch + 1; number <= first || errors.Is(reader.Batches.CheckRecords(number), store.ErrDamaged); number++ {
		outcome, content, err := reader.rebuildBatch(ctx, state)
		if err == nil && number >= first {
			err = reader.Batches.SaveRepair(outcome, content)
		}
		if err != nil {
			return fmt.Errorf("repair batch=%d: %w", number, err)
		}
		state = &outcome.State
	}
	reader.Logger.Info("repaired stored batches", "first_batch", first, "last_batch", state.Batch)
	return nil
}

// findStateBefore returns the stored state of the batch before number, or else the latest sealed state before number.
func (reader *Reader) findStateBefore(ctx context.Context, number uint64) (*stream.State, error) {
	if state, err := reader.ReadState(number - 1); err == nil {
		return state, nil
	}
	streamStart := reader.Chain.FindStreamStart()
	for sealing := number - 1 + entry.ComputeStateLag(reader.Chain.GetLatest().Parameters); sealing >= streamStart; sealing-- {
		if batch, digest, err := reader.findSeal(ctx, sealing); err != nil {
			return nil, err
		} else if digest != nil && batch.GetStateBatch() < number {
			return reader.fetchSealedState(ctx, batch, *digest)
		}
	}
	return reader.ReadState(streamStart - 1)
}

// rebuildBatch makes one attempt to derive the batch after state. content is nil if that is void.
func (reader *Reader) rebuildBatch(ctx context.Context, state *stream.State) (outcome *stream.Outcome, content *stream.Content, err error) {
	batch, digest, err := reader.findSeal(ctx, state.Batch+1)
	if digest != nil && reader.HasLanes {
		content, err = reader.fetchCompleteRecord(ctx, state, batch, *digest)
	} else if digest != nil {
		content, err = reader.Fetcher.FetchContent(ctx, batch, *digest, batch.GetRequestTimeout())
	}
	if err != nil {
		return nil, nil, err
	}
	applied, err := state.ResolveCut(batch.Verifier.MemberSet, content)
	if err != nil {
		return nil, nil, err
	}
	outcome, _ = state.ApplyContent(batch.Verifier.MemberSet, batch.Header, content, applied)
	return outcome, content, nil
}
