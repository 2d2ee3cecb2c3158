package queue_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/storage/diskfault"
)

// stopFunctions maps a directory to the function that stops its last queue.
var stopFunctions sync.Map

// stopQueue is equivalent to a kill, because a queue writes nothing when it stops.
func stopQueue(directory string) {
	if stop, isOpen := stopFunctions.LoadAndDelete(directory); isOpen {
		stop.(func())()
	}
}

// openQueue first stops the last queue of options.Directory.
func openQueue(t *testing.T, options queue.Options) *queue.Queue {
	stopQueue(options.Directory)
	opened, err := queue.Open(options)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() { opened.RunWriter(ctx) })
	stopFunctions.Store(options.Directory, func() {
		cancel()
		writer.Wait()
		require.NoError(t, opened.Close())
	})
	t.Cleanup(func() { stopQueue(options.Directory) })
	return opened
}

func newEntry(key, data string) entry.Entry {
	return entry.New([entry.SaltSize]byte{}, key, []byte(data))
}

func TestQueueMatchesModelAcrossRestartsAndEvictions(t *testing.T) {
	options := queue.Options{Directory: t.TempDir(), Member: 1, MaxKeyCount: 8, SegmentSize: 200}
	random, opened := rand.New(rand.NewPCG(1, 2)), openQueue(t, options)
	var posted []entry.Entry
	var positions []queue.Position
	for batch := uint64(1); batch < 100; batch++ {
		for range random.IntN(4) {
			posted = append(posted, newEntry(fmt.Sprint(len(posted)), "data"))
			_, err := opened.AddEntries(t.Context(), posted[max(0, len(posted)-3):], &batch)
			require.NoError(t, err)
		}
		deliveries := []entry.Delivery{{Member: 2, Entry: newEntry(fmt.Sprint(len(positions)), "other firm")}}
		for range min(random.IntN(5), len(posted)-len(positions)) {
			deliveries = append(deliveries, entry.Delivery{Member: 1, Sequence: uint64(len(positions)), Entry: posted[len(positions)]})
			positions = append(positions, queue.Position{Batch: batch, Index: uint32(len(deliveries) - 1)})
		}
		for range 1 + random.IntN(2) {
			require.NoError(t, opened.ApplyBatch(batch, deliveries))
			if random.IntN(3) == 0 {
				opened = openQueue(t, options)
			}
		}
		snapshot, expectedFloor := opened.GetSnapshot(), uint64(1)
		require.Equal(t, uint64(len(positions)), snapshot.Cursor)
		require.Equal(t, slices.Concat(posted[len(positions):]...), slices.Concat(snapshot.Pending...), "batch=%d", batch)
		require.Len(t, slices.Concat(snapshot.Pending...), snapshot.PendingSize)
		for sequence, expected := range positions {
			if sequence < len(positions)-options.MaxKeyCount {
				expectedFloor, expected = expected.Batch+1, queue.Position{}
			}
			actual, isKnown := opened.FindKey(fmt.Sprint(sequence))
			require.Equal(t, expected, actual.Position)
			require.Equal(t, expected.Batch > 0, isKnown)
			require.True(t, !isKnown || actual.Sequence == uint64(sequence))
		}
		require.Equal(t, expectedFloor, snapshot.KeyFloorBatch)
	}
	segments, err := filepath.Glob(filepath.Join(options.Directory, "*", "*.segment"))
	require.NoError(t, err)
	require.Less(t, len(segments), 10)
	paths, err := filepath.Glob(filepath.Join(options.Directory, "*", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 2*len(segments), "each segment has one offsets file")
}

func TestRefusedRequestQueuesNothing(t *testing.T) {
	first, second := newEntry("a", "1"), newEntry("b", "1")
	opened := openQueue(t, queue.Options{Directory: t.TempDir(), MaxPendingSize: 2 * len(first)})
	_, err := opened.AddEntries(t.Context(), []entry.Entry{first}, nil)
	require.NoError(t, err)
	for _, test := range []struct {
		last              entry.Entry
		firstAttemptBatch uint64
		expected          error
	}{
		{newEntry("a", "2"), 1, queue.ErrKeyConflict},
		{newEntry("b", "2"), 1, queue.ErrKeyConflict},
		{newEntry("c", "1"), 1, queue.ErrFull},
		{second, 0, nil},
	} {
		require.Equal(t, []entry.Entry{first}, opened.GetSnapshot().Pending)
		_, err := opened.AddEntries(t.Context(), []entry.Entry{second, test.last}, &test.firstAttemptBatch)
		require.ErrorIs(t, err, test.expected)
	}
	require.Equal(t, []entry.Entry{first, second}, opened.GetSnapshot().Pending)
}

func TestConcurrentRepeatsQueueEachKeyOnce(t *testing.T) {
	opened := openQueue(t, queue.Options{Directory: t.TempDir()})
	var callers sync.WaitGroup
	for index := range 200 {
		callers.Go(func() {
			_, err := opened.AddEntries(t.Context(), []entry.Entry{newEntry(fmt.Sprint(index/4), "data")}, nil)
			assert.NoError(t, err)
		})
	}
	callers.Wait()
	require.Len(t, opened.GetSnapshot().Pending, 50)
}

func TestOldDiskRemovesKeysDeliveredInAnotherOrder(t *testing.T) {
	options, entries := queue.Options{Directory: t.TempDir()}, []entry.Entry{newEntry("a", ""), newEntry("b", ""), newEntry("c", "")}
	opened := openQueue(t, options)
	_, err := opened.AddEntries(t.Context(), entries, nil)
	require.NoError(t, err)
	require.NoError(t, opened.ApplyBatch(1, []entry.Delivery{{Entry: newEntry("new", "")}, {Sequence: 1, Entry: entries[1]}}))
	for _, actual := range []*queue.Queue{opened, openQueue(t, options)} {
		require.Equal(t, []entry.Entry{entries[0], entries[2]}, actual.GetSnapshot().Pending)
	}
}

func TestKeyDeliveredDuringItsSyncIsNotQueued(t *testing.T) {
	var opened *queue.Queue
	posted := newEntry("a", "")
	opened = openQueue(t, queue.Options{Directory: t.TempDir(), FaultHook: func(operation diskfault.Operation, path string) error {
		if operation == diskfault.OperationSync && filepath.Base(filepath.Dir(path)) == "pending" {
			return opened.ApplyBatch(1, []entry.Delivery{{Entry: posted}})
		}
		return nil
	}})
	_, err := opened.AddEntries(t.Context(), []entry.Entry{posted}, nil)
	require.NoError(t, err)
	require.Empty(t, opened.GetSnapshot().Pending)
}

func TestRestartDoesNotQueueDeliveredEntryWhoseKeyWasEvicted(t *testing.T) {
	options := queue.Options{Directory: t.TempDir(), MaxKeyCount: 2}
	opened, entries := openQueue(t, options), []entry.Entry{newEntry("a", ""), newEntry("b", ""), newEntry("c", ""), newEntry("d", "")}
	_, err := opened.AddEntries(t.Context(), entries, nil)
	require.NoError(t, err)
	for index, key := range []string{"b", "d", "x", "y", "z"} {
		require.NoError(t, opened.ApplyBatch(uint64(index+1), []entry.Delivery{{Sequence: uint64(index), Entry: newEntry(key, "")}}))
	}
	require.Equal(t, []entry.Entry{entries[0], entries[2]}, openQueue(t, options).GetSnapshot().Pending)
}
