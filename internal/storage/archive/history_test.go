package archive

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
)

const longHistoryBatchCount = 40_000

// openWithoutHistoryFile calls onRead for each read of a segment or of the history file.
func openWithoutHistoryFile(t *testing.T, retainedBatchCount uint64, onRead func()) *Archive {
	directory, options := t.TempDir(), Options{NetworkID: testNetworkID, segmentHeight: 10}
	a := openArchive(t, directory, options)
	buildChain(1, longHistoryBatchCount).putRange(t, a, 1, longHistoryBatchCount)
	require.NoError(t, a.Close())
	require.NoError(t, os.Remove(filepath.Join(directory, historyName)))
	var isOpen atomic.Bool
	options.RetainedBatchCount, options.FaultHook = retainedBatchCount, func(operation diskfault.Operation, _ string) error {
		if operation == diskfault.OperationRead && isOpen.Load() {
			onRead()
		}
		return nil
	}
	defer isOpen.Store(true)
	return openArchive(t, directory, options)
}

func TestCheckpointWorkIsBoundedWithoutHistoryFile(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	readCount := 0
	a := openWithoutHistoryFile(t, 1000, func() { readCount++ })
	maxReadCount := 0
	for range 10 {
		previousCount := readCount
		require.NoError(t, a.SaveCheckpoint(nil))
		maxReadCount = max(maxReadCount, readCount-previousCount)
	}
	require.Less(t, maxReadCount, readCount/3, "the work is spread over several checkpoints")
	require.LessOrEqual(t, len(a.batches.listSegments()), 2)
	_, err := a.BuildHistoryPath(t.Context(), longHistoryBatchCount, longHistoryBatchCount)
	require.NoError(t, err, "the deleted batches are covered by stored nodes")
}

func TestRecomputingHistoryStopsWhenContextEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	readCount := 0
	a := openWithoutHistoryFile(t, 0, func() {
		if readCount++; readCount == 100 {
			cancel()
		}
	})
	_, err := a.BuildHistoryPath(ctx, 1, longHistoryBatchCount)
	require.ErrorIs(t, err, context.Canceled)
	require.Less(t, readCount, 120)
	_, err = a.BuildHistoryPath(t.Context(), 1, longHistoryBatchCount)
	require.NoError(t, err)
}
