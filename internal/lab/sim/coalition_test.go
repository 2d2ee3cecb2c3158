package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func (s *Simulation) listByzantine() []*member {
	return s.listMembers(func(m *member) bool { return m.isLiar })
}

// sendBody sends a message that the member's engine has not produced, subject to the network and the recipient's budgets.
func (m *member) sendBody(body wire.Body, delivery wire.Delivery, recipient protocol.MemberID) {
	p := m.processes[0]
	message := &wire.Message{Progress: wire.Progress{Round: p.status.Round, Batch: p.status.Batch}, Body: body}
	p.sendMessages([]consensus.Send{{To: []protocol.MemberID{recipient}, Message: message, Delivery: delivery}})
}

// Each honest member holds the rotation of one Byzantine member, and so accepts no set that another builds from its own requests.
// As the epoch starts, one Byzantine coordinator fails a round, and the next certifies a batch and fails a round too.
func TestDivergentRotationsDoNotStallRetries(t *testing.T) {
	t.Parallel()
	const epochLength = 32
	s := startAttackedCluster(t, 0, func(scenario *Scenario) {
		scenario.MemberCount, scenario.LiarCount, scenario.HasMemberChanges, scenario.Parameters.EpochLength = 13, 4, true, epochLength
	})
	for index, holder := range s.listMembers((*member).isHonest) {
		sender := s.listByzantine()[index%s.scenario.LiarCount]
		sender.sendBody(s.signRotation(sender), wire.DeliveryStream, holder.id)
	}
	setBehaviours(t, s, "withheld_votes")
	s.runUntil(time.Minute, func() bool { return s.getHead().Batch == epochLength/2 })
	// The order of the next epoch is random, so the filter acts for its first two coordinators.
	firstRound := s.getHead().Round + epochLength/2 + 1
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		switch body := message.Body.(type) {
		case *wire.SetOffer, *wire.SetRequests:
			return s.getHead().Batch <= epochLength+1 && s.counts["skip quorum"] < genesisSkipCount+2
		case *wire.Proposal:
			return body.Statement.Round == firstRound || body.Statement.Round == firstRound+2
		}
		return false
	}})
	report := measurePace(s, epochLength, isAnyMember)
	requireNoViolation(t, s)
	require.NotZero(t, s.counts["missing set"])
	require.Less(t, report.maxGap, 2*time.Second, "%s", report)
}

// A local network has no collectors. The coordinator is slow, and its four successors discard the complaints.
func TestByzantineSuccessorsCannotDiscardEveryComplaint(t *testing.T) {
	t.Parallel()
	s := startWithLyingCoordinators(t, getClusterSize(), 5, localArea)
	coordinator, discardedCount := s.getHead().Coordinator, 0
	s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		isDiscarded := s.members[to].isLiar && getMessageKind(message) == "Complaint"
		if isDiscarded {
			discardedCount++
		}
		return isDiscarded
	}})
	setBehaviours(t, s, "overdue_certificates")
	report := measurePace(s, 40, isAnyMember)
	requireNoViolation(t, s)
	require.NotZero(t, discardedCount)
	require.NotEqual(t, coordinator, s.getHead().Coordinator, "%s", report)
}

// Honest members are a second apart, so a batch takes eight attempts. Byzantine members have fast links, over which they
// end each round as soon as some honest members skip it. The skip latencies then suggest a fast network.
func TestHastenedSkipCertificatesDoNotStopSlowNetwork(t *testing.T) {
	t.Parallel()
	const delay, unhastenedAttemptCount = time.Second, 8
	s := startAttackedCluster(t, 0, func(scenario *Scenario) { scenario.MemberCount, scenario.LiarCount = 7, 2 })
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if s.members[from].isLiar || s.members[to].isLiar {
			return getMessageKind(message) == "ForwardedProposal" || s.members[from].isLiar && getMessageKind(message) == "Anchor"
		}
		holdMessage(s, s.now+delay, from, to, message)
		return true
	}})
	setBehaviours(t, s, "withheld_votes", "silent_coordinator", "false_complaints")
	parent := s.getHead()
	isCertified := s.runUntil(5*time.Minute, func() bool { return s.getHead() != parent })
	requireNoViolation(t, s)
	require.True(t, isCertified, "skipCount=%d", s.counts["skip quorum"])
	require.Greater(t, s.getHead().Round-parent.Round, uint64(unhastenedAttemptCount))
	t.Logf("attemptCount=%d time=%s", s.getHead().Round-parent.Round, s.now)
}

// A Byzantine member repeats three requests to the coordinator, within the budget of its link.
func TestRepeatedRequestsGetBoundedAnswers(t *testing.T) {
	runWithAndWithoutLead(t, requireBoundedAnswers)
}

