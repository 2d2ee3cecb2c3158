package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// measureLongestGap returns the longest time without a new batch within duration.
func measureLongestGap(t *testing.T, s *Simulation, duration time.Duration) (longest time.Duration) {
	count, committedAt := s.oracle.getCommittedCount(), s.now
	s.runUntil(duration, func() bool {
		if longest = max(longest, s.now-committedAt); s.oracle.getCommittedCount() > count {
			count, committedAt = s.oracle.getCommittedCount(), s.now
		}
		return false
	})
	requireNoViolation(t, s)
	return longest
}

func measureGapOfBareQuorumWithWrongClock(t *testing.T, offset time.Duration) time.Duration {
	s := startHealthyCluster(t, 1, 13)
	for _, m := range s.members[:4] {
		m.killProcesses(false)
	}
	s.members[4].setClockOffset(offset)
	return measureLongestGap(t, s, 2*time.Minute)
}

func TestBareQuorumWithOneWrongClockCertifiesBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, offset := range []time.Duration{1800 * time.Millisecond, -1800 * time.Millisecond, -2200 * time.Millisecond} {
		require.Less(t, measureGapOfBareQuorumWithWrongClock(t, offset), 30*time.Second, "offset=%s", offset)
	}
}

// Expected failure: the offset is within the time bound plus four periods.
func TestKnownIssueFastClockNearLimitStallsBareQuorum(t *testing.T) {
	t.Parallel()
	knownissue.RequireReproduced(t, measureGapOfBareQuorumWithWrongClock(t, 2200*time.Millisecond) > time.Minute)
}

func newWideBoundScenario(format protocol.Format) Scenario {
	scenario := NewHealthyScenario(1, 4)
	scenario.Parameters = protocol.GetDefaultParameters()
	if scenario.Parameters.MaxTimeErrorMillis = 60_000; format != protocol.FormatV1 {
		scenario.Parameters = scenario.Parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	}
	return scenario
}

func TestWideTimeBoundStretchesNoTimeout(t *testing.T) {
	t.Parallel()
	s := startCluster(t, newWideBoundScenario(protocol.FormatV2))
	// The short pauses start the backoff.
	for _, duration := range append(slices.Repeat([]time.Duration{time.Second}, 8), time.Minute) {
		s.getCoordinator().processes[0].pausedUntil = s.now + duration
		require.Less(t, measureLongestGap(t, s, duration+700*time.Millisecond), 3*time.Second)
	}
}

func measureGapOfFastCoordinator(t *testing.T, format protocol.Format) time.Duration {
	scenario := newWideBoundScenario(format)
	scenario.Parameters.EpochLength = 8
	s := startCluster(t, scenario)
	s.members[1].setClockOffset(2 * time.Minute)
	return measureLongestGap(t, s, 2*time.Minute)
}

func TestFastCoordinatorHoldsNoBatchForHalfAWideBound(t *testing.T) {
	t.Parallel()
	require.Less(t, measureGapOfFastCoordinator(t, protocol.FormatV2), 2*time.Second)
}

// Expected failure: version 1 declares its network's delay only through the time bound.
func TestKnownIssueWideBoundOfVersion1StretchesStalls(t *testing.T) {
	t.Parallel()
	knownissue.RequireReproduced(t, measureGapOfFastCoordinator(t, protocol.FormatV1) > 10*time.Second)
}

func TestQuorumThatSpansAWideBoundCertifiesBatches(t *testing.T) {
	t.Parallel()
	s := startCluster(t, newWideBoundScenario(protocol.FormatV2))
	s.members[0].killProcesses(false)
	s.members[1].setClockOffset(-20 * time.Second)
	require.Less(t, measureLongestGap(t, s, 5*time.Minute), 2*time.Minute)
}

