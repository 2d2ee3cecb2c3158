package sim

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "first seed of TestSeeds")
	seedCount    = flag.Uint64("seeds", 100, "number of seeds of TestSeeds")
	memberCount  = flag.Int("members", 0, "member count of TestSeeds; 0 draws 4 to 31 from each seed")
	isReal       = flag.Bool("real", false, "run TestSeeds on real cryptography")
	behaviours   = flag.String("behaviours", "", "comma-separated behaviours of f liars in TestSeeds, with short epochs; empty draws them from each seed")
	faults       = flag.String("faults", "", "comma-separated faults of TestSeeds, or none; empty draws them from each seed")
	isSafetyOnly = flag.Bool("safety-only", false, "do not fail TestSeeds on a lack of progress")
	isTraced     = flag.Bool("trace-events", false, "print every message and fault")
)

// TestMain sets a lower limit on the heap's size. Small runs would otherwise spend half their time in garbage collection and page faults.
func TestMain(m *testing.M) {
	untouched := make([]byte, 256<<20)
	flag.BoolVar(&isPipelinedByDefault, "pipelined", false, "run the pipelined round in every scenario")
	flag.Parse()
	if *paceVersion == 1 {
		healthyParameters = protocol.GetDefaultParameters()
	} else if *paceLead >= 0 {
		healthyParameters.RoundLeadMillis = uint32(paceLead.Milliseconds())
	}
	m.Run()
	runtime.KeepAlive(untouched)
}

// selection narrows the generated scenarios. Each field has a flag.
type selection struct {
	memberCount        int
	isReal             bool
	behaviours, faults string
	hasMemberChanges   bool
	isCombined         bool
	hasMove            bool
	isVersion3         bool
}

func (selected selection) formatFlags() []string {
	return []string{
		fmt.Sprintf("-members=%d", selected.memberCount), fmt.Sprintf("-real=%t", selected.isReal),
		"-behaviours=" + selected.behaviours, "-faults=" + selected.faults, fmt.Sprintf("-pipelined=%t", isPipelinedByDefault),
		fmt.Sprintf("-format-version=%d", *paceVersion),
	}
}

func (selected selection) generateScenario(seed uint64) Scenario {
	scenario := GenerateScenario(seed, selected.memberCount)
	if selected.isCombined {
		scenario = GenerateCombinedScenario(seed, selected.memberCount)
	}
	if selected.hasMove {
		scenario = GenerateMoveScenario(seed, selected.memberCount)
	}
	scenario.IsRealCryptography = selected.isReal
	if selected.behaviours != "" {
		scenario.Behaviours = strings.Split(selected.behaviours, ",")
		scenario.LiarCount, scenario.Parameters.EpochLength = protocol.ComputeFaultLimit(scenario.MemberCount), protocol.MinEpochLength
	}
	if selected.faults != "" {
		scenario.Faults = listFaults(strings.Split(selected.faults, ",")...)
	}
	if selected.hasMemberChanges {
		scenario.HasMemberChanges, scenario.AreProofsShared, scenario.ApplicantCount = true, false, 3
		scenario.Parameters.EpochLength = min(scenario.Parameters.EpochLength, 8)
		scenario.MeanChangeInterval = time.Duration(1+seed%4) * 400 * time.Millisecond
	}
	if selected.isVersion3 || *paceVersion == 3 {
		scenario.DrawVersion3()
	}
	return scenario
}

// listScenarios returns the scenario of seed, and also its pipelined variant if the seed draws one. -pipelined leaves only that.
func (selected selection) listScenarios(seed uint64) (scenarios []Scenario) {
	scenario := selected.generateScenario(seed)
	if !scenario.IsPipelined {
		scenarios = append(scenarios, scenario)
	}
	if variant := selected.drawPipelining(selected.generateScenario(seed)); variant.IsPipelined {
		scenarios = append(scenarios, variant)
	}
	return scenarios
}

// runSeeds runs the generated scenarios in parallel, and starts no more after a failure if -failfast is set.
func runSeeds(t *testing.T, firstSeed, seedCount uint64, selected selection) {
	slowtest.SkipIfShort(t)
	var (
		workers       errgroup.Group
		mutex         sync.Mutex
		totals        = make(map[string]int)
		recoveryTimes []time.Duration
	)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	isFailFast := flag.Lookup("test.failfast").Value.String() == "true"
	for seed := firstSeed; seed < firstSeed+seedCount && (!isFailFast || !t.Failed()); seed++ {
		for _, scenario := range selected.listScenarios(seed) {
			workers.Go(func() error {
				simulation := New(scenario)
				if *isTraced {
					simulation.Trace = os.Stdout
				}
				result, err := simulation.Run()
				if err != nil && (!*isSafetyOnly || simulation.violation.Property != PropertyProgress) {
					t.Errorf("seed=%d: %v\nscenario: %+v\nreplay: go test ./internal/lab/sim -run %s -seed %d -seeds 1 %s -trace-events",
						seed, err, scenario, t.Name(), seed, strings.Join(selected.formatFlags(), " "))
				}
				mutex.Lock()
				defer mutex.Unlock()
				for name, count := range result.Counts {
					totals[name] += count
				}
				recoveryTimes = append(recoveryTimes, result.RecoveryTime)
				return nil
			})
		}
	}
	require.NoError(t, workers.Wait())
	slices.Sort(recoveryTimes)
	count := len(recoveryTimes)
	summary := fmt.Sprintf("scenarioCount=%d recoveryTime: p50=%s p99=%s max=%s",
		count, recoveryTimes[count/2], recoveryTimes[count*99/100], recoveryTimes[count-1])
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		summary += fmt.Sprintf("\n%10d %s", totals[name], name)
	}
	t.Log(summary)
}

func TestSeeds(t *testing.T) {
	runSeeds(t, *firstSeed, *seedCount, selection{memberCount: *memberCount, isReal: *isReal, behaviours: *behaviours, faults: *faults})
}

// TestCombinedSeeds takes the flags of TestSeeds, and runs a fifth as many seeds.
func TestCombinedSeeds(t *testing.T) {
	runSeeds(t, *firstSeed, (*seedCount+4)/5, selection{memberCount: *memberCount, behaviours: *behaviours, faults: *faults, isCombined: true})
}

// TestMoveSeeds takes the flags of TestSeeds, and runs half as many seeds.
func TestMoveSeeds(t *testing.T) {
	runSeeds(t, *firstSeed, (*seedCount+1)/2, selection{memberCount: *memberCount, behaviours: *behaviours, faults: *faults, hasMove: true})
}
