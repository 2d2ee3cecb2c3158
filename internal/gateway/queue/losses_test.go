package queue_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/storage/diskfault"
)

// addTaggedEntries acknowledges entryCount entries with distinct tags, one at a time.
func addTaggedEntries(t *testing.T, opened *queue.Queue, entryCount int) (entries []entry.Entry) {
	for index := range entryCount {
		entries = append(entries, entry.New([entry.SaltSize]byte{byte(index + 1)}, fmt.Sprint(index), nil))
		_, err := opened.AddEntries(t.Context(), entries[index:], nil)
		require.NoError(t, err)
	}
	return entries
}

// deliverEntries applies one batch for each of entries, from the cursor on.
func deliverEntries(t *testing.T, opened *queue.Queue, entries ...entry.Entry) {
	for _, delivered := range entries {
		cursor := opened.GetSnapshot().Cursor
		require.NoError(t, opened.ApplyBatch(10+cursor, []entry.Delivery{{Sequence: cursor, Entry: delivered}}))
	}
}

func listSegments(t *testing.T, options queue.Options, name string) []string {
	paths, err := filepath.Glob(filepath.Join(options.Directory, name, "*.segment"))
	require.NoError(t, err)
	return paths
}

func TestDiscardKeepsOnlyEntriesBeforeGap(t *testing.T) {
	const entryCount = 5
	for lostIndex := range entryCount {
		options := queue.Options{Directory: t.TempDir(), SegmentSize: 1}
		entries := addTaggedEntries(t, openQueue(t, options), entryCount)
		stopQueue(options.Directory)
		path := listSegments(t, options, "pending")[lostIndex]
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Remove(path+".offsets"))
		opened := openQueue(t, options)
		_, err := opened.AddEntries(t.Context(), entries, nil)
		require.ErrorIs(t, err, queue.ErrMissingEntries)
		deliverEntries(t, opened, entries[:min(1, lostIndex)]...)

		opened = openQueue(t, options)
		require.ErrorContains(t, opened.CheckMissingEntries(), "missing_count=1,")
		var discarded []entry.Entry
		require.NoError(t, opened.DiscardAfterGap(func(key string) { discarded = append(discarded, entries[key[0]-'0']) }))
		require.Equal(t, slices.Concat(entries[lostIndex+1:]...), slices.Concat(discarded...))
		opened = openQueue(t, options)
		require.NoError(t, opened.CheckMissingEntries())
		require.Equal(t, slices.Concat(entries[min(1, lostIndex):lostIndex]...), slices.Concat(opened.GetSnapshot().Pending...))
	}
}

func TestRetryIsAcknowledgedOnlyWithinSyncedBounds(t *testing.T) {
	var isFailing atomic.Bool
	options := queue.Options{Directory: t.TempDir(), FaultHook: func(_ diskfault.Operation, path string) error {
		if isFailing.Load() && filepath.Base(path) == "acknowledged_serials" {
			return syscall.EIO
		}
		return nil
	}}
	opened := openQueue(t, options)
	isFailing.Store(true)
	for range 2 {
		for range 2 {
			_, err := opened.AddEntries(t.Context(), []entry.Entry{newEntry("a", "")}, nil)
			require.ErrorIs(t, err, queue.ErrNotSynced)
		}
		opened = openQueue(t, options)
	}
}

func TestInterruptedRewriteDoesNotHideGap(t *testing.T) {
	var remainingWriteCount atomic.Int64
	remainingWriteCount.Store(1000)
	options := queue.Options{Directory: t.TempDir(), SegmentSize: 1, FaultHook: func(operation diskfault.Operation, path string) error {
		if operation == diskfault.OperationWrite && filepath.Base(filepath.Dir(path)) == "pending" && remainingWriteCount.Add(-1) < 0 {
			return syscall.ENOSPC
		}
		return nil
	}}
	opened := openQueue(t, options)
	entries := addTaggedEntries(t, opened, 4)
	remainingWriteCount.Store(1)
	for _, path := range listSegments(t, options, "pending")[:2] {
		require.NoError(t, os.Remove(path))
	}
	_, err := opened.AddEntries(t.Context(), entries, nil)
	require.ErrorIs(t, err, queue.ErrNotSynced)
	opened = openQueue(t, options)
	deliverEntries(t, opened, entries[0])
	require.ErrorIs(t, opened.CheckMissingEntries(), queue.ErrMissingEntries, "the copy of the first entry follows the second, which is lost")
}

