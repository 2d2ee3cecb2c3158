package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// A member that is cut off cannot know whether its keys have run elsewhere, so it signs nothing on its return until q-1 members confirm its log.
func TestDisconnectedMemberRecoversBeforeItSigns(t *testing.T) {
	for areLinksClosed, outage := range map[bool]time.Duration{false: restart.SilenceLimit + time.Second, true: time.Second} {
		s := startHealthyCluster(t, 1, 4)
		target, isReachable := s.members[0], map[protocol.MemberID]bool{}
		s.addFilter(filter{isPartition: areLinksClosed, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
			return from == target.id && !isReachable[to] || to == target.id && !isReachable[from]
		}})
		s.refreshAllLinks(0)
		s.runFor(outage)
		status := target.processes[0].status
		require.Equal(t, [2]string{string(consensus.StateStalled), string(consensus.ReasonNoQuorum)}, [2]string{string(status.State), string(status.Reason)})

		past := &s.oracle.histories[target.id]
		statementCount := past.countStatements()
		isReachable[1] = true
		s.refreshAllLinks(0)
		s.runFor(6 * time.Second)
		require.Greater(t, target.processes[0].status.Batch, status.Batch, "it follows the certificates of member 1")
		require.Equal(t, statementCount, past.countStatements(), "areLinksClosed=%t", areLinksClosed)

		isReachable[2] = true
		s.refreshAllLinks(0)
		requireResumption(t, target)
		requireNoViolation(t, s)
	}
}

// Each peer may become another machine's witness once it is out of reach again.
func TestMatchesOfSuccessiveContactsDoNotAddUp(t *testing.T) {
	s := startHealthyCluster(t, 1, 7)
	target, reachable := s.members[0], s.members[0]
	s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return from == target.id && to != reachable.id || to == target.id && from != reachable.id
	}})
	s.runFor(4 * time.Second)
	for _, reachable = range s.members[1:] {
		s.refreshAllLinks(0)
		s.runFor(restart.SilenceLimit * 3 / 4)
		require.Equal(t, restart.LogUnconfirmed, target.processes[0].engine.GetLogState(), "member=%d", reachable.id)
	}
}

func TestLeaderSealsOpenBatchAfterLossOfAllLinks(t *testing.T) {
	s := startHealthyCluster(t, 1, 4)
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		return getMessageKind(message) == "commit vote"
	}})
	removeFilter := s.isolateMembers(s.members...)
	s.runFor(2 * restart.SilenceLimit)
	head := s.oracle.chain[s.members[0].processes[0].status.Batch].header
	leader := s.members[head.Leader].processes[0]
	requestSeal := func() error {
		return leader.engine.RequestSeal(leader.readClocks(), head.Batch, protocol.Hash{1}, nil)
	}
	require.ErrorIs(t, requestSeal(), consensus.ErrCannotSign)
	removeFilter()
	s.runFor(time.Second)
	require.NoError(t, requestSeal())
}

func TestBareQuorumRestartsBeforeFirstVoteAfterReplacement(t *testing.T) {
	s := startChangingCluster(t, 1, 0)
	s.members[1].submitRequests(s.approveLastingReplacement(0))
	running := s.members[4:]
	require.True(t, s.runUntil(48*s.getPeriod(), func() bool {
		return !slices.ContainsFunc(running, func(m *member) bool { return m.processes[0].status.SetNumber == 0 })
	}))
	for _, m := range s.members {
		m.killProcesses(false)
	}
	s.runFor(5 * time.Second)
	for _, m := range running {
		m.ensureProcess()
	}
	requireResumption(t, running...)
}

// Queries keep the members in contact between two rounds, but only a pause shows in the clock.
func TestLongPeriodNeedsRecoveryOnlyAfterPause(t *testing.T) {
	slowtest.SkipIfShort(t)
	scenario := NewHealthyScenario(1, 31)
	setPeriod(&scenario.Parameters, 120_000)
	s := New(scenario)
	require.True(t, s.runUntil(20*s.getPeriod(), func() bool { return s.oracle.getCommittedCount() > 1 }), s.describeMembers())
	s.runFor(time.Second)
	target := s.members[0].processes[0]
	recovery := target.replies.latest.nonce
	s.runFor(2 * s.getPeriod())
	require.Equal(t, recovery, target.replies.latest.nonce)
	target.pauseProcess(restart.PauseLimit + time.Second)
	s.runFor(restart.PauseLimit + 2*time.Second)
	require.Equal(t, consensus.ReasonAwaitingHorizon, target.status.Reason)
	requireNoViolation(t, s)
}

