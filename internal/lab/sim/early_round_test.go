package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// newDistantScenario has members that are all roundTripMillis apart, as their parameters declare.
func newDistantScenario(seed uint64, memberCount int, roundTripMillis uint32) Scenario {
	scenario := NewHealthyScenario(seed, memberCount)
	scenario.Parameters = protocol.GetDefaultParameters().UpgradeFormat(roundTripMillis)
	scenario.Network.MinDelay = time.Duration(roundTripMillis)*time.Millisecond/2 - scenario.Network.Jitter
	return scenario
}

func TestCertificateArrivesOneTripAfterItsSlotStart(t *testing.T) {
	t.Parallel()
	const trip = 40 * time.Millisecond
	s := New(newDistantScenario(1, 7, 80))
	s.runFor(10 * time.Second)
	actual := measureService(t, s, 20)
	require.Greater(t, actual.medianWait, trip*3/4)
	require.Less(t, actual.maxWait, trip*5/4)
	require.Equal(t, s.verifier.ComputeSlotStart(s.getHead().TimeUnixMillis), s.getHead().TimeUnixMillis)
}

// Four trips exceed the period. A seal lag of 1 rules out chained anchors.
func TestChainedAnchorsFitBatchInThreeTrips(t *testing.T) {
	t.Parallel()
	for sealLag, expectsMiss := range map[uint32]bool{1: true, 2: false} {
		scenario := newDistantScenario(1, 7, 300)
		scenario.Parameters.SealLag = sealLag
		s := New(scenario)
		s.runFor(15 * time.Second)
		require.Equal(t, expectsMiss, measureService(t, s, 40).missCount > 0, "sealLag=%d", sealLag)
	}
}

// The liars end their batches as late as they can, and then try to choose the leader. Every honest clock may be 50 ms wrong.
func TestLowestTicketWinsAtWorldwideRoundTrip(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, leadMillis := range []uint32{0, 400} {
		t.Run(fmt.Sprint(leadMillis), func(t *testing.T) {
			t.Parallel()
			scenario := newDistantScenario(1, 13, 265)
			scenario.Parameters.RoundLeadMillis, scenario.Parameters.EpochLength, scenario.MaxClockSkew = leadMillis, protocol.MinEpochLength, 50*time.Millisecond
			scenario.LiarCount, scenario.Behaviours = protocol.ComputeFaultLimit(scenario.MemberCount), []string{"chosen_leader"}
			scenario.FaultDuration = 2 * time.Minute
			result, err := New(scenario).Run()
			require.NoError(t, err)
			require.Greater(t, result.Counts["undisturbed election"], 100)
			require.Positive(t, result.Counts["behaviour chosen_leader"])
		})
	}
}

// On a local network, only the coordinator collects the held votes.
func TestCoordinatorKilledDuringHoldCostsNoTimeout(t *testing.T) {
	t.Parallel()
	scenario := NewHealthyScenario(1, 7)
	scenario.Parameters = protocol.GetDefaultParameters().UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	s := startCluster(t, scenario)
	s.runFor(s.getPeriod() - s.getPhase() + s.getLead()/2)
	killed := s.getCoordinator()
	killed.killProcesses(false)
	requireFastSlots(t, s, killed)
	require.Positive(t, s.counts["repeat"])
}
