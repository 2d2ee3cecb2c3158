package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// Among four members, the same two coordinate every even attempt. One may be down and the other convicted.
func TestSlowNetworkNeedsNoCoordinatorOfEvenAttempt(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 4)
	s.setConditions(Conditions{MinDelay: 300 * time.Millisecond})
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		proposal, isProposal := message.Body.(*wire.Proposal)
		if forwarded, isForwarded := message.Body.(*wire.ForwardedProposal); isForwarded {
			proposal, isProposal = &forwarded.Proposal, true
		}
		return isProposal && (proposal.Statement.Round-proposal.Header.ParentRound)%2 == 0
	}})
	expectedCount := s.oracle.getCommittedCount() + 3
	require.True(t, s.runUntil(3*time.Minute, func() bool { return s.oracle.getCommittedCount() >= expectedCount }), s.describeMembers())
	requireNoViolation(t, s)
}

func TestRoundTripBeyondFourPeriodsCostsOnlyPace(t *testing.T) {
	for _, test := range []struct {
		memberCount  int
		periodMillis uint32
		roundTrip    time.Duration
	}{{4, 500, 2400 * time.Millisecond}, {4, 500, 8 * time.Second}, {22, 500, 3 * time.Second}, {4, 40, 600 * time.Millisecond}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			scenario := NewHealthyScenario(1, test.memberCount)
			setPeriod(&scenario.Parameters, test.periodMillis)
			s := New(scenario)
			s.runFor(5 * time.Second)
			s.setConditions(Conditions{MinDelay: test.roundTrip / 2})
			requireNewBatches(t, s, 4, 150*test.roundTrip)
			s.setConditions(scenario.Network)
			requireCurrentWithin(t, s, 3*time.Second+2*test.roundTrip)
		})
	}
}

// Members 2 and 5 are distant. The other five are a linked quorum, but members 0 and 1 send nothing.
func TestBatchesContinueIfQuorumNeedsDistantMember(t *testing.T) {
	t.Parallel()
	scenario := NewHealthyScenario(1, 7)
	setPeriod(&scenario.Parameters, 100)
	s := New(scenario)
	s.runFor(5 * time.Second)
	s.setConditions(Conditions{Topology: Topology{RoundTrips: [regionCount]time.Duration{0, 2800 * time.Millisecond, 2800 * time.Millisecond}}})
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, _ *wire.Message) bool { return from < 2 }})
	requireNewBatches(t, s, 3, 15*time.Minute)
}

// The other members of its group are down, so the collector's votes leave it only in sums.
func TestOracleTimesCommitVotesOfOnlyCollector(t *testing.T) {
	t.Parallel()
	const batchCount = 8
	scenario := NewHealthyScenario(1, 18)
	scenario.Network.RoundTrips = [regionCount]time.Duration{40 * time.Millisecond, 60 * time.Millisecond, 80 * time.Millisecond}
	s := startCluster(t, scenario)
	group := s.listMembers(func(m *member) bool { return m.id%regionCount == (s.getHead().Coordinator+1)%regionCount })
	for _, m := range group[1:] {
		m.killProcesses(false)
	}
	s.runFor(3 * time.Second)
	collector := group[0].processes[0]
	collector.observed.quorum.latencies = nil
	s.network.onSend = func(sender *process, message *wire.Message, _, _ int) {
		if _, isVote := message.Body.(*wire.Vote); isVote && sender == collector {
			t.Errorf("member=%d sent a vote outside a sum", collector.id)
		}
	}
	expectedBatch := collector.status.Batch + batchCount
	require.True(t, s.runUntil(2*batchCount*s.getPeriod(), func() bool { return collector.status.Batch >= expectedBatch }))
	requireNoViolation(t, s)
	require.Len(t, collector.observed.quorum.latencies, batchCount)
	for _, latency := range collector.observed.quorum.latencies {
		// That is one trip from the other groups, without the vote's hold.
		require.InDelta(t, 35*time.Millisecond, latency, float64(20*time.Millisecond))
	}
}

// Member 28 is the only member of its group, and its commit latencies justify its allowance of 199 ms.
func TestSeedWithOnlyCollectorPasses(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	_, err := New(selection{hasMemberChanges: true}.generateScenario(502091)).Run()
	require.NoError(t, err)
}

func requireNewBatches(t *testing.T, s *Simulation, batchCount uint64, timeout time.Duration) {
	t.Helper()
	startTime, expectedCount := s.now, s.oracle.getCommittedCount()+batchCount
	isCertified := s.runUntil(timeout, func() bool { return s.oracle.getCommittedCount() >= expectedCount })
	requireNoViolation(t, s)
	require.True(t, isCertified, s.describeMembers())
	t.Logf("batchCount=%d duration=%s lastAttempt=%d", batchCount, s.now-startTime, s.getHead().Round-s.getHead().ParentRound)
}
