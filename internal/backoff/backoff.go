// Package backoff computes retry delays. It reads no clock, so state machines may use it.
package backoff

import "time"

// DoubleDelay returns twice delay, within minDelay and maxDelay. If those conflict, maxDelay applies.
// A float64 is a number of periods.
func DoubleDelay[Delay time.Duration | float64](delay, minDelay, maxDelay Delay) Delay {
	return min(max(2*delay, minDelay), maxDelay)
}
