package core

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// SyncTimer times the durable writes of one goroutine. A write that never
// returns reaches no histogram, so the timer also exposes the pending one.
type SyncTimer struct {
	origin    time.Time
	durations prometheus.Observer
	// startedAt is the time since origin at which the pending write began, or 0.
	startedAt atomic.Int64
}

func (timer *SyncTimer) StartWrite() { timer.startedAt.Store(int64(time.Since(timer.origin))) }

// FinishWrite records the pending write, unless err shows that it was refused or has failed.
func (timer *SyncTimer) FinishWrite(err error) {
	if err == nil {
		timer.durations.Observe(timer.GetPendingDuration().Seconds())
	}
	timer.startedAt.Store(0)
}

func (timer *SyncTimer) GetPendingDuration() time.Duration {
	if startedAt := timer.startedAt.Load(); startedAt != 0 {
		return time.Since(timer.origin) - time.Duration(startedAt)
	}
	return 0
}

// NewSyncTimer returns a timer that reports each successful write to durations, in seconds.
func NewSyncTimer(durations prometheus.Observer) *SyncTimer {
	return &SyncTimer{origin: time.Now(), durations: durations}
}
