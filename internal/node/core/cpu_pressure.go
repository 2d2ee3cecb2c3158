package core

import (
	"sync/atomic"
	"time"
)

const (
	// A timer that is handled maxTimerLateness late shows CPU pressure, which then counts for pressureDuration.
	maxTimerLateness = 50 * time.Millisecond
	pressureDuration = 5 * time.Second
	// maxCheapPollMemberCount is the largest set in which a poll from all to all costs no more than a few rounds.
	maxCheapPollMemberCount = 16
)

// CPUPressure detects that the process waits for a processor. Diagnostic polls of the peers are deferred meanwhile: they would take
// CPU time from the round, and blame the peers for this node's delay. No voting rule uses it. The zero value is safe for concurrent use.
type CPUPressure struct{ endsAt atomic.Int64 }

// RecordWakeup takes the monotonic times at which a timer was due and at which its goroutine ran.
func (pressure *CPUPressure) RecordWakeup(dueAt, now time.Duration) {
	if now-dueAt >= maxTimerLateness {
		pressure.endsAt.Store(int64(now + pressureDuration))
	}
}

// DefersPolls reports whether a timer was late within pressureDuration before the monotonic time now, and memberCount makes polls costly.
func (pressure *CPUPressure) DefersPolls(now time.Duration, memberCount int) bool {
	return memberCount > maxCheapPollMemberCount && int64(now) < pressure.endsAt.Load()
}
