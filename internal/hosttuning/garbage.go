package hosttuning

import (
	"context"
	"runtime"
	"runtime/metrics"

	"laketon.example/laketon/internal/channels"
)

// GarbageScheduler collects between rounds, shortly before the runtime would. Most allocation
// happens during a round, so the runtime would start there, and the quorum would wait for it.
// The median wait fell from 81 to 72 ms (journal/measurements/round-latency.md, row 8).
type GarbageScheduler struct {
	wake    chan struct{}
	samples []metrics.Sample
}

// NewGarbageScheduler returns a scheduler. The caller runs [GarbageScheduler.RunCollections].
func NewGarbageScheduler() *GarbageScheduler {
	return &GarbageScheduler{
		wake:    make(chan struct{}, 1),
		samples: []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}},
	}
}

// CheckHeap is called between rounds, on one goroutine.
func (scheduler *GarbageScheduler) CheckHeap() {
	samples := scheduler.samples
	metrics.Read(samples)
	// The runtime starts a cycle at 70% of the way from the live heap to its goal, at the earliest.
	if used, live, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(); used > live+(goal-live)/10*6 {
		channels.SendSignal(scheduler.wake)
	}
}

// RunCollections performs the scheduled collections until ctx ends.
func (scheduler *GarbageScheduler) RunCollections(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-scheduler.wake:
			runtime.GC()
		}
	}
}