// Member 6 is down while member 0 reboots, and then completes a bare quorum in which member 0 has restarted.
func TestRecordFromBeforeRebootsConfirmsLog(t *testing.T) {
	s := startHealthyCluster(t, 1, 7)
	target, absent := s.members[0], s.members[6]
	absent.killProcesses(false)
	for range 3 {
		target.killProcesses(true)
		target.ensureProcess()
		requireResumption(t, target)
		s.runFor(5 * time.Second)
	}
	for _, m := range []*member{s.members[4], s.members[5], target} {
		m.killProcesses(false)
	}
	target.ensureProcess()
	s.runFor(2 * restart.SilenceLimit)
	absent.ensureProcess()
	requireResumption(t, target, absent)
	requireNoViolation(t, s)
}

// A restarted member and the only survivor of a long stall need matches, which the member with the lost disk must give.
func TestRecoverOfLostDiskSufficesAfterLongStall(t *testing.T) {
	t.Run("one survivor", func(t *testing.T) { recoverLostDiskAfterLongStall(t, 1) })
	t.Run("two survivors", func(t *testing.T) { recoverLostDiskAfterLongStall(t, 2) })
}

func recoverLostDiskAfterLongStall(t *testing.T, survivorCount int) {
	s := startHealthyCluster(t, 1, 4)
	lost := s.members[2]
	for _, m := range s.members[survivorCount:] {
		m.killProcesses(m != s.members[1])
	}
	lost.disk, lost.isAtRisk = newEmptyDisk(), true
	s.runFor(2 * restart.SilenceLimit)
	s.members[1].ensureProcess()
	lost.ensureProcess()
	s.runFor(3 * time.Second)
	lost.acceptRisk()
	requireResumption(t, s.members[:3]...)
	requireNoViolation(t, s)
}

// Member 6 has no record of the machine to which member 0 has moved. Only a confirmed log can supply one.
func TestSurvivorsOfLongStallRepairRecordOfReturningMember(t *testing.T) {
	s := startHealthyCluster(t, 1, 7)
	s.members[6].killProcesses(false)
	s.members[0].moveToNewMachine()
	requireResumption(t, s.members[0])
	s.members[4].killProcesses(false)
	s.members[5].killProcesses(false)
	s.runFor(3 * restart.SilenceLimit)
	s.members[6].ensureProcess()
	requireResumption(t, s.members[0], s.members[6])
}

// The link of a node shows nothing about its signer, which may be a former one.
func TestUnsignedAnnouncementReplacesNoRecord(t *testing.T) {
	s := startHealthyCluster(t, 1, 4)
	sender, receiver := s.members[0].processes[0], s.members[1].processes[0]
	announcement := wire.NonceAnnouncement{MemberSetHash: s.verifier.MemberSetHash, Claimant: wire.Claimant{InstanceID: sender.processID}, LogNonce: 77}
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		status, isStatus := message.Body.(*wire.NonceStatus)
		if isStatus {
			announcement.Token = status.Token
		}
		return isStatus
	}})
	announce := func(signedReceiver protocol.MemberID) uint64 {
		signed := protocol.RecordReplacement{MemberSetHash: s.verifier.MemberSetHash, Receiver: signedReceiver, LogNonce: 77, Token: announcement.Token}
		announcement.Signature = sender.keys.SignIdentity(signed.BuildMessage(s.verifier.NetworkID))
		receiver.scheduleDelivery(sender.id, &wire.Message{Body: new(announcement)})
		s.runFor(time.Second)
		return receiver.signer.GetNonceRecords().GetRecord(sender.id)
	}
	require.Equal(t, sender.signer.GetLogNonce(), announce(receiver.id), "it has no token")
	require.Equal(t, sender.signer.GetLogNonce(), announce(2))
	require.EqualValues(t, 77, announce(receiver.id))
}
