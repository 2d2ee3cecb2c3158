package queue_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/gateway/stream"
)

// The queues never learn of each other, and apply the stream with different delays.
func TestStreamRuleDeliversEachKeyOnceFromConcurrentQueues(t *testing.T) {
	const keyCount = 60
	random, cursors := rand.New(rand.NewPCG(1, 2)), entry.Cursors{{}}
	queues := []*queue.Queue{openQueue(t, queue.Options{Directory: t.TempDir()}), openQueue(t, queue.Options{Directory: t.TempDir()})}
	var expected, actual []string
	var batches [][]entry.Delivery
	for len(expected) < keyCount || len(queues[0].GetSnapshot().Pending)+len(queues[1].GetSnapshot().Pending) > 0 {
		require.Less(t, len(batches), 10_000)
		for range min(3, keyCount-len(expected)) {
			expected = append(expected, fmt.Sprint(len(expected)))
			for _, receiver := range [][]*queue.Queue{queues[:1], queues[1:], queues}[random.IntN(3)] {
				posted := newEntry(expected[len(expected)-1], "")
				binary.BigEndian.PutUint64(posted, random.Uint64())
				_, err := receiver.AddEntries(t.Context(), []entry.Entry{posted}, nil)
				require.NoError(t, err)
			}
		}
		sender := queues[random.IntN(2)]
		for index := int(sender.GetSnapshot().AppliedBatch); index < len(batches)-random.IntN(4); index++ {
			require.NoError(t, sender.ApplyBatch(uint64(index+1), batches[index]))
		}
		queued := sender.GetSnapshot()
		start := min(random.IntN(2), len(queued.Pending))
		entries := queued.Pending[start:min(start+random.IntN(6), len(queued.Pending))]
		deliveries := stream.SelectDeliveries(cursors, []*entry.Run{entry.NewRun(0, queued.Cursor+uint64(start), entry.GetLastTag(queued.LastTag, queued.Pending[:start]), entries)})
		for _, delivery := range deliveries {
			actual, cursors[0] = append(actual, string(delivery.Entry.GetKey())), entry.Cursor{NextSequence: delivery.Sequence + 1, LastTag: delivery.Entry.GetTag()}
		}
		batches = append(batches, deliveries)
	}
	require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(actual)))
}
