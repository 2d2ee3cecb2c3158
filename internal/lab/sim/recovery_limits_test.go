package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/restart"
)

// startSecondProcess pauses the process of member 0 for pauseDuration, and starts another on a copy of its disk.
func (s *Simulation) startSecondProcess(pauseDuration time.Duration) (first, second *process) {
	m := s.members[0]
	first = m.processes[0]
	first.pauseProcess(pauseDuration)
	return first, m.startProcess(m.disk.cloneContent())
}

// A paused process answers no probe, but its open links keep the peers from replying to another.
func TestSecondProcessWaitsWhileFirstIsPaused(t *testing.T) {
	for _, isFirstKilled := range []bool{false, true} {
		s := startHealthyCluster(t, 1, 4)
		first, second := s.startSecondProcess(30 * time.Second)
		isVoting := func(p *process) func() bool { return func() bool { return p.status.State == consensus.StateVoting } }
		require.False(t, s.runUntil(29*time.Second, isVoting(second)))
		require.Equal(t, consensus.StateRecovering, second.status.State)
		require.Equal(t, consensus.ReasonSecondProcess, second.status.Reason)
		if isFirstKilled {
			first.killProcess(true)
			require.True(t, s.runUntil(2*time.Second, isVoting(second)))
		} else {
			s.runFor(4 * time.Second)
			require.Equal(t, consensus.StateVoting, first.status.State)
			require.Equal(t, consensus.StateHalted, second.status.State)
		}
		requireNoViolation(t, s)
	}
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

// requireResumption requires that members vote on further batches within 20 s, without an operator.
func requireResumption(t *testing.T, members ...*member) {
	t.Helper()
	s := members[0].simulation
	batch := s.oracle.getCommittedCount() + progressBatchCount
	isWaiting := func(m *member) bool { return !m.isVotingAt(batch) }
	if !s.runUntil(20*time.Second, func() bool { return !slices.ContainsFunc(members, isWaiting) }) {
		requireNoViolation(t, s)
		require.Fail(t, "batches did not resume", s.describeMembers())
	}
	requireNoViolation(t, s)
}

// After the shorter delay the handover is within twice the time bound of the reboot, so the member asks the new set.
func TestBareQuorumPassesHandoverSoonAfterReboot(t *testing.T) {
	for _, rotationDelay := range []time.Duration{40 * time.Second, 7 * time.Second} {
		s := startRotatingCluster(t, 15_000)
		target, absent := s.members[2], s.members[3]
		target.killProcesses(true)
		target.ensureProcess()
		s.runFor(rotationDelay)
		require.True(t, target.isVotingAt(0) && target.processes[0].engine.GetLogState() == restart.LogConfirmed)
		absent.killProcesses(false)
		completeRotation(t, s)
		requireResumption(t, target)
	}
}

func TestFutureClockAtRebootDoesNotStallLaterRestart(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, 2 * time.Hour} {
		s := startRotatingCluster(t, 250)
		target, absent := s.members[2], s.members[3]
		target.killProcesses(true)
		target.setClockOffset(clockOffset)
		target.ensureProcess()
		s.runFor(8 * time.Second)
		require.Equal(t, restart.LogConfirmed, target.processes[0].engine.GetLogState())
		target.killProcesses(false)
		target.setClockOffset(0)
		completeRotation(t, s)
		absent.killProcesses(false)
		target.ensureProcess()
		requireResumption(t, target)
	}
}
