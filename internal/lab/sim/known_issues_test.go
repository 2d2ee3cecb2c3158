package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func TestKnownIssueFaultyCoordinatorsDeferMemberChange(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const memberCount, epochLength = 22, 84
	isNamed := func(faultyCount uint64) bool {
		scenario := NewHealthyScenario(1, memberCount)
		scenario.HasMemberChanges, scenario.Parameters.EpochLength = true, epochLength
		s := startCluster(t, scenario)
		runUntilBatch := func(batch int) {
			require.True(t, s.runUntil(400*s.getPeriod(), func() bool { return len(s.oracle.chain) > batch }))
		}
		runUntilBatch(epochLength/2 + 2)
		last := *s.getHead()
		last.Batch = epochLength
		order, isFaulty := s.verifier.ComputeCoordinatorOrder(s.verifier.DeriveChild(&last, s.verifier)), map[protocol.MemberID]bool{}
		for skipCount := range faultyCount {
			isFaulty[order.GetCoordinator(s.getHead().Batch, last.Round+skipCount)] = true
		}
		s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
			return isFaulty[to] && route.ClassifyMessage(message.Body) == route.ServiceMembership
		}})
		rotating := s.listMembers(func(m *member) bool { return !isFaulty[m.id] })[0]
		rotating.submitRequests(s.signRotation(rotating))
		runUntilBatch(epochLength*5/4 + 1)
		requireNoViolation(t, s)
		if s.getHead().NextMemberSetHash != s.getHead().MemberSetHash {
			return true
		}
		for batch := epochLength + 1; batch < epochLength*5/4; batch++ {
			require.True(t, isFaulty[s.oracle.chain[batch].header.Coordinator], "batch=%d has an honest coordinator that names no set", batch)
		}
		return false
	}
	require.True(t, isNamed(1), "control: one faulty coordinator")
	knownissue.RequireReproduced(t, !isNamed(uint64(protocol.ComputeFaultLimit(memberCount))))
}

// isStalledUntilRecover reports whether target keeps a bare quorum waiting. It requires the true reason, and that recover ends the wait.
func isStalledUntilRecover(t *testing.T, target *member) bool {
	s := target.simulation
	expectedCount := s.oracle.getCommittedCount() + progressBatchCount
	if s.runUntil(30*time.Second, func() bool { return s.oracle.getCommittedCount() >= expectedCount }) {
		return false
	}
	require.Equal(t, consensus.ReasonVoteLogUnconfirmed, target.processes[0].status.Reason)
	target.acceptRisk()
	requireResumption(t, target)
	return true
}

func TestKnownIssueMemberAbsentAtReplacementStallsBareQuorum(t *testing.T) {
	isStalled := func(isAbsent bool) bool {
		s := startChangingCluster(t, 1, 0)
		target := s.members[1]
		if isAbsent {
			target.killProcesses(false)
		}
		s.members[2].submitRequests(s.approveLastingReplacement(0))
		waitUntilChanged(t, s, 3)
		s.runFor(4 * time.Second)
		for _, m := range append(s.members[2:5:5], target) {
			m.killProcesses(false)
		}
		target.ensureProcess()
		return isStalledUntilRecover(t, target)
	}
	require.False(t, isStalled(false), "control: it runs at the handover")
	knownissue.RequireReproduced(t, isStalled(true))
}

// isBareQuorumStalled restarts member 0 of four after inject, while member 3 is down.
func isBareQuorumStalled(t *testing.T, inject func(s *Simulation)) bool {
	s := startHealthyCluster(t, 1, 4)
	inject(s)
	s.members[3].killProcesses(false)
	s.members[0].killProcesses(false)
	for _, m := range s.members[:3] {
		m.ensureProcess()
	}
	return isStalledUntilRecover(t, s.members[0])
}

