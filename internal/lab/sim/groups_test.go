package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// groupedMemberCount is 3f+1 with f=19, which covers the 18 collectors of three groups.
const groupedMemberCount = 58

func newGroupedScenario(seed uint64) Scenario {
	scenario := NewRegionalScenario(seed, groupedMemberCount)
	scenario.Parameters = scenario.Parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	return scenario
}

// listCollectors returns those of the first epoch.
func listCollectors(s *Simulation) (collectors []*member) {
	set, genesis := s.verifier.MemberSet, s.verifier.BuildGenesisHeader()
	for _, index := range delivery.NewGroups(set).SelectCollectors(set, s.verifier.ComputeCoordinatorOrder(genesis), genesis.Convicted) {
		collectors = append(collectors, s.members[index])
	}
	return collectors
}

// assignLiars makes liarCount liars in a simulation that has none: lyingCollectors, and the last other members of the coordinator order.
func assignLiars(s *Simulation, liarCount int, lyingCollectors []*member) {
	collectors, liars := listCollectors(s), lyingCollectors
	for _, id := range slices.Backward(s.verifier.ComputeCoordinatorOrder(s.verifier.BuildGenesisHeader())) {
		if !slices.Contains(collectors, s.members[id]) {
			liars = append(liars, s.members[id])
		}
	}
	s.scenario.LiarCount = liarCount
	for _, m := range liars[:liarCount] {
		m.isLiar, s.coalition.keys[m.id] = true, m.keys
	}
}

// startWithLyingCollectors leaves honestCount collectors of each group honest. The rest of the f liars are last in the coordinator order.
func startWithLyingCollectors(t *testing.T, scenario Scenario, honestCount int) *Simulation {
	s, honestCounts := New(scenario), make(map[int]int)
	collectors, groups := listCollectors(s), delivery.NewGroups(s.verifier.MemberSet)
	liars := slices.DeleteFunc(slices.Clone(collectors), func(m *member) bool {
		group := groups.GetGroup(int(m.id))
		honestCounts[group]++
		return honestCounts[group] <= honestCount
	})
	assignLiars(s, protocol.ComputeFaultLimit(scenario.MemberCount), liars)
	s.runFor(4*time.Second + s.getPeriod()/2)
	requireNoViolation(t, s)
	return s
}

// countDirectVotes counts the prepare and commit votes that honest members send to the coordinator from now on.
func countDirectVotes(s *Simulation) *int {
	count, coordinator := new(int), s.getHead().Coordinator
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if vote, isVote := message.Body.(*wire.Vote); isVote && to == coordinator && !s.members[from].isLiar && !vote.Statement.Type.SkipsRound() {
			*count++
		}
		return false
	}})
	return count
}

// countFallbackVotes requires that one honest collector in each group costs no slot, and returns the votes that bypassed the collectors.
// Every quorum needs all honest members.
func countFallbackVotes(t *testing.T, seed uint64, names string) int {
	s := startWithLyingCollectors(t, newGroupedScenario(seed), 1)
	directVoteCount, skipCount := countDirectVotes(s), s.counts["skip quorum"]
	setBehaviours(t, s, strings.Split(names, ",")...)
	require.Zero(t, measureService(t, s, 8).missCount)
	require.Equal(t, skipCount, s.counts["skip quorum"])
	require.Equal(t, strings.Contains(names, "forged") || strings.Contains(names, "shares"), s.counts["expulsion"] > 0)
	return *directVoteCount
}

func TestOneHonestCollectorServesItsGroup(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, names := range []string{"silence", "forged_forwarding,withheld_votes", "altered_forwarding,withheld_votes", "invalid_shares", "cancelling_shares"} {
		t.Run(names, func(t *testing.T) {
			t.Parallel()
			require.Zero(t, countFallbackVotes(t, 1, names))
		})
	}
}

// About one run in twelve has such a slot.
func TestKnownIssueSelectiveCollectorsCauseDirectVotes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const maxSeed = 60
	isReproduced := false
	for seed := uint64(1); seed <= maxSeed && !isReproduced; seed++ {
		isReproduced = countFallbackVotes(t, seed, "selective_collector,alternating_votes") > 0
	}
	knownissue.RequireReproduced(t, isReproduced)
}

