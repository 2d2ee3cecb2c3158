package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A member votes on a second machine with a bare quorum, and returns to its first machine, whose marker still matches its log.
// It reaches only f members that are restored to before the move, and those that missed the votes. Each case first disturbs the latter's records.
func TestStaleMachineWaitsForWitness(t *testing.T) {
	for name, disturbRecords := range map[string]func(peer *member, announcement *wire.NonceAnnouncement){
		"intact": func(*member, *wire.NonceAnnouncement) {},
		"power loss": func(peer *member, _ *wire.NonceAnnouncement) {
			peer.killProcesses(true)
			peer.acceptRisk()
		},
		"lost file": func(peer *member, _ *wire.NonceAnnouncement) { peer.loseNonceRecords() },
		"late announcement": func(peer *member, announcement *wire.NonceAnnouncement) {
			peer.processes[0].scheduleDelivery(0, &wire.Message{Body: announcement})
		},
	} {
		for _, memberCount := range []int{4, 7, 10} {
			t.Run(fmt.Sprintf("%s,memberCount=%d", name, memberCount), func(t *testing.T) {
				s := startHealthyCluster(t, 1, memberCount)
				faultyEnd, quorumSize := 1+protocol.ComputeFaultLimit(memberCount), s.oracle.quorumSize
				target, witnesses, behind := s.members[0], s.members[faultyEnd:quorumSize], s.members[quorumSize:]
				announcement := &wire.NonceAnnouncement{MemberSetHash: s.verifier.MemberSetHash, LogNonce: target.processes[0].signer.GetLogNonce()}
				// The second machine's requests alone must end the records.
				s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
					return getMessageKind(message) == "NonceAnnouncement"
				}})
				// The members that stay behind reply to the second machine, and get no certificate once it has passed its horizon.
				hasPassed, isMoved := false, false
				removeFilter := s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
					hasPassed = hasPassed || isMoved && target.isVotingAt(0)
					return hasPassed && slices.Contains(behind, s.members[to]) && getMessageKind(message) != "RecoveryRequest"
				}})
				var restores []func()
				for _, m := range s.members[1:faultyEnd] {
					restores, m.isAtRisk = append(restores, m.takeSnapshot()), true
				}
				moveBack := target.moveToNewMachine()
				isMoved = true
				requireResumption(t, target)
				s.isolateMembers(witnesses...)
				s.runFor(time.Second)
				target.killProcesses(false)
				for _, m := range behind {
					disturbRecords(m, announcement)
					m.ensureProcess()
				}
				removeFilter()
				for index, restore := range restores {
					restore()
					s.members[1+index].acceptRisk()
				}
				s.runFor(time.Second)
				s.oracle.recordLogLoss(target, true)
				moveBack()
				s.runFor(10 * time.Second)
				requireNoViolation(t, s)
				require.Equal(t, consensus.ReasonVoteLogUnconfirmed, target.processes[0].status.Reason)
			})
		}
	}
}

func (s *Simulation) areAllNoncesRecorded() bool {
	return !slices.ContainsFunc(s.members, func(m *member) bool { return len(m.processes) > 0 && !m.processes[0].isNonceRecorded() })
}

func TestAnnouncementsRepairRecords(t *testing.T) {
	s := startHealthyCluster(t, 1, 21)
	s.network.conditions.LossRate = 0.05
	for index, inject := range []func(){func() { s.members[0].killProcesses(true) }, s.members[0].loseNonceRecords, s.members[0].acceptRisk} {
		inject()
		s.members[0].ensureProcess()
		require.False(t, s.areAllNoncesRecorded(), "index=%d", index)
		s.runFor(20 * time.Second)
		require.True(t, s.areAllNoncesRecorded(), "index=%d", index)
	}
	s.network.conditions.LossRate = 0
	s.runFor(20 * time.Second)
	s.network.onSend = func(_ *process, message *wire.Message, _, _ int) {
		require.NotContains(t, getMessageKind(message), "Nonce")
	}
	s.runFor(20 * time.Second)
	requireNoViolation(t, s)
}

// startWithoutFaultyMembers returns a cluster at its genesis in which f members never run.
func startWithoutFaultyMembers(memberCount int) (s *Simulation, running []*member) {
	s = New(NewHealthyScenario(1, memberCount))
	runningCount := memberCount - protocol.ComputeFaultLimit(memberCount)
	s.isolateMembers(s.members[runningCount:]...)
	s.runFor(s.getPeriod())
	for _, m := range s.members[runningCount:] {
		m.killProcesses(true)
	}
	return s, s.members[:runningCount]
}

func (p *process) pauseProcess(duration time.Duration) {
	p.pausedAt, p.pausedUntil = p.simulation.now, p.simulation.now+duration
}

func TestBareQuorumNeedsRecoverOnlyAfterReboot(t *testing.T) {
	for _, memberCount := range []int{4, 7} {
		s, running := startWithoutFaultyMembers(memberCount)
		requireResumption(t, running...)
		for _, affected := range [][]*member{running[:1], running} {
			for _, m := range affected {
				m.killProcesses(false)
				m.ensureProcess()
			}
			requireResumption(t, running...)
			for _, m := range affected {
				m.processes[0].pauseProcess(30 * time.Second)
			}
			s.runFor(30 * time.Second)
			requireResumption(t, running...)
		}
		target := running[0]
		target.killProcesses(true)
		target.ensureProcess()
		s.runFor(20 * time.Second)
		require.Equal(t, consensus.ReasonVoteLogUnconfirmed, target.processes[0].status.Reason)
		target.acceptRisk()
		requireResumption(t, running...)
		target.killProcesses(false)
		target.ensureProcess()
		requireResumption(t, running...)
	}
}

func TestClusterWithSilentThirdSurvivesPausesAndRollingReboot(t *testing.T) {
	t.Parallel()
	s, running := startWithoutFaultyMembers(getClusterSize())
	measureResumption := func(members ...*member) time.Duration {
		startedAt, batch := s.now, s.oracle.getCommittedCount()+1
		isWaiting := func(m *member) bool { return !m.isVotingAt(batch) }
		require.True(t, s.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(members, isWaiting) }), s.violation)
		return s.now - startedAt
	}
	measureResumption(running...)
	for _, m := range running[:2] {
		m.processes[0].pauseProcess(30 * time.Second)
	}
	s.runFor(30 * time.Second)
	pauseDelay, rebootDelay := measureResumption(running...), time.Duration(0)
	for _, m := range running {
		m.killProcesses(true)
		m.ensureProcess()
		rebootDelay = max(rebootDelay, measureResumption(m))
	}
	t.Logf("pauseDelay=%s rebootDelay=%s", pauseDelay, rebootDelay)
	require.Less(t, max(pauseDelay, rebootDelay), 4*time.Second)
	s.runFor(20 * time.Second)
	require.True(t, s.areAllNoncesRecorded())
	requireNoViolation(t, s)
}
