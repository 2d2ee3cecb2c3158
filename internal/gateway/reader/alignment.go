package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol/document"
)

// fencePollInterval applies only while entries are missing.
const fencePollInterval = 100 * time.Millisecond

// ErrUndecidedEntries reports pending entries that may have become final in batches that the gateway cannot get.
var ErrUndecidedEntries = errors.New("pending entries may already be final")

// alignQueue advances the queue to state. Unless the member's cursor has passed the queue's CheckedCursor, every pending entry is still undelivered, and stays.
func (reader *Reader) alignQueue(ctx context.Context, state *stream.State) error {
	snapshot, cursor := reader.Queue.GetSnapshot(), state.Cursors.GetCursor(reader.Member)
	if cursor.NextSequence <= snapshot.Cursor {
		return nil
	}
	if cursor.NextSequence > snapshot.CheckedCursor && len(snapshot.Pending) > 0 {
		if reader.DiscardPending == nil {
			return fmt.Errorf("%w: pending_count=%d, and %d entries of this member became final in unavailable batches up to %d; "+
				"restore a newer data directory, or start with --discard-pending to print and discard the pending keys",
				ErrUndecidedEntries, len(snapshot.Pending), cursor.NextSequence-snapshot.CheckedCursor, state.Batch)
		}
		for _, pending := range snapshot.Pending {
			reader.DiscardPending(string(pending.GetKey()))
		}
	}
	reader.RetryOperation(ctx, core.OperationDisk, func() error { return reader.Queue.SkipToCursor(state.Batch, cursor) })
	return nil
}

// ReplayKeys gives the queue the keys of the stored batches that its key log lacks, because that is damaged or an older copy.
// Until it has returned, the queue may list final entries.
func (reader *Reader) ReplayKeys(ctx context.Context) error {
	if reader.Batches.GetState() == nil {
		return nil
	}
	reader.ReportFailure(core.OperationDisk, reader.Batches.PruneBatches())
	appliedBatch := reader.Batches.GetAppliedBatch()
	reader.Queue.RestoreKeys(func(number, endSequence uint64) ([]entry.Delivery, error) {
		if err := cmp.Or(ctx.Err(), reader.Batches.CheckRetained(number)); err != nil {
			return nil, err
		} else if previous, err := reader.ReadState(number - 1); err != nil || previous.Cursors.GetCursor(reader.Member).NextSequence >= endSequence {
			return nil, err
		}
		batch, err := reader.Batches.ReadBatch(number)
		if err != nil {
			return nil, err
		}
		return batch.Deliveries, nil
	})
	if !reader.hasNewKeys(reader.Batches.GetState()) {
		return nil
	}
	number := appliedBatch
	for ; number >= reader.Batches.GetFirstBatch(); number-- {
		if state, err := reader.ReadState(number); err == nil && !reader.hasNewKeys(state) {
			break
		}
	}
	reader.Logger.Warn("keys/ lacks final keys, so the gateway replays its stored batches", "first_batch", number+1, "last_batch", appliedBatch)
	for ; number <= appliedBatch && ctx.Err() == nil && reader.hasNewKeys(reader.Batches.GetState()); number++ {
		if err := reader.replayBatch(ctx, number); err != nil {
			return err
		}
	}
	return nil
}

// replayBatch gives the queue the keys of a stored batch. It skips those of a batch that is not retained, or is damaged and pruned by the peers.
func (reader *Reader) replayBatch(ctx context.Context, number uint64) error {
	var state *stream.State
	attemptReplay := func() (err error) {
		if state, err = reader.ReadState(number); err != nil || !reader.hasNewKeys(state) || number < reader.Batches.GetFirstBatch() {
			return err
		}
		batch, err := reader.Batches.ReadBatch(number)
		if err != nil {
			return err
		}
		return reader.Queue.ApplyBatch(number, batch.Deliveries)
	}
	if !reader.RetryOperation(ctx, core.OperationDisk, func() error {
		err := attemptReplay()
		if errors.Is(err, store.ErrDamaged) {
			reader.waitForRepair(ctx, number-min(number, 1))
			reader.waitForRepair(ctx, number)
			if err = attemptReplay(); errors.Is(err, store.ErrDamaged) {
				return ctx.Err()
			}
		}
		return err
	}) || state == nil {
		return nil
	}
	return reader.alignQueue(ctx, state)
}

func (reader *Reader) hasNewKeys(state *stream.State) bool {
	return state.Cursors.GetCursor(reader.Member).NextSequence > reader.Queue.GetSnapshot().Cursor
}

// decideMissingEntries waits until the stream shows that the entries that pending/ has lost are final, or that no earlier process can deliver them.
func (reader *Reader) decideMissingEntries(ctx context.Context) error {
	if err := reader.Queue.CheckMissingEntries(); err != nil {
		reader.Logger.Warn("the gateway replays the stream to learn whether missing entries are final", "error", err)
	}
	for reader.Queue.HasMissingEntries() {
		if fenceBatch := reader.FenceBatch.Load(); fenceBatch > 0 && reader.Batches.GetAppliedBatch() >= fenceBatch || reader.GetState() == document.GatewayLeft {
			break
		} else if !channels.WaitForDelay(ctx, fencePollInterval) {
			return nil
		}
	}
	loss := reader.Queue.CheckMissingEntries()
	if loss == nil {
		return nil
	} else if reader.DiscardPending == nil {
		return fmt.Errorf("%w; stop the applications, start with --discard-pending to print and discard the later keys, "+
			"and post again, in order, what the stream has not shown", loss)
	}
	reader.Logger.Error("discarding the missing entries and all later ones; post again, in order, what the stream has not shown", "error", loss)
	reader.RetryOperation(ctx, core.OperationDisk, func() error { return reader.Queue.DiscardAfterGap(reader.DiscardPending) })
	return nil
}
