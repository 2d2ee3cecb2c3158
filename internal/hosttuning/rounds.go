package hosttuning

import "time"

// ComputeRoundDelay returns how long CPU-bound background work waits on a shared host, where the
// same work on all nodes at once takes every core. It waits from just before a slot until just after
// its commit, or half a slot without one. The arguments are the times since the slot's start and since
// the latest commit. Without it, 99 new proofs at 300 processes cost 10 slots (journal/evidence-delivery.md).
func ComputeRoundDelay(period, slotAge, commitAge time.Duration) time.Duration {
	margin := period / 8
	switch {
	case slotAge >= period-margin:
		return period - slotAge + margin
	case commitAge > slotAge && slotAge < period/2, commitAge < margin/2:
		return margin / 2
	default:
		return 0
	}
}
