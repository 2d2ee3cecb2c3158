// Package coordinator holds the untrusted roles of a round: proposing a header, and turning votes into certificates.
package coordinator

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/pacemaker"
	"laketon.example/laketon/internal/consensus/payload"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/consensus/voter"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Coordinator proposes in the rounds that this member coordinates.
type Coordinator struct {
	anchorPool
	Audits    AuditServer
	Lead      LeadEstimator
	bundler   anchorBundler
	router    *delivery.Router
	pacemaker *pacemaker.Pacemaker
	voter     *voter.Voter
	// clockNoticeAt is the latest attempt for which a clock notice was sent.
	clockNoticeAt wire.Progress
}

// New returns the coordinator of member.
func New(
	member *local.Member, router *delivery.Router, timers *pacemaker.Pacemaker, content *payload.Payload, ownVoter *voter.Voter,
) *Coordinator {
	return &Coordinator{
		anchorPool: anchorPool{member: member, payload: content}, Audits: AuditServer{member: member}, Lead: LeadEstimator{member: member},
		router: router, pacemaker: timers, voter: ownVoter,
		bundler: anchorBundler{groupScheduler: groupScheduler{member: member, router: router}},
	}
}

// ProposeHeader asks the signer for this round's proposal, once there is one.
func (c *Coordinator) ProposeHeader() {
	m := c.member
	var proposal *delivery.Proposal
	switch allowed := m.FindJustification(); {
	case c.router.IsProposing():
	case allowed.CanCompact:
		proposal = &delivery.Proposal{Message: wire.Proposal{Header: *m.Head.Header}}
	case allowed.CanExtend:
		proposal = c.buildNewProposal()
	case len(allowed.Repeatable) > 0 && c.pacemaker.IsCommitWaitOver():
		proposal = &delivery.Proposal{Message: wire.Proposal{Header: *allowed.Repeatable[0]}}
	}
	if proposal != nil {
		request := m.BuildProposalRequest(&proposal.Message.Header)
		proposal.Message.Statement = request.Statement
		c.router.StageProposal(proposal)
		m.RequestSignature(request)
	}
}

// getAnchorDeadline returns until when a quorum of anchors waits for the others. Their stamps would otherwise wait for another slot, and a
// faulty member could show its ticket or seal only to their signers, who would all audit.
func (c *Coordinator) getAnchorDeadline() time.Duration {
	// The margin is for slow clocks and machines, which are likelier among distant members.
	const minMargin = 10 * time.Millisecond
	trip := c.member.GetLongestTrip()
	return max(c.pacemaker.Slot.DueAt, c.pacemaker.Slot.HoldEndsAt) + trip + max(minMargin, trip/2-minMargin)
}

// selectAnchors returns a quorum of anchors with a time that voters can accept, or nil.
func (c *Coordinator) selectAnchors() (selected []protocol.Anchor, timeUnixMillis int64) {
	m, rule, submissions := c.member, c.member.GetTimeRule(), c.collectAnchors()
	if submissions == nil || len(submissions) < m.LinkedCount && !m.HasReached(c.getAnchorDeadline()) {
		return nil, 0
	}
	// Anchors that are further apart make the certified time less exact, so closer ones get a phase timeout to arrive.
	selected = selectWindow(submissions, getAnchorTime, rule.MaxErrorMillis, m.Verifier.QuorumSize)
	if len(selected) < m.Verifier.QuorumSize && m.HasReached(c.pacemaker.GetRoundStart()+m.GetPhaseTimeout(1)) {
		selected = selectWindow(submissions, getAnchorTime, rule.GetMaxSpan(), m.Verifier.QuorumSize)
	}
	median := protocol.ComputeMedianTime(selected)
	timeUnixMillis = c.chooseTime(median, c.estimateLatestClock(submissions, selected), rule)
	isUsable := len(selected) >= m.Verifier.QuorumSize && rule.FitsMedian(timeUnixMillis, median)
	// Among the first quorum, faulty members and one wrong clock can set the median. If it is far from this member's anchor,
	// more anchors correct it. A time that this member's clock has passed since is not far: in a retry it enters the round first.
	// Nor is an old median if the chosen time makes up for it, because early anchors are a sync and a trip old.
	own := c.voter.GetAnchor()
	isPlausible := own == nil || safety.IsAtMostAfter(own.TimeUnixMillis, timeUnixMillis, rule.MaxErrorMillis/2) &&
		(safety.IsAtMostAfter(median, own.TimeUnixMillis, rule.MaxErrorMillis/2) || median <= m.Now.GetUnixMillis())
	switch {
	case isUsable && isPlausible && !c.payload.IsSealAwaited(timeUnixMillis):
	case !m.HasReached(c.pacemaker.GetRoundStart() + m.GetPhaseTimeout(1)):
		return nil, 0
	case !isUsable:
		c.sendClockNotice(submissions, rule)
		return nil, 0
	}
	return selected, timeUnixMillis
}

