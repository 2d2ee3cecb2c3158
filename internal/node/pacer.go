package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/protocol"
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
	trust          *protocol.TrustStore
	status         *statusBoard
	waitShare      rate.Limit
	polls          *rate.Limiter
	pieceStartedAt time.Time
}

func (n *node) newPacer() *pacer { return n.newPacerWithLimits(maxWaitShare, pollBurst) }

func (n *node) newPacerWithLimits(waitShare rate.Limit, burst int) *pacer {
	return &pacer{trust: n.trust, status: n.status, waitShare: waitShare, polls: rate.NewLimiter(waitShare*rate.Every(getPollInterval(n.trust)), burst)}
}

// getPollInterval follows the period, which a handover may change.
func getPollInterval(trust *protocol.TrustStore) time.Duration {
	return getPeriod(trust) / roundPollCount
}

// yieldToVoting is called before each small unit of work. It reports whether ctx is still alive.
func (p *pacer) yieldToVoting(ctx context.Context) bool {
	elapsed := time.Since(p.pieceStartedAt)
	if elapsed < pieceLength {
		return true
	}
	pollInterval := getPollInterval(p.trust)
	p.polls.SetLimit(p.waitShare * rate.Every(pollInterval))
	// A longer interval means that the task was idle.
	if elapsed < pollInterval {
		sleepContext(ctx, piecePause)
	}
	for p.status.getSnapshot().IsRoundActive && p.polls.Allow() && sleepContext(ctx, pollInterval) {
		continue
	}
	p.pieceStartedAt = time.Now()
	return ctx.Err() == nil
}
