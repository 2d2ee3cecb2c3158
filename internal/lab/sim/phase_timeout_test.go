package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

const slowSlotCount = 40

type slowConditions struct{ roundTripFactor, jitterMillis, maxSyncMillis int }

// measureSlowCluster runs a cluster that needs every honest vote.
func measureSlowCluster(t *testing.T, seed uint64, conditions slowConditions, leadMillis uint32) *paceReport {
	const memberCount = 16
	scenario := NewRegionalScenario(seed, memberCount)
	scenario.Parameters.RoundLeadMillis = leadMillis
	scenario.LiarCount, scenario.Behaviours = protocol.ComputeFaultLimit(memberCount), []string{"silence"}
	for index := range scenario.Network.RoundTrips {
		scenario.Network.RoundTrips[index] *= time.Duration(conditions.roundTripFactor)
	}
	scenario.Network.Jitter, scenario.MaxSyncDelay = time.Duration(conditions.jitterMillis)*time.Millisecond, time.Duration(conditions.maxSyncMillis)*time.Millisecond
	s := New(scenario)
	s.runFor(30 * time.Second)
	report := measurePace(s, slowSlotCount, isAnyMember)
	requireNoViolation(t, s)
	t.Log(report)
	return report
}

// Each slowdown takes a round beyond four declared phase timeouts, and some beyond a period.
func TestSlownessThatAllMembersMeasureDeposesNoCoordinator(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		slowConditions
		minBatchCount int
	}{
		"three times the round trips": {slowConditions{3, 2, 1}, slowSlotCount},
		"four times the round trips":  {slowConditions{4, 2, 1}, slowSlotCount},
		"jitter":                      {slowConditions{1, 70, 1}, slowSlotCount},
		"slow syncs":                  {slowConditions{1, 2, 90}, slowSlotCount},
		"very slow syncs":             {slowConditions{1, 2, 200}, slowSlotCount * 4 / 5},
		"very slow syncs at one site": {slowConditions{0, 2, 200}, slowSlotCount * 4 / 5},
	} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutLead(t, func(t *testing.T, leadMillis uint32) {
				report := measureSlowCluster(t, 1, test.slowConditions, leadMillis)
				require.Zero(t, report.failedRoundCount)
				require.GreaterOrEqual(t, report.batchCount, test.minBatchCount)
			})
		})
	}
}

// Each seed once had a repeat just before the commit certificate, which split the votes of the next round.
func TestAbruptlyTripledRoundTripsCostNoSlot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	selected := paceCase{behaviour: "silence", packetLossRate: 0.01, burstRate: 0.005, roundTripFactor: 3}
	for _, seed := range []uint64{10, 14, 18, 33, 47} {
		report := selected.measureRun(t, selected.buildScenario(seed, 30), 12)
		require.Equal(t, report.pairCount, report.servedCount, "seed=%d: %s", seed, report)
	}
}

func TestKnownIssueAbruptlyQuadrupledRoundTripsCostSlots(t *testing.T) {
	t.Parallel()
	// About one run in four has a late slot.
	const maxSeed = 60
	selected, hasLateSlot := paceCase{behaviour: "silence", packetLossRate: 0.01, burstRate: 0.005, roundTripFactor: 4}, false
	for seed := uint64(1); seed <= maxSeed && !hasLateSlot; seed++ {
		report := selected.measureRun(t, selected.buildScenario(seed, 30), 12)
		hasLateSlot = report.servedCount < report.pairCount
	}
	knownissue.RequireReproduced(t, hasLateSlot)
}

func TestSixfoldRoundTripsLeaveHalfOfBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithAndWithoutLead(t, func(t *testing.T, leadMillis uint32) {
		for seed := uint64(1); seed <= 3; seed++ {
			require.GreaterOrEqual(t, measureSlowCluster(t, seed, slowConditions{6, 2, 1}, leadMillis).batchCount, slowSlotCount/2, "seed=%d", seed)
		}
	})
}

func TestKnownIssueRoundsFailBeyondCapacity(t *testing.T) {
	t.Parallel()
	// About one run in three has a failed round, and far fewer with a lead.
	const maxSeed = 20
	hasFailedRound := false
	for seed := uint64(1); seed <= maxSeed && !hasFailedRound; seed++ {
		report := measureSlowCluster(t, seed, slowConditions{6, 2, 1}, 0)
		require.GreaterOrEqual(t, report.batchCount, slowSlotCount/2, "seed=%d", seed)
		hasFailedRound = report.failedRoundCount > 0
	}
	knownissue.RequireReproduced(t, hasFailedRound)
}