func requireBoundedAnswers(t *testing.T, leadMillis uint32) {
	const requestInterval, retransmissionInterval = 5 * time.Millisecond, 20 * time.Millisecond
	s := startAttackedCluster(t, 0, func(scenario *Scenario) {
		scenario.Parameters.RoundLeadMillis = leadMillis
		setRoundTrips(scenario, 40, 60, 80)
	})
	coordinator, counts := s.getHead().Coordinator, make(map[string]int)
	// The nearest member gets the most answers, because none follows a new message within a round trip.
	sender := slices.MinFunc(s.listByzantine(), func(first, second *member) int {
		return int(s.scenario.Network.getRoundTrip(first.id, coordinator) - s.scenario.Network.getRoundTrip(second.id, coordinator))
	})
	var proposal *wire.Proposal
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if from == coordinator && to == sender.id {
			counts[getMessageKind(message)]++
		}
		if proposal == nil {
			proposal, _ = message.Body.(*wire.Proposal)
		}
		return false
	}})
	s.runUntil(s.getPeriod(), func() bool { return proposal != nil })
	header, duration := &proposal.Header, s.getPeriod()*4/5
	for range duration / requestInterval {
		sender.sendBody(&wire.Anchor{Anchor: protocol.Anchor{Batch: header.Batch, Round: header.Round}}, wire.DeliveryStream, coordinator)
		sender.sendBody(&wire.ProposalRequest{Round: header.Round - 1}, wire.DeliveryStream, coordinator)
		sender.sendBody(&wire.AuditRequest{HeaderHash: proposal.Statement.HeaderHash}, wire.DeliveryStream, coordinator)
		s.runFor(requestInterval)
	}
	requireNoViolation(t, s)
	require.Zero(t, s.counts["expulsion"])
	require.Equal(t, 1, counts["AuditResponse"])
	for _, kind := range []string{"Proposal", "commit certificate"} {
		require.InDelta(t, int(duration/retransmissionInterval), counts[kind], 3, kind)
	}
}

// The time bound and the allowance together exceed the period, so a header can be dated into the slot after that
// of its anchors. Voters release their commit votes at that time, which a long declared round trip keeps within four phase timeouts.
func TestCoordinatorThatPostdatesIntoNextSlotLosesItsRole(t *testing.T) {
	t.Parallel()
	s := startAttackedCluster(t, 1, func(scenario *Scenario) {
		// Version 1 derives that round trip from the time bound.
		scenario.Parameters = protocol.GetDefaultParameters()
		scenario.Parameters.MaxTimeErrorMillis = 400
	})
	setBehaviours(t, s, "postdated_proposal")
	report := measurePace(s, 40, isAnyMember)
	requireNoViolation(t, s)
	require.Equal(t, []int{1, report.slotCount - 1}, []int{report.lyingBatchCount, report.batchCount}, "%s", report)
}

// No commit vote arrives, so one repeat follows another, and the commit vote of each stays useful.
func TestRunOfRepeatsKeepsCommitVotesWithinDatagramBudget(t *testing.T) {
	t.Parallel()
	s := startCluster(t, NewRegionalScenario(1, 7))
	sender, collector, budget := s.members[0].id, s.members[regionCount].id, admission.NewController(s.getPeriod(), len(s.members))
	worstVerdict := admission.DatagramOrdinary
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if isStream := message.IsBulk() || getMessageKind(message) == "SyncRequest"; from == sender && to == collector && !isStream {
			worstVerdict = max(worstVerdict, budget.ChargeDatagram(s.now, from))
		}
		return getMessageKind(message) == "commit vote"
	}})
	s.runFor(30 * time.Second)
	requireNoViolation(t, s)
	require.Greater(t, s.counts["repeat"], 50)
	require.Less(t, worstVerdict, admission.DatagramExcess)
}

// Each Byzantine coordinator resigns as soon as it has certified a batch, before the next tickets are announced.
// Early anchors that went with those skip votes would let its successor choose the leader.
func TestResignationBeforeTicketsDoesNotLetSuccessorChooseLeader(t *testing.T) {
	t.Parallel()
	const resignationCount = 6
	s := startWithLyingCoordinators(t, getClusterSize(), resignationCount+1, localArea)
	setBehaviours(t, s, "withheld_tickets")
	citedTickets := make(map[protocol.TicketClaim]bool)
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		if anchor, isAnchor := message.Body.(*wire.Anchor); isAnchor && s.members[from].isHonest() {
			citedTickets[*cmp.Or(anchor.Ticket, new(protocol.TicketClaim))] = true
		}
		return false
	}})
	for range resignationCount {
		parent := s.getHead()
		s.runUntil(2*s.getPeriod(), func() bool { return s.listMembers((*member).isHonest)[0].isVotingAt(parent.Batch + 1) })
		require.Len(t, citedTickets, 1, "batch=%d", parent.Batch+1)
		s.runFor(s.getPeriod() / 50)
		clear(citedTickets)
		skipCount := s.counts["skip quorum"]
		for _, recipient := range s.members {
			s.members[s.getHead().Coordinator].sendBody(new(wire.Resignation), wire.DeliveryStream, recipient.id)
		}
		s.runFor(s.getPeriod() / 10)
		require.Equal(t, skipCount+1, s.counts["skip quorum"])
	}
	requireNoViolation(t, s)
}

// With a lead, the round times out before any clock is within the allowance of such a time.
func TestHeaderPostdatedIntoNextSlotCostsNoSlotWithLead(t *testing.T) {
	t.Parallel()
	s := startAttackedCluster(t, 1, func(scenario *Scenario) {
		scenario.Parameters = protocol.GetDefaultParameters().UpgradeFormat(220)
		scenario.Parameters.MaxTimeErrorMillis = 600
	})
	setBehaviours(t, s, "postdated_proposal")
	report, postdatedCount := measurePace(s, 40, isAnyMember), 0
	requireNoViolation(t, s)
	for _, proposed := range s.oracle.proposals {
		if header := proposed.header; header.Batch > 1 && header.TimeUnixMillis >= s.verifier.ComputeNextSlotStart(s.oracle.chain[header.Batch-1].header)+s.getPeriod().Milliseconds() {
			postdatedCount++
			require.False(t, proposed.isPrepared)
		}
	}
	require.Equal(t, []int{1, 1, report.slotCount}, []int{postdatedCount, report.failedRoundCount, report.batchCount}, "%s", report)
}
