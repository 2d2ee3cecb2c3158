package reader

import (
	"context"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// Lanes is the source of the cuts and chunks that the gateway has received. It is safe for concurrent use.
type Lanes interface {
	// LoadState follows the start and each skip of the stream, and precedes the calls for later batches.
	LoadState(ctx context.Context)
	// FindCut returns the content with digest, without chunks, or nil if that is unknown or the whole batch is faster to fetch.
	FindCut(batch *chain.Batch, digest protocol.Hash) *stream.Content
	// HandleFinalBatch starts the repair of the chunks of cut, which is nil for a void batch. It may be repeated.
	HandleFinalBatch(number uint64, cut *lane.Cut)
	// WaitForChunks returns content with its chunks, once the batch before it is applied, or nil once ctx ends.
	// It calls requestRecord at most once, if peers may have deleted those chunks.
	WaitForChunks(ctx context.Context, content *stream.Content, requestRecord func()) *stream.Content
	// HandleApplied receives each batch once its record and its keys are synced.
	HandleApplied(*lane.Outcome)
}

// fetchCut makes one attempt to get a sealed batch, with or without its chunks.
func (reader *Reader) fetchCut(ctx context.Context, batch *chain.Batch, digest protocol.Hash) (content *stream.Content, err error) {
	if content = reader.Lanes.FindCut(batch, digest); content == nil {
		content, err = reader.Fetcher.FetchCut(ctx, batch, digest)
	}
	if err == nil && content.Cut != nil && len(content.Chunks) == 0 {
		reader.Lanes.HandleFinalBatch(batch.Number, content.Cut)
	}
	return content, err
}

// completeContent gives final, the batch after the applied one, its chunks. It returns nil once ctx ends or final is pruned.
func (reader *Reader) completeContent(ctx context.Context, final *finalBatch) *lane.Outcome {
	state, set := reader.Batches.GetState(), final.batch.Verifier.MemberSet
	for ctx.Err() == nil && final.pruned == nil {
		if applied, err := state.ResolveCut(set, final.content); err == nil {
			return applied
		}
		*final = reader.waitForChunks(ctx, state, *final)
	}
	return nil
}

// waitForChunks takes the chunks from the lanes or the whole record from a peer, whichever comes first.
func (reader *Reader) waitForChunks(ctx context.Context, state *stream.State, final finalBatch) finalBatch {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan finalBatch, 2)
	requestRecord := func() {
		reader.Goroutines.Go(func() {
			fetched := final
			reader.retryStep(ctx, core.OperationFetch, state.Batch, func() (err error) {
				fetched.content, err = reader.fetchCompleteRecord(ctx, state, final.batch, final.content.Body.Descriptor.ComputeDigest())
				if pruned, isPruned := errors.AsType[*peer.PrunedError](err); isPruned {
					fetched.pruned, err = pruned, nil
				}
				return err
			})
			results <- fetched
		})
	}
	if reader.Lanes == nil {
		requestRecord()
		return <-results
	}
	reader.Lanes.HandleFinalBatch(final.batch.Number, final.content.Cut)
	reader.Goroutines.Go(func() {
		received := final
		received.content = reader.Lanes.WaitForChunks(ctx, final.content, requestRecord)
		results <- received
	})
	return <-results
}

// fetchCompleteRecord makes one attempt to get the batch after state with exactly its chunks.
func (reader *Reader) fetchCompleteRecord(
	ctx context.Context, state *stream.State, batch *chain.Batch, digest protocol.Hash,
) (*stream.Content, error) {
	content, err := reader.Fetcher.FetchRecord(ctx, batch, digest, func(content *stream.Content) error {
		_, err := state.ResolveCut(batch.Verifier.MemberSet, content)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("no gateway has supplied the chunks of the sealed batch=%d: %w", batch.Number, err)
	}
	return content, nil
}
