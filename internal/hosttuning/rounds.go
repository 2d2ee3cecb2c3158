package hosttuning

import "time"

// ComputeRoundDelay returns how long CPU-bound background work waits on a shared host, where the
// same work on all nodes at once takes every core. It waits from just before a slot until just after
// its commit, for at most three quarters of a period, and not at all in a stall. slotAge and commitAge are the times since
// the slot's start and the latest commit. Without it, 99 new proofs at 300 processes cost 10 slots (journal/decisions/evidence-delivery.md).
func ComputeRoundDelay(period, slotAge, commitAge time.Duration) time.Duration {
	margin := period / 8
	switch {
	case commitAge > 4*period:
		return 0
	case slotAge >= period-margin:
		return period - slotAge + margin
	case commitAge > slotAge && slotAge < 5*margin, commitAge < margin/2:
		return margin / 2
	default:
		return 0
	}
}

// IdlePassDetector finds a pass of the voting loop between two rounds, in which background work delays no vote and needs no wake-up.
type IdlePassDetector struct{ idleAt time.Duration }

// RecordPass reports whether this pass is the first in which the latest commit is an eighth of a period old.
func (detector *IdlePassDetector) RecordPass(now, period time.Duration, hasCommit bool) (isIdle bool) {
	if hasCommit {
		detector.idleAt = now + period/8
	} else if isIdle = detector.idleAt != 0 && now >= detector.idleAt; isIdle {
		detector.idleAt = 0
	}
	return isIdle
}