func TestKnownIssueMissingMatchStallsBareQuorum(t *testing.T) {
	require.False(t, isBareQuorumStalled(t, func(*Simulation) {}), "control: a plain restart")
	knownissue.RequireReproduced(t, isBareQuorumStalled(t, func(s *Simulation) {
		moveBack := s.members[0].moveToNewMachine()
		s.runFor(200 * time.Millisecond)
		moveBack()
	}))
	s := startHealthyCluster(t, 1, 4)
	s.members[3].killProcesses(false)
	s.members[0].killProcesses(false)
	s.members[1].loseNonceRecords()
	s.members[1].ensureProcess()
	s.runFor(time.Second)
	s.members[0].ensureProcess()
	knownissue.RequireReproduced(t, isStalledUntilRecover(t, s.members[0]))
}

// Member 0 is neither restarted nor cut off. It starts a recovery for its lack of reservations, while member 1 is down and has lost its records.
func TestKnownIssueMissingMatchAfterLapseStallsBareQuorum(t *testing.T) {
	isStalled := func(isUnreserved bool) bool {
		s := startHealthyCluster(t, 1, 4)
		s.recordDisturbance(time.Minute)
		removeFilter := withholdReservations(s.members[0], func(*member) bool { return isUnreserved }, true)
		s.runFor(restart.SilenceLimit - time.Second)
		s.members[3].killProcesses(false)
		s.members[1].loseNonceRecords()
		s.runFor(3 * time.Second)
		removeFilter()
		s.members[1].ensureProcess()
		return isStalledUntilRecover(t, s.members[0])
	}
	require.False(t, isStalled(false), "control: it has reservations")
	knownissue.RequireReproduced(t, isStalled(true))
}

func TestKnownIssueRebootedMemberStallsBareQuorum(t *testing.T) {
	knownissue.RequireReproduced(t, isBareQuorumStalled(t, func(s *Simulation) { s.members[0].killProcesses(true) }))
}

func TestKnownIssueDeadLinkDelaysRebootedMember(t *testing.T) {
	s := startHealthyCluster(t, 1, 4)
	target := s.members[0]
	deadID := target.processes[0].processID
	target.killProcesses(true)
	target.ensureProcess()
	for _, peer := range s.members[1:] {
		p := peer.processes[0]
		p.refreshLink(target)
		// The transport keeps the dead link, and does not count its process.
		p.inbox = nil
		links := wire.LinkSet{ProcessIDs: [2]uint64{deadID, target.processes[0].processID}, OwnID: p.processID}
		p.postEvent(func(now consensus.Instant) { p.engine.HandleLinkPath(now, target.id, wire.Path{Links: links}) })
	}
	s.runFor(12 * time.Second)
	knownissue.RequireReproduced(t, target.processes[0].status.State != consensus.StateVoting)
	require.Equal(t, consensus.ReasonPreviousLinkOpen, target.processes[0].status.Reason)
	s.runFor(4 * time.Second)
	require.Equal(t, consensus.ReasonSecondProcess, target.processes[0].status.Reason, "a link that outlasts its timeout is that of a paused process")
}

// Expected failure: a recreated votes.nonces lacks the records of later joiners too. Three of ten members are down, so the joiner cannot have q witnesses.
func TestKnownIssueJoinerWithoutMatchesStallsBareQuorum(t *testing.T) {
	isStalled := func(movedCount int) bool {
		s := startChangingCluster(t, 1, 0)
		joiner := s.members[10]
		joiner.killProcesses(false)
		for _, m := range s.members[1 : 1+movedCount] {
			m.loseNonceRecords()
			m.ensureProcess()
			s.runFor(5 * time.Second)
		}
		for _, m := range s.members[7:10] {
			m.killProcesses(false)
		}
		joiner.ensureProcess()
		s.members[1].submitRequests(s.approveLastingReplacement(0))
		waitUntilChanged(t, s, 4)
		return isStalledUntilRecover(t, joiner)
	}
	require.False(t, isStalled(0), "control: no member has moved")
	knownissue.RequireReproduced(t, isStalled(2))
}
