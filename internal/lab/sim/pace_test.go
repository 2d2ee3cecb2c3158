package sim

import (
	"cmp"
	"flag"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
)

var (
	paceSlotCount = flag.Int("slots", 0, "number of slots in each run of TestPace; 0 skips the test")
	paceRunCount  = flag.Int("runs", 1, "number of runs of each case of TestPace, from -seed on")
	paceEpoch     = flag.Uint("epoch-length", 0, "epoch length of TestPace; 0 selects the default")
	tracedSlot    = flag.Int("trace-slot", 0, "slot of TestPace whose events are printed, with those of the slot before")
	tracedCount   = flag.Int("trace-count", 1, "number of slots that are printed from -trace-slot on")
)

// paceWarmUp precedes the measured slots.
const paceWarmUp = 8 * time.Second

type paceCase struct {
	name        string
	memberCount int
	// behaviour, if set, is that of f liars.
	behaviour                 string
	packetLossRate, burstRate float64
	editScenario              func(*Scenario)
	// injectFault, if set, is called every 5 s with the coordinator.
	injectFault func(*Simulation, *member)
}

func setRoundTrips(scenario *Scenario, roundTripMillis ...int) {
	for index, millis := range roundTripMillis {
		scenario.Network.RoundTrips[index] = time.Duration(millis) * time.Millisecond
	}
}

var paceCases = []paceCase{
	{name: "healthy"},
	{name: "silent_loss", behaviour: "silence", packetLossRate: 0.01},
	{name: "silent_both_losses", behaviour: "silence", packetLossRate: 0.01, burstRate: 0.005},
	{name: "silent_clocks", behaviour: "silence", editScenario: func(scenario *Scenario) { scenario.MaxClockSkew = 80 * time.Millisecond }},
	{name: "liars_both_losses", behaviour: adversary.All, packetLossRate: 0.01, burstRate: 0.005},
	{name: "covert_both_losses", behaviour: strings.Join(adversary.ListCovertBehaviours(), ","), packetLossRate: 0.01, burstRate: 0.005},
	{name: "coordinator_killed", injectFault: func(s *Simulation, coordinator *member) {
		coordinator.killProcesses(false)
		s.schedule(2*time.Second, coordinator.ensureProcess)
	}},
	{name: "coordinator_paused", injectFault: func(s *Simulation, coordinator *member) {
		coordinator.processes[0].pausedUntil = s.now + 2*time.Second
	}},
	{name: "worldwide", behaviour: "silence", packetLossRate: 0.002, editScenario: func(scenario *Scenario) {
		setRoundTrips(scenario, 70, 150, 220)
		scenario.Parameters.MaxTimeErrorMillis = 400
	}},
	{name: "udp_blocked", packetLossRate: 0.01, editScenario: func(scenario *Scenario) { scenario.BlockedUDPCount = scenario.MemberCount / 6 }},
	{name: "delay_200ms", editScenario: func(scenario *Scenario) { setRoundTrips(scenario, 400, 400, 400) }},
	{name: "delay_1s", editScenario: func(scenario *Scenario) { setRoundTrips(scenario, 2000, 2000, 2000) }},
	{name: "one_site", editScenario: func(scenario *Scenario) { setRoundTrips(scenario, 0, 0, 0) }},
	{name: "large_quiet", memberCount: 1000},
	{name: "large_attacked", memberCount: 1000, behaviour: adversary.All, packetLossRate: 0.002},
}

func (selected *paceCase) buildScenario(seed uint64, memberCount int) Scenario {
	scenario := NewRegionalScenario(seed, cmp.Or(memberCount, selected.memberCount, 300))
	scenario.Network.PacketLossRate, scenario.Network.BurstRate = selected.packetLossRate, selected.burstRate
	scenario.Parameters.EpochLength = cmp.Or(uint32(*paceEpoch), scenario.Parameters.EpochLength)
	if selected.behaviour != "" {
		scenario.LiarCount, scenario.AreProofsShared = protocol.ComputeFaultLimit(scenario.MemberCount), selected.behaviour == adversary.All
		scenario.Behaviours = strings.Split(cmp.Or(*behaviours, selected.behaviour), ",")
	}
	if selected.editScenario != nil {
		selected.editScenario(&scenario)
	}
	return scenario
}

func (selected *paceCase) measureRun(t *testing.T, scenario Scenario, slotCount int) *paceReport {
	const faultInterval = 5 * time.Second
	s := New(scenario)
	if *tracedSlot > 0 {
		s.schedule(time.Duration(*tracedSlot-1)*s.getPeriod(), func() { s.Trace = os.Stdout })
		s.schedule(time.Duration(*tracedSlot+*tracedCount)*s.getPeriod(), func() { s.Trace = nil })
	}
	s.runFor(paceWarmUp)
	for delay := time.Duration(0); selected.injectFault != nil && delay < time.Duration(slotCount)*s.getPeriod(); delay += faultInterval {
		s.schedule(delay+s.drawDuration(s.getPeriod()), func() {
			coordinator := s.members[s.oracle.chain[s.oracle.getCommittedCount()].header.Coordinator]
			s.recordEvent(selected.name, coordinator.id, nil)
			selected.injectFault(s, coordinator)
		})
	}
	report := measurePace(s, slotCount, func(m *member) bool { return int(m.id) >= scenario.BlockedUDPCount })
	if s.violation != nil {
		t.Errorf("seed=%d: %v", scenario.Seed, s.violation)
	}
	return report
}

// TestPace is the simulator's benchmark. It prints the waits of each case, and fails only on a violation.
func TestPace(t *testing.T) {
	if *paceSlotCount == 0 {
		t.Skip("needs -slots")
	}
	for _, selected := range paceCases {
		t.Run(selected.name, func(t *testing.T) {
			t.Parallel()
			var workers errgroup.Group
			workers.SetLimit(runtime.GOMAXPROCS(0))
			reports := make([]*paceReport, *paceRunCount)
			for index := range reports {
				workers.Go(func() error {
					reports[index] = selected.measureRun(t, selected.buildScenario(*firstSeed+uint64(index), *memberCount), *paceSlotCount)
					return nil
				})
			}
			require.NoError(t, workers.Wait())
			total := newPaceReport()
			for _, report := range reports {
				total.addReport(report)
			}
			t.Logf("%s: %s", selected.name, total)
		})
	}
}
