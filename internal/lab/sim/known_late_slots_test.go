package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

func TestKnownIssueSlotsAreLateWithoutAnyHonestCollector(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// 3f+1 with f=36, which covers the collectors of six groups.
	const memberCount, slotCount = 109, 16
	countLateSlots := func(honestCollectorCount int) int {
		scenario := NewWorldwideScenario(1, memberCount)
		scenario.HasImpairments, scenario.Network.PacketLossRate = false, 0
		scenario.Parameters = scenario.Parameters.UpgradeFormat(uint32(scenario.Network.getMaxRoundTrip().Milliseconds()))
		s := startWithLyingCollectors(t, scenario, honestCollectorCount)
		setBehaviours(t, s, "silence")
		s.runFor(8 * s.getPeriod())
		return measureService(t, s, slotCount).missedSlotCount
	}
	require.Zero(t, countLateSlots(1), "control: one honest collector at each site")
	knownissue.RequireReproduced(t, countLateSlots(0) > slotCount/2)
}

func TestKnownIssueThreeLyingCoordinatorsMakeSlotLate(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	isAnySlotLate := func(lyingCount int) bool {
		return slices.ContainsFunc([]string{"withheld_commit", "late_proposal", "steps_at_deadlines"}, func(behaviour string) bool {
			scenario := newGroupedScenario(1)
			scenario.MemberCount = 40
			scenario.LiarCount, scenario.LyingCoordinatorCount = protocol.ComputeFaultLimit(scenario.MemberCount), &lyingCount
			s := New(scenario)
			s.runFor(4*time.Second + s.getPeriod()/2)
			setBehaviours(t, s, behaviour)
			return measureService(t, s, 8).missedSlotCount > 0
		})
	}
	require.False(t, isAnySlotLate(1), "control: one lying coordinator")
	knownissue.RequireReproduced(t, isAnySlotLate(3))
}

// A batch needs two writes of the slow member. TestSlowDiskThatQuorumAbruptlyNeedsCostsTimeInProportion bounds the stall.
func TestKnownIssueAbruptlyNeededSlowDiskStopsBatches(t *testing.T) {
	t.Parallel()
	const syncDelay = 700 * time.Millisecond
	var longest time.Duration
	for seed := range uint64(3) {
		maxGap, _ := measureGapsWithSlowMember(t, NewHealthyScenario(seed, 7), syncDelay, time.Duration(seed)*170*time.Millisecond)
		longest = max(longest, maxGap)
	}
	t.Logf("longest=%s", longest)
	knownissue.RequireReproduced(t, longest > 4*syncDelay)
}

func TestOutagesDoNotStretchTimeoutOfPausedCoordinator(t *testing.T) {
	t.Parallel()
	measureGap := func(outageCount int) time.Duration {
		s := startHealthyCluster(t, 1, 7)
		for range outageCount {
			holdMessages(s, s.now+3*time.Second, "Proposal", "skip vote")
			s.runFor(3 * time.Second)
			requireNewBatches(t, s, 1, time.Minute)
		}
		s.runFor(20 * time.Millisecond)
		s.members[s.members[0].processes[0].status.Coordinator].processes[0].pauseProcess(time.Minute)
		gap := measureLongestGap(t, s, 10*time.Second)
		t.Logf("outageCount=%d gap=%s", outageCount, gap)
		return gap
	}
	// A gap of three periods has two slots without a batch.
	limit := 3 * healthyParameters.GetPeriod()
	for _, outageCount := range []int{0, 2, 3, 4} {
		require.Less(t, measureGap(outageCount), limit, "outageCount=%d", outageCount)
	}
}

func TestKnownIssueStealMakesSlotsLateWithSilentThird(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	measureServedShare := func(stealShare float64) float64 {
		selected := paceCase{behaviour: "silence", packetLossRate: 0.01, burstRate: 0.005}
		selected.injectFault = func(meter *paceMeter) { scheduleSteal(meter.simulation, stealShare) }
		share := selected.measureRun(t, selected.buildScenario(1, 30), 40).getServedShare()
		t.Logf("stealShare=%.2f servedShare=%.3f", stealShare, share)
		return share
	}
	require.GreaterOrEqual(t, measureServedShare(0), 0.999, "control: no steal")
	knownissue.RequireReproduced(t, measureServedShare(0.75) < 0.999)
}

func TestKnownIssueCoordinatorDelaysTimeRequestsAndKeepsItsRole(t *testing.T) {
	t.Parallel()
	isDelayed := func(behaviours ...string) bool {
		s := startWithLyingCoordinators(t, 30, 1, localArea)
		coordinator := s.getCoordinator()
		setBehaviours(t, s, behaviours...)
		latency := measurePace(s, 20, isAnyMember).getHistogram("timeRequest").computeQuantile(0.99)
		requireNoViolation(t, s)
		require.Less(t, latency, 5*s.getPeriod())
		return latency > 2*s.getPeriod() && s.getCoordinator() == coordinator
	}
	require.False(t, isDelayed(), "control: no lie")
	knownissue.RequireReproduced(t, isDelayed("withheld_stamp_paths"))
}
