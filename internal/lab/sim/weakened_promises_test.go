package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

func TestRoundTripAroundTimeBoundCostsNoSlot(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{220 * time.Millisecond, 230 * time.Millisecond, 240 * time.Millisecond} {
		scenario := NewHealthyScenario(1, 7)
		scenario.Network.MinDelay = roundTrip / 2
		s := New(scenario)
		s.runFor(15 * time.Second)
		require.Zero(t, countMissedSlotsSince(t, s, s.getHead()), "roundTrip=%s", roundTrip)
	}
}

// Expected failure: members complain only of a batch that takes over four phase timeouts.
func TestKnownIssueSlowCoordinatorKeepsItsRole(t *testing.T) {
	t.Parallel()
	measureMedianWait := func(behaviour string) time.Duration {
		s := startWithLyingCoordinators(t, 7, 2, localArea)
		setBehaviours(t, s, behaviour)
		require.Zero(t, measureService(t, s, 40).missCount)
		return measureService(t, s, 10).medianWait
	}
	require.Less(t, measureMedianWait("overdue_certificates"), 50*time.Millisecond, "control: a slower coordinator loses its role")
	knownissue.RequireReproduced(t, measureMedianWait("delayed_certificates") > 250*time.Millisecond-healthyParameters.GetRoundLead())
}

// Expected failure: the clocks still agree, but no member prepares a new header for 60 s.
func TestKnownIssueSharedClockStepStopsBatches(t *testing.T) {
	t.Parallel()
	countBatchesAfter := func(step time.Duration) uint64 {
		s := startHealthyCluster(t, 1, 4)
		startBatch := s.oracle.getCommittedCount()
		for _, m := range s.members {
			m.setClockOffset(step)
		}
		s.runFor(50 * time.Second)
		batchCount := s.oracle.getCommittedCount() - startBatch
		requireNewBatches(t, s, 4, 30*time.Second)
		return batchCount
	}
	require.Greater(t, countBatchesAfter(4*time.Second), uint64(95), "control: step=4s")
	knownissue.RequireReproduced(t, countBatchesAfter(6*time.Second) == 0)
}
