package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// The member's last statements are commit votes, which a skip vote after the restart would contradict.
func TestEmptyOrOldDataDirectoryCausesNoConflict(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		t.Run(fmt.Sprintf("isStalled=%t", isStalled), func(t *testing.T) {
			s := startHealthyCluster(t, 1, 7)
			target := s.getCoordinator()
			backup := target.disk.cloneContent()
			s.runFor(5 * time.Second)
			if isStalled {
				for _, m := range s.listMembers(func(m *member) bool { return m != target })[:3] {
					m.killProcesses(true)
				}
			}
			highestRound := s.oracle.histories[target.id].highestRound
			s.oracle.recordLogLoss(target, false)
			for _, replacement := range []*disk{newEmptyDisk(), backup} {
				target.killProcesses(true)
				replacement.logs[1], target.disk = target.disk.logs[1], replacement
				target.ensureProcess()
				s.runFor(10 * time.Second)
				requireNoViolation(t, s)
			}
			if isStalled {
				require.Equal(t, highestRound, s.oracle.histories[target.id].highestRound)
			}
			s.checkProgress()
			requireNoViolation(t, s)
		})
	}
}

// The guard has no setting of its own, but rounds pass the horizon sooner at a short period.
func TestSecondProcessHaltsAtEveryPeriod(t *testing.T) {
	for _, periodMillis := range []uint32{protocol.MinPeriodMillis, 500, 10_000} {
		for _, isStalled := range []bool{false, true} {
			scenario := NewHealthyScenario(1, 7)
			setPeriod(&scenario.Parameters, periodMillis)
			s := New(scenario)
			s.runFor(time.Second + 10*s.getPeriod())
			// At the shortest period a round can outlast its slot, and no member then names the coordinator.
			require.True(t, s.runUntil(time.Second, func() bool { return s.members[0].isVotingAt(1) }))
			target := s.getCoordinator()
			if isStalled {
				for _, m := range s.listMembers(func(m *member) bool { return m != target })[:3] {
					m.killProcesses(false)
				}
			}
			second := target.startProcess(target.disk.cloneContent())
			sequence := second.signer.GetSequence()
			s.runFor(time.Second + 10*s.getPeriod())
			requireNoViolation(t, s)
			require.Equal(t, consensus.ReasonSecondProcess, second.status.Reason, "periodMillis=%d isStalled=%t", periodMillis, isStalled)
			require.Equal(t, sequence, second.signer.GetSequence())
		}
	}
}

func TestPausedMemberRejoinsDespiteFalseClaims(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, behaviour := range []string{"overstated_progress", "understated_recovery_replies", "forged_chains", "silence"} {
		s := startCluster(t, newLyingScenario(1, getClusterSize()))
		setBehaviours(t, s, behaviour)
		paused := s.listMembers((*member).isHonest)[0]
		paused.processes[0].pausedUntil = s.now + 30*time.Second
		// Messages that the process has not read are lost, as when its links time out.
		removeLoss := s.addFilter(filter{isDropped: func(_, to protocol.MemberID, _ *wire.Message) bool { return to == paused.id }})
		s.runFor(30*time.Second - time.Millisecond)
		removeLoss()
		batch := s.oracle.getCommittedCount()
		require.True(t, s.runUntil(3*time.Second, func() bool { return paused.isVotingAt(batch) }), "behaviour=%s", behaviour)
		requireNoViolation(t, s)
	}
}

func TestClusterResumesAfterPowerLossInEachStepOfRound(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 16*time.Millisecond; offset += time.Millisecond {
		s := startHealthyCluster(t, uint64(offset), 7)
		s.runFor(s.getPeriod()/2 + offset)
		for _, m := range s.members {
			m.killProcesses(true)
		}
		s.runFor(time.Minute)
		s.healCluster()
		requireCurrentWithin(t, s, 3*time.Second)
	}
}

// The power fails just after the first delivery of a batch, so its certificate may be on no disk.
func TestMemberIsCatchingUpUntilItHoldsEachDeliveredBatch(t *testing.T) {
	lostCount := 0
	for seed := range uint64(20) {
		s := startHealthyCluster(t, seed, 7)
		target, batch := s.getCoordinator(), s.oracle.getCommittedCount()+1
		getStatus := func() consensus.Status { return target.processes[0].status }
		require.True(t, s.runUntil(5*time.Second, func() bool { return getStatus().Batch >= batch }))
		for _, m := range s.members {
			m.killProcesses(true)
		}
		for _, m := range s.members {
			m.ensureProcess()
		}
		require.True(t, s.runUntil(time.Second, func() bool { return getStatus().IsCatchingUp }))
		if getStatus().Batch < batch {
			lostCount++
		}
		require.True(t, s.runUntil(10*time.Second, func() bool { return !getStatus().IsCatchingUp }), s.describeMembers())
		require.GreaterOrEqual(t, getStatus().Batch, batch, "seed=%d", seed)
		requireNoViolation(t, s)
	}
	require.Positive(t, lostCount)
}
