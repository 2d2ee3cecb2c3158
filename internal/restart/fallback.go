package restart

import "time"

// fallbackPeriodCount is how long a member waits for a quorum of voting members, unless matches shorten that.
const fallbackPeriodCount = 4

// Fallback decides when a recovering member stops waiting for the others to pass its horizon, and helps to end the rounds up to it.
type Fallback struct {
	// matchedAt is when isMatched was set.
	matchedAt time.Duration
	// isMatched is set while q-1 matches confirm the log, and the replies show no quorum that votes without this member.
	isMatched bool
}

// ObserveReplies follows each change of fence. logState is that of the process that holds the keys.
func (f *Fallback) ObserveReplies(now time.Duration, fence *Fence, logState LogState) {
	if !f.isMatched {
		f.matchedAt = now
	}
	f.isMatched = logState == LogConfirmed && fence.HasMatches() && !fence.HasVotingWitnesses()
}

// ComputeDeadline returns the end of the wait of a recovery that began at startedAt. A process with a copied marker gets matches
// too. One of them is from an honest peer of the voting process, which has relayed the probe, so the answer has ProbeDelay from the last match.
func (f *Fallback) ComputeDeadline(startedAt, period time.Duration) time.Duration {
	deadline := startedAt + max(ProbeDelay, fallbackPeriodCount*period)
	if f.isMatched {
		return min(deadline, f.matchedAt+ProbeDelay)
	}
	return deadline
}
