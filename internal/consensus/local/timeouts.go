package local

import (
	"time"

	"laketon.example/laketon/internal/consensus/safety"
)

const (
	// From longStallAttempt on, an unestimated attempt allows for the longest round trip to any member, because a quorum may need it
	// while nearer members are linked but do not vote. A faulty member chooses its round trip, so it counts only up to maxUnconfirmedRoundTrip.
	longStallAttempt        = 16
	maxUnconfirmedRoundTrip = 3 * time.Second
)

// IsUnestimatedAttempt selects the one attempt in eight whose timeouts ignore the estimates that faulty members can lower.
// Those attempts follow no cycle, which could match that of the coordinators.
func IsUnestimatedAttempt(attempt uint64) bool {
	const goldenRatioFraction = 0x9e3779b97f4a7c15
	return attempt*goldenRatioFraction>>61 == 0
}

// GetMaxRoundTrip returns the round trip to the most distant member, up to maxUnconfirmedRoundTrip.
func (m *Member) GetMaxRoundTrip() time.Duration { return min(m.maxRoundTrip, maxUnconfirmedRoundTrip) }

func (m *Member) buildTimeRule(attempt uint64) safety.TimeRule {
	roundTrip := m.quorumRoundTrip
	if attempt >= longStallAttempt && IsUnestimatedAttempt(attempt) {
		roundTrip = max(roundTrip, m.GetMaxRoundTrip())
	}
	return safety.NewTimeRule(m.GetParameters(), attempt, roundTrip)
}

// GetTimeRule returns the rule of the current attempt, with an allowance that can grow to cover the measured round trips.
func (m *Member) GetTimeRule() safety.TimeRule { return m.buildTimeRule(m.GetAttempt()) }

// GetDelayBound returns the time that one phase may take in a batch's attempt: 1.4 allowances.
// Nothing is kept from batch to batch, so faulty members cannot train it.
func (m *Member) GetDelayBound(attempt uint64) time.Duration {
	return time.Duration(m.buildTimeRule(attempt).AllowanceMillis) * time.Millisecond * 14 / 10
}

// GetBaseDelayBound returns the delay bound of a batch's first attempts.
func (m *Member) GetBaseDelayBound() time.Duration { return m.GetDelayBound(1) }
