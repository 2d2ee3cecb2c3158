package api

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/fairshare"
)

// A peer's frame that becomes readable during a backlog of requests must not wait for that backlog.
func TestReadySocketPrecedesBacklog(t *testing.T) {
	const requestCount = 4 * overloadWaitingCount
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pipe, err := openPollerPipe()
	require.NoError(t, err)
	defer pipe.closeFiles()
	peerReader, peerWriter, err := os.Pipe()
	require.NoError(t, err)
	defer func() { _, _ = peerReader.Close(), peerWriter.Close() }()

	var isOverloaded atomic.Bool
	shared := &scheduler{notifyOverload: func() { isOverloaded.Store(true) }}
	shared.pipe.Store(pipe)
	flooded, other := &workQueue{scheduler: shared}, &workQueue{scheduler: shared}
	var servedCount atomic.Int64
	var group sync.WaitGroup
	group.Go(func() {
		_, err := peerReader.Read(make([]byte, 1))
		assert.NoError(t, err)
		assert.LessOrEqual(t, servedCount.Load(), int64(8*groupCost), "requests served before the frame")
		other.waitForTurn(1)
		assert.LessOrEqual(t, servedCount.Load(), int64(16*groupCost), "requests served before one of another queue")
	})
	start := make(chan struct{})
	for range requestCount {
		group.Go(func() {
			<-start
			flooded.waitForTurn(1)
			if servedCount.Add(1) == 1 {
				_, err := peerWriter.Write([]byte{0})
				assert.NoError(t, err)
			}
		})
	}
	close(start)
	group.Wait()
	require.True(t, isOverloaded.Load())
}

func TestOnlyBulkWorkWaitsForBroadcast(t *testing.T) {
	pipe, err := openPollerPipe()
	require.NoError(t, err)
	defer pipe.closeFiles()
	server := NewServer(Config{})
	server.scheduler.pipe.Store(pipe)
	server.scheduler.broadcastMutex.Lock()
	var isBroadcastComplete atomic.Bool
	var receipts sync.WaitGroup
	receipts.Go(func() {
		server.stampAdmission.receiptQueue[publicListenerIndex].waitForTurn(1)
		assert.True(t, isBroadcastComplete.Load())
	})
	for range 1000 * groupCost {
		server.stampAdmission.refusalQueue[publicListenerIndex].waitForTurn(groupCost)
	}
	isBroadcastComplete.Store(true)
	server.scheduler.broadcastMutex.Unlock()
	receipts.Wait()
}

// PauseBulkWork blocks the queues that yield to broadcasts, for the tests of package api_test.
func (server *Server) PauseBulkWork() (resumeWork func()) {
	server.scheduler.broadcastMutex.Lock()
	return sync.OnceFunc(server.scheduler.broadcastMutex.Unlock)
}

func TestFairQueueServesOtherCallerAheadOfBacklog(t *testing.T) {
	const backlogCount = 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pipe, err := openPollerPipe()
	require.NoError(t, err)
	defer pipe.closeFiles()
	server := NewServer(Config{})
	server.scheduler.pipe.Store(pipe)
	fair, resumeWork := server.newFairQueue(), server.PauseBulkWork()
	var servedCount atomic.Int64
	var started, group sync.WaitGroup
	started.Add(backlogCount)
	for range backlogCount {
		group.Go(func() {
			started.Done()
			fair.waitForTurn(t.Context(), fairshare.Caller{1}, groupCost)
			servedCount.Add(1)
		})
	}
	started.Wait()
	resumeWork()
	fair.waitForTurn(t.Context(), fairshare.Caller{2}, groupCost)
	assert.Less(t, servedCount.Load(), int64(backlogCount/10))
	group.Wait()
	require.Empty(t, fair.backlogs)
}
