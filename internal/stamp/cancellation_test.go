package stamp_test

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/stamp"
)

func measureHeapSize() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestCancelledLeavesHoldNeitherCapacityNorMemory(t *testing.T) {
	const groupCount, maxGroupSize = 200, 2 << 10
	pool, initialSize := newTestPool(), measureHeapSize()
	var waiting []stamp.Request
	for range groupCount {
		waiting = append(waiting, pool.addRequest(t, 1))
		medium := pool.addRequest(t, 126)
		pool.CancelRequest(pool.addRequest(t, 1000))
		pool.CancelRequest(medium)
	}
	require.Less(t, measureHeapSize()-initialSize, int64(groupCount*maxGroupSize))
	pool.addRequest(t, stamp.MaxPendingLeafCount-groupCount)
	pool.runBatch(1, true)
	for _, request := range waiting {
		requireReceipts(t, request, 1, 1)
	}
}

func TestReceiptsSurviveCancellationsBeforeAndAfterCut(t *testing.T) {
	for seed := range uint64(50) {
		pool, random := newTestPool(), rand.New(rand.NewPCG(seed, 0))
		requests, leafCounts := make([]stamp.Request, 100), make([]int, 100)
		for index := range requests {
			leafCounts[index] = 1 << random.IntN(8)
			requests[index] = pool.addRequest(t, leafCounts[index])
		}
		order := random.Perm(len(requests))
		cancelRequests := func(indexes []int) {
			for _, index := range indexes {
				pool.CancelRequest(requests[index])
			}
		}
		cancelRequests(order[:40])
		root, _ := pool.CutTree(1)
		cancelRequests(order[40:80])
		pool.HandleCommits([]stamp.Commit{buildCommit(1, root)})
		cancelRequests(order[80:90])
		for _, index := range order[90:] {
			requireReceipts(t, requests[index], leafCounts[index], 1)
		}
		require.False(t, pool.HasPending())
		_, err := pool.AddLeaves(listLeaves(1)...)
		require.NoError(t, err)
	}
}