// estimateLatestClock returns the reading for which a header must be fresh. After several failed attempts that is the fastest clock of selected, whose
// vote a bare quorum needs. Before them it is this member's own, so that a faulty member's anchor delays no batch.
func (c *Coordinator) estimateLatestClock(submissions []*submission, selected []protocol.Anchor) (unixMillis int64) {
	m := c.member
	if unixMillis = m.Now.GetUnixMillis(); !m.HasGrownAllowance() || len(selected) == 0 {
		return unixMillis
	}
	latestTime := slices.MaxFunc(selected, func(a, b protocol.Anchor) int { return cmp.Compare(a.TimeUnixMillis, b.TimeUnixMillis) }).TimeUnixMillis
	for _, held := range submissions {
		if getAnchorTime(held) <= latestTime {
			// A faulty member can inflate its own round trip, but not the quorum's.
			age := m.Now.Monotonic - held.receivedAt + min(held.peer.RoundTrip, m.GetQuorumRoundTrip())/2
			unixMillis = max(unixMillis, getAnchorTime(held)+age.Milliseconds())
		}
	}
	return unixMillis
}

// chooseTime returns the earliest time from median on that is still fresh for clock when the header arrives, one phase timeout from now.
// It leaves half the time bound for the voters' clocks, unless that alone would leave the slot of median without a batch.
func (c *Coordinator) chooseTime(median, clock int64, rule safety.TimeRule) (timeUnixMillis int64) {
	m := c.member
	minFreshTime := clock + max(m.GetPhaseTimeout(m.GetAttempt()), c.estimateProposalDelay()).Milliseconds() - rule.MaxErrorMillis
	freshTime := minFreshTime + rule.MaxErrorMillis/2
	// On a local network this member forms the certificates itself, so its samples omit the queues that a header passes.
	if !m.IsLocalNetwork || m.GetQueueingDelay() <= m.ScalePeriod(0.5) {
		slotEnd := m.Verifier.ComputeSlotStart(median) + int64(m.GetParameters().PeriodMillis) - 1
		slotEnd = max(slotEnd, rule.SlotStartUnixMillis+rule.LeadWindowMillis)
		freshTime = max(minFreshTime, min(freshTime, slotEnd))
	}
	return max(m.Verifier.ComputeNextSlotStart(m.Tip.Header), median, min(freshTime, rule.GetLatestTime(median, clock)))
}

// estimateProposalDelay returns how long a proposal takes to a quorum while this member lacks CPU time, and otherwise at most 0.
// The tip's last phase is the latest sample of such a trip. Its coordinator chose that, so the scheduling delay limits it.
func (c *Coordinator) estimateProposalDelay() time.Duration {
	m := c.member
	if m.GetAttempt() > 1 {
		return m.GetSchedulingDelay()
	}
	return min(m.GetSchedulingDelay(), 2*(c.pacemaker.Slot.TipAt-m.ConvertToMonotonic(m.Tip.Header.TimeUnixMillis)))
}

// sendClockNotice tells everyone, once in a round, if clocks and not delays keep the anchors apart.
// A delay makes an anchor's clock seem slow, but never fast.
func (c *Coordinator) sendClockNotice(submissions []*submission, rule safety.TimeRule) {
	m := c.member
	ownOffset := m.Now.GetUnixMillis() - m.Now.Monotonic.Milliseconds()
	isAhead := func(held *submission) bool {
		return !safety.IsAtMostAfter(getClockOffset(held), ownOffset, rule.MaxErrorMillis/2)
	}
	if c.clockNoticeAt != m.GetAttemptID() && slices.ContainsFunc(submissions, isAhead) &&
		len(selectWindow(submissions, getClockOffset, rule.MaxErrorMillis, m.Verifier.QuorumSize)) < m.Verifier.QuorumSize {
		c.clockNoticeAt = m.GetAttemptID()
		m.SendStream(&wire.ClockNotice{Round: m.Round}, m.Members...)
	}
}

func (c *Coordinator) buildNewProposal() *delivery.Proposal {
	m := c.member
	anchors, timeUnixMillis := c.selectAnchors()
	if anchors == nil {
		return nil
	}
	inputs := c.payload.FindLowestInputs(listAnchors(c.current))
	inputs.AddInputs(c.payload.GetInputs())
	if inputs.Ticket = cmp.Or(inputs.Ticket, c.payload.Tickets.GetLastResort()); inputs.Ticket == nil {
		return nil
	}
	stampRoots, leafIndexes := c.listStampRoots()
	proposal := &delivery.Proposal{StampsTree: protocol.NewStampsTree(stampRoots), LeafIndexes: leafIndexes}

	header := m.DeriveHeader(inputs.Ticket)
	header.TimeUnixMillis, header.AnchorsRoot = timeUnixMillis, protocol.ComputeAnchorsRoot(anchors)
	header.StampsRoot = proposal.StampsTree.GetRoot()
	c.Lead.chooseLead(&header, c.voter.GetAnchor())
	header.NextMemberSetHash = c.payload.Successors.ChooseNextSet(timeUnixMillis)
	header.Convicted, proposal.Message.Evidence = c.payload.Convictions.ChooseConvictions()
	c.payload.Seals.RecordSeals(&header, &proposal.Message, inputs.Seal)
	proposal.Message.Header = header
	c.Audits.setResponse(&wire.AuditResponse{HeaderHash: header.ComputeHash(), Anchors: anchors, StampRoots: stampRoots})
	return proposal
}
