package replica

import (
	"time"

	"laketon.example/laketon/internal/wire"
)

const (
	minWindowSize = 2
	// minTargetTransferTime keeps the scheduler's noise from shrinking the window at short periods.
	minTargetTransferTime   = 25 * time.Millisecond
	maxTimeoutDoublingCount = 3
)

// transferWindow sizes requests by the delay of their responses, as LEDBAT (RFC 6817) does. A response
// occupies the node's link for its transfer time, and a round's messages wait behind it. So that
// time is kept near a sixteenth of a period, whatever the link's rate (journal/history-repair.md).
type transferWindow struct {
	// size is the number of batches in one request.
	size int
	// transferTime is that of the latest response: its delay without the round trip.
	transferTime time.Duration
	// timeoutCount counts the timeouts since that response.
	timeoutCount int
}

func computeTargetTransferTime(period time.Duration) time.Duration {
	return max(period/16, minTargetTransferTime)
}

// recordResponse changes the window by at most a factor of 2, so that the honest majority of the responses outweighs deliberately late ones.
func (window *transferWindow) recordResponse(period, transferTime time.Duration, batchCount int) {
	target := computeTargetTransferTime(period)
	if factor := float64(target) / float64(max(transferTime, target/2)); factor < 1 || batchCount >= window.size {
		window.size = min(max(int(float64(window.size)*max(factor, 0.5)), minWindowSize), wire.MaxHistoryBatchCount)
	}
	window.transferTime, window.timeoutCount = min(transferTime, 2*max(window.transferTime, target)), 0
}

// computeTimeout returns the time, after the round trip, at which a second peer is asked for the same batches.
func (window *transferWindow) computeTimeout(period time.Duration) time.Duration {
	return 4 * max(computeTargetTransferTime(period), window.transferTime) << min(window.timeoutCount, maxTimeoutDoublingCount)
}
