package api

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/singleflight"
)

// The Go scheduler has no priorities, and reads the network poller only when it has no
// runnable goroutine, or after 10 ms. A peer's frame would therefore wait behind the requests
// of all connections. Client work instead waits in queues, each of which releases one small
// group per poll. No thread idles while a queue holds work (journal/decisions/request-overload.md).

const (
	// groupCost is the work that a queue releases per poll and thread, in units of one small request.
	groupCost = 16
	// Parsing bodySizePerCost bytes, or encoding receiptCountPerCost receipts, costs about one unit.
	bodySizePerCost     = 2 << 10
	receiptCountPerCost = 8
	// A step of a TLS handshake, or one write of events from the archive, takes a thread's whole group.
	handshakeCost, archiveReplayCost = groupCost, groupCost
	// memoryReplayCost is that of one write of events that are in memory.
	memoryReplayCost = 4
	// overloadWaitingCount goroutines in one queue are reported as an overload.
	overloadWaitingCount = 1024
)

// scheduler holds what the queues of one server share.
type scheduler struct {
	// pipe is nil before Serve, and until then no queue waits.
	pipe atomic.Pointer[pollerPipe]
	// notifyOverload must not block.
	notifyOverload func()
	// broadcastMutex is locked during each broadcast of events.
	broadcastMutex sync.RWMutex
}

func (s *scheduler) waitForBroadcast() {
	s.broadcastMutex.RLock()
	defer s.broadcastMutex.RUnlock()
}

// pollerPipe lets a goroutine sleep until the network poller has reported every socket that is ready now.
type pollerPipe struct {
	reader, writer *os.File
	rawReader      syscall.RawConn
	polls          singleflight.Group
}

func openPollerPipe() (*pollerPipe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	rawReader, _ := reader.SyscallConn() // It fails only for a nil file.
	return &pollerPipe{reader: reader, writer: writer, rawReader: rawReader}, nil
}

// waitForPoll returns at once after closeFiles. Concurrent calls share one poll.
func (pipe *pollerPipe) waitForPoll() {
	_, _, _ = pipe.polls.Do("", func() (any, error) { return nil, pipe.transferToken() })
}

func (pipe *pollerPipe) transferToken() error {
	var token [1]byte
	isWritten := false
	return pipe.rawReader.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), token[:]) // The pipe holds the token.
			return true
		}
		_, err := pipe.writer.Write(token[:])
		isWritten = true
		return err != nil
	})
}

func (pipe *pollerPipe) closeFiles() { _, _ = pipe.reader.Close(), pipe.writer.Close() }

// workQueue releases goroutines in order of arrival. A backlog in one queue does not delay another.
type workQueue struct {
	scheduler    *scheduler
	waitingCount atomic.Int64
	// yieldsToBroadcasts is set for bulk work, which would delay the event of each batch.
	yieldsToBroadcasts bool

	mutex sync.Mutex
	// released is closed once the newest group may run, and remainingCost is what that group can still take.
	released      chan struct{}
	remainingCost int64
}

// waitForTurn precedes work of the given cost, which is at least 1.
func (queue *workQueue) waitForTurn(cost int64) {
	pipe := queue.scheduler.pipe.Load()
	if pipe == nil {
		return
	}
	if queue.waitingCount.Add(1) >= overloadWaitingCount {
		queue.scheduler.notifyOverload()
	}
	defer queue.waitingCount.Add(-1)
	queue.mutex.Lock()
	previous := queue.released
	if queue.remainingCost -= cost; queue.remainingCost >= 0 {
		queue.mutex.Unlock()
		<-previous
		return
	}
	// The first goroutine of a group releases it.
	released := make(chan struct{})
	queue.released, queue.remainingCost = released, groupCost*int64(runtime.GOMAXPROCS(0))-cost
	queue.mutex.Unlock()
	if previous != nil {
		<-previous
	}
	if queue.yieldsToBroadcasts {
		queue.scheduler.waitForBroadcast()
	}
	pipe.waitForPoll()
	close(released)
}
