// Package pacemaker decides when a member stops waiting for a coordinator. Safety does not depend on it.
//
// D is the attempt's delay bound, and D0 that of a first attempt. A round starts at the latest of
// its entry, the opening of its slot, and the end of rule 1.
//
//  1. After a prepare certificate, wait D0 for the commit certificate, ask the relays for D0/4, and then
//     accept a repeat. The other rules apply only after this wait.
//  2. Complain of a round that has no proposal D after its start, or when its coordinator's link is lost. Complain of the next round if
//     a first attempt was certified over 2*D0 after its slot opened, or dated into a slot
//     that began over D0 after it, and the coordinator stays.
//  3. Skip a round that has no prepare certificate 2*D after its start. In a long stall, GetProposalBound
//     and the longest round trip limit the wait that follows the proposal.
//  4. Skip at once on a complaint certificate, or if the coordinator is known to have failed.
//  5. Abstain where the vote log allows no skip vote. After a skip vote, also abstain once the member has spent
//     four periods in the round, because the round may need members that can only abstain.
//
// A skip vote forbids a commit vote, so while f members are silent two needless ones cost a repeat. A complaint costs nothing.
package pacemaker

import (
	"cmp"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

// drainDelay is the time that a process needs to read its sockets after a suspension.
const drainDelay = 2 * time.Millisecond

// abstentionDelay, in periods, is the wait of rule 5.
const abstentionDelay = 4

// Observation is what the member has seen of its current round.
type Observation struct {
	HasProposal bool
	// ClockWait is how long the member must wait for its clock to near the proposed time.
	ClockWait time.Duration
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

// retrySchedule repeats an action at intervals that double from an eighth of a period to one period.
type retrySchedule struct {
	count           int
	firstAt, nextAt time.Duration
}

// takeTurn returns the number of the repetition that is due, or 0.
func (schedule *retrySchedule) takeTurn(m *local.Member) int {
	if !m.HasReached(schedule.nextAt) {
		return 0
	}
	schedule.nextAt = m.ScheduleAfter(m.ScalePeriod(1) >> max(0, 3-schedule.count))
	schedule.firstAt = cmp.Or(schedule.firstAt, m.Now.Monotonic)
	schedule.count++
	return schedule.count
}

// timeouts is reset by a new round and by a new head.
type timeouts struct {
	hasComplained                 bool
	proposalSeenAt, skipExpiresAt time.Duration
	requests                      retrySchedule
}

// Pacemaker holds one member's timers.
type Pacemaker struct {
	member *local.Member
	Slot   Slot
	// enteredAt and commitWaitEndsAt are equal unless the member entered its round on a prepare certificate.
	enteredAt, commitWaitEndsAt time.Duration
	skips, abstentions          retrySchedule
	timeouts
	// complaint is that of the latest complaint certificate.
	complaint protocol.Complaint
	// skipLatencies holds how long the last two rounds lasted after this member's skip vote, while a quorum was linked.
	skipLatencies [2]time.Duration
}

// New returns the pacemaker of member.
func New(member *local.Member) *Pacemaker { return &Pacemaker{member: member} }

// StartRound follows the entry of a round.
func (p *Pacemaker) StartRound() {
	p.skipLatencies = [2]time.Duration{p.skipLatencies[1], p.member.Now.Monotonic - cmp.Or(p.skips.firstAt, p.member.Now.Monotonic)}
	p.enteredAt, p.skips, p.abstentions, p.timeouts = p.member.Now.Monotonic, retrySchedule{}, retrySchedule{}, timeouts{}
	p.commitWaitEndsAt = p.enteredAt + p.member.GetBaseDelayBound()*5/4
}

// IsCommitWaitOver applies rule 1.
func (p *Pacemaker) IsCommitWaitOver() bool {
	if !p.isAwaitingCommit() {
		p.commitWaitEndsAt = min(p.commitWaitEndsAt, p.member.Now.Monotonic)
	}
	return p.member.HasReached(p.commitWaitEndsAt)
}

func (p *Pacemaker) isAwaitingCommit() bool {
	missingRound := p.member.FindJustification().MissingRound
	return missingRound != 0 && missingRound == p.member.Round-1
}

// GetRoundStart returns the start of the current round, which may lie ahead. The coordinator can
// learn the head up to one trip later than this member, which matters if the slot had begun by then.
func (p *Pacemaker) GetRoundStart() time.Duration {
	trip := min(p.member.GetCoordinatorPeer().RoundTrip, p.member.GetBaseDelayBound()) / 2
	return max(p.Slot.OpensAt, p.Slot.HeadAt+trip, p.commitWaitEndsAt)
}

// GetProposalBound returns the delay bound, or less in a stall whose rounds are skipped so quickly that no delay explains it.
// After a long stall, each silent coordinator would otherwise cost the largest bound. Faulty members can hasten skip
// certificates, or delay each coordinator in turn by a flood, so one attempt in eight keeps the whole bound.
func (p *Pacemaker) GetProposalBound() time.Duration {
	const stallAttempt = 8
	m, attempt := p.member, p.member.GetAttempt()
	if attempt < stallAttempt || local.IsUnestimatedAttempt(attempt) {
		return m.GetDelayBound(attempt)
	}
	return min(m.GetDelayBound(attempt), m.GetBaseDelayBound()+3*min(p.skipLatencies[0], p.skipLatencies[1]))
}

// GetSkipCount returns how often the skip vote of this round has been due.
func (p *Pacemaker) GetSkipCount() int { return p.skips.count }

// GetFirstSkipTime returns when the skip vote of this round was first due.
func (p *Pacemaker) GetFirstSkipTime() time.Duration { return p.skips.firstAt }

// WasHeadSlow applies the second part of rule 2. It precedes the StartBatch of a head that follows the previous one.
func (p *Pacemaker) WasHeadSlow() bool {
	m, head := p.member, p.member.Head.Certificate
	isPostdated := m.Head.Verifier.ComputeSlotStart(head.Header.TimeUnixMillis) > p.Slot.opensAtUnixMillis+m.GetBaseDelayBound().Milliseconds()
	return p.Slot.IsOpen && (isPostdated || m.Now.Monotonic > p.Slot.OpensAt+2*m.GetBaseDelayBound()) &&
		head.VoteRound == head.Header.ParentRound+1 && m.Round == head.VoteRound+1 && m.GetCoordinator(m.Round) == head.Header.Coordinator
}

// IsComplaintNew reports whether a certificate for complaint would prompt a skip vote that none has.
func (p *Pacemaker) IsComplaintNew(complaint protocol.Complaint) bool {
	m := p.member
	return complaint.MemberSetHash == m.Verifier.MemberSetHash && complaint.Round-m.Round <= 1 &&
		(p.complaint.MemberSetHash != complaint.MemberSetHash || p.complaint.Round < complaint.Round)
}

// AcceptComplaint records a verified certificate for a new complaint.
func (p *Pacemaker) AcceptComplaint(complaint protocol.Complaint) { p.complaint = complaint }

// ApplyRules returns what the rules require now.
func (p *Pacemaker) ApplyRules(observed Observation) (decision Decision) {
	m := p.member
	isWaitOver, delayBound := p.IsCommitWaitOver(), m.GetDelayBound(m.GetAttempt())
	if !m.HasLinkedQuorum {
		p.skips.firstAt = 0
	}
	if observed.IsVerifying {
		return decision
	}
	isLate := p.isAwaitingCommit() && m.HasReached(p.enteredAt+m.GetBaseDelayBound())
	if isWaitOver {
		start := p.GetRoundStart()
		isProposalLate := !observed.HasProposal && m.HasReached(start+p.GetProposalBound())
		coordinator := m.GetCoordinatorPeer()
		// A link that was lost just before start prompts a skip vote, but the members that lose theirs just after start need the complaint.
		isLinkLost := m.HasLinkedQuorum && !coordinator.IsLinked() && coordinator.LinkChangedAt > start-m.GetBaseDelayBound()
		isComplaintDue := isProposalLate || !observed.HasProposal && isLinkLost
		decision.Complain, p.hasComplained = isComplaintDue && !p.hasComplained, isComplaintDue || p.hasComplained
		skipDeadline := start + 2*delayBound
		if observed.HasProposal {
			p.proposalSeenAt = cmp.Or(p.proposalSeenAt, m.Now.Monotonic)
			skipDeadline = min(skipDeadline, max(start, p.proposalSeenAt)+2*(p.GetProposalBound()+m.GetMaxRoundTrip()))
		}
		isExpired := p.hasTimedOut(skipDeadline + observed.ClockWait)
		isLate = isLate || isProposalLate || isExpired
		if p.skips.count > 0 || isExpired || observed.HasFailed || p.isCoordinatorRejected(start) {
			decision.SkipNumber = p.skips.takeTurn(m)
		}
		if observed.MustAbstain || observed.HasSkipped && m.HasReached(p.enteredAt+m.ScalePeriod(abstentionDelay)) {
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
	return p.complaint == protocol.Complaint{MemberSetHash: m.Verifier.MemberSetHash, Round: m.Round} ||
		m.HasLinkedQuorum && !coordinator.IsLinked() && coordinator.LinkChangedAt <= start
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
