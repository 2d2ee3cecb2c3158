package coordinator

import (
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

// The estimate moves by 1/leadRiseDivisor of the way to a longer sample, and by 1/leadDecayDivisor to a shorter one.
// A sample counts as at most maxLeadExcess periods longer, so that one stall leaves the lead of a healthy network unchanged.
const (
	leadRiseDivisor  = 4
	leadDecayDivisor = 12
	maxLeadExcess    = 0.3
)

// leadSample holds the monotonic times of this member's anchor and proposal in round.
type leadSample struct {
	round                  uint64
	anchoredAt, proposedAt time.Duration
}

// LeadEstimator finds the shortest lead at which commit votes are ready at their slot's start. It samples only this
// member's own rounds, so a faulty coordinator affects its successor only through the value from which that starts.
type LeadEstimator struct {
	member *local.Member
	// estimate may be below round_lead_ms. The difference is the slack of a healthy network.
	estimate time.Duration
	pending  leadSample
}

// chooseLead sets the lead of header, which is this member's new proposal. ownAnchor may be nil.
func (e *LeadEstimator) chooseLead(header *protocol.Header, ownAnchor *protocol.Anchor) {
	m := e.member
	if header.Format < protocol.FormatV3 {
		return
	}
	if m.Tip.Header.Coordinator != m.Self.ID || e.estimate == 0 {
		e.estimate = m.GetHeaderLead(m.Tip.Header)
	}
	header.LeadMillis, e.pending = uint32(m.ClampLead(e.estimate).Milliseconds()), leadSample{}
	if ownAnchor != nil && m.GetAttempt() == 1 {
		e.pending = leadSample{round: m.Round, anchoredAt: m.ConvertToMonotonic(ownAnchor.TimeUnixMillis), proposedAt: m.Now.Monotonic}
	}
}

// RecordPrepareCertificate follows the prepare certificate of round.
func (e *LeadEstimator) RecordPrepareCertificate(round uint64) {
	m, sample := e.member, e.pending
	if sample.round != round {
		return
	}
	e.pending = leadSample{}
	// No member prepares before its clock is within the time bound, so a proposal gains nothing by arriving earlier.
	timeBound := time.Duration(m.GetParameters().MaxTimeErrorMillis) * time.Millisecond
	afterProposal := min(m.Now.Monotonic-sample.proposedAt+m.Latencies.Signing.Estimate, m.Latencies.Quorum.Estimate+timeBound)
	excess := sample.proposedAt - sample.anchoredAt + afterProposal - e.estimate
	if excess > 0 {
		e.estimate = min(e.estimate+min(excess, m.ScalePeriod(maxLeadExcess))/leadRiseDivisor, m.GetLeadLimit())
	} else {
		e.estimate += excess / leadDecayDivisor
	}
}
