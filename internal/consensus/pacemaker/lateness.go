package pacemaker

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// A coordinator can make batches late, but not the commit phase, which collectors complete. So in the pipelined
// round, only that phase decides what excuses a coordinator. See journal/decisions/lying-coordinators.md.
const (
	// The typical commit phase is the median of the latest typicalPhaseSampleCount.
	typicalPhaseSampleCount = 8
	// From overloadedPhase periods on, it shows that late timers are due to an overload and not to single stalls.
	overloadedPhase = 0.7
	// A batch that takes at most excusedPhaseCount typical commit phases and syncs from its opening is not late through its coordinator.
	excusedPhaseCount = 3.5
	// A coordinator loses its role for two late batches within lateBatchWindow batches.
	lateBatchWindow = 64
)

// getTypical needs typicalPhaseSampleCount samples.
func (history *phaseHistory) getTypical() time.Duration {
	return slices.Sorted(slices.Values(history.samples[len(history.samples)-typicalPhaseSampleCount:]))[typicalPhaseSampleCount/2]
}

// hasIndependentPhases reports whether the rules of this file apply. On a local network, the coordinator collects the commit votes.
func (p *Pacemaker) hasIndependentPhases() bool {
	return p.member.IsPipelined && !p.member.IsLocalNetwork && len(p.commitPhases.samples) >= typicalPhaseSampleCount
}

// getExtension returns the timeout extension of the waits that a faulty coordinator could use up.
func (p *Pacemaker) getExtension() time.Duration {
	m, extension := p.member, p.member.GetTimeoutExtension()
	if extension > 0 && p.hasIndependentPhases() && m.GetAttempt() <= promptAttemptCount &&
		p.commitPhases.getTypical() < m.ScalePeriod(overloadedPhase) {
		return 0
	}
	return extension
}

// lateBatch is the latest batch that outlasted its slot without an excuse. The zero value is none.
type lateBatch struct {
	coordinator protocol.MemberID
	batch       uint64
}

// recordLateness follows a new head with slot, and reports whether that is the second recent late batch of its coordinator.
func (p *Pacemaker) recordLateness(slot *Slot) (isLateAgain bool) {
	m, header := p.member, p.member.Head.Header
	if !p.hasIndependentPhases() || !slot.IsOpen || m.Head.Certificate.VoteRound != header.ParentRound+1 {
		return false
	}
	excusedUntil := slot.OpensAt + time.Duration(excusedPhaseCount*float64(p.commitPhases.getTypical()+m.Latencies.Signing.Estimate))
	if m.Now.Monotonic <= max(slot.StartsAt+m.ScalePeriod(1), excusedUntil) {
		return false
	}
	previous := p.lateBatch
	p.lateBatch = lateBatch{header.Coordinator, header.Batch}
	return previous.batch != 0 && previous.coordinator == header.Coordinator && header.Batch-previous.batch <= lateBatchWindow
}
