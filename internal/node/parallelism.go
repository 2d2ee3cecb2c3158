package node

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/protocol"
)

// CollectorProcsVariable names the environment variable that gives GOMAXPROCS
// for the time that a node collects votes or refuses requests for overload.
// It is unset by default, because a node with its own machine already uses every core. A host with more nodes than
// cores runs each on one thread, which spares the scheduler's wake-ups, and sets
// this so that the coordinator is not the bottleneck (journal/round-latency.md).
const CollectorProcsVariable = "LAKETON_COLLECTOR_PROCS"

const (
	// minReceiversPerWorker makes a worker's sends outweigh the cost of waking it.
	minReceiversPerWorker = 16
	// collectorLinger avoids stopping the world for each change of role.
	collectorLinger = 2 * time.Second
	// collectorTimerSlackNanos is the kernel's default. The Go scheduler sleeps 3 µs plus the
	// slack before it steals a goroutine that was just woken, and wakes no other thread meanwhile.
	collectorTimerSlackNanos = "50000"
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
	currentProcs := baseProcs
	baseSlack, _ := os.ReadFile("/proc/self/timerslack_ns")
	var collectingUntil time.Duration
	n.hooks.onActions = append(n.hooks.onActions, func(now consensus.Instant, _ *consensus.Actions) {
		if n.server.TakeOverload() || n.engine.IsCollecting() {
			collectingUntil = now.Monotonic + collectorLinger
		}
		procs := baseProcs
		if now.Monotonic < collectingUntil {
			procs = max(baseProcs, collectorProcs)
		}
		if procs != currentProcs {
			if procs == baseProcs {
				setTimerSlack(baseSlack)
			} else {
				setTimerSlack([]byte(collectorTimerSlackNanos))
			}
			runtime.GOMAXPROCS(procs)
			currentProcs = procs
		}
	})
	return nil
}

// setTimerSlack applies slackNanos to every thread, which needs Linux and CAP_SYS_NICE. A refusal costs only speed.
func setTimerSlack(slackNanos []byte) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = os.WriteFile("/proc/"+thread.Name()+"/timerslack_ns", slackNanos, 0)
	}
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
