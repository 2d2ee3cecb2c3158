package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
)

func TestKnownIssueSitesWithoutHonestCollectorAreLate(t *testing.T) {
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
