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

func (s *Simulation) isolateMembers(isolated ...*member) (removeFilter func()) {
	return s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return slices.Contains(isolated, s.members[from]) || slices.Contains(isolated, s.members[to])
	}})
}

// takeSnapshot returns a function that reboots m on its present disk.
func (m *member) takeSnapshot() (restore func()) {
	snapshot := m.disk.cloneContent()
	return func() {
		m.killProcesses(true)
		m.disk = snapshot
		m.simulation.oracle.recordLogLoss(m, true)
		m.ensureProcess()
	}
}

// A bare quorum certifies batches. Then f of its members claim the state before them, and an honest one is restored to it.
func TestRestoredMemberWaitsForWitnessOfLostBatches(t *testing.T) {
	for _, memberCount := range []int{4, 6, 7, 30} {
		t.Run(fmt.Sprintf("memberCount=%d", memberCount), func(t *testing.T) {
			s := startHealthyCluster(t, 1, memberCount)
			restoredCount, quorumSize := 1+protocol.ComputeFaultLimit(memberCount), s.oracle.quorumSize
			target, witnesses, behind := s.members[0], s.members[restoredCount:quorumSize], s.members[quorumSize:]
			removeFilter := s.isolateMembers(behind...)
			var restores []func()
			for _, m := range s.members[:restoredCount] {
				restores, m.isAtRisk = append(restores, m.takeSnapshot()), m != target
			}
			batch := s.oracle.getCommittedCount() + 12
			require.True(t, s.runUntil(time.Minute, func() bool { return target.isVotingAt(batch) }))
			s.isolateMembers(witnesses...)
			s.runFor(time.Second)
			for _, restore := range restores {
				restore()
			}
			removeFilter()
			past := &s.oracle.histories[target.id]
			statementCount := past.countStatements()
			if s.runFor(20 * time.Second); past.countStatements() != statementCount {
				s.reportViolation(PropertyHorizon, "member=%d signed with only q-1 replies", target.id)
			}
			requireNoViolation(t, s)
			require.Equal(t, consensus.ReasonVoteLogUnconfirmed, target.processes[0].status.Reason)
			s.healCluster()
			for _, m := range s.members[1:restoredCount] {
				m.acceptRisk()
			}
			s.checkProgress()
			requireNoViolation(t, s)
		})
	}
}

// hasSigned reports whether m has signed a vote of voteType in a round of the genesis set.
func (m *member) hasSigned(voteType protocol.StatementType, round uint64) bool {
	return slices.ContainsFunc(m.simulation.oracle.histories[m.id].statements[round], func(signed protocol.Statement) bool { return signed.Type == voteType })
}

// loseCommitVote restores the returned target to before a commit vote whose prepare certificate only it and the coordinator hold.
func loseCommitVote(t *testing.T, s *Simulation) (target *member) {
	coordinator := s.getCoordinator()
	target = s.listMembers(func(m *member) bool { return m != coordinator })[0]
	restore, round := target.takeSnapshot(), target.processes[0].status.Round
	removeFilter := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		return (from == target.id || from == coordinator.id) && to != target.id && to != coordinator.id && getMessageKind(message) != "Proposal"
	}})
	require.True(t, s.runUntil(time.Second, func() bool { return target.hasSigned(protocol.TypeCommit, round) }))
	s.isolateMembers(coordinator)
	restore()
	removeFilter()
	return target
}

func TestRestoredMemberDoesNotSkipRoundOfLostCommitVote(t *testing.T) {
	for memberCount := 4; memberCount <= 7; memberCount++ {
		s := startHealthyCluster(t, 1, memberCount)
		target := loseCommitVote(t, s)
		s.runFor(20 * time.Second)
		s.checkProgress()
		requireNoViolation(t, s)
		require.False(t, target.isAtRisk, "memberCount=%d", memberCount)
	}
}

// The target has the same inputs as after a power loss before its commit vote, after which the cluster may need it to end the round.
func TestRestoredMemberAbstainsAfterUnwitnessedCommitVote(t *testing.T) {
	s := startHealthyCluster(t, 1, 7)
	round := s.getCoordinator().processes[0].status.Round
	target := loseCommitVote(t, s)
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		return getMessageKind(message) == "skip vote"
	}})
	s.runFor(10 * time.Second)
	requireNoViolation(t, s)
	require.True(t, target.hasSigned(protocol.TypeAbstain, round))
	require.False(t, target.hasSigned(protocol.TypeSkip, round))
	require.Greater(t, target.processes[0].status.Round, round, "expected an abstention certificate")
	s.checkProgress()
	requireNoViolation(t, s)
}

func TestOnlyRebootNeedsQuorumOfOthers(t *testing.T) {
	for _, memberCount := range []int{4, 5, 6} {
		s := startHealthyCluster(t, 1, memberCount)
		target := s.members[0]
		for _, m := range s.members[memberCount-protocol.ComputeFaultLimit(memberCount):] {
			m.killProcesses(true)
		}
		hasProgress := func() bool {
			batch := s.oracle.getCommittedCount() + progressBatchCount
			return s.runUntil(20*time.Second, func() bool { return target.isVotingAt(batch) })
		}
		for _, isReboot := range []bool{false, true, false} {
			target.killProcesses(isReboot)
			target.ensureProcess()
			// At 6 members, as at 300, the others are a quorum without f of them.
			if isReboot && memberCount < 6 {
				require.False(t, hasProgress())
				require.Equal(t, consensus.ReasonVoteLogUnconfirmed, target.processes[0].status.Reason)
				target.acceptRisk()
			}
			require.True(t, hasProgress(), "memberCount=%d isReboot=%t", memberCount, isReboot)
		}
		requireNoViolation(t, s)
	}
}

