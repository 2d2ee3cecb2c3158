package api

import (
	"context"
	"sync"

	"laketon.example/laketon/internal/fairshare"
)

// fairQueue is a workQueue for bulk work, whose backlog can last seconds. Callers take turns, because each has at most one entry in it.
type fairQueue struct {
	queue workQueue

	mutex    sync.Mutex
	backlogs map[fairshare.Caller]*callerBacklog
}

type callerBacklog struct {
	// entry is full while one of the caller's goroutines is in the workQueue.
	entry        chan struct{}
	waitingCount int
}

func (server *Server) newFairQueue() *fairQueue {
	return &fairQueue{queue: workQueue{scheduler: &server.scheduler, yieldsToBroadcasts: true}, backlogs: make(map[fairshare.Caller]*callerBacklog)}
}

// waitForTurn precedes work of caller. It may return without a turn once ctx has ended.
func (fair *fairQueue) waitForTurn(ctx context.Context, caller fairshare.Caller, cost int64) {
	entry := fair.addWaitingCount(caller, 1)
	defer fair.addWaitingCount(caller, -1)
	select {
	case entry <- struct{}{}:
		fair.queue.waitForTurn(cost)
		<-entry
	case <-ctx.Done():
	}
}

func (fair *fairQueue) addWaitingCount(caller fairshare.Caller, count int) (entry chan struct{}) {
	fair.mutex.Lock()
	defer fair.mutex.Unlock()
	backlog := fair.backlogs[caller]
	if backlog == nil {
		backlog = &callerBacklog{entry: make(chan struct{}, 1)}
		fair.backlogs[caller] = backlog
	}
	if backlog.waitingCount += count; backlog.waitingCount == 0 {
		delete(fair.backlogs, caller)
	}
	return backlog.entry
}