// measureGapsWithSlowClock returns the longest gap of a bare quorum in the 20 s after one clock has fallen 3 s behind, and the longest afterwards.
func measureGapsWithSlowClock(t *testing.T, format protocol.Format) (firstGap, laterGap time.Duration) {
	s := startCluster(t, newWideBoundScenario(format))
	s.members[1].setClockOffset(-3 * time.Second)
	s.members[0].killProcesses(false)
	return measureLongestGap(t, s, 20*time.Second), measureLongestGap(t, s, 2*time.Minute)
}

func TestSlowClockWithinWideBoundCostsBareQuorumOnlyItsLag(t *testing.T) {
	t.Parallel()
	_, expectedGap := measureGapsWithSlowClock(t, protocol.FormatV1)
	_, gap := measureGapsWithSlowClock(t, protocol.FormatV2)
	require.Less(t, gap, expectedGap*5/4)
}

func TestSlowClockWithinWideBoundLeavesNoLongTimeout(t *testing.T) {
	t.Parallel()
	expectedGap, _ := measureGapsWithSlowClock(t, protocol.FormatV1)
	gap, _ := measureGapsWithSlowClock(t, protocol.FormatV2)
	require.Less(t, gap, expectedGap*5/4)
}

// Expected failure: version 2 reaches the allowance that the slow clock needs only after several attempts at the first batch.
func TestKnownIssueSlowClockWithinWideBoundDelaysFirstBatch(t *testing.T) {
	t.Parallel()
	measureGap := func(format protocol.Format) (longest time.Duration) {
		for seedOffset := range uint64(5) {
			scenario := newWideBoundScenario(format)
			scenario.Seed += seedOffset
			s := startCluster(t, scenario)
			s.members[1].setClockOffset(-time.Second)
			s.members[0].killProcesses(false)
			longest = max(longest, measureLongestGap(t, s, 20*time.Second))
		}
		return longest
	}
	expectedGap, gap := measureGap(protocol.FormatV1), measureGap(protocol.FormatV2)
	require.Less(t, gap, 2*expectedGap)
	knownissue.RequireReproduced(t, gap > expectedGap*5/4)
}

func TestStaleHeadersOfLiarsHideNoClockDisagreement(t *testing.T) {
	t.Parallel()
	scenario := newLyingScenario(1, 31)
	scenario.Parameters = scenario.Parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	s := startCluster(t, scenario)
	honest := s.listMembers((*member).isHonest)
	setBehaviours(t, s, "skewed_anchors", "near_bound_anchors", "replayed_anchors")
	s.runFor(3 * time.Second)
	for index, m := range honest[:12] {
		m.setClockOffset(time.Duration(1-index%2*2) * time.Second)
	}
	s.runFor(3 * time.Second)
	reasons := make(map[consensus.Reason]bool)
	for range 70 {
		s.runFor(100 * time.Millisecond)
		for _, m := range honest {
			reasons[m.processes[0].status.Reason] = true
		}
	}
	require.True(t, reasons[consensus.ReasonClockDisagreement])
	require.False(t, reasons[consensus.ReasonNetworkDelay])
}

func TestStampLeadEndsSoonAfterAFault(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 4)
	coordinator := s.getCoordinator()
	disturbed := s.getSuccessor(coordinator)
	removeFilter := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		kind := getMessageKind(message)
		return from == disturbed.id && (kind == "StampRoot" || kind == "Anchor")
	}})
	s.runFor(30 * time.Second)
	removeFilter()
	earlyRootCount := countMessages(s, "StampRoot")
	// The lead decays only in batches with a stamp, whose number in a given time depends on the seed.
	const timelyRunLength, stepCount, rootsPerStep = 16, 6, 6
	s.runFor(2 * time.Minute)
	countAfterFault := *earlyRootCount
	require.Positive(t, countAfterFault)
	require.LessOrEqual(t, countAfterFault, timelyRunLength+stepCount*rootsPerStep+2)
	s.runFor(10 * time.Second)
	require.Equal(t, countAfterFault, *earlyRootCount, "with a lead, the member sends one for each batch with a stamp")
}
