// Package pacemaker decides when a member stops waiting for a coordinator. Safety does not depend on it.
//
// U is the phase timeout, [local.Member.GetPhaseTimeout]. A round starts at the latest of
// its entry, the opening of its batch at a lead of round_lead_ms, and the end of rule 1.
//
//  1. After a prepare certificate, wait for the commit certificate for as long as the batch has been open, but for
//     1.75*U to 2.5*U from the commit vote's release, plus the queueing delay.
//     Ask the relays for the last U/4, and then accept a repeat. The other rules apply only after this wait.
//     A member that has skipped the prepared round does not wait. While the prepared header is the tip, the next round runs
//     during this wait. The member complains of that round when the wait ends, and has no other timeout once it is prepared.
//  2. Complain of a round that has no proposal after 2*U or no prepare certificate after 3*U, or when its coordinator's link is lost.
//     Complain of the next round if the coordinator stays, and its first attempt took over 4*U or was dated into a later slot.
//     In the pipelined round, also do so for its second batch that outlasts its slot although the commit phases are short.
//  3. Skip a round after 5*U.
//  4. Skip at once on a complaint certificate, or if the coordinator is unlinked, silent or known to have failed.
//  5. Abstain where the vote log allows no skip vote. After a skip vote, also abstain once the member has spent
//     four periods in the round, because the round may need members that can only abstain.
//
// getDeadlineTimeout adapts U for rules 2 and 3. A member that lacks CPU time adds [local.Member.GetTimeoutExtension] to these phases.
//
// A skip vote forbids a commit vote, so while f members are silent two needless ones cost a repeat. A complaint costs nothing.
package pacemaker

