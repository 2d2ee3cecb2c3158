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
	"laketon.example/laketon/internal/wire"
)

// The flags of TestPace. Each default keeps the value of the case.
var (
	paceSlotCount     = flag.Int("slots", 0, "number of slots in each run of TestPace; 0 skips the test")
	paceRunCount      = flag.Int("runs", 1, "number of runs of each case of TestPace, from -seed on")
	paceEpoch         = flag.Uint("epoch-length", 0, "TestPace: epoch length")
	pacePeriod        = flag.Duration("period", 0, "TestPace: period")
	paceVersion       = flag.Int("format-version", 2, "version of the member set; 1 has no lead, declared round trip or sites")
	paceLead          = flag.Duration("lead", -1, "round lead; a negative value selects the default for the declared round trip")
	paceSealLag       = flag.Uint("seal-lag", 0, "TestPace: seal lag")
	paceMaxLead       = flag.Duration("max-lead", 0, "TestPace: limit of the lead in version 3")
	paceStampInterval = flag.Duration("stamp-interval", 0, "TestPace: longest time between two time requests to one member")
	paceRoundTrip     = flag.Duration("max-round-trip", 0, "TestPace: declared round trip; 0 selects the longest one before any slowdown")
	hasSixSites       = flag.Bool("six-sites", false, "TestPace: run the case at six sites")
	hasImpairments    = flag.Bool("impairments", true, "TestPace: give a fifth of the members at six sites a slow machine or a wrong clock")
	paceLiarCount     = flag.Int("liars", -1, "TestPace: number of liars, which are silent unless the case or -behaviours says otherwise")
	paceLyingRun      = flag.Int("lying-coordinators", -1, "TestPace: number of consecutive liars that coordinate first; the lies then begin after the warm-up")
	paceLossRate      = flag.Float64("loss", -1, "TestPace: share of the packets between sites that are lost")
	paceBurstRate     = flag.Float64("bursts", -1, "TestPace: share of the windows in which a link is down")
	paceJitter        = flag.Duration("jitter", 0, "TestPace: largest extra delay of each message")
	paceSyncDelay     = flag.Duration("sync-delay", 0, "TestPace: longest sync")
	paceClockSkew     = flag.Duration("clock-skew", 0, "TestPace: largest offset of a correct clock")
	paceSealDelay     = flag.Duration("seal-delay", 50*time.Millisecond, "TestPace: time from a leader's certificate to its seal")
	paceStealShare    = flag.Float64("steal", 0, "TestPace: share of the time in which a fifth of the members are suspended, for up to 40 ms at once")
	paceCoreCount     = flag.Int("cores", 0, "TestPace: number of cores of each member")
	isArchiveTimed    = flag.Bool("archive-sync", true, "TestPace: add one sync to each wait, as a node does before it delivers a batch")
	paceTripFactor    = flag.Float64("trip-factor", 0, "TestPace slowdown: factor on the round trips")
	paceSyncFactor    = flag.Float64("sync-factor", 0, "TestPace slowdown: factor on the duration of syncs")
	paceCPUFactor     = flag.Float64("cpu-factor", 0, "TestPace slowdown: factor on CPU time")
	pacePacketCap     = flag.Int("packet-cap", 0, "TestPace slowdown: packets a second of each machine, both directions together")
	paceMachineCount  = flag.Int("machines", 0, "TestPace: number of machines that the members share for -packet-cap; 0 gives each its own")
	rampSlotCount     = flag.Int("ramp-slots", 0, "TestPace: number of slots over which the factors of the slowdown rise from 1")
	slowdownSlotCount = flag.Int("slow-slots", 0, "TestPace: number of slots after which the slowdown ends; 0 never ends it")
	tracedSlot        = flag.Int("trace-slot", 0, "slot of TestPace whose events are printed, with those of the slot before")
	tracedCount       = flag.Int("trace-count", 1, "number of slots that are printed from -trace-slot on")
)

