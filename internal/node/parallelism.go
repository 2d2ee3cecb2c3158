package node

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/protocol"
)

// CollectorProcsVariable names the environment variable that gives GOMAXPROCS
// for the time that a node collects votes or is overloaded with requests.
// It is unset by default, because a node with its own machine already uses every core. A host with more nodes than
// cores runs each on one thread, which spares the scheduler's wake-ups, and sets
// this so that the coordinator is not the bottleneck (journal/round-latency.md).
const CollectorProcsVariable = "LAKETON_COLLECTOR_PROCS"

const (
	// minReceiversPerWorker makes a worker's sends outweigh the cost of waking it.
	minReceiversPerWorker = 16
	// collectorLinger avoids stopping the world for each change of role.
	collectorLinger = 2 * time.Second
)

func (n *node) startCollectorScaling() error {
	value := os.Getenv(CollectorProcsVariable)
	if value == "" {
		return nil
	}
	collectorProcs, err := strconv.Atoi(value)
	if err != nil || collectorProcs < 1 {
		return fmt.Errorf("%s=%q, expected a positive integer", CollectorProcsVariable, value)
	}
	baseProcs := runtime.GOMAXPROCS(0)
	var isOverloaded, isScaled atomic.Bool
	n.server.SetOverloadHandler(func() {
		// The next event of the voting loop may be a period away.
		if !isOverloaded.Swap(true) && !isScaled.Load() {
			signalChannel(n.inbox.wake)
		}
	})
	var collectingUntil time.Duration
	n.hooks.onActions = append(n.hooks.onActions, func(now consensus.Instant, _ *consensus.Actions) {
		if isOverloaded.Swap(false) || n.engine.IsCollecting() {
			collectingUntil = now.Monotonic + collectorLinger
		}
		procs, isCollecting := baseProcs, now.Monotonic < collectingUntil
		if isCollecting {
			procs = max(baseProcs, collectorProcs)
		}
		if isScaled.Swap(isCollecting) != isCollecting {
			runtime.GOMAXPROCS(procs)
		}
	})
	return nil
}

// performSends divides a large fan-out among the cores by receiver, which keeps
// each receiver's messages in order.
func (n *node) performSends(sends []consensus.Send) {
	receiverCount := 0
	for _, send := range sends {
		receiverCount += len(send.To)
	}
	workerCount := receiverCount / minReceiversPerWorker
	if workerCount > 1 {
		workerCount = min(workerCount, runtime.GOMAXPROCS(0))
	}
	if workerCount <= 1 {
		for _, send := range sends {
			n.sendMessage(send.Message, send.To...)
		}
		return
	}
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			isForOtherWorker := func(id protocol.MemberID) bool { return int(id)%workerCount != worker }
			for _, send := range sends {
				if receivers := slices.DeleteFunc(slices.Clone(send.To), isForOtherWorker); len(receivers) > 0 {
					n.sendMessage(send.Message, receivers...)
				}
			}
		})
	}
	workers.Wait()
}
