package local

import (
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
)

const (
	// phaseMargin is the least time that a phase gets beyond its trip, for processing, a sync and a retransmission.
	phaseMargin = 50 * time.Millisecond
	// headroomPercent is the phase timeout as a percentage of the measured latencies.
	headroomPercent = 140
	// maxMeasuredPeriodCount limits the share of each latency that faulty members cannot raise.
	maxMeasuredPeriodCount = 4
	// An estimate above minDecayingEstimate falls as soon as two samples in a row are under half of it.
	minDecayingEstimate = 250 * time.Millisecond
	// A faulty member chooses its round trip, so the longest one counts only up to maxUnconfirmedRoundTrip.
	maxUnconfirmedRoundTrip = 3 * time.Second
)

// LatencyWindow holds the latest samples of one latency. The zero value is empty.
type LatencyWindow struct {
	samples     [8]time.Duration
	sampleCount int
	// Estimate is the second largest sample, so that one outage does not change it. A long one decays
	// early, because coordinators would postdate their headers by it after the slowness has ended.
	Estimate time.Duration
}

// AddSample replaces the oldest sample with latency.
func (window *LatencyWindow) AddSample(latency time.Duration) {
	previous := window.samples[(window.sampleCount+len(window.samples)-1)%len(window.samples)]
	window.samples[window.sampleCount%len(window.samples)] = latency
	window.sampleCount++
	sorted := window.samples
	slices.Sort(sorted[:])
	window.Estimate = min(sorted[len(sorted)-2], max(minDecayingEstimate, 2*max(latency, previous)))
}

// Latencies holds the inputs of the phase timeout. The pacemaker writes them, and they outlast batches and member sets.
type Latencies struct {
	// Signing runs from the request for a vote until it is synced, and Quorum from its sending until its certificate.
	Signing, Quorum LatencyWindow
	// Skip holds the samples of Quorum that are from skip votes. It counts for the batches before SkipEndBatch.
	Skip         LatencyWindow
	SkipEndBatch uint64
	Timer        TimerLateness
	// BackoffEndBatch is the first batch whose phase timeout may again be under half a period.
	BackoffEndBatch uint64
	// CongestionEndBatch is the first head at which the latest batch that outlasted its slot no longer counts.
	CongestionEndBatch uint64
}

// IsUnestimatedAttempt selects the one attempt in eight whose timeouts ignore the estimates that faulty members can lower.
// Those attempts follow no cycle, which could match that of the coordinators.
func IsUnestimatedAttempt(attempt uint64) bool {
	const goldenRatioFraction = 0x9e3779b97f4a7c15
	return attempt*goldenRatioFraction>>61 == 0
}

// buildTimeRule allows for the most distant member in an unestimated attempt, because a quorum may need it while nearer ones do not vote.
func (m *Member) buildTimeRule(attempt uint64) safety.TimeRule {
	roundTrip := m.quorumRoundTrip
	if IsUnestimatedAttempt(attempt) {
		roundTrip = max(roundTrip, min(m.maxRoundTrip, maxUnconfirmedRoundTrip))
	}
	rule := safety.NewTimeRule(m.GetParameters(), attempt, roundTrip)
	// Anchors are a round trip old when their header arrives.
	rule.AllowanceMillis = max(rule.AllowanceMillis, m.quorumRoundTrip.Milliseconds())
	rule.SlotStartUnixMillis, rule.LeadMillis = m.Verifier.ComputeNextSlotStart(m.Tip.Header), m.GetLeadLimit().Milliseconds()
	if m.IsPipelined && attempt == 1 {
		// The anchors are a lead old however late the coordinator is. Without this window, a stalled one could propose only a stale time.
		rule.LeadWindowMillis = int64(m.GetParameters().PeriodMillis) - 1
	}
	if m.IsPipelined {
		rule.AnchorAgeMillis = m.getMaxLifetimeExtension().Milliseconds()
	}
	return rule
}

// GetTimeRule returns the rule of the current attempt, with an allowance that can grow to cover the measured round trips and queues.
func (m *Member) GetTimeRule() safety.TimeRule {
	rule := m.buildTimeRule(m.GetAttempt())
	rule.AllowanceMillis = max(rule.AllowanceMillis, m.GetQueuedAnchorAge().Milliseconds())
	return rule
}

