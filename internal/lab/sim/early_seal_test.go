package sim

import (
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

var earlySealSeedCount = flag.Uint64("early-seal-seeds", 8, "number of seeds of TestEarlySealSeeds")

// The oracle checks each prepared header's parent_seal, and that its child repeats it.
func TestEarlySealIsAuthenticAndFinal(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, behaviour := range append(adversary.ListParentSealBehaviours(), "voided_seal", "conflicting_seals") {
		t.Run(behaviour, func(t *testing.T) {
			t.Parallel()
			lieCount := 0
			for seed, sealLag := range []uint32{2, 2, 1, 3} {
				scenario := NewHealthyScenario(uint64(seed), 7)
				scenario.Parameters = scenario.Parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
				scenario.Parameters.EpochLength, scenario.Parameters.SealLag = protocol.MinEpochLength, sealLag
				scenario.LiarCount, scenario.Behaviours = 2, []string{behaviour}
				result, err := New(scenario).Run()
				require.NoError(t, err, "seed=%d", seed)
				require.Equal(t, sealLag == 2, result.Counts["early seal"] > 0, "seed=%d", seed)
				lieCount += result.Counts["behaviour "+behaviour]
			}
			require.NotZero(t, lieCount)
		})
	}
}

// Even seeds add member changes to the faults.
func TestEarlySealSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*earlySealSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario := selection{hasMemberChanges: seed%2 == 0}.generateScenario(seed)
			scenario.Parameters = scenario.Parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
			scenario.Parameters.SealLag = 2
			scenario.Behaviours = append(scenario.Behaviours, adversary.ListParentSealBehaviours()...)
			_, err := New(scenario).Run()
			require.NoError(t, err, "scenario: %+v", scenario)
		})
	}
}
