package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

var gatewaySeedCount = flag.Uint64("gateway-seeds", 12, "number of seeds of TestGatewaySeeds")

func enableGateways(scenario Scenario) Scenario {
	scenario.Parameters = scenario.Parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	scenario.Parameters.MaxBatchMiB = 8
	return scenario
}

// listOutcomes returns the headers from firstBatch on whose seals are final, divided by their outcomes.
func listOutcomes(s *Simulation, firstBatch uint64) (sealed, void []*protocol.Header) {
	for batch, lag := firstBatch, uint64(s.scenario.Parameters.SealLag); batch+lag <= s.oracle.getCommittedCount(); batch++ {
		if header := s.oracle.chain[batch].header; s.oracle.chain[batch+lag].header.SealDigest != nil {
			sealed = append(sealed, header)
		} else {
			void = append(void, header)
		}
	}
	return sealed, void
}

// The oracle counts the honest storers of each recorded digest, and fails if an honest member becomes an offender.
func TestUnavailableSealIsNeverRecorded(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, behaviour := range append(adversary.ListAvailabilityBehaviours(), "conflicting_seals", "selective_seals", "forged_audit") {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			lieCount := 0
			for seed := range uint64(4) {
				scenario := enableGateways(NewHealthyScenario(seed, 10))
				if behaviour == "stripped_availability" {
					scenario = enableGateways(NewRegionalScenario(seed, 31))
				}
				scenario.LiarCount, scenario.Behaviours = protocol.ComputeFaultLimit(scenario.MemberCount), []string{behaviour}
				scenario.Parameters.EpochLength = protocol.MinEpochLength
				s := New(scenario)
				result, err := s.Run()
				require.NoError(t, err, "seed=%d", seed)
				sealed, _ := listOutcomes(s, 1)
				require.NotEmpty(t, sealed, "seed=%d", seed)
				lieCount += result.Counts["behaviour "+behaviour]
			}
			require.NotZero(t, lieCount)
		})
	}
}

func TestSealsWithoutAvailabilityLeaveVoidBatches(t *testing.T) {
	t.Parallel()
	scenario := enableGateways(NewHealthyScenario(1, 10))
	scenario.LiarCount, scenario.AbsentGatewayCount, scenario.Behaviours = 3, 10, []string{"unrequested_seals"}
	scenario.AreProofsShared = true
	s := New(scenario)
	result, err := s.Run()
	require.NoError(t, err)
	require.NotZero(t, result.Counts["behaviour unrequested_seals"])
	require.NotZero(t, result.Counts["conviction"], "two seals are evidence even without availability")
	sealed, void := listOutcomes(s, 1)
	require.Empty(t, sealed)
	require.Greater(t, len(void), 30)
}

func TestMembersWithoutGatewayStandOut(t *testing.T) {
	t.Parallel()
	scenario := enableGateways(NewHealthyScenario(1, 10))
	scenario.AbsentGatewayCount, scenario.FaultDuration = 3, 30*time.Second
	s := New(scenario)
	_, err := s.Run()
	require.NoError(t, err)
	sealed, _ := listOutcomes(s, 1)
	sealed, void := listOutcomes(s, sealed[0].Batch+5)
	require.Greater(t, len(sealed)+len(void), 30)
	for _, header := range append(sealed, void...) {
		require.True(t, s.hasGateway(header.Leader), "batch=%d leader=%d", header.Batch, header.Leader)
	}
}

// The last batches of the old member set need no availability, although headers of the new one record their seals.
// The oracle fails if a timely one of those ends void.
func TestChangeEnablesAvailabilityFromItsFirstBatch(t *testing.T) {
	t.Parallel()
	boundarySealCount := 0
	for seed := range uint64(6) {
		scenario := enableGateways(NewHealthyScenario(seed, 7))
		scenario.Parameters.EpochLength, scenario.HasMemberChanges = 8, true
		scenario.LiarCount, scenario.Behaviours = 2, adversary.ListAvailabilityBehaviours()
		enabled := scenario.Parameters
		scenario.Parameters.MaxBatchMiB = 0
		s := New(scenario)
		s.scheduleBeforeHeal(3*time.Second, func() {
			s.listMembers((*member).isHonest)[0].submitRequests(s.approveChange(func(change *protocol.Change) {
				change.Parameters, change.ExpiryUnixMillis = &enabled, s.verifier.StartTimeUnixMillis+time.Hour.Milliseconds()
			}))
		})
		_, err := s.Run()
		require.NoError(t, err, "seed=%d", seed)
		sealed, _ := listOutcomes(s, 1)
		require.True(t, s.oracle.getParameters(sealed[len(sealed)-1]).HasGateway(), "seed=%d", seed)
		for _, header := range sealed {
			if header.MemberSetHash != s.oracle.chain[header.Batch+uint64(enabled.SealLag)].header.MemberSetHash {
				boundarySealCount++
			}
		}
	}
	require.NotZero(t, boundarySealCount)
}

// Even seeds add member changes to the faults.
func TestGatewaySeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*gatewaySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario := enableGateways(selection{hasMemberChanges: seed%2 == 0}.generateScenario(seed))
			scenario.Behaviours = append(scenario.Behaviours, adversary.ListAvailabilityBehaviours()...)
			_, err := New(scenario).Run()
			require.NoError(t, err, "scenario: %+v", scenario)
		})
	}
}