import (
	"cmp"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

// The deadlines of a round, in phase timeouts from its start.
const (
	proposalPhaseCount = 2
	preparePhaseCount  = 3
	commitPhaseCount   = 4
	skipPhaseCount     = 5
)

// maxRetryCredit, in periods, shortens a round whose coordinator need not wait for anchors.
const maxRetryCredit = 1.0 / 6

// drainDelay is the time that a process needs to read its sockets after a suspension.
const drainDelay = 2 * time.Millisecond

// abstentionDelay, in periods, is the wait of rule 5. It lasts at least abstentionWriteCount writes of the vote log.
const abstentionDelay, abstentionWriteCount = 4, 2

// Observation is what the member has seen of its current round.
type Observation struct {
	HasProposal bool
	// HasAnchoredEarly is set if the member sent its anchor with the previous round's skip vote.
	HasAnchoredEarly bool
	// HasFailed is set if the coordinator has resigned, has made an invalid proposal or is
	// proved faulty, or if this member cannot prepare in the round.
	HasFailed bool
	// IsVerifying is set while a certificate that may end the round is being verified.
	IsVerifying bool
	// HasSkipped is set once the member has requested its skip vote, and MustAbstain while it may sign only an abstention.
	HasSkipped, MustAbstain bool
}

// Decision is what the member is to do now.
type Decision struct {
	Complain bool
	// RequestNumber, SkipNumber and AbstentionNumber, unless 0, ask for the late certificates and for the skip vote
	// or the abstention to be sent. Each counts such requests in this round.
	RequestNumber, SkipNumber, AbstentionNumber int
}

// retrySchedule repeats an action at intervals that double from an eighth of a period to one period, plus two queueing delays.
type retrySchedule struct {
	count           int
	firstAt, nextAt time.Duration
}

// takeTurn returns the number of the repetition that is due, or 0.
func (schedule *retrySchedule) takeTurn(m *local.Member) int {
	if !m.HasReached(schedule.nextAt) {
		return 0
	}
	schedule.nextAt = m.ScheduleAfter(m.ScalePeriod(1)>>max(0, 3-schedule.count) + 2*m.GetQueueingDelay() + m.GetTimeoutExtension())
	schedule.firstAt = cmp.Or(schedule.firstAt, m.Now.Monotonic)
	schedule.count++
	return schedule.count
}

// timeouts is reset by a new round and by a new head.
type timeouts struct {
	hasComplained bool
	skipExpiresAt time.Duration
	requests      retrySchedule
}

// Pacemaker holds one member's timers.
type Pacemaker struct {
	sampler
	Slot Slot
	// parentSlot is that of an uncommitted tip, or zero.
	parentSlot Slot
	// enteredAt and commitWaitEndsAt are equal unless the member awaits the commit certificate of a header that is not the tip.
	enteredAt, commitWaitEndsAt time.Duration
	// commitDueAt is when the commit certificate for the latest prepare certificate is overdue, without the timeout extension.
	// It is 0 once that wait has ended early.
	commitDueAt        time.Duration
	skips, abstentions retrySchedule
	// extension is the timeout extension that commitWaitEndsAt includes. It follows the member's until hasCommitWaitEnded.
	extension          time.Duration
	hasCommitWaitEnded bool
	timeouts
	// complaint is that of the latest complaint certificate.
	complaint protocol.Complaint
	// skippedPreparedRound is the latest round that this member skipped, and then left on its prepare certificate.
	// needlessRepeatRound is the latest round after such a one that was committed nonetheless.
	skippedPreparedRound, needlessRepeatRound uint64
	lateBatch                                 lateBatch
	// failedRound is the latest round that this member skipped although its coordinator was linked and its parent was not overdue.
	failedRound uint64
}

// New returns the pacemaker of member.
func New(member *local.Member) *Pacemaker { return &Pacemaker{sampler: sampler{member: member}} }

// StartRound follows the entry of a round.
func (p *Pacemaker) StartRound() {
	m := p.member
	m.Activity.RecordRoundEntry()
	switch ended := m.FindCertificate(m.Round - 1); {
	case ended == nil:
	case ended.Type == protocol.TypePrepare:
		p.notePrepared(ended.Round)
		if p.NoteRequested(protocol.TypeCommit, ended.Round); p.HasSkipped(ended.Round) {
			p.prematureSkipBatch, p.skippedPreparedRound = m.Head.Header.Batch+1, ended.Round
		}
	case ended.Type == protocol.TypeSkip:
		// Every genesis skips rounds.
		if p.noteCertificate(protocol.TypeSkip, ended.Round); p.failedRound == ended.Round && m.Head.Certificate != nil {
			p.noteFailedRound()
		}
	}
	p.enteredAt, p.skips, p.abstentions, p.timeouts = m.Now.Monotonic, retrySchedule{}, retrySchedule{}, timeouts{}
	p.extension, p.hasCommitWaitEnded = 0, false
	releasedAt := p.enteredAt
	if header := m.FindPreparedHeader(m.Round - 1); header != nil && !p.isSkippedChild(header) {
		releasedAt = max(releasedAt, m.ConvertToMonotonic(header.TimeUnixMillis))
	} else if m.IsPipelined {
		// A round that extended a header may be skipped before the commit certificate of that header is due. Only the next one waits.
		if p.parentSlot.batch != m.Child.Batch {
			p.commitDueAt = 0
		}
		p.extension = p.getExtension()
		p.commitWaitEndsAt = max(p.enteredAt, p.getCommitDeadline())
		p.hasCommitWaitEnded = p.commitWaitEndsAt == p.enteredAt
		return
	}
	// A premature repeat would split the next round's votes. After an abrupt slowdown, the batch's own duration is the only sample.
	timeout := m.GetPhaseTimeout(1)
	p.commitWaitEndsAt = releasedAt + min(max(p.enteredAt-p.Slot.GetTimeoutStart(), timeout*7/4), timeout*5/2) + m.GetQueueingDelay()
	p.commitDueAt = p.commitWaitEndsAt
}

// isSkippedChild reports whether header, which the previous round prepared, extends an uncommitted parent. Its certificate is
// deferred, so a skip certificate has ended that round, and no commit certificate for header will arrive.
func (p *Pacemaker) isSkippedChild(header *protocol.Header) bool {
	return p.member.IsPipelined && header.Batch > p.member.Head.Header.Batch+1
}

// getCommitDeadline returns the end of the wait of rule 1 for a header that has been the tip, which may outlast the next round.
func (p *Pacemaker) getCommitDeadline() time.Duration {
	if p.commitDueAt == 0 {
		return 0
	}
	return p.commitDueAt + 2*p.getExtension()
}

// ExpectsCommit reports whether the previous round is likely to get a commit certificate, as far as this member knows.
// It is false once this member has given up that round or the current one.
func (p *Pacemaker) ExpectsCommit() bool {
	round := p.member.Round - 1
	return p.skip.round <= round && !p.hasGivenUp(round) && p.complaint.Round != round
}

// hasGivenUp reports whether this member has skipped round, unless it began that round with a needless repeat, which may have caused
// the skip vote. If that vote ended the commit wait, another needless repeat would follow in every round, and never a commit vote.
func (p *Pacemaker) hasGivenUp(round uint64) bool {
	return p.HasSkipped(round) && p.needlessRepeatRound != round
}

// IsCommitWaitOver applies rule 1.
func (p *Pacemaker) IsCommitWaitOver() bool {
	if growth := p.getExtension() - p.extension; growth > 0 && !p.hasCommitWaitEnded {
		p.commitWaitEndsAt, p.extension = p.commitWaitEndsAt+2*growth, p.extension+growth
	}
	if !p.isAwaitingCommit() || p.hasGivenUp(p.member.FindJustification().MissingRound) || p.isOnlyCollectorLost() {
		p.commitWaitEndsAt = min(p.commitWaitEndsAt, p.member.Now.Monotonic)
	}
	p.hasCommitWaitEnded = p.member.HasReached(p.commitWaitEndsAt)
	return p.hasCommitWaitEnded
}

// isOnlyCollectorLost reports whether the held commit votes of a local network will find no recipient. A repeat then still fits in the lead.
func (p *Pacemaker) isOnlyCollectorLost() bool {
	m, round := p.member, p.member.FindJustification().MissingRound
	header := m.FindPreparedHeader(round)
	return m.IsLocalNetwork && m.HasLinkedQuorum && header != nil && m.Now.GetUnixMillis() < header.TimeUnixMillis &&
		!m.GetPeer(m.GetCoordinator(round)).IsLinked()
}

func (p *Pacemaker) isAwaitingCommit() bool {
	m, missingRound := p.member, p.member.FindJustification().MissingRound
	return missingRound != 0 && (missingRound == m.Round-1 || m.IsPipelined && m.FindPreparedHeader(missingRound) != nil)
}

// GetActiveRound returns the prepared round during the wait of rule 1, when the next coordinator is only on standby,
// and otherwise the current one.
func (p *Pacemaker) GetActiveRound() uint64 {
	if m := p.member; !m.IsAwaitingSet && m.Now.Monotonic < p.commitWaitEndsAt && p.isAwaitingCommit() {
		return m.FindJustification().MissingRound
	}
	return p.member.Round
}

// GetRoundStart returns the start of the current round, which may lie ahead. The coordinator can
// learn the tip up to one trip later than this member, which matters if the slot had begun by then.
func (p *Pacemaker) GetRoundStart() time.Duration {
	trip := min(p.member.GetCoordinatorPeer().RoundTrip, p.member.GetBaseDelayBound()) / 2
	// No member prepares a header before its clock is within the time bound of it, however long the lead is.
	parameters := p.member.GetParameters()
	preparableAt := p.Slot.StartsAt - time.Duration(parameters.MaxTimeErrorMillis)*time.Millisecond
	return max(p.Slot.GetTimeoutStart(), p.Slot.TipAt+trip, p.commitWaitEndsAt, preparableAt-local.ComputeDeclaredPhaseTimeout(parameters))
}

// getDeadline returns the end of the first phaseCount phases of the current round.
func (p *Pacemaker) getDeadline(observed Observation, phaseCount int) time.Duration {
	m, start := p.member, p.GetRoundStart()
	timeout, extension := p.getDeadlineTimeout(phaseCount)
	if observed.HasAnchoredEarly && m.FindJustification().CanExtend {
		start = max(p.Slot.GetTimeoutStart(), start-min(timeout, m.ScalePeriod(maxRetryCredit)))
	}
	return start + time.Duration(phaseCount)*(timeout+extension)
}

// HasSkipped reports whether round is the latest whose skip vote was due.
func (p *Pacemaker) HasSkipped(round uint64) bool { return p.skip.round == round }

// GetSkipCount returns how often the skip vote of this round has been due.
func (p *Pacemaker) GetSkipCount() int { return p.skips.count }

// GetFirstSkipTime returns when the skip vote of this round was first due.
func (p *Pacemaker) GetFirstSkipTime() time.Duration { return p.skips.firstAt }

// MeasureHead samples the commit phase of a head that follows the previous one, and reports whether the second part of rule 2
// applies. It precedes RecordHead. The backoff alone does not excuse a batch that outlasts its slot, but measured slowness does.
func (p *Pacemaker) MeasureHead() (isSlow bool) {
	m, head := p.member, p.member.Head.Certificate
	p.noteCertificate(protocol.TypeCommit, head.VoteRound)
	slot := p.GetUncommittedSlot()
	if slot.IsOpen && m.Now.Monotonic > slot.StartsAt+m.ScalePeriod(1) {
		m.Latencies.CongestionEndBatch = head.Header.Batch + failureWindowBatchCount
	}
	measured, opensAt := m.GetMeasuredPhaseTimeout(1)+p.getExtension(), slot.GetTimeoutStart()
	deadline := max(opensAt+commitPhaseCount*measured, opensAt+m.GetParameters().GetRoundLead()+measured*3/2,
		min(opensAt+commitPhaseCount*m.GetPhaseTimeout(1), p.computeSlotEnd(slot)))
	slotStart := m.Head.Verifier.ComputeSlotStart(head.Header.TimeUnixMillis)
	isPostdated := slotStart > slot.opensAtUnixMillis+proposalPhaseCount*measured.Milliseconds()
	isLateAgain := p.recordLateness(slot)
	return slot.IsOpen && (isPostdated || m.Now.Monotonic > deadline || isLateAgain) &&
		head.VoteRound == head.Header.ParentRound+1 && m.Round == head.VoteRound+1 && m.GetCoordinator(m.Round) == head.Header.Coordinator
}

// IsComplaintNew reports whether a certificate for complaint would prompt a skip vote that none has.
func (p *Pacemaker) IsComplaintNew(complaint protocol.Complaint) bool {
	m := p.member
	return complaint.MemberSetHash == m.Verifier.MemberSetHash && complaint.Round-m.Round <= 1 &&
		(p.complaint.MemberSetHash != complaint.MemberSetHash || p.complaint.Round < complaint.Round)
}

// AcceptComplaint records a verified certificate for a new complaint.
func (p *Pacemaker) AcceptComplaint(complaint protocol.Complaint) {
	p.complaint = complaint
	// Unless they have lost the coordinator's link, honest members have waited in vain for the tip's commit certificate. They accept
	// its repeat at once, and their next round would expire if this member's longer timeouts kept it from doing the same.
	if m := p.member; m.HasUncommittedTip() && complaint.Round == m.Round && m.GetCoordinatorPeer().IsLinked() {
		p.commitDueAt = 0
	}
}

// ApplyRules returns what the rules require now.
func (p *Pacemaker) ApplyRules(observed Observation) (decision Decision) {
	m, isWaitOver := p.member, p.IsCommitWaitOver()
	if !m.HasLinkedQuorum {
		p.skips.firstAt = 0
		p.discardPending()
	}
	if observed.HasProposal {
		m.Activity.RecordActivity(m.GetCoordinatorPeer())
	}
	if observed.IsVerifying {
		return decision
	}
	isLate := p.isAwaitingCommit() && m.HasReached(p.commitWaitEndsAt-m.GetPhaseTimeout(1)/4)
	tipDueAt := p.getCommitDeadline()
	isTipOverdue := m.HasUncommittedTip() && m.HasReached(tipDueAt)
	isLate = isLate || m.HasUncommittedTip() && m.HasReached(tipDueAt-m.GetPhaseTimeout(1)/4)
	if isWaitOver && (isTipOverdue || !m.IsAwaitingParent() || p.skips.count > 0) {
		start := p.GetRoundStart()
		isOverdue := isTipOverdue || !observed.HasProposal && m.HasReached(p.getDeadline(observed, proposalPhaseCount)) ||
			m.HasReached(p.getDeadline(observed, preparePhaseCount))
		coordinator := m.GetCoordinatorPeer()
		// A link that was lost just before start prompts a skip vote, but the members that lose theirs just after start need the complaint.
		isLinkLost := m.HasLinkedQuorum && !coordinator.IsLinked() && coordinator.LinkChangedAt > start-m.GetBaseDelayBound()
		isComplaintDue := isOverdue || !observed.HasProposal && isLinkLost
		decision.Complain, p.hasComplained = isComplaintDue && !p.hasComplained, isComplaintDue || p.hasComplained
		isExpired := p.hasTimedOut(p.getDeadline(observed, skipPhaseCount))
		if isLate = isLate || isOverdue; p.skips.count > 0 || isExpired || observed.HasFailed || p.isCoordinatorRejected(start) {
			if p.skips.count == 0 {
				p.NoteRequested(protocol.TypeSkip, m.Round)
				p.isSkipQuorumTimed = isExpired
			}
			if !p.isSkipQuorumTimed && p.complaint.Round == m.Round {
				p.isSkipQuorumTimed, p.skip.sentAt = true, max(p.skip.sentAt, m.Now.Monotonic)
			}
			decision.SkipNumber = p.skips.takeTurn(m)
			// A missing commit certificate does not count for the backoff, although the tip's repeat needs this round to be skipped.
			if coordinator.IsLinked() && !m.IsSilent(coordinator) && !isTipOverdue {
				p.failedRound = m.Round
			}
		}
		// On a slow disk, an abstention that follows the skip vote at once would delay the next round's vote by a write.
		abstainAt := p.enteredAt + max(m.ScalePeriod(abstentionDelay), abstentionWriteCount*m.Latencies.Signing.Estimate) + skipPhaseCount*m.GetTimeoutExtension()
		if observed.MustAbstain || observed.HasSkipped && m.HasReached(abstainAt) {
			decision.AbstentionNumber = p.abstentions.takeTurn(m)
		}
	}
	if isLate {
		decision.RequestNumber = p.requests.takeTurn(m)
	}
	return decision
}

// isCoordinatorRejected leaves a link that is lost after start to the timeouts, because collectors can finish that round.
func (p *Pacemaker) isCoordinatorRejected(start time.Duration) bool {
	m, coordinator := p.member, p.member.GetCoordinatorPeer()
	isAbsent := !coordinator.IsLinked() && coordinator.LinkChangedAt <= start || coordinator.IsLinked() && m.IsSilent(coordinator)
	return p.complaint == protocol.Complaint{MemberSetHash: m.Verifier.MemberSetHash, Round: m.Round} || m.HasLinkedQuorum && isAbsent
}

// hasTimedOut is like HasReached, but if the process was suspended across deadline, it leaves drainDelay for the messages that arrived meanwhile.
func (p *Pacemaker) hasTimedOut(deadline time.Duration) bool {
	if !p.member.HasReached(deadline - drainDelay) {
		p.skipExpiresAt = 0
		return false
	}
	p.skipExpiresAt = cmp.Or(p.skipExpiresAt, p.member.Now.Monotonic+drainDelay)
	return p.member.HasReached(p.skipExpiresAt)
}
