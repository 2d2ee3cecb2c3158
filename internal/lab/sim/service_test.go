package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

var isFullScale = flag.Bool("full-scale", false, "run the liveness and fairness tests with 300 members and more slots")

// selectScale returns quick, or full under -full-scale.
func selectScale[T any](quick, full T) T {
	if *isFullScale {
		return full
	}
	return quick
}

// getClusterSize returns a size of 3f+3, at which a quorum can do without one honest member.
func getClusterSize() int { return selectScale(30, 300) }

var localArea = NewHealthyScenario(0, 0).Network

// wideArea has round trips of 76 to 84 ms.
var wideArea = Conditions{MinDelay: 38 * time.Millisecond, Jitter: 4 * time.Millisecond}

// serviceMeter records when honest members deliver the certificate of each slot.
type serviceMeter struct {
	simulation *Simulation
	firstSlot  int
	// waits holds, by slot and member, the time from the slot's start to the delivery.
	waits map[int]map[protocol.MemberID]time.Duration
}

// startMeter measures from the next slot on.
func startMeter(s *Simulation) *serviceMeter {
	period := s.getPeriod()
	meter := &serviceMeter{simulation: s, firstSlot: int(s.now/period) + 1, waits: make(map[int]map[protocol.MemberID]time.Duration)}
	s.onDelivery = func(m *member, header *protocol.Header) {
		slot := int(s.oracle.convertTime(header.TimeUnixMillis) / period)
		if meter.waits[slot] == nil {
			meter.waits[slot] = make(map[protocol.MemberID]time.Duration)
		}
		if _, isKnown := meter.waits[slot][m.id]; !isKnown {
			meter.waits[slot][m.id] = s.now - time.Duration(slot)*period
		}
	}
	return meter
}

// serviceSummary counts (slot, member) pairs.
type serviceSummary struct {
	pairCount, missCount int
	// missedSlotCount counts the slots with at least one miss.
	missedSlotCount     int
	medianWait, maxWait time.Duration
}

// summarizeSlots covers the slots that have ended. A pair is missed unless it was served within its slot.
func (meter *serviceMeter) summarizeSlots(isCounted func(slot int, m *member) bool) (summary serviceSummary) {
	s := meter.simulation
	var waits []time.Duration
	for slot := meter.firstSlot; slot < int(s.now/s.getPeriod()); slot++ {
		previousMissCount := summary.missCount
		for _, m := range s.listMembers(func(m *member) bool { return m.isHonest() && isCounted(slot, m) }) {
			wait, isDelivered := meter.waits[slot][m.id]
			if !isDelivered || wait >= s.getPeriod() {
				wait = s.getPeriod()
				summary.missCount++
			}
			waits = append(waits, wait)
		}
		summary.missedSlotCount += min(1, summary.missCount-previousMissCount)
	}
	slices.Sort(waits)
	summary.pairCount, summary.medianWait, summary.maxWait = len(waits), waits[len(waits)/2], waits[len(waits)-1]
	return summary
}

// measureService runs slotCount slots and summarizes them for the honest members other than excluded.
func measureService(t *testing.T, s *Simulation, slotCount int, excluded ...*member) serviceSummary {
	t.Helper()
	meter := startMeter(s)
	s.runFor(time.Duration(slotCount+1) * s.getPeriod())
	requireNoViolation(t, s)
	return meter.summarizeSlots(func(_ int, m *member) bool { return !slices.Contains(excluded, m) })
}

// newLyingScenario has f liars, which behave honestly until setBehaviours.
func newLyingScenario(seed uint64, memberCount int) Scenario {
	scenario := NewHealthyScenario(seed, memberCount)
	scenario.LiarCount = protocol.ComputeFaultLimit(memberCount)
	return scenario
}

// startWithLyingCoordinators returns a cluster whose next runLength coordinators
// are liars. It passes over the seeds in which a member that starts late ends that run early.
func startWithLyingCoordinators(t *testing.T, memberCount, runLength int, conditions Conditions) *Simulation {
	for seed := uint64(runLength); ; seed++ {
		scenario := newLyingScenario(seed, memberCount)
		scenario.Network, scenario.LyingCoordinatorCount = conditions, &runLength
		if s := startCluster(t, scenario); s.counts["skip quorum"] == genesisSkipCount {
			// The header names the coordinator, because between a prepare and a commit certificate the status names its standby.
			require.Equal(t, runLength > 0, s.members[s.oracle.chain[s.oracle.getCommittedCount()].header.Coordinator].isLiar)
			return s
		}
		require.Less(t, seed, uint64(50), "no seed starts with skipCount=%d", genesisSkipCount)
	}
}

func setBehaviours(t *testing.T, s *Simulation, names ...string) {
	s.scenario.Behaviours = names
	for _, m := range s.listMembers(func(m *member) bool { return m.isLiar }) {
		require.NoError(t, m.processes[0].liar.SetBehaviours(names))
	}
}

// requireCurrentWithin requires that, within timeout, every honest member holds a
// certificate whose time is not older than the call, and returns the time taken.
func requireCurrentWithin(t *testing.T, s *Simulation, timeout time.Duration) time.Duration {
	t.Helper()
	startTime, waiting := s.now, s.listMembers((*member).isHonest)
	s.onDelivery = func(m *member, header *protocol.Header) {
		if s.oracle.convertTime(header.TimeUnixMillis) >= startTime {
			waiting = slices.DeleteFunc(waiting, func(other *member) bool { return other == m })
		}
	}
	isCurrent := s.runUntil(timeout, func() bool { return len(waiting) == 0 })
	requireNoViolation(t, s)
	require.True(t, isCurrent, "waitingCount=%d after timeout=%s\n%s", len(waiting), timeout, s.describeMembers())
	return s.now - startTime
}
