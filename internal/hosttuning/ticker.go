package hosttuning

import (
	"time"

	"laketon.example/laketon/internal/channels"
)

// PassTicker ticks in passes that the voting loop makes in any case, so that periodic work needs no wake-up of its own. For the
// link monitor it saves up to 0.3 ms of CPU time for each member and slot (12 members, journal/wake-ups.md).
type PassTicker struct {
	interval time.Duration
	ticks    chan struct{}
	dueAt    time.Duration
}

// NewPassTicker returns a ticker with a mean interval of interval. It never ticks unless [IsSharedHost].
func NewPassTicker(interval time.Duration) *PassTicker {
	ticker := &PassTicker{interval: interval}
	if IsSharedHost() {
		ticker.ticks = make(chan struct{}, 1)
	}
	return ticker
}

// GetTicks returns nil if the ticker never ticks.
func (ticker *PassTicker) GetTicks() <-chan struct{} { return ticker.ticks }

// RecordPass returns deadline, the time of the loop's next pass, lowered so that no tick is over two thirds of an interval late.
func (ticker *PassTicker) RecordPass(now, deadline time.Duration) time.Duration {
	if ticker.ticks == nil {
		return deadline
	}
	if now >= ticker.dueAt {
		ticker.dueAt = max(ticker.dueAt+ticker.interval, now+ticker.interval/3)
		channels.SendSignal(ticker.ticks)
	}
	return min(deadline, ticker.dueAt+ticker.interval*2/3)
}
