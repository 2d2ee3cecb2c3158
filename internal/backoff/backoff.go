// Package backoff computes retry delays. It reads no clock, so state machines may use it.
package backoff

import "time"

// DoubleDelay returns twice delay, within minDelay and maxDelay. If those conflict, maxDelay applies.
func DoubleDelay(delay, minDelay, maxDelay time.Duration) time.Duration {
	return min(max(2*delay, minDelay), maxDelay)
}
