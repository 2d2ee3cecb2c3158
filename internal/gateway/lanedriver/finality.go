package lanedriver

import (
	"context"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// finalState holds the machine's results for the final batches that the reader has not applied.
type finalState struct {
	outcomes []*lane.Outcome
	// fetchBatch is the last batch whose chunks peers may have deleted.
	fetchBatch uint64
	// changed is closed and replaced at each change.
	changed chan struct{}
}

func (final *finalState) addActions(outcomes []*lane.Outcome, fetchBatch uint64) {
	if len(outcomes) == 0 && fetchBatch <= final.fetchBatch {
		return
	}
	final.outcomes, final.fetchBatch = append(final.outcomes, outcomes...), max(final.fetchBatch, fetchBatch)
	close(final.changed)
	final.changed = make(chan struct{})
}

// FindCut implements reader.Lanes.
func (driver *Driver) FindCut(batch *chain.Batch, digest protocol.Hash) *stream.Content {
	content := driver.cuts.findContent(batch.Number, digest)
	if content == nil || driver.Chain.IsRecent(batch) {
		return content
	}
	lanes := driver.Batches.GetState().Lanes
	driver.mutex.Lock()
	defer driver.mutex.Unlock()
	for _, tip := range content.Cut.Tips {
		if driver.headers[tip.ID] == nil && !lanes.GetLane(tip.Member).IsObsolete(tip.Generation, tip.Height) {
			return nil
		}
	}
	return content
}

// HandleFinalBatch implements reader.Lanes.
func (driver *Driver) HandleFinalBatch(number uint64, cut *lane.Cut) {
	driver.updateMachine(func(now time.Duration) { driver.machine.HandleFinalBatch(now, number, cut) })
}

// WaitForChunks implements reader.Lanes.
func (driver *Driver) WaitForChunks(ctx context.Context, content *stream.Content, requestRecord func()) *stream.Content {
	number := content.Body.Descriptor.Batch
	for requestRecord = sync.OnceFunc(requestRecord); ; {
		driver.mutex.Lock()
		final := driver.final
		driver.mutex.Unlock()
		if index := slices.IndexFunc(final.outcomes, func(outcome *lane.Outcome) bool { return outcome.Batch == number }); index >= 0 {
			if complete := driver.addChunks(content, final.outcomes[index]); complete != nil {
				return complete
			}
			requestRecord() // The disk has lost a chunk.
		} else if final.fetchBatch >= number {
			requestRecord()
		}
		select {
		case <-ctx.Done():
			return nil
		case <-final.changed:
		}
	}
}

// addChunks returns a copy of content with the chunks of outcome, or nil if one is unreadable.
func (driver *Driver) addChunks(content *stream.Content, outcome *lane.Outcome) *stream.Content {
	complete := &stream.Content{Body: content.Body, Cut: content.Cut, ForkHeaders: outcome.ForkHeaders}
	for _, header := range outcome.Delivered {
		chunk := driver.findChunk(header.ID)
		if chunk == nil {
			return nil
		}
		complete.Chunks = append(complete.Chunks, chunk)
	}
	return complete
}

// HandleApplied implements reader.Lanes.
func (driver *Driver) HandleApplied(outcome *lane.Outcome) {
	driver.updateMachine(func(now time.Duration) {
		for len(driver.final.outcomes) > 0 && driver.final.outcomes[0].Batch <= outcome.Batch {
			driver.final.outcomes = driver.final.outcomes[1:]
		}
		driver.machine.HandleApplied(now, outcome)
	})
}
