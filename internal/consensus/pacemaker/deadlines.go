package pacemaker

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
)

// See journal/decisions/steady-timeouts.md for these.
const (
	// phaseHistoryLength commit phases, each up to maxRememberedPhase periods, are a lower limit of a deadline's phase timeout.
	phaseHistoryLength = 128
	maxRememberedPhase = 0.5
	// The phase timeout doubles, up to maxRepeatTimeout periods, while a prepared header awaits its repeat.
	maxRepeatTimeout = 0.6
	// In the first promptAttemptCount attempts at a batch, late timers delay a complaint only during congestion.
	promptAttemptCount = 3
)

// phaseHistory holds the latest times from the release of this member's commit vote to its certificate. The zero value is empty.
type phaseHistory struct {
	samples []time.Duration
	longest time.Duration
}

func (history *phaseHistory) addSample(latency time.Duration) {
	history.samples = local.AppendBounded(history.samples, latency, phaseHistoryLength)
	history.longest = slices.Max(history.samples)
}

// getDeadlineTimeout returns the timeout and the extension of each phase before the deadline at phaseCount phases.
//
// With f members absent, a phase lasts as long as the longest stall among the others, and f false complaints make a few honest ones
// a certificate. The timeout therefore covers the tail of the commit phases, and not only their typical length. That needs
// collectors, whose commit phases no coordinator affects, so it does not apply to a local network.
func (p *Pacemaker) getDeadlineTimeout(phaseCount int) (timeout, extension time.Duration) {
	m := p.member
	timeout, extension = m.GetPhaseTimeout(m.GetAttempt()), m.GetTimeoutExtension()
	if m.IsLocalNetwork {
		return timeout, extension
	}
	if phaseCount < skipPhaseCount {
		extension = p.getExtension()
	}
	timeout = max(timeout, min(p.commitPhases.longest, m.ScalePeriod(maxRememberedPhase)))
	isCongested := m.Head.Header.Batch < m.Latencies.CongestionEndBatch
	switch {
	case len(m.FindJustification().Repeatable) > 0:
		// The timeout of the prepared round was too short. Late timers also extend the commit wait, for which the repeat's votes wait.
		timeout = max(timeout, min(2*timeout, m.ScalePeriod(maxRepeatTimeout)))
	case phaseCount < skipPhaseCount && m.GetAttempt() <= promptAttemptCount && !isCongested:
		// The tail includes the stalls that make timers late. Only an overload, which also makes batches late, needs both.
		extension = 0
	}
	return timeout, extension
}
