package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// leadTolerance covers the processing between a batch's opening and its anchors.
const leadTolerance = 10 * time.Millisecond

// newAdaptiveScenario has three regions, a lead of 200 to 700 ms, and f liars that behave honestly until setBehaviours.
func newAdaptiveScenario(lyingCoordinatorCount int) Scenario {
	const memberCount = 16
	scenario := NewRegionalScenario(1, memberCount)
	scenario.Parameters = protocol.GetDefaultParameters().UpgradeFormat(protocol.DefaultMaxRoundTripMillis).UpgradeToVersion3(3)
	scenario.IsPipelined, scenario.MaxClockSkew, scenario.SealDelay = true, 0, 50*time.Millisecond
	scenario.LiarCount, scenario.Behaviours = protocol.ComputeFaultLimit(memberCount), nil
	scenario.LyingCoordinatorCount = &lyingCoordinatorCount
	return scenario
}

func scaleRoundTrips(s *Simulation, factor float64) {
	// The promise of the lowest ticket assumes the declared delays.
	s.recordDisturbance(longShutdownDuration)
	s.network.conditions.RoundTripFactor = factor
	s.setConditions(s.network.conditions)
}

// measureLeads runs slotCount slots, and requires that each is served and that all honest members anchor a batch together.
// It returns the shortest and the longest time from a batch's anchors to its time, and the median wait.
func measureLeads(t *testing.T, s *Simulation, slotCount int) (shortest, longest, medianWait time.Duration) {
	t.Helper()
	anchoredAt := make(map[uint64]map[protocol.MemberID]time.Duration)
	removeFilter := s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		if anchor, isAnchor := message.Body.(*wire.Anchor); isAnchor && !s.members[from].isLiar {
			if anchoredAt[anchor.Batch] == nil {
				anchoredAt[anchor.Batch] = make(map[protocol.MemberID]time.Duration)
			}
			anchoredAt[anchor.Batch][from] = cmp.Or(anchoredAt[anchor.Batch][from], s.oracle.convertTime(anchor.TimeUnixMillis))
		}
		return false
	}})
	defer removeFilter()
	firstBatch := s.getHead().Batch + 3
	service := measureService(t, s, slotCount)
	require.Zero(t, service.missCount)
	var leads []time.Duration
	for _, committed := range s.oracle.chain[firstBatch:] {
		times := slices.Collect(maps.Values(anchoredAt[committed.header.Batch]))
		require.Less(t, slices.Max(times)-slices.Min(times), leadTolerance, "batch=%d", committed.header.Batch)
		leads = append(leads, s.oracle.convertTime(committed.header.TimeUnixMillis)-slices.Min(times))
	}
	return slices.Min(leads), slices.Max(leads), service.medianWait
}

func requireConstantLead(t *testing.T, s *Simulation, expected time.Duration) (medianWait time.Duration) {
	t.Helper()
	shortest, longest, medianWait := measureLeads(t, s, 10)
	require.InDelta(t, expected, shortest, float64(leadTolerance), "shortest=%s", shortest)
	require.InDelta(t, expected, longest, float64(leadTolerance), "longest=%s", longest)
	return medianWait
}

func TestCommonLeadFollowsSlowdownAndReturns(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	startSlowCluster := func(scenario Scenario) *Simulation {
		s := startCluster(t, scenario)
		setBehaviours(t, s, "withheld_votes")
		requireConstantLead(t, s, s.getLead())
		scaleRoundTrips(s, 3)
		s.runFor(16 * s.getPeriod())
		return s
	}
	constant := newAdaptiveScenario(0)
	constant.Parameters.MaxRoundLeadMillis = constant.Parameters.RoundLeadMillis
	constantWait := requireConstantLead(t, startSlowCluster(constant), constant.Parameters.GetRoundLead())

	s := startSlowCluster(newAdaptiveScenario(0))
	shortest, longest, adaptiveWait := measureLeads(t, s, 10)
	t.Logf("lead=%s to %s adaptiveWait=%s constantWait=%s", shortest, longest, adaptiveWait, constantWait)
	// Three trips of up to 120 ms, and the coordinator's margin for late anchors.
	require.Greater(t, shortest, 280*time.Millisecond)
	require.Less(t, longest, 450*time.Millisecond)
	require.Less(t, adaptiveWait, constantWait-50*time.Millisecond)

	scaleRoundTrips(s, 1)
	s.runFor(32 * s.getPeriod())
	requireConstantLead(t, s, s.getLead())
}

func TestOneStallLeavesLeadUnchanged(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startCluster(t, newAdaptiveScenario(0))
	s.runFor(32*s.getPeriod() - s.getPhase() - time.Millisecond)
	firstBatch := s.getHead().Batch
	holdMessages(s, s.now+250*time.Millisecond, "prepare vote")
	require.Greater(t, measureService(t, s, 8).maxWait, 100*time.Millisecond)
	for _, committed := range s.oracle.chain[firstBatch:] {
		require.Equal(t, s.scenario.Parameters.RoundLeadMillis, committed.header.LeadMillis)
	}
}

func TestLyingCoordinatorStretchesLeadOnlyToLimitAndForItsTerm(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startCluster(t, newAdaptiveScenario(1))
	liar := s.members[s.getHead().Coordinator]
	require.True(t, liar.isLiar)
	setBehaviours(t, s, "longest_lead")
	s.runFor(4 * s.getPeriod())
	requireConstantLead(t, s, s.scenario.Parameters.GetMaxRoundLead())

	setBehaviours(t, s)
	liar.killProcesses(false)
	s.runFor(64 * s.getPeriod())
	requireConstantLead(t, s, s.getLead())
}

func TestSuccessorRestoresLeadThatLiarHasShortened(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startCluster(t, newAdaptiveScenario(1))
	liar := s.members[s.getHead().Coordinator]
	setBehaviours(t, s, "shortest_lead")
	scaleRoundTrips(s, 3)
	s.runFor(16 * s.getPeriod())
	requireConstantLead(t, s, s.getLead())
	require.Equal(t, liar.id, s.getHead().Coordinator)

	muteLiars(s)
	liar.killProcesses(false)
	s.runFor(10 * s.getPeriod())
	shortest, _, _ := measureLeads(t, s, 10)
	require.Greater(t, shortest, 280*time.Millisecond)
}

// The liars coordinate often, and the oracle checks the promises on time, tickets and seals under each change of the lead.
func TestLeadSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	behaviours := adversary.ListLeadBehaviours()
	for seed := *firstSeed; seed < *firstSeed+(*seedCount+4)/5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario := GenerateScenario(seed, 4+int(seed%10))
			scenario.Parameters = scenario.Parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis).UpgradeToVersion3(3)
			scenario.IsPipelined, scenario.Parameters.EpochLength = true, 8
			scenario.LiarCount = protocol.ComputeFaultLimit(scenario.MemberCount)
			scenario.Behaviours = []string{behaviours[seed%uint64(len(behaviours))], "late_tickets", "selective_seals"}
			_, err := New(scenario).Run()
			require.NoError(t, err)
		})
	}
}