func TestRetryOfForgottenKeyIsRefused(t *testing.T) {
	for name, options := range map[string]queue.Options{"evicted": {MaxKeyCount: 3}, "lost": {SegmentSize: 1}} {
		options.Directory = t.TempDir()
		opened := openQueue(t, options)
		entries := addTaggedEntries(t, opened, 4)
		deliverEntries(t, opened, entries...)
		if name == "lost" {
			require.NoError(t, os.Remove(listSegments(t, options, "keys")[0]))
		}
		for range 2 { // The first ApplyBatch writes the key log again.
			opened = openQueue(t, options)
			require.NoError(t, opened.ApplyBatch(1_000_000, nil))
			require.EqualValues(t, 11, opened.GetSnapshot().KeyFloorBatch, name)
			for _, firstAttemptBatch := range []*uint64{nil, new(uint64(0)), new(uint64(10))} {
				_, err := opened.AddEntries(t.Context(), entries[:1], firstAttemptBatch)
				require.ErrorIs(t, err, queue.ErrKeyExpired, name)
			}
			positions, err := opened.AddEntries(t.Context(), entries[1:], nil)
			require.NoError(t, err)
			require.Equal(t, []queue.Position{{Batch: 11}, {Batch: 12}, {Batch: 13}}, positions)
		}
		_, err := opened.AddEntries(t.Context(), []entry.Entry{newEntry("new", "")}, new(uint64(11)))
		require.NoError(t, err)
	}
}

func TestQueueAboveCountLimitOpensWholeAndRefusesOnlyNewKeys(t *testing.T) {
	options := queue.Options{Directory: t.TempDir()}
	entries := addTaggedEntries(t, openQueue(t, options), 3)
	options.MaxPendingCount = 2
	opened := openQueue(t, options)
	require.Equal(t, entries, opened.GetSnapshot().Pending)
	_, err := opened.AddEntries(t.Context(), entries, nil)
	require.NoError(t, err)
	for _, expected := range []error{queue.ErrFull, queue.ErrFull, nil} {
		_, err = opened.AddEntries(t.Context(), []entry.Entry{newEntry("new", "")}, nil)
		require.ErrorIs(t, err, expected)
		deliverEntries(t, opened, opened.GetSnapshot().Pending[0])
	}
}

func TestRestoreKeysReadsOnlyBatchesOfGaps(t *testing.T) {
	for firstStoredBatch, expectedFloor := range map[uint64]uint64{1: 1, 12: 12, 15: 15} {
		options := queue.Options{Directory: t.TempDir(), SegmentSize: 1}
		opened := openQueue(t, options)
		entries := addTaggedEntries(t, opened, 6)
		deliverEntries(t, opened, entries...)
		paths := listSegments(t, options, "keys")
		require.NoError(t, errors.Join(os.Remove(paths[1]), os.Remove(paths[4])))
		opened = openQueue(t, options)
		opened.RestoreKeys(func(batch, _ uint64) ([]entry.Delivery, error) {
			if require.Contains(t, []uint64{11, 14}, batch); batch < firstStoredBatch {
				return nil, os.ErrNotExist
			}
			return []entry.Delivery{{Sequence: batch - 10, Entry: entries[batch-10]}}, nil
		})
		require.NoError(t, opened.ApplyBatch(20, nil))
		opened = openQueue(t, options)
		require.Equal(t, expectedFloor, opened.GetSnapshot().KeyFloorBatch)
		for index, final := range entries {
			position, isKnown := opened.FindKey(string(final.GetKey()))
			require.Equal(t, uint64(10+index) >= expectedFloor, isKnown)
			require.True(t, !isKnown || position.Batch == uint64(10+index))
		}
	}
}

func TestCanceledRequestLeavesNoEntriesForStalledDisk(t *testing.T) {
	opened, err := queue.Open(queue.Options{Directory: t.TempDir()})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = opened.AddEntries(ctx, []entry.Entry{newEntry("canceled", "")}, nil)
	require.ErrorIs(t, err, queue.ErrNotSynced)
	ctx, cancel = context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() { opened.RunWriter(ctx) })
	expected := addTaggedEntries(t, opened, 1)
	cancel()
	writer.Wait()
	require.Equal(t, expected, opened.GetSnapshot().Pending)
	require.NoError(t, opened.Close())
}

func TestLossOfPendingLogWithItsBoundsIsReported(t *testing.T) {
	options := queue.Options{Directory: t.TempDir()}
	opened := openQueue(t, options)
	deliverEntries(t, opened, addTaggedEntries(t, opened, 3)[:2]...)
	stopQueue(options.Directory)
	for _, name := range []string{"pending", "acknowledged_serials"} {
		require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, name)))
	}
	require.ErrorIs(t, openQueue(t, options).CheckMissingEntries(), queue.ErrMissingEntries)
}

func TestLossOfBoundsWithLastSegmentIsReportedBeforeAnyDelivery(t *testing.T) {
	const entryCount = 3
	for firstLostIndex := range entryCount + 1 {
		options := queue.Options{Directory: t.TempDir(), SegmentSize: 1}
		addTaggedEntries(t, openQueue(t, options), entryCount)
		stopQueue(options.Directory)
		require.NoError(t, os.Remove(filepath.Join(options.Directory, "acknowledged_serials")))
		for _, path := range listSegments(t, options, "pending")[firstLostIndex:] {
			require.NoError(t, errors.Join(os.Remove(path), os.Remove(path+".offsets")))
		}
		if firstLostIndex < entryCount {
			require.ErrorContains(t, openQueue(t, options).CheckMissingEntries(), "missing_count=unknown,")
			require.NoError(t, openQueue(t, options).DiscardAfterGap(nil))
		}
		opened := openQueue(t, options)
		require.NoError(t, opened.CheckMissingEntries())
		require.Len(t, opened.GetSnapshot().Pending, firstLostIndex)
	}
}
