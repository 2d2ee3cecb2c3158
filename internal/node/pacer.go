package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// After pieceLength of work a task sleeps for piecePause, so that a node with one thread polls its sockets.
	pieceLength = time.Millisecond
	piecePause  = 200 * time.Microsecond
	// roundPollCount is how often in a period a waiting task checks whether the round has ended.
	roundPollCount = 16
	// A task waits for rounds at most maxWaitShare of the time, and maxWaitPeriodCount periods
	// at once, so that a slow coordinator cannot starve it.
	maxWaitShare       = 0.75
	maxWaitPeriodCount = 2
	// pollBurst lasts for maxWaitPeriodCount periods, because the limiter refills during a wait.
	pollBurst = maxWaitPeriodCount * roundPollCount * (1 - maxWaitShare)
)

// pacer keeps the work of one background task from delaying votes. It follows
// the engine instead of the clock, because a retry falls into the middle of a slot.
type pacer struct {
	node           *node
	waitShare      rate.Limit
	polls          *rate.Limiter
	pieceStartedAt time.Time
}

func (n *node) newPacer() *pacer { return n.newPacerWithLimits(maxWaitShare, pollBurst) }

func (n *node) newPacerWithLimits(waitShare rate.Limit, burst int) *pacer {
	return &pacer{node: n, waitShare: waitShare, polls: rate.NewLimiter(waitShare*rate.Every(n.getPollInterval()), burst)}
}

// getPollInterval follows the period, which a handover may change.
func (n *node) getPollInterval() time.Duration { return n.getPeriod() / roundPollCount }

// yieldToVoting is called before each small unit of work. It reports whether ctx is still alive.
func (p *pacer) yieldToVoting(ctx context.Context) bool {
	elapsed := time.Since(p.pieceStartedAt)
	if elapsed < pieceLength {
		return true
	}
	pollInterval := p.node.getPollInterval()
	p.polls.SetLimit(p.waitShare * rate.Every(pollInterval))
	// A longer interval means that the task was idle.
	if elapsed < pollInterval {
		sleepContext(ctx, piecePause)
	}
	for p.node.status.Load().IsRoundActive && p.polls.Allow() && sleepContext(ctx, pollInterval) {
		continue
	}
	p.pieceStartedAt = time.Now()
	return ctx.Err() == nil
}