// paceWarmUp precedes the measured slots.
const paceWarmUp = 8 * time.Second

// slowdown begins in the first measured slot.
type slowdown struct {
	Limits
	roundTripFactor float64
}

type paceCase struct {
	name        string
	memberCount int
	hasSixSites bool
	// behaviour, if set, is that of f liars.
	behaviour                 string
	packetLossRate, burstRate float64
	// roundTripFactor, unless 0, is the default of -trip-factor.
	roundTripFactor float64
	// These are the defaults of -stall-interval, -settle, -muted and -lying-site.
	stallInterval, settleTime time.Duration
	areLiarsMuted             bool
	lyingSite                 string
	editScenario              func(*Scenario)
	// injectFault, if set, is called in the first measured slot, and then after each faultInterval unless that is 0.
	injectFault   func(*paceMeter)
	faultInterval time.Duration
}

func setRoundTrips(scenario *Scenario, roundTripMillis ...int) {
	for index, millis := range roundTripMillis {
		scenario.Network.RoundTrips[index] = time.Duration(millis) * time.Millisecond
	}
}

func killCoordinator(meter *paceMeter) {
	s := meter.simulation
	coordinator := s.members[s.getHead().Coordinator]
	coordinator.killProcesses(false)
	s.schedule(2*time.Second, coordinator.ensureProcess)
}

func pauseCoordinator(meter *paceMeter) {
	s := meter.simulation
	s.members[s.getHead().Coordinator].processes[0].pausedUntil = s.now + 2*time.Second
}

// listFirstSite returns the members in London, or in region 0.
func listFirstSite(s *Simulation) []*member {
	return s.listMembers(func(m *member) bool { return s.scenario.Network.getSiteName(m.id) == s.scenario.Network.getSiteName(0) })
}

func stopFirstSite(meter *paceMeter) {
	for _, m := range listFirstSite(meter.simulation) {
		m.killProcesses(false)
	}
}

func cutOffFirstSite(meter *paceMeter) {
	const duration = 10 * time.Second
	s := meter.simulation
	isCutOff := make([]bool, len(s.members))
	for _, m := range listFirstSite(s) {
		if isCutOff[m.id] = true; meter.members[m.id] != nil {
			meter.members[m.id].cutOffUntil = s.now + duration
		}
	}
	s.schedule(duration, s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool { return isCutOff[from] != isCutOff[to] }}))
}

// coordinatorLies are the behaviours of scenarios/pace-lying-coordinators.json. No liar is silent or convicted, so each coordinates in turn.
const coordinatorLies = "silent_coordinator,withheld_certificates,hidden_commit,stale_proposal,postdated_proposal,dropped_tickets,delayed_certificates," +
	"slowest_tolerated,late_proposal,steps_at_deadlines,withheld_commit,quorum_only,split_commit_and_skip,withheld_votes,silent_collector,selective_collector," +
	"late_tickets,near_bound_anchors,false_complaints"

func shortenEpochs(scenario *Scenario) { scenario.Parameters.EpochLength = 16 }

