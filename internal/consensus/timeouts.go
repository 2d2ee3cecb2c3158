package consensus

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// Intervals, as multiples of the period.
const (
	// announcementLead is how long before the slot the lowest possible ticket is
	// announced, and announcementWindow how much later the highest.
	announcementLead   = 0.4
	announcementWindow = 0.2

	// The timeouts are twice the recent peak latency, within these limits. The
	// minimum leaves room for retries inside the slot. roundBudget caps their sum,
	// so a slow coordinator cannot train them past the slot.
	minPrepareTimeout  = 0.25
	minPreparedTimeout = 0.4
	maxPrepareTimeout  = 0.6
	minCommitTimeout   = 0.25
	roundBudget        = 0.85
	// maxBackoffTimeout caps a timeout that has doubled over failed rounds.
	maxBackoffTimeout = 4

	minRetryInterval = 0.125
	maxRetryInterval = 1
	statusInterval   = 2
	// disseminationDelay is the time allowed for a proof or a member set to reach everyone.
	disseminationDelay = 6
	offenderPenalty    = 1200
)

const (
	// Stretched timeouts are those of a period of stretchFactor baselines, and last
	// until stretchBatchCount consecutive batches have not needed them.
	stretchFactor     = 4
	stretchBatchCount = 256
	// A new coordinator asks everyone. Its proposal and its commit phase each take about a third of a batch.
	proposalBaselineShare = 0.375
	commitBaselineShare   = 0.5
	// backoffThreshold is how many rounds of one batch time out before timeouts double.
	backoffThreshold = 3
	// maxClockTimeoutCount limits the backoff from rounds that fail on clocks. A
	// longer timeout cannot save those, and only keeps them from running back to back.
	maxClockTimeoutCount = backoffThreshold + 1
	// A skip vote goes to the next minSkipFanOut coordinators, and to twice as
	// many on each retry. All of maxSkipFanOut are faulty with probability 3^-32.
	minSkipFanOut = 4
	maxSkipFanOut = 32
)

// drainDelay is the time that a process needs to read its sockets after a suspension.
const drainDelay = 2 * time.Millisecond

// latencyEstimate holds decaying peaks of the time to a certificate.
type latencyEstimate struct {
	prepare, commit time.Duration
	isMeasured      bool
	// stretchEndBatch is the first head with which timeouts fit the slot again.
	stretchEndBatch uint64
	// postponeEndBatch is the first head with which a late round starts at once again.
	postponeEndBatch uint64
}

type timerState struct {
	// isClockDisagreement is set when this round's anchors or proposed time disagreed.
	isClockDisagreement bool
	isExpired           bool
	isSkipDue           bool
	skipVote            *wire.Vote
	skipCollectors      []protocol.MemberID
	skipRetryCount      int
	nextSkipAt          time.Duration
	requestCount        int
	nextRequestAt       time.Duration
	isReported          bool
	// prepareExpiresAt and commitExpiresAt belong to hasTimedOut.
	prepareExpiresAt, commitExpiresAt time.Duration
}

func (e *Engine) scalePeriod(factor float64) time.Duration {
	return time.Duration(factor * float64(e.verifier.MemberSet.Parameters.GetPeriod()))
}

// scaleTimeout is like scalePeriod, except in a cluster that has proved too slow for
// timeouts that fit the slot. Those would fail healthy rounds, and add their own load.
func (e *Engine) scaleTimeout(factor float64) time.Duration {
	if !e.isStretched() {
		return e.scalePeriod(factor)
	}
	return max(e.scalePeriod(factor), time.Duration(factor*stretchFactor*float64(e.term.baseline)))
}

func (e *Engine) isStretched() bool { return e.chain.head.header.Batch < e.latency.stretchEndBatch }

// assessTimeouts is called with the certificate of the batch after the head.
func (e *Engine) assessTimeouts() {
	batch, limit := e.batch.child.Batch, e.scalePeriod(maxPrepareTimeout)
	isStillSlow := batch <= e.latency.stretchEndBatch && e.batch.isSlotOpen && e.now.Monotonic-e.batch.slotStart > limit
	if e.batch.timeoutCount >= backoffThreshold || e.isBaselineSlow() || isStillSlow {
		e.latency.stretchEndBatch = batch + stretchBatchCount
	}
}

// isBaselineSlow reports whether a healthy batch comes close to the longest timeout that fits the slot.
func (e *Engine) isBaselineSlow() bool {
	return e.term.baseline > e.scalePeriod(maxPrepareTimeout)*9/10
}

func (e *Engine) isDisseminated(receivedAt time.Duration) bool {
	return e.now.Monotonic >= receivedAt+e.scalePeriod(disseminationDelay)
}

