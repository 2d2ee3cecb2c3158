package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// DefaultReplayBatchCount is how far back an empty disk starts, so that it learns the keys that a client may still repeat.
const DefaultReplayBatchCount = 1200

// restoreState continues the stream at a sealed state from a peer. Peers have pruned the batches before firstRetained.
func (reader *Reader) restoreState(ctx context.Context, firstRetained uint64) error {
	var state *stream.State
	appliedBatch := reader.Batches.GetAppliedBatch()
	if !reader.retryStep(ctx, core.OperationRestore, appliedBatch, func() (err error) {
		state, err = reader.fetchStartState(ctx, firstRetained)
		if pruned, isPruned := errors.AsType[*peer.PrunedError](err); isPruned {
			firstRetained = max(firstRetained, pruned.FirstBatch) + 1
		}
		return cmp.Or(ctx.Err(), err)
	}) {
		return nil
	}
	if err := reader.alignQueue(ctx, state); err != nil {
		return err
	}
	previous := reader.Batches.GetState()
	if !reader.retryStep(ctx, core.OperationDisk, appliedBatch, func() error { return reader.Batches.ResetState(*state) }) {
		return nil
	} else if previous != nil {
		reader.Logger.Error("peers have pruned the next batches, so the stream skips them", "first_skipped_batch", previous.Batch+1,
			"last_skipped_batch", state.Batch, "earlier_batches_directory", reader.Batches.GetSkippedDirectory(state.Batch+1))
	}
	reader.Logger.Info("stream starts", "first_batch", state.Batch+1)
	return nil
}

// fetchStartState returns the latest sealed state that is ReplayBatchCount back, or else the first that peers retain.
// The gateway chooses the batch from certificates, so a peer cannot shorten the replay.
func (reader *Reader) fetchStartState(ctx context.Context, firstRetained uint64) (*stream.State, error) {
	latest, err := reader.Chain.WaitForLatest(ctx, 0)
	if err != nil {
		return nil, err
	}
	minNumber := reader.Chain.FindStreamStart()
	if firstRetained > 0 {
		minNumber = max(firstRetained, reader.Batches.GetAppliedBatch()) + entry.ComputeStateLag(latest.Parameters)
	}
	target := max(latest.Number, minNumber-1+reader.ReplayBatchCount) - reader.ReplayBatchCount
	var batch *chain.Batch
	var digest *protocol.Hash
	var pruned *peer.PrunedError
	for number := target; number >= minNumber && digest == nil && ctx.Err() == nil; number-- {
		if batch, digest, pruned = reader.waitForSeal(ctx, number); pruned != nil {
			return nil, pruned
		}
	}
	if digest == nil && firstRetained == 0 {
		return new(stream.NewInitialState(reader.Chain.FindVerifier(target), target)), nil
	}
	for number := target + 1; digest == nil; number++ {
		err := fmt.Errorf("no node or gateway retains what it needs before batch=%d, and no batch from %d on is sealed, so there is no state to skip to", firstRetained, minNumber)
		if reader.RecordStreamFailure(reader.Batches.GetAppliedBatch(), err); reader.IsStreamBlocked() {
			reader.ReportFailure(core.OperationRestore, err)
		}
		if batch, digest, pruned = reader.waitForSeal(ctx, number); pruned != nil {
			return nil, pruned
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return reader.fetchSealedState(ctx, batch, *digest)
}

// fetchSealedState returns the state in the descriptor of batch, which is sealed with digest.
func (reader *Reader) fetchSealedState(ctx context.Context, batch *chain.Batch, digest protocol.Hash) (*stream.State, error) {
	if streamStart := reader.Chain.FindStreamStart(); batch.GetStateBatch() < streamStart {
		return reader.ReadState(streamStart - 1)
	}
	return reader.Fetcher.FetchState(ctx, batch, digest)
}
