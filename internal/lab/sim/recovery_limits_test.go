package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
)

// startSecondProcess pauses the process of member 0 for pauseDuration, and starts another on a copy of its disk.
func (s *Simulation) startSecondProcess(pauseDuration time.Duration) (first, second *process) {
	m := s.members[0]
	first, m.isAtRisk = m.processes[0], true
	first.pausedAt, first.pausedUntil = s.now, s.now+pauseDuration
	return first, m.startProcess(m.disk.cloneContent())
}

// Expected failure: a paused process answers no probe (journal/bug-second-process-beside-paused-node.md).
func TestKnownIssueSecondProcessVotesWhileFirstIsPaused(t *testing.T) {
	doesSecondProcessVote := func(pauseDuration time.Duration) bool {
		s := startHealthyCluster(t, 1, 4)
		_, second := s.startSecondProcess(pauseDuration)
		defer requireNoViolation(t, s)
		return s.runUntil(4*time.Second, func() bool { return second.status.State == consensus.StateVoting })
	}
	require.False(t, doesSecondProcessVote(0))
	knownissue.RequireReproduced(t, doesSecondProcessVote(4*time.Second))
}

func startRotatingCluster(t *testing.T, maxTimeErrorMillis uint32) *Simulation {
	scenario := NewHealthyScenario(1, 4)
	scenario.HasMemberChanges, scenario.Parameters.EpochLength, scenario.Parameters.MaxTimeErrorMillis = true, 8, maxTimeErrorMillis
	return startCluster(t, scenario)
}

// completeRotation rotates the keys of member 0, and runs until 2 s after the handover.
func completeRotation(t *testing.T, s *Simulation) {
	s.members[0].submitRequests(s.signRotation(s.members[0]))
	require.True(t, s.runUntil(20*time.Second, func() bool { return s.oracle.getCurrentVerifier().MemberSet.Number == 1 }), s.describeMembers())
	s.runFor(2 * time.Second)
}

// detectUnconfirmedStall reports whether target's unconfirmed log stops batches for 20 s, and if so requires that endStall resumes them.
func detectUnconfirmedStall(t *testing.T, target *member, endStall func()) (isStalled bool) {
	s := target.simulation
	batch := s.oracle.getCommittedCount() + progressBatchCount
	hasProgress := func() bool { return target.isVotingAt(batch) }
	if isStalled = !s.runUntil(20*time.Second, hasProgress); isStalled {
		require.Equal(t, consensus.ReasonVoteLogUnconfirmed, target.processes[0].status.Reason)
		endStall()
		require.True(t, s.runUntil(20*time.Second, hasProgress), s.describeMembers())
	}
	requireNoViolation(t, s)
	return isStalled
}

// Expected failure: the floor's time is within twice the time bound of the handover (journal/bug-handover-soon-after-reboot.md).
func TestKnownIssueHandoverSoonAfterRebootUnconfirmsLog(t *testing.T) {
	isStalled := func(rotationDelay time.Duration) bool {
		s := startRotatingCluster(t, 15_000)
		target, absent := s.members[2], s.members[3]
		target.killProcesses(true)
		target.ensureProcess()
		s.runFor(rotationDelay)
		require.True(t, target.isVotingAt(0) && target.processes[0].signer.IsConfirmed(0))
		absent.killProcesses(false)
		completeRotation(t, s)
		return detectUnconfirmedStall(t, target, absent.ensureProcess)
	}
	require.False(t, isStalled(40*time.Second))
	knownissue.RequireReproduced(t, isStalled(7*time.Second))
}

// Expected failure: no prepare vote has corrected the floor's time (journal/bug-future-floor-time.md).
func TestKnownIssueFutureClockAtRebootUnconfirmsLaterRestart(t *testing.T) {
	isStalled := func(clockOffset time.Duration) bool {
		s := startRotatingCluster(t, 250)
		target, absent := s.members[2], s.members[3]
		target.killProcesses(true)
		target.setClockOffset(clockOffset)
		target.ensureProcess()
		s.runFor(8 * time.Second)
		require.True(t, target.processes[0].signer.IsConfirmed(0))
		target.killProcesses(false)
		target.setClockOffset(0)
		completeRotation(t, s)
		absent.killProcesses(false)
		target.ensureProcess()
		return detectUnconfirmedStall(t, target, target.acceptRisk)
	}
	require.False(t, isStalled(0))
	knownissue.RequireReproduced(t, isStalled(2*time.Hour))
}