func TestWitnessesConfirmLogForLaterRestarts(t *testing.T) {
	s := startHealthyCluster(t, 1, 4)
	target := s.members[0]
	target.killProcesses(true)
	s.checkProgress()
	s.runFor(2 * time.Second)
	s.members[1].killProcesses(false)
	target.killProcesses(false)
	target.ensureProcess()
	batch := s.oracle.getCommittedCount() + progressBatchCount
	require.True(t, s.runUntil(20*time.Second, func() bool { return target.isVotingAt(batch) }), s.describeMembers())
	requireNoViolation(t, s)
}

// A bare quorum certifies batches. Then some of its members deny them, as liars or on old disks, its others are delayed, and the
// rest reboot. Above 2q-n, those that are connected have the inputs of a power loss before those batches, and so must resume.
func TestLiarsAndOldDisksForkOnlyAboveBound(t *testing.T) {
	for _, memberCount := range []int{4, 6, 7, 30} {
		for _, excessCount := range []int{0, 1} {
			s := startHealthyCluster(t, 1, memberCount)
			quorumSize := s.oracle.quorumSize
			denierCount, behind := 2*quorumSize-memberCount+excessCount, s.members[quorumSize:]
			removeFilter := s.isolateMembers(behind...)
			var restores []func()
			for _, m := range s.members[:denierCount] {
				restores, m.isAtRisk = append(restores, m.takeSnapshot()), excessCount > 0
			}
			batch := s.oracle.getCommittedCount() + 3
			require.True(t, s.runUntil(time.Minute, func() bool { return s.members[0].isVotingAt(batch) }))
			s.isolateMembers(s.members[denierCount:quorumSize]...)
			s.runFor(time.Second)
			for _, restore := range restores {
				restore()
			}
			for _, m := range behind {
				m.killProcesses(true)
				m.ensureProcess()
			}
			removeFilter()
			s.runFor(20 * time.Second)
			if excessCount == 0 {
				requireNoViolation(t, s)
				continue
			}
			require.NotNil(t, s.violation, "memberCount=%d", memberCount)
			require.Equal(t, PropertyAgreement, s.violation.Property, "memberCount=%d: %v", memberCount, s.violation)
		}
	}
}

// Of 4 members, all must abstain. The one with a lost log does so last, and never with a second lost log.
func TestLostLogOnlyCompletesAbstentionCertificate(t *testing.T) {
	for _, lostCount := range []int{1, 2} {
		s := startHealthyCluster(t, 1, 4)
		round, batch := s.members[0].processes[0].status.Round, s.oracle.getCommittedCount()+progressBatchCount
		for index, m := range s.members {
			m.killProcesses(true)
			if index < lostCount {
				m.disk = newEmptyDisk()
				s.oracle.recordLogLoss(m, false)
			}
			m.ensureProcess()
		}
		isResumed := s.runUntil(20*time.Second, func() bool { return s.members[0].isVotingAt(batch) })
		requireNoViolation(t, s)
		require.Equal(t, lostCount == 1, isResumed, "lostCount=%d", lostCount)
		require.Equal(t, lostCount == 1, s.members[0].hasSigned(protocol.TypeAbstain, round), "lostCount=%d", lostCount)
	}
}

func TestForkByAbstentionsProvesOverAThird(t *testing.T) {
	t.Parallel()
	scenario := newLyingScenario(1, 30)
	scenario.LiarCount, scenario.LyingCoordinatorCount, scenario.AreProofsShared = 16, new(1), true
	s := startCluster(t, scenario)
	honest := s.listMembers((*member).isHonest)
	var west []protocol.MemberID
	for _, m := range honest[:len(honest)/2] {
		west = append(west, m.id)
	}
	for _, m := range s.listMembers(func(m *member) bool { return m.isLiar }) {
		m.processes[0].liar.SetSides(west)
	}
	s.schedule(10*time.Second, s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return s.members[from].isHonest() && s.members[to].isHonest() && slices.Contains(west, from) != slices.Contains(west, to)
	}}))
	setBehaviours(t, s, "commit_and_abstain")
	isForked := false
	for end := s.now + 20*time.Second; s.now < end; s.violation = nil {
		s.runFor(end - s.now)
		isForked = isForked || s.violation != nil && s.violation.Property == PropertyAgreement
	}
	require.True(t, isForked)
	for _, m := range honest {
		require.NotEmpty(t, m.disk.evidence.proofs, "member=%d", m.id)
		for _, proof := range m.disk.evidence.proofs {
			require.Equal(t, protocol.TypeAbstain, proof.Evidence.Second.Type)
			accused, err := s.verifier.VerifyEvidence(proof.Evidence)
			require.NoError(t, err)
			require.Greater(t, 3*len(accused), scenario.MemberCount)
			require.False(t, slices.ContainsFunc(accused, func(id protocol.MemberID) bool { return s.members[id].isHonest() }))
		}
	}
}