func TestCoordinatorServesEveryoneIfAllCollectorsLie(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, name := range []string{"silence", "silent_collector", "selective_collector", "forged_forwarding", "altered_forwarding"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startWithLyingCollectors(t, newGroupedScenario(2), 0)
			setBehaviours(t, s, name)
			require.LessOrEqual(t, measureService(t, s, 4).missedSlotCount, 1)
			require.Zero(t, measureService(t, s, 12).missCount)
		})
	}
}

func TestDoubleVotesAreProvedIfAllCollectorsLie(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := newGroupedScenario(3)
	scenario.AreProofsShared = true
	s := startWithLyingCollectors(t, scenario, 0)
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		_, isVote := message.Body.(*wire.Vote)
		return s.members[from].isLiar && !isVote
	}})
	setBehaviours(t, s, "single_conflict")
	require.True(t, s.runUntil(30*time.Second, func() bool { return s.getHead().Convicted.CountMembers() == s.scenario.LiarCount }))
	requireNoViolation(t, s)
}

func TestCollectorsRequestLostVotes(t *testing.T) {
	t.Parallel()
	s := startWithLyingCollectors(t, newGroupedScenario(4), 1)
	setBehaviours(t, s, "silence")
	s.runFor(4 * s.getPeriod())
	expected, collectors := measureService(t, s, 4), listCollectors(s)
	type copyKey struct {
		from, to  protocol.MemberID
		statement protocol.Statement
	}
	isSent := make(map[copyKey]bool)
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		vote, isVote := message.Body.(*wire.Vote)
		if !isVote || from >= 9 || slices.Contains(collectors, s.members[from]) || isSent[copyKey{from, to, vote.Statement}] {
			return false
		}
		isSent[copyKey{from, to, vote.Statement}] = true
		return true
	}})
	// A member's own retransmission would take 60 ms in each phase.
	require.Less(t, measureService(t, s, 4).maxWait, expected.maxWait+40*time.Millisecond)
	require.NotEmpty(t, isSent)
}

func TestOnlySilentMembersRefuseTimeRequests(t *testing.T) {
	t.Parallel()
	scenario := newGroupedScenario(7)
	scenario.LiarCount, scenario.Behaviours = protocol.ComputeFaultLimit(groupedMemberCount), []string{"silence"}
	s, refusalCounts := New(scenario), make(map[bool]int)
	s.onTimeRequest = func(m *member, _ time.Duration, isAnswered bool) {
		if !isAnswered {
			refusalCounts[m.isLiar]++
		}
	}
	s.runFor(8 * time.Second)
	requireNoViolation(t, s)
	require.Positive(t, refusalCounts[true])
	require.Positive(t, s.counts["receipt"])
	require.Zero(t, refusalCounts[false])
	require.Zero(t, s.counts["refused time request"])
}

func TestMisstatedSitesCostNoSlot(t *testing.T) {
	t.Parallel()
	scenario := newGroupedScenario(5)
	scenario.MisstatedSiteCount = groupedMemberCount / 2
	s := startWithLyingCollectors(t, scenario, 1)
	setBehaviours(t, s, "silence")
	require.Zero(t, measureService(t, s, 10).missCount)
}

// The member count is the smallest of 3f+1 at which anchors go through the collectors.
func TestAnchorsReachCoordinatorPastLyingCollectors(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := newGroupedScenario(6)
	scenario.MemberCount = 385
	s := startWithLyingCollectors(t, scenario, 1)
	coordinator, counts, areBundlesDropped := s.getHead().Coordinator, make(map[string]int), false
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if to == coordinator && !s.members[from].isLiar {
			counts[getMessageKind(message)]++
		}
		_, isBundle := message.Body.(*wire.AnchorBundle)
		return isBundle && areBundlesDropped
	}})
	setBehaviours(t, s, "forged_forwarding", "altered_forwarding", "invalid_anchors")
	require.Zero(t, measureService(t, s, 3).missCount)
	require.Positive(t, counts["AnchorBundle"])
	require.Zero(t, counts["Anchor"])

	areBundlesDropped = true
	require.Zero(t, measureService(t, s, 3).missCount)
	require.Positive(t, counts["Anchor"])
}