// GetMaxAllowanceMillis returns the largest allowance of any attempt and queueing delay. Another member may have measured such a delay.
func (m *Member) GetMaxAllowanceMillis() int64 {
	return m.buildTimeRule(math.MaxUint64).AllowanceMillis
}

// computeCoveredDelay returns the longest trip for which the allowance of rule is meant.
func computeCoveredDelay(rule safety.TimeRule) time.Duration {
	return time.Duration(rule.AllowanceMillis) * time.Millisecond * 7 / 10
}

// ComputeDeclaredPhaseTimeout returns the lower limit of the phase timeout, on which all members agree.
// Version 1 declares its network's delay only through the time bound.
func ComputeDeclaredPhaseTimeout(parameters protocol.Parameters) time.Duration {
	if parameters.Format == protocol.FormatV1 {
		return computeCoveredDelay(safety.NewTimeRule(parameters, 1, 0))
	}
	return parameters.GetMaxRoundTrip()/2 + phaseMargin
}

// getEstimateLimit limits the share of Latencies.Quorum in the phase timeout of attempt, because faulty members can raise that estimate.
func (m *Member) getEstimateLimit(attempt uint64) time.Duration {
	return max(m.ScalePeriod(0.5), computeCoveredDelay(m.buildTimeRule(attempt)))
}

// GetSkipLatency returns what a quorum's skip votes have lately taken, or 0. The honest members are a quorum, so faulty ones cannot raise it.
func (m *Member) GetSkipLatency() time.Duration {
	if m.Head.Header.Batch+1 >= m.Latencies.SkipEndBatch {
		return 0
	}
	return m.Latencies.Skip.Estimate
}

// GetMeasuredPhaseTimeout returns the phase timeout of attempt without the backoff.
func (m *Member) GetMeasuredPhaseTimeout(attempt uint64) time.Duration {
	maxShare := m.ScalePeriod(maxMeasuredPeriodCount)
	quorumLimit := max(m.getEstimateLimit(attempt), min(m.GetSkipLatency()*headroomPercent/100, maxShare))
	if m.isBackingOff() {
		quorumLimit = max(quorumLimit, m.ScalePeriod(1))
	}
	measured := min(m.Latencies.Signing.Estimate*headroomPercent/100, maxShare) + min(m.Latencies.Quorum.Estimate*headroomPercent/100, quorumLimit)
	return max(m.getUnloadedPhaseTimeout(), measured)
}

func (m *Member) getUnloadedPhaseTimeout() time.Duration {
	return max(ComputeDeclaredPhaseTimeout(m.GetParameters()), m.quorumRoundTrip/2+phaseMargin)
}

func (m *Member) isBackingOff() bool { return m.Head.Header.Batch+1 < m.Latencies.BackoffEndBatch }

// GetPhaseTimeout returns the time that one trip to or from a quorum may take in attempt, with its processing and sync.
func (m *Member) GetPhaseTimeout(attempt uint64) time.Duration {
	timeout := m.GetMeasuredPhaseTimeout(attempt)
	switch {
	case IsUnestimatedAttempt(attempt):
		return max(timeout, m.getEstimateLimit(attempt))
	case m.isBackingOff():
		return max(timeout, m.getEstimateLimit(1))
	}
	return timeout
}

// GetBaseDelayBound returns the time that a request and its response may take: two phase timeouts of a first attempt.
func (m *Member) GetBaseDelayBound() time.Duration { return 2 * m.GetPhaseTimeout(1) }

// GetRetransmissionBound returns the age from which retransmissions back off. It is constant, so that a slow network does not multiply them.
func (m *Member) GetRetransmissionBound() time.Duration {
	return 2 * computeCoveredDelay(safety.NewTimeRule(m.GetParameters(), 1, 0))
}

// GetAssumedTrip returns the declared one-way delay, or that to the nearest quorum if it is longer. Faulty members can change neither at will.
// A wide time bound of version 1 implies a round trip that no batch could fit, so it counts only up to 0.6 periods.
func (m *Member) GetAssumedTrip() time.Duration {
	return max(m.quorumRoundTrip, min(m.GetParameters().GetMaxRoundTrip(), m.ScalePeriod(0.6))) / 2
}

// GetLongestTrip returns the one-way delay to the most distant member, but at most GetAssumedTrip, because a faulty member chooses its own.
func (m *Member) GetLongestTrip() time.Duration { return min(m.maxRoundTrip/2, m.GetAssumedTrip()) }