var paceCases = []paceCase{
	{name: "healthy"},
	{name: "silent_loss", behaviour: "silence", packetLossRate: 0.01},
	{name: "silent_both_losses", behaviour: "silence", packetLossRate: 0.01, burstRate: 0.005},
	{name: "silent_clocks", behaviour: "silence", editScenario: func(scenario *Scenario) { scenario.MaxClockSkew = 80 * time.Millisecond }},
	{name: "silent_slow_network", behaviour: "silence", packetLossRate: 0.01, burstRate: 0.005, roundTripFactor: 3},
	{name: "liars_both_losses", behaviour: adversary.All, packetLossRate: 0.01, burstRate: 0.005},
	{name: "liars_short_epochs", behaviour: adversary.All, packetLossRate: 0.01, burstRate: 0.005, editScenario: shortenEpochs},
	{name: "lying_coordinators", behaviour: coordinatorLies, packetLossRate: 0.01, burstRate: 0.005, editScenario: shortenEpochs},
	{name: "covert_both_losses", behaviour: strings.Join(adversary.ListCovertBehaviours(), ","), packetLossRate: 0.01, burstRate: 0.005},
	{name: "coordinator_killed", injectFault: killCoordinator, faultInterval: 5 * time.Second},
	{name: "coordinator_paused", injectFault: pauseCoordinator, faultInterval: 5 * time.Second},
	{name: "region_cut_off", injectFault: cutOffFirstSite, faultInterval: 20 * time.Second},
	{name: "six_sites", hasSixSites: true},
	{name: "london_down", hasSixSites: true, injectFault: stopFirstSite},
	{name: "sites_silent", hasSixSites: true, behaviour: "silence"},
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

// applyFlag sets *field to value, unless value is negative.
func applyFlag[Value int | float64](field *Value, value Value) {
	if value >= 0 {
		*field = value
	}
}

func (selected *paceCase) buildScenario(seed uint64, memberCount int) Scenario {
	scenario := NewRegionalScenario(seed, cmp.Or(memberCount, selected.memberCount, 300))
	if selected.hasSixSites || *hasSixSites {
		scenario = NewWorldwideScenario(seed, scenario.MemberCount)
		scenario.HasImpairments = *hasImpairments
	}
	network, parameters := &scenario.Network, &scenario.Parameters
	*parameters = protocol.GetDefaultParameters()
	network.PacketLossRate, network.BurstRate = cmp.Or(selected.packetLossRate, network.PacketLossRate), selected.burstRate
	if selected.editScenario != nil {
		selected.editScenario(&scenario)
	}
	behaviour := cmp.Or(*behaviours, selected.behaviour)
	if behaviour != "" {
		scenario.LiarCount = protocol.ComputeFaultLimit(scenario.MemberCount)
	}
	scenario.Behaviours = strings.Split(cmp.Or(behaviour, "silence"), ",")
	scenario.AreProofsShared = selected.behaviour == adversary.All || behaviour == adversary.All
	scenario.AreLiarSealsWithheld, scenario.MaxStampInterval = *paceUnsealed, *paceStampInterval
	if *paceLyingRun >= 0 {
		scenario.LyingCoordinatorCount = paceLyingRun
	}
	applyFlag(&scenario.LiarCount, *paceLiarCount)
	applyFlag(&network.PacketLossRate, *paceLossRate)
	applyFlag(&network.BurstRate, *paceBurstRate)
	network.Jitter, scenario.MaxSyncDelay = cmp.Or(*paceJitter, network.Jitter), cmp.Or(*paceSyncDelay, scenario.MaxSyncDelay)
	scenario.MaxClockSkew, scenario.CoreCount, scenario.SealDelay = cmp.Or(*paceClockSkew, scenario.MaxClockSkew), cmp.Or(*paceCoreCount, scenario.CoreCount), *paceSealDelay
	parameters.EpochLength, parameters.PeriodMillis = cmp.Or(uint32(*paceEpoch), parameters.EpochLength), cmp.Or(uint32(pacePeriod.Milliseconds()), parameters.PeriodMillis)
	if *paceVersion > 1 {
		*parameters = parameters.UpgradeFormat(uint32(cmp.Or(*paceRoundTrip, network.getMaxRoundTrip(), 2*time.Millisecond).Milliseconds()))
		if *paceLead >= 0 {
			parameters.RoundLeadMillis = uint32(paceLead.Milliseconds())
		}
	}
	if *paceVersion == 3 {
		*parameters = parameters.UpgradeToVersion3(protocol.FormatV3.GetDefaultSealLag())
	}
	parameters.MaxRoundLeadMillis = cmp.Or(uint32(paceMaxLead.Milliseconds()), parameters.MaxRoundLeadMillis)
	parameters.SealLag = cmp.Or(uint32(*paceSealLag), parameters.SealLag)
	return scenario
}

func (selected *paceCase) scheduleSlowdown(s *Simulation) {
	final := slowdown{
		Limits{CPUFactor: *paceCPUFactor, SyncFactor: *paceSyncFactor, PacketsPerSecond: *pacePacketCap, MachineCount: *paceMachineCount},
		cmp.Or(*paceTripFactor, selected.roundTripFactor),
	}
	if final == (slowdown{}) {
		return
	}
	applySlowdown := func(applied slowdown) {
		s.limits, s.network.conditions.RoundTripFactor = applied.Limits, applied.roundTripFactor
		s.setConditions(s.network.conditions)
	}
	// The promise of the lowest ticket assumes the declared delays.
	s.recordDisturbance(longShutdownDuration)
	start := s.getPeriod() + s.drawDuration(s.getPeriod())
	for step := range *rampSlotCount + 1 {
		partial := final
		for _, factor := range []*float64{&partial.CPUFactor, &partial.SyncFactor, &partial.roundTripFactor} {
			*factor = 1 + (cmp.Or(*factor, 1)-1)*float64(step+1)/float64(*rampSlotCount+1)
		}
		s.schedule(start+time.Duration(step)*s.getPeriod(), func() { applySlowdown(partial) })
	}
	if *slowdownSlotCount > 0 {
		s.schedule(start+time.Duration(*rampSlotCount+*slowdownSlotCount)*s.getPeriod(), func() { applySlowdown(slowdown{}) })
	}
}

// scheduleSteal suspends the voting loop of every fifth member for share of the time, as a busy hypervisor does.
func scheduleSteal(s *Simulation, share float64) {
	const maxStealDuration = 40 * time.Millisecond
	for _, m := range s.listMembers(func(m *member) bool { return share > 0 && m.id%5 == 0 }) {
		var suspendLoop func()
		suspendLoop = func() {
			for _, p := range m.processes {
				p.busyUntil = max(p.busyUntil, s.now) + s.drawDuration(maxStealDuration)
			}
			s.schedule(s.drawDuration(scaleDuration(maxStealDuration, 1/share)), suspendLoop)
		}
		suspendLoop()
	}
}

func (selected *paceCase) measureRun(t *testing.T, scenario Scenario, slotCount int) *paceReport {
	lies := scenario.Behaviours
	if scenario.LyingCoordinatorCount != nil {
		scenario.Behaviours = nil
	}
	s := newWithLyingSite(scenario, cmp.Or(*paceLyingSite, selected.lyingSite))
	if *tracedSlot > 0 {
		s.schedule(time.Duration(*tracedSlot-1)*s.getPeriod(), func() { s.Trace = os.Stdout })
		s.schedule(time.Duration(*tracedSlot+*tracedCount)*s.getPeriod(), func() { s.Trace = nil })
	}
	selected.runWarmUp(s)
	if scenario.LyingCoordinatorCount != nil {
		setBehaviours(t, s, lies...)
	}
	s.counts["audit"], s.counts["passed-over ticket"] = 0, 0
	meter := newPaceMeter(s, slotCount, func(m *member) bool { return int(m.id) >= scenario.BlockedUDPCount })
	meter.maxCatchUpTime, meter.isArchiveSyncTimed = 3*time.Second, *isArchiveTimed
	duration := time.Duration(slotCount) * s.getPeriod()
	for delay := s.getPeriod(); selected.injectFault != nil && delay < duration; delay += cmp.Or(selected.faultInterval, duration) {
		s.schedule(delay+s.drawDuration(s.getPeriod()), func() {
			s.recordEvent(selected.name, s.getHead().Coordinator, nil)
			selected.injectFault(meter)
		})
	}
	selected.scheduleSlowdown(s)
	scheduleSteal(s, *paceStealShare)
	if *paceProposalDelay > 0 {
		delayProposals(s, *paceProposalDelay)
	}
	meter.sampleWorkloads()
	meter.sampleProofs()
	report := meter.runSlots()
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
			t.Logf("%s: %s\n%s", selected.name, total, total.describePhases())
		})
	}
}
