package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// measureCoordinatorFault applies inject to the coordinator at each of several
// instants of a round, and returns the most slots that any of them cost.
func measureCoordinatorFault(t *testing.T, inject func(*member)) (maxMissedSlotCount int) {
	s := startHealthyCluster(t, 1, getClusterSize())
	for offset := -time.Millisecond; offset < 16*time.Millisecond; offset += time.Millisecond {
		target := s.getCoordinator()
		s.schedule(s.getPeriod()/2+offset, func() { inject(target) })
		maxMissedSlotCount = max(maxMissedSlotCount, measureService(t, s, 3, target).missedSlotCount)
		target.killProcesses(false)
		target.ensureProcess()
		s.runFor(4 * s.getPeriod())
	}
	return maxMissedSlotCount
}

func TestKilledCoordinatorCostsNoSlot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	require.Zero(t, measureCoordinatorFault(t, func(m *member) { m.killProcesses(false) }))
}

func TestPausedCoordinatorCostsAtMostOneSlot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	missedSlotCount := measureCoordinatorFault(t, func(m *member) { m.processes[0].pausedUntil = m.simulation.now + 30*time.Second })
	t.Logf("missedSlotCount=%d", missedSlotCount)
	require.LessOrEqual(t, missedSlotCount, 1)
}

// Members restart in coordinator order, so that every restart hits the coordinator.
func TestRollingRestartCostsNoSlot(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, getClusterSize())
	meter, downSlots := startMeter(s), make(map[*member][2]int)
	order := s.verifier.ComputeCoordinatorOrder(s.verifier.BuildGenesisHeader())
	for position := range order {
		m, firstSlot := s.members[order[(position+genesisSkipCount)%len(order)]], int(s.now/s.getPeriod())
		m.killProcesses(false)
		s.runFor(s.drawDuration(s.getPeriod()))
		m.ensureProcess()
		require.True(t, s.runUntil(5*time.Second, func() bool { return m.isVotingAt(0) }))
		downSlots[m] = [2]int{firstSlot, int(s.now / s.getPeriod())}
	}
	requireNoViolation(t, s)
	summary := meter.summarizeSlots(func(slot int, m *member) bool { return slot < downSlots[m][0] || slot > downSlots[m][1] })
	t.Logf("%+v", summary)
	require.Zero(t, summary.missCount)
}

func TestMembersAreCurrentSoonAfterLongPartition(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, sideCount := range map[string]int{"minority": getClusterSize() / 4, "no_quorum": getClusterSize() / 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startHealthyCluster(t, 1, getClusterSize())
			s.runFor(s.getPeriod()/2 + 6*time.Millisecond)
			removePartition := s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
				return int(from) < sideCount != (int(to) < sideCount)
			}})
			s.runFor(5 * time.Minute)
			removePartition()
			t.Logf("recoveryTime=%s", requireCurrentWithin(t, s, 3*time.Second))
		})
	}
}

// startMemberWithEmptyDisk replaces the disk of an honest member of a running cluster.
func startMemberWithEmptyDisk(t *testing.T, memberCount int) (*Simulation, *member) {
	s := startCluster(t, newLyingScenario(1, memberCount))
	setBehaviours(t, s, "overstated_progress", "ignored_recovery_requests")
	s.runFor(20 * time.Second)
	target := s.listMembers((*member).isHonest)[0]
	target.killProcesses(true)
	target.disk = newEmptyDisk()
	s.oracle.recordLogLoss(target, false)
	target.ensureProcess()
	return s, target
}

func TestKnownIssueEmptyDiskWaitsOverFiveSecondsInLargeSet(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s, target := startMemberWithEmptyDisk(t, 90)
	isVoting := func() bool { return target.isVotingAt(s.oracle.getCommittedCount()) }
	knownissue.RequireReproduced(t, !s.runUntil(5*time.Second, isVoting))
	require.True(t, s.runUntil(5*time.Second, isVoting), s.describeMembers())
}

func TestMemberWithEmptyDiskVotesWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	s, target := startMemberWithEmptyDisk(t, getClusterSize())
	startTime := s.now
	// With 300 members, the rounds that its previous disk had reserved outlast the five seconds.
	timeout := 5*time.Second + selectScale(0, time.Duration(restart.CountReservedRounds(getClusterSize()))*s.getPeriod())
	require.True(t, s.runUntil(timeout, func() bool { return target.isVotingAt(s.oracle.getCommittedCount()) }), s.describeMembers())
	t.Logf("recoveryTime=%s", s.now-startTime)
	// With the liars silent and one more member down, every quorum needs the target.
	s.listMembers((*member).isHonest)[1].killProcesses(false)
	setBehaviours(t, s, "silence")
	s.runFor(2 * time.Second)
	require.Zero(t, measureService(t, s, 4, s.listMembers((*member).isHonest)[1]).missCount)
}

// An epoch starts with runLength lying coordinators with a probability below
// (2/3)(1/3)^runLength. The misses of each such start, weighted, give the share
// over all epochs, provided that no misses occur later in the epoch.
func TestLiarsCostAtMostOnePairInAThousand(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxRunLength, startSlotCount, laterSlotCount = 6, 24, 8
	mixes := []string{adversary.All, "silence", "delayed_certificates", "endless_repeats"}
	for name, conditions := range map[string]Conditions{"local_area": localArea, "wide_area": wideArea} {
		for _, mix := range mixes {
			t.Run(name+"/"+mix, func(t *testing.T) {
				t.Parallel()
				var missedSlotCounts []int
				missedShare, probability := 0.0, 2.0/3
				for runLength := range maxRunLength + 1 {
					s := startWithLyingCoordinators(t, getClusterSize(), runLength, conditions)
					setBehaviours(t, s, mix)
					summary := measureService(t, s, startSlotCount)
					require.Zero(t, measureService(t, s, laterSlotCount).missCount, "runLength=%d", runLength)
					missedShare += probability * float64(summary.missCount*startSlotCount) / float64(summary.pairCount*int(s.scenario.Parameters.EpochLength))
					missedSlotCounts, probability = append(missedSlotCounts, summary.missedSlotCount), probability/3
				}
				t.Logf("missedShare=%.4f%% missedSlotCounts=%v", 100*missedShare, missedSlotCounts)
				require.Less(t, missedShare, 0.001)
			})
		}
	}
}

// On the wide area network a failed round outlasts its slot, and the epoch seeds decide how many liars coordinate.
// So each of them may cost one slot there, no other slot may be missed, and 99.9% of the pairs are served.
// TestLiarsCostAtMostOnePairInAThousand bounds the expected share.
func TestLongRunWithLiarsServesEverySlot(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, conditions := range map[string]Conditions{"local_area": localArea, "wide_area": wideArea} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lyingCoordinatorCount, epochStart := 2, uint64(1)
			s := startWithLyingCoordinators(t, selectScale(9, 300), lyingCoordinatorCount, conditions)
			setBehaviours(t, s, adversary.All)
			meter := startMeter(s)
			recordWait := s.onDelivery
			s.onDelivery = func(m *member, header *protocol.Header) {
				recordWait(m, header)
				if header.EpochStart > epochStart {
					epochStart = header.EpochStart
					order := s.verifier.ComputeCoordinatorOrder(header)
					for round := header.ParentRound + 1; s.members[order.GetCoordinator(header.Batch, round)].isLiar; round++ {
						lyingCoordinatorCount++
					}
				}
			}
			s.runFor(3101 * s.getPeriod())
			requireNoViolation(t, s)
			summary := meter.summarizeSlots(func(int, *member) bool { return true })
			t.Logf("lyingCoordinatorCount=%d %+v", lyingCoordinatorCount, summary)
			require.LessOrEqual(t, summary.missedSlotCount, lyingCoordinatorCount)
			require.LessOrEqual(t, 1000*summary.missCount, summary.pairCount)
		})
	}
}

// Members withhold their skip votes for a second after a start or a long pause. That is no signing latency.
func TestWithheldSkipVotesDoNotRaisePhaseTimeout(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	engine := s.members[0].processes[0].engine
	var longestTimeout time.Duration
	initialTimeout := engine.GetPhaseTimeout()
	for range 2 {
		for _, m := range s.members {
			m.processes[0].pauseProcess(30 * time.Second)
		}
		batch := s.oracle.getCommittedCount() + 2
		require.True(t, s.runUntil(time.Minute, func() bool {
			longestTimeout = max(longestTimeout, engine.GetPhaseTimeout())
			return s.members[0].isVotingAt(batch)
		}), s.violation)
	}
	require.Less(t, longestTimeout, 4*initialTimeout)
}
