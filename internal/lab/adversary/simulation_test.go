package adversary_test

import (
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/lab/sim"
	"laketon.example/laketon/internal/slowtest"
)

// maxSeedCount bounds the search for a run in which a behaviour has its opportunity.
// In a mix, the rarest has it in 1 run of 100, so a search fails by chance once in 20,000 versions of the simulator.
const maxSeedCount = 1000

// buildScenario returns a run with random faults, the most liars that the
// protocol tolerates, and epochs so short that they often coordinate. With an even seed, members rotate their keys.
func buildScenario(seed uint64, behaviours ...string) sim.Scenario {
	scenario := sim.GenerateScenario(seed, memberCount)
	scenario.LiarCount, scenario.Behaviours, scenario.AreProofsShared = 3, behaviours, true
	scenario.Parameters.EpochLength = 4
	if seed%2 == 0 {
		scenario.HasMemberChanges, scenario.MeanChangeInterval = true, 2*time.Second
	}
	return scenario
}

func TestEachBehaviourOccursAndBreaksNoPromise(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, name := range adversary.ListBehaviours() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			behaviours := []string{name}
			if name == "convicted_leader" || name == "cleared_convictions" {
				behaviours = append(behaviours, "conflicting_votes")
			}
			count := 0
			for seed := uint64(1); count < 3 && seed <= maxSeedCount; seed++ {
				result, err := sim.New(buildScenario(seed, behaviours...)).Run()
				require.NoError(t, err, "seed=%d", seed)
				count += result.Counts["behaviour "+name]
			}
			require.GreaterOrEqual(t, count, 3)
		})
	}
}

func TestMixMasksNoBehaviour(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	missing := make(map[string]bool)
	for _, name := range adversary.ListBehaviours() {
		missing[name] = true
	}
	// The seeds run in groups of a fixed size, so the core count does not decide which of them run.
	const groupSize = 10
	for firstSeed := uint64(1); len(missing) > 0 && firstSeed <= maxSeedCount; firstSeed += groupSize {
		var runs sync.WaitGroup
		var results [groupSize]sim.Result
		var failures [groupSize]error
		for index := range uint64(groupSize) {
			runs.Go(func() { results[index], failures[index] = sim.New(buildScenario(firstSeed+index, adversary.All)).Run() })
		}
		runs.Wait()
		for index, result := range results {
			require.NoError(t, failures[index], "seed=%d", firstSeed+uint64(index))
			maps.DeleteFunc(missing, func(name string, _ bool) bool { return result.Counts["behaviour "+name] > 0 })
		}
	}
	require.Empty(t, missing)
}

func TestMixIsDeterministicOnRealKeys(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := sim.NewHealthyScenario(1, 4)
	scenario.LiarCount, scenario.Behaviours, scenario.IsRealCryptography = 1, []string{adversary.All}, true
	scenario.Parameters.EpochLength, scenario.FaultDuration = 4, 15*time.Second
	expected, err := sim.New(scenario).Run()
	require.NoError(t, err)
	actual, err := sim.New(scenario).Run()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
