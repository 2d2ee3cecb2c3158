package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

// Every honest vote is needed. Each slowdown takes a round beyond four declared phase timeouts, and some beyond a period.
func TestSlownessThatAllMembersMeasureDeposesNoCoordinator(t *testing.T) {
	const memberCount, slotCount = 16, 40
	for name, test := range map[string]struct {
		roundTripFactor, jitterMillis, maxSyncMillis int
		minBatchCount                                int
	}{
		"three times the round trips": {3, 2, 1, slotCount},
		"jitter":                      {1, 70, 1, slotCount},
		"slow syncs":                  {1, 2, 90, slotCount},
		"very slow syncs":             {1, 2, 150, slotCount * 2 / 5},
		"very slow syncs at one site": {0, 2, 150, slotCount * 2 / 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := NewRegionalScenario(1, memberCount)
			scenario.LiarCount, scenario.Behaviours = protocol.ComputeFaultLimit(memberCount), []string{"silence"}
			for index := range scenario.Network.RoundTrips {
				scenario.Network.RoundTrips[index] *= time.Duration(test.roundTripFactor)
			}
			scenario.Network.Jitter, scenario.MaxSyncDelay = time.Duration(test.jitterMillis)*time.Millisecond, time.Duration(test.maxSyncMillis)*time.Millisecond
			s := New(scenario)
			s.runFor(30 * time.Second)
			report := measurePace(s, slotCount, isAnyMember)
			requireNoViolation(t, s)
			t.Log(report)
			require.Zero(t, report.failedRoundCount)
			require.GreaterOrEqual(t, report.batchCount, test.minBatchCount)
		})
	}
}
