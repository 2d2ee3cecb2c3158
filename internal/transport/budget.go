package transport

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxBudgetPeriod keeps the budgets of a network with long slots large enough for catch-up.
	maxBudgetPeriod = 500 * time.Millisecond

	receiveFramesPerPeriod = 128
	receiveFrameBurst      = 4096
	receiveBytesPerPeriod  = 256 << 10
	receiveByteBurst       = 6 << 20
	// The voting lane has a second budget, which the peers divide among them, because a third of them may flood one
	// node together. A coordinator sends each peer about four frames a round. The burst is that of two periods.
	sharedVotingFramesPerPeriod = 4096
	minVotingFramesPerPeriod    = 16
	// minReadCost is the least that one socket read counts against the byte budget, which bounds the wake-up rate.
	minReadCost = 512

	// A sender paces the sync and evidence lanes at three quarters of both receive budgets. The receiver therefore
	// never stops reading an honest peer, which would delay the votes behind that peer's bulk data.
	bulkBytesPerPeriod = receiveBytesPerPeriod * 3 / 4
	bulkByteBurst      = receiveByteBurst * 3 / 4
	minBulkChunkCost   = receiveBytesPerPeriod / receiveFramesPerPeriod

	inboundHandshakesPerPeriod = 0.25
	inboundHandshakeBurst      = 16
)

// budgets holds the rate limits of one peer. They outlive its links, so reconnecting does not refill them.
type budgets struct {
	receivedFrames       *rate.Limiter
	receivedVotingFrames *rate.Limiter
	receivedBytes        *rate.Limiter
	sentBulkBytes        *rate.Limiter
	inboundHandshakes    *rate.Limiter
	requestedDials       *rate.Limiter
	// minPause is the shortest pause of a link that is over budget, so that it does its work in batches.
	minPause time.Duration
}

func newBudgets(period time.Duration, peerCount int) budgets {
	votingFrameCount := max(minVotingFramesPerPeriod, sharedVotingFramesPerPeriod/peerCount)
	period = min(period, maxBudgetPeriod)
	newLimiter := func(countPerPeriod float64, burst int) *rate.Limiter {
		return rate.NewLimiter(rate.Limit(countPerPeriod/period.Seconds()), burst)
	}
	return budgets{
		receivedFrames:       newLimiter(receiveFramesPerPeriod, receiveFrameBurst),
		receivedVotingFrames: newLimiter(float64(votingFrameCount), 2*votingFrameCount),
		receivedBytes:        newLimiter(receiveBytesPerPeriod, receiveByteBurst),
		sentBulkBytes:        newLimiter(bulkBytesPerPeriod, bulkByteBurst),
		inboundHandshakes:    newLimiter(inboundHandshakesPerPeriod, inboundHandshakeBurst),
		requestedDials:       rate.NewLimiter(rate.Every(minRequestedDialInterval), 1),
		minPause:             period / 4,
	}
}