// recordLatency learns from a certificate that came straight from its collector.
func (e *Engine) recordLatency(before latencySample, certificate *wire.Certificate) {
	update := func(peak *time.Duration, since time.Duration) {
		*peak = max(*peak-*peak/16, min(e.now.Monotonic-since, e.scaleTimeout(maxPrepareTimeout/2)))
	}
	switch {
	case certificate.Type == protocol.TypePrepare && certificate.Round == before.round && before.startedAt != never:
		update(&e.latency.prepare, before.startedAt)
	case certificate.Type == protocol.TypeCommit && certificate.Round+1 == before.round:
		update(&e.latency.commit, before.enteredAt)
		e.latency.isMeasured = true
	case certificate.Type == protocol.TypeCommit && certificate.Round == before.round && before.startedAt != never:
		// A reserve sees only the end of the round, so its timeouts must cover all of it.
		update(&e.latency.prepare, before.startedAt)
		update(&e.latency.commit, before.startedAt)
		e.latency.isMeasured = true
	}
}

// latencySample holds the round's timestamps from before a certificate replaces them.
type latencySample struct {
	round                uint64
	enteredAt, startedAt time.Duration
}

func (e *Engine) takeLatencySample() latencySample {
	return latencySample{round: e.round.number, enteredAt: e.round.enteredAt, startedAt: e.getRoundStart()}
}

// getRoundStart returns the later of the round's entry and its slot's start.
func (e *Engine) getRoundStart() time.Duration { return max(e.round.enteredAt, e.getBatchStart()) }

// getPrepareTimeout is longer once the member has prepared. The coordinator was then alive,
// and while f members are silent, two early skip votes are enough to fail the commit.
func (e *Engine) getPrepareTimeout() time.Duration {
	peak, minimum := e.latency.prepare, e.scaleTimeout(minPrepareTimeout)
	switch {
	case e.round.isPrepared && e.batch.timeoutCount == 0:
		peak, minimum = e.limitPeak(peak*3/2, 1), e.scaleTimeout(minPreparedTimeout)
	case e.round.isPrepared:
		peak = e.limitPeak(peak, 1)
	case e.isNewTerm():
		peak = e.limitPeak(peak, proposalBaselineShare)
	default:
		// The member may be a reserve, which hears nothing before the end of the batch.
		peak = max(peak, e.term.baseline)
	}
	timeout := e.computeTimeout(peak, minimum, e.scaleTimeout(maxPrepareTimeout))
	return min(timeout<<max(0, e.batch.timeoutCount+1-backoffThreshold), e.scaleTimeout(maxBackoffTimeout))
}

// limitPeak holds a new coordinator to a share of the baseline, because a slow predecessor may have trained the peak.
func (e *Engine) limitPeak(peak time.Duration, baselineShare float64) time.Duration {
	if !e.isNewTerm() || e.batch.timeoutCount >= backoffThreshold || e.scaleTimeout(1) > e.scalePeriod(1) {
		return peak
	}
	return min(peak, time.Duration(baselineShare*float64(e.term.baseline)))
}

// getCommitTimeout has no backoff. Members differ in their timeoutCount after a restart or an
// outage, and those with a low one would skip each repeat before the others prepare it.
func (e *Engine) getCommitTimeout() time.Duration {
	remaining := e.scaleTimeout(roundBudget) - max(0, e.round.enteredAt-e.getBatchStart())
	return e.computeTimeout(e.limitPeak(e.latency.commit, commitBaselineShare), e.scaleTimeout(minCommitTimeout), max(remaining, e.scaleTimeout(roundBudget-maxPrepareTimeout)))
}

func (e *Engine) computeTimeout(peak, minimum, maximum time.Duration) time.Duration {
	if !e.latency.isMeasured {
		return maximum
	}
	return max(minimum, min(2*peak, maximum))
}

func (e *Engine) noteClockDisagreement() {
	e.batch.isClockDisagreement, e.round.timers.isClockDisagreement = true, true
	e.latency.postponeEndBatch = e.batch.child.Batch + stretchBatchCount
}

// expireRound counts the round toward the backoff. A round that is skipped without
// a timeout says nothing about the network's delay, and does not count.
func (e *Engine) expireRound() {
	limit := backoffThreshold + 8
	if e.round.timers.isClockDisagreement {
		limit = maxClockTimeoutCount
	}
	if e.round.timers.isExpired = true; e.batch.timeoutCount < limit {
		e.batch.timeoutCount++
	}
	// The lowest ticket is announced again, in case links were down. Otherwise every
	// anchor cites another ticket, and checking those makes the proposal stale.
	if current := e.elections[e.batch.child.Batch]; current != nil && e.batch.timeoutCount >= backoffThreshold {
		current.isAnnounced = false
	}
}

// getCommitDeadline returns when the member stops waiting for the previous
// round's commit certificate. That is at once unless it entered on a prepare certificate.
func (e *Engine) getCommitDeadline(allowed justification) time.Duration {
	if allowed.missingRound != 0 && allowed.missingRound == e.round.number-1 {
		return e.round.enteredAt + e.getCommitTimeout()
	}
	return e.round.enteredAt
}

func (e *Engine) isCommitWaitOver(allowed justification) bool {
	timers, deadline := &e.round.timers, e.getCommitDeadline(allowed)
	return timers.isExpired || deadline == e.round.enteredAt || e.hasTimedOut(deadline, &timers.commitExpiresAt)
}

