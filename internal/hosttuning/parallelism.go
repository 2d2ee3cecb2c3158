package hosttuning

import (
	"runtime"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
)

// CollectorProcsVariable names the environment variable that gives GOMAXPROCS
// for the time that a node collects votes or is overloaded with requests.
// It is unset by default, because a node with its own machine already uses every core. A host with more nodes than
// cores runs each on one thread, which spares the scheduler's wake-ups, and sets
// this so that the coordinator is not the bottleneck. With a timer slack of 4 ms, the
// median wait fell from 94 to 74 ms (journal/measurements/round-latency.md, row 4).
const CollectorProcsVariable = "LAKETON_COLLECTOR_PROCS"

const (
	// minRecipientsPerWorker makes a worker's sends outweigh the cost of waking it.
	minRecipientsPerWorker = 16
	// collectorLinger avoids stopping the world for each change of role.
	collectorLinger = 2 * time.Second
)

// ThreadScaler raises GOMAXPROCS to the value of [CollectorProcsVariable] while a node is busy. Without that variable it does nothing.
type ThreadScaler struct {
	baseProcs, collectorProcs int
	wake                      chan<- struct{}
	isOverloaded, isScaled    atomic.Bool
	collectingUntil           time.Duration
}

// NewThreadScaler returns a scaler that signals wake when it needs a call of [ThreadScaler.AdjustThreads].
func NewThreadScaler(collectorProcs int, wake chan<- struct{}) *ThreadScaler {
	return &ThreadScaler{baseProcs: runtime.GOMAXPROCS(0), collectorProcs: collectorProcs, wake: wake}
}

// ReportOverload may be called from any goroutine. It never blocks.
func (scaler *ThreadScaler) ReportOverload() {
	// The next event of the voting loop may be a period away.
	if scaler.collectorProcs > 0 && !scaler.isOverloaded.Swap(true) && !scaler.isScaled.Load() {
		channels.SendSignal(scaler.wake)
	}
}

// AdjustThreads is called in each pass of the voting loop.
func (scaler *ThreadScaler) AdjustThreads(now time.Duration, isCollecting bool) {
	if scaler.collectorProcs == 0 {
		return
	}
	if scaler.isOverloaded.Swap(false) || isCollecting {
		scaler.collectingUntil = now + collectorLinger
	}
	procs, isScaled := scaler.baseProcs, now < scaler.collectingUntil
	if isScaled {
		procs = max(procs, scaler.collectorProcs)
	}
	if scaler.isScaled.Swap(isScaled) != isScaled {
		runtime.GOMAXPROCS(procs)
	}
}

// CountSendWorkers returns the number of goroutines that share a fan-out to recipientCount recipients.
// A proposal's fan-out fell from 7 ms to between 2 and 5 (journal/measurements/round-latency.md, row 6).
func CountSendWorkers(recipientCount int) int {
	if recipientCount < 2*minRecipientsPerWorker {
		return 1
	}
	return min(recipientCount/minRecipientsPerWorker, runtime.GOMAXPROCS(0))
}
