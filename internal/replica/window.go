package replica

import (
	"time"

	"laketon.example/laketon/internal/wire"
)

const (
	minWindowSize = 2
	// minBatchesPerPeriod is a floor on the rate, of about 0.8 Mbit/s by default, up to maxFloorSize batches in a request.
	// On a long path, jitter and the round trips of TCP's slow start look like transfer time.
	minBatchesPerPeriod, maxFloorSize = 80, 32
	// lateResponseCount consecutive responses above the target shrink the window. Jitter rarely delays them all.
	lateResponseCount = 3
	// minTargetTransferTime keeps the scheduler's noise from shrinking the window at short periods.
	minTargetTransferTime   = 25 * time.Millisecond
	maxTimeoutDoublingCount = 3
)

// transferWindow sizes requests by the delay of their responses, as LEDBAT (RFC 6817) does. A response
// occupies the node's link for its transfer time, and a round's messages wait behind it. So that
// time is kept near a sixteenth of a period, whatever the link's rate (journal/decisions/history-repair.md), or an eighth on a long path.
type transferWindow struct {
	// size is the number of batches in one request.
	size int
	// transferTime is that of the latest response: its delay without the round trip.
	transferTime time.Duration
	// lateCount counts the consecutive responses above the target.
	lateCount int
	// timeoutCount counts the timeouts since that response.
	timeoutCount int
}

func computeTargetTransferTime(period time.Duration) time.Duration {
	return max(period/16, minTargetTransferTime)
}

// recordResponse changes the window by at most a factor of 2 above its floor, so that the honest majority of the responses outweighs deliberately late ones.
func (window *transferWindow) recordResponse(period, roundTrip, transferTime time.Duration, batchCount int) {
	// A Byzantine peer can inflate its round trip, so its effects are bounded.
	target := max(computeTargetTransferTime(period), min(roundTrip/4, period/8))
	factor := float64(target) / float64(max(transferTime, target/2))
	if window.lateCount++; factor >= 1 {
		window.lateCount = 0
	}
	if window.lateCount >= lateResponseCount || factor >= 1 && batchCount >= window.size {
		window.size = min(int(float64(window.size)*max(factor, 0.5)), wire.MaxHistoryBatchCount)
	}
	window.size = max(window.size, minWindowSize, min(int(minBatchesPerPeriod*roundTrip/period), maxFloorSize))
	window.transferTime, window.timeoutCount = min(transferTime, 2*max(window.transferTime, target)), 0
}

// computeTimeout returns the time, after the round trip, at which a second peer is asked for the same batches.
func (window *transferWindow) computeTimeout(period time.Duration) time.Duration {
	return 4 * max(computeTargetTransferTime(period), window.transferTime) << min(window.timeoutCount, maxTimeoutDoublingCount)
}