// Starting this many members is most of the cost, so the steps share one simulation.
func TestLargeSetBoundsFramesOfSingleNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := newGroupedScenario(8)
	scenario.MemberCount = 385
	s := startWithLyingCollectors(t, scenario, 1)
	type copyKey struct {
		from, to protocol.MemberID
		batch    uint64
	}
	var isDropped func(from, to protocol.MemberID, body wire.Body) bool
	coordinator, collectors, counts, copyCounts := s.getHead().Coordinator, listCollectors(s), make(map[string]int), make(map[copyKey]int)
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		switch body := message.Body.(type) {
		case *wire.Ticket:
			key := copyKey{from, to, body.Batch}
			if copyCounts[key]++; copyCounts[key] > 1 {
				counts["repeated ticket"]++
			}
		case *wire.Anchor, *wire.Vote:
			if !slices.Contains(collectors, s.members[to]) {
				counts[fmt.Sprintf("%s to coordinator=%t", getMessageKind(message), to == coordinator)]++
			}
		}
		return isDropped != nil && isDropped(from, to, message.Body)
	}})
	require.Zero(t, measureService(t, s, 2).missCount)
	require.Positive(t, counts["repeated ticket"])
	require.Less(t, counts["repeated ticket"], len(copyCounts)/4)

	// The sample reports a first copy that is lost, and nearly everyone gets another before the batch opens.
	batch, isReached := s.getHead().Batch+3, make(map[protocol.MemberID]bool)
	isDropped = func(from, to protocol.MemberID, body wire.Body) bool {
		ticket, isTicket := body.(*wire.Ticket)
		if isTicket && ticket.Batch == batch && copyCounts[copyKey{from, to, batch}] > 1 && s.now < s.oracle.convertTime(s.getHead().TimeUnixMillis)+time.Duration(batch-s.getHead().Batch)*s.getPeriod()-scenario.Parameters.GetRoundLead() {
			isReached[to] = true
		}
		return isTicket && ticket.Batch == batch && copyCounts[copyKey{from, to, batch}] == 1
	}
	require.True(t, s.runUntil(4*s.getPeriod(), func() bool { return s.getHead().Batch == batch }))
	require.GreaterOrEqual(t, len(isReached), s.verifier.QuorumSize)

	// One late proposal diverts the anchors for a few slots.
	isDropped = func(_, _ protocol.MemberID, body wire.Body) bool {
		_, isBundle := body.(*wire.AnchorBundle)
		return isBundle
	}
	require.True(t, s.runUntil(2*s.getPeriod(), func() bool { return counts["Anchor to coordinator=true"] > 0 }))
	isDropped = nil
	s.runFor(4 * s.getPeriod())
	clear(counts)
	require.Zero(t, measureService(t, s, 2).missCount)
	require.Zero(t, counts["Anchor to coordinator=true"])

	// The successors get skip votes only if the sums do not end the failed round.
	for _, areSumsDropped := range []bool{false, true} {
		// A fault during the commit phase would change the coordinator by a repeat, without a skip vote.
		isDropped = nil
		s.runFor(s.getPeriod() - s.now%s.getPeriod() + s.getPeriod()/2)
		isDropped = func(from, _ protocol.MemberID, body wire.Body) bool {
			_, isSum := body.(*wire.GroupSum)
			return from == coordinator || isSum && areSumsDropped
		}
		require.True(t, s.runUntil(8*s.getPeriod(), func() bool { return s.getHead().Coordinator != coordinator }))
		require.Equal(t, areSumsDropped, counts["skip vote to coordinator=false"] > 0)
		coordinator = s.getHead().Coordinator
	}
	requireNoViolation(t, s)
}

func generateGroupedScenario(seed uint64) Scenario {
	scenario := GenerateScenario(seed, 17+int(seed%9))
	if scenario.Network.RoundTrips[0] == 0 {
		scenario.Network.MinDelay, scenario.Network.Topology = 0, newGroupedScenario(seed).Network.Topology
	}
	scenario.Parameters, scenario.MisstatedSiteCount = scenario.Parameters.UpgradeFormat(protocol.DefaultMaxRoundTripMillis), int(seed%4*3)
	if seed%3 == 0 {
		scenario.HasMemberChanges, scenario.MeanChangeInterval = true, 3*time.Second
	}
	return scenario
}

func TestGroupedSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range selectScale[uint64](8, 400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := New(generateGroupedScenario(seed)).Run()
			require.NoError(t, err)
		})
	}
}