// hasTimedOut is like hasReached, but if the process was suspended across deadline, it leaves drainDelay for the
// messages that arrived meanwhile. While f members are silent, two needless skip votes fail a round. expiresAt holds the state.
func (e *Engine) hasTimedOut(deadline time.Duration, expiresAt *time.Duration) bool {
	if !e.hasReached(deadline - drainDelay) {
		*expiresAt = 0
		return false
	}
	*expiresAt = cmp.Or(*expiresAt, e.now.Monotonic+drainDelay)
	return e.hasReached(*expiresAt)
}

// advanceTimeouts skips the round when it is late or its coordinator cannot
// complete it, and asks peers for the certificates that are late.
func (e *Engine) advanceTimeouts(allowed justification) {
	if !e.isCommitWaitOver(allowed) {
		return
	}
	e.resignIfUnable()
	timers := &e.round.timers
	commitDeadline := e.getCommitDeadline(allowed)
	if e.batch.isSlotOpen && !timers.isExpired && e.hasTimedOut(max(commitDeadline, e.getBatchStart())+e.getPrepareTimeout(), &timers.prepareExpiresAt) {
		e.expireRound()
	}
	isLate := e.batch.isSlotOpen && timers.isExpired
	if (isLate || commitDeadline > e.round.enteredAt) && e.hasReached(timers.nextRequestAt) {
		timers.nextRequestAt = e.scheduleAfter(e.getRetryInterval(timers.requestCount))
		timers.requestCount++
		e.requestLateCertificates(allowed)
	}
	if isLate && !timers.isReported && e.hasReached(e.batch.slotStart+e.scalePeriod(1)) {
		e.reportLeaderless()
	}
	timers.isSkipDue = timers.isSkipDue || isLate || e.isRoundFutile() && e.isCommitFetchOver(commitDeadline)
	if !timers.isSkipDue || !e.maySign(protocol.TypeSkip) || !e.hasReached(timers.nextSkipAt) {
		return
	}
	if timers.skipVote == nil {
		// The request is repeated while it is unanswered, because a full vote log refuses it.
		e.requestSignature(e.buildStatement(protocol.TypeSkip, protocol.Hash{}), e.buildEntryChain())
	} else {
		timers.skipRetryCount++
		e.sendSkipVote()
	}
	e.sendEarlyAnchor()
	timers.nextSkipAt = e.scheduleAfter(e.getRetryInterval(timers.skipRetryCount))
}

// isCommitFetchOver gives the peers time to supply a late commit certificate. With it the round
// has another coordinator than the standby, and a skip vote would be missed in that one's quorum.
func (e *Engine) isCommitFetchOver(commitDeadline time.Duration) bool {
	return commitDeadline == e.round.enteredAt || e.hasReached(e.round.timers.commitExpiresAt+e.scaleTimeout(minRetryInterval/2))
}

// getRetryInterval starts at the latency of a voting phase, before which no certificate can be expected.
func (e *Engine) getRetryInterval(retryCount int) time.Duration {
	return min(max(e.scaleTimeout(minRetryInterval), e.latency.commit)<<min(retryCount, 8), e.scaleTimeout(maxRetryInterval))
}

// isRoundFutile reports whether waiting for the timeout would gain nothing.
func (e *Engine) isRoundFutile() bool {
	if e.round.isProposalInvalid || e.round.isSpent || e.maySign(protocol.TypeSkip) && !e.maySign(protocol.TypePrepare) {
		return true
	}
	coordinator := e.peers.getPeer(e.getCoordinator(e.round.number))
	if e.isTermOver(coordinator) {
		return true
	}
	if e.isConvicted(coordinator.id) {
		return e.batch.child.Convicted.CountMembers() <= protocol.ComputeFaultLimit(e.verifier.GetMemberCount())
	}
	return !e.isUp(coordinator) && e.countLinkedMembers() >= e.verifier.QuorumSize
}

// listSkipCollectors returns the first count linked and unconvicted members that coordinate after round.
func (e *Engine) listSkipCollectors(round uint64, count int) []protocol.MemberID {
	var collectors []protocol.MemberID
	for offset := 1; offset <= len(e.batch.order) && len(collectors) < count; offset++ {
		if id := e.getCoordinator(round + uint64(offset)); e.isUp(e.peers.getPeer(id)) && !e.isConvicted(id) {
			collectors = append(collectors, id)
		}
	}
	return collectors
}

func (e *Engine) isSkipCollector(sender *peer, round uint64) bool {
	return slices.Contains(e.round.timers.skipCollectors, sender.id) || slices.Contains(e.listSkipCollectors(round, 2*minSkipFanOut), sender.id)
}

func (e *Engine) sendSkipVote() {
	timers := &e.round.timers
	timers.skipCollectors = e.listSkipCollectors(e.round.number, min(minSkipFanOut<<min(timers.skipRetryCount, 8), maxSkipFanOut))
	if coordinator := e.getCoordinator(e.round.number); (e.round.isSpent || e.term.deposedRound == e.round.number) && !slices.Contains(timers.skipCollectors, coordinator) {
		// Only some members may skip for these reasons. The coordinator resigns if they are too many.
		timers.skipCollectors = append(timers.skipCollectors, coordinator)
	}
	e.sendMessage(timers.skipVote, timers.skipCollectors...)
}
