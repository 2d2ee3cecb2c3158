package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
)

func TestStreamsShareBatchesWithinMemoryLimit(t *testing.T) {
	const contentSize, fittingCount = 8 << 20, maxStreamMemory/(2*8<<20) - 1
	var memory streamMemory
	acquireBatch := func(number uint64, isLatest bool) (*sharedBatch, error) {
		outcome := &stream.Outcome{State: stream.State{Batch: number}, Link: entry.Link{EntryCount: 1}, Descriptor: &entry.Descriptor{ContentSize: contentSize}}
		return memory.acquireBatch(outcome, isLatest, nil)
	}
	for number := range uint64(10 * fittingCount) {
		for range 2 {
			_, err := acquireBatch(number, false)
			require.Equal(t, number < fittingCount, err == nil, "batch=%d", number)
		}
	}
	latest, err := acquireBatch(1000, true)
	require.NoError(t, err)
	require.True(t, latest.isExcess)
	for _, number := range []uint64{1000, 0, 0} {
		_, err = acquireBatch(999, false)
		require.ErrorIs(t, err, errStreamMemory)
		memory.releaseBatch(number)
	}
	_, err = acquireBatch(999, false)
	require.NoError(t, err)
}

func TestReplayBeyondMemoryLimitIsRefused(t *testing.T) {
	batches, err := store.OpenBatches(store.Options{Directory: t.TempDir(), RetainedBatchCount: 100})
	require.NoError(t, err)
	defer func() { require.NoError(t, batches.Close()) }()
	require.NoError(t, batches.ResetState(stream.State{}))
	for number := range uint64(latestBatchCount + 1) {
		outcome := &stream.Outcome{State: stream.State{Batch: number + 1}, Link: entry.Link{EntryCount: 1}, Descriptor: &entry.Descriptor{ContentSize: 1}}
		require.NoError(t, batches.AppendBatch(outcome, nil, nil))
	}
	server := &Server{Services: &core.Services{Batches: batches}, streamMemory: streamMemory{size: maxStreamMemory}}
	require.ErrorIs(t, server.streamBatch(new(lineWriter), 1, 0), errStreamMemory)
}
