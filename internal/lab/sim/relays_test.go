package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// brokenRoute is a bare quorum in which the two ends have no route to each other. The liars vote, but relay nothing.
type brokenRoute struct {
	*Simulation
	ends, liars, relays []*member
	repairRoute         func()
}

// breakRouteInBareQuorum restarts the second end after the route has broken, if isEndRestarted.
func breakRouteInBareQuorum(t *testing.T, memberCount int, isEndRestarted bool) brokenRoute {
	s := startHealthyCluster(t, 1, memberCount)
	coordinator, liarCount := s.getCoordinator(), protocol.ComputeFaultLimit(memberCount)
	others := s.listMembers(func(m *member) bool { return m != coordinator })
	route := brokenRoute{s, others[:2], others[2 : 2+liarCount], append([]*member{coordinator}, others[2+liarCount:s.oracle.quorumSize-1]...), nil}
	route.repairRoute = s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return min(from, to) == route.ends[0].id && max(from, to) == route.ends[1].id
	}})
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		_, isRequest := message.Body.(*wire.ReservationRelay)
		_, isRenewal := message.Body.(*protocol.RoundReport)
		return (isRequest || isRenewal) && slices.Contains(route.liars, s.members[from])
	}})
	if isEndRestarted {
		route.ends[1].killProcesses(false)
		route.ends[1].ensureProcess()
		requireResumption(t, route.ends[1])
	}
	for _, m := range others[s.oracle.quorumSize-1:] {
		m.killProcesses(false)
	}
	return route
}

// breakRouteBesideSilentMembers keeps the links of the members outside the quorum. They send only renewals, and none to a member for which isSilentTo is true.
func breakRouteBesideSilentMembers(t *testing.T, memberCount int, isSilentTo func(brokenRoute, protocol.MemberID) bool) brokenRoute {
	s := startHealthyCluster(t, 1, memberCount)
	coordinator := s.getCoordinator()
	others := s.listMembers(func(m *member) bool { return m != coordinator })
	route := brokenRoute{Simulation: s, ends: others[:2], liars: others[s.oracle.quorumSize-1:]}
	s.addFilter(filter{isPartition: true, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return min(from, to) == route.ends[0].id && max(from, to) == route.ends[1].id
	}})
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		_, isRenewal := message.Body.(*wire.ReservationRenewal)
		return slices.Contains(route.liars, s.members[from]) && (!isRenewal || isSilentTo(route, to))
	}})
	return route
}

func (s brokenRoute) repeatAttack(interval time.Duration, sendRequests func()) {
	sendRequests()
	s.schedule(interval, func() { s.repeatAttack(interval, sendRequests) })
}

// forgeRequests has the liars claim to relay requests of the first end, each with a nonce of its own.
func (s brokenRoute) forgeRequests() {
	for _, liar := range s.liars {
		s.ends[1].processes[0].scheduleDelivery(liar.id, &wire.Message{Body: &wire.ReservationRelay{Requester: s.ends[0].id, LogNonce: uint64(liar.id+1) << 50}})
	}
}

// floodRelays has the liars ask each honest relay to pass their own requests on to both ends.
func (s brokenRoute) floodRelays() {
	for _, liar := range s.liars {
		request := &wire.ReservationRelay{Requester: liar.id, LogNonce: liar.processes[0].signer.GetLogNonce(), Targets: []protocol.MemberID{s.ends[0].id, s.ends[1].id}}
		for _, relay := range s.relays {
			relay.processes[0].scheduleDelivery(liar.id, &wire.Message{Body: request})
		}
	}
}

// countMissedSlots returns how many of slotCount slots get no batch, once the relays have had 10 s to start.
func (s brokenRoute) countMissedSlots(t *testing.T, slotCount uint64) uint64 {
	s.runFor(10 * time.Second)
	expectedCount := s.oracle.getCommittedCount() + slotCount
	s.runFor(time.Duration(slotCount) * s.getPeriod())
	requireNoViolation(t, s.Simulation)
	return expectedCount - s.oracle.getCommittedCount()
}

func TestLiarsDisplaceNoHonestRelay(t *testing.T) {
	for _, isEndRestarted := range []bool{false, true} {
		s := breakRouteInBareQuorum(t, 7, isEndRestarted)
		s.repeatAttack(20*time.Millisecond, s.forgeRequests)
		require.Zero(t, s.countMissedSlots(t, 40), "isEndRestarted=%t\n%s", isEndRestarted, s.describeMembers())
	}
}

func TestFloodOfFewLiarsBlocksNoRelay(t *testing.T) {
	s := breakRouteInBareQuorum(t, 7, false)
	s.repeatAttack(10*time.Millisecond, s.floodRelays)
	require.Zero(t, s.countMissedSlots(t, 40), s.describeMembers())
}

// The liars send their requests just before those of the first end.
func TestRequestsOfManyLiarsBlockNoRelay(t *testing.T) {
	t.Parallel()
	s, floodedAt := breakRouteInBareQuorum(t, 61, false), time.Duration(0)
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		if _, isRequest := message.Body.(*wire.ReservationRelay); isRequest && from == s.ends[0].id && s.now > floodedAt {
			floodedAt = s.now
			s.floodRelays()
		}
		return false
	}})
	require.Zero(t, s.countMissedSlots(t, 10))
}

// forgeRenewals has each liar send relay an invalid renewal for requester.
func (s brokenRoute) forgeRenewals(relay, requester *member) {
	for _, liar := range s.liars {
		renewal := &protocol.RoundReport{MemberSetHash: s.verifier.MemberSetHash, Member: liar.id, Requester: requester.id, LogNonce: 1 << 40}
		relay.processes[0].scheduleDelivery(liar.id, &wire.Message{Body: renewal})
	}
}

// Expected failure: the honest relays pass the liars' renewals on unverified, which uses up their budgets at the first end.
func TestKnownIssueManyLiarsFloodRelays(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	countMissedSlots := func(isFlooded bool) uint64 {
		s := breakRouteInBareQuorum(t, 31, false)
		for _, relay := range s.relays {
			if isFlooded {
				s.repeatAttack(7*time.Millisecond, func() { s.forgeRenewals(relay, s.ends[0]) })
			}
		}
		return s.countMissedSlots(t, 20)
	}
	require.Zero(t, countMissedSlots(false), "control: no flood")
	knownissue.RequireReproduced(t, countMissedSlots(true) > 0)
}

// Expected failure: a recovery needs q-1 direct replies, and only reservations are relayed.
func TestKnownIssueRestartStallsBareQuorumWithBrokenRoute(t *testing.T) {
	s := breakRouteInBareQuorum(t, 7, false)
	require.Zero(t, s.countMissedSlots(t, 10), "control: no restart")
	s.ends[0].killProcesses(false)
	s.ends[0].ensureProcess()
	knownissue.RequireReproduced(t, s.countMissedSlots(t, 40) == 40)
	s.repairRoute()
	requireResumption(t, s.ends...)
}

// The members outside the quorum keep their links, and send nothing. The ends lack their reservations too, and so name them to the relays.
func TestSilentMembersStarveNoRelay(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := breakRouteBesideSilentMembers(t, 61, func(brokenRoute, protocol.MemberID) bool { return true })
	require.Zero(t, s.countMissedSlots(t, 60), s.describeMembers())
}

// The liars reserve rounds for the relays, which then cannot tell them from the other end.
func TestSelectiveLiarsStarveNoRelay(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := breakRouteBesideSilentMembers(t, 61, func(route brokenRoute, to protocol.MemberID) bool {
		return to == route.ends[0].id || to == route.ends[1].id
	})
	require.Zero(t, s.countMissedSlots(t, 80), s.describeMembers())
}

// breakRouteBetweenSites keeps runningCount members up. Two groups of groupSize have no route to each other, and the rest, with the coordinator, reach both.
func breakRouteBetweenSites(t *testing.T, memberCount, runningCount, groupSize int, areLinksClosed bool) brokenRoute {
	return splitIntoSites(startHealthyCluster(t, 1, memberCount), runningCount, groupSize, areLinksClosed)
}

func splitIntoSites(s *Simulation, runningCount, groupSize int, areLinksClosed bool) brokenRoute {
	coordinator, groups := s.getCoordinator(), make([]int, len(s.members))
	others := s.listMembers(func(m *member) bool { return m != coordinator })
	for _, m := range others[runningCount-1:] {
		m.killProcesses(false)
	}
	for index, m := range others[:2*groupSize] {
		groups[m.id] = 1 + index/groupSize
	}
	repairRoute := s.addFilter(filter{isPartition: areLinksClosed, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
		return groups[from]*groups[to] == 2
	}})
	return brokenRoute{Simulation: s, repairRoute: repairRoute}
}

func TestRelaysBridgeBrokenRouteBetweenSites(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, layout := range []struct{ memberCount, runningCount, groupSize int }{{16, 11, 5}, {31, 21, 9}, {31, 31, 14}, {61, 41, 18}} {
		s := breakRouteBetweenSites(t, layout.memberCount, layout.runningCount, layout.groupSize, layout.runningCount < layout.memberCount)
		require.Zero(t, s.countMissedSlots(t, 20), "%+v\n%s", layout, s.describeMembers())
	}
}

// Each liar stays within its budget at the relay, which would exceed the flood limit of the requester if it passed everything on.
func TestRelayPassesOnNoFloodOfRenewals(t *testing.T) {
	t.Parallel()
	s := brokenRoute{Simulation: startHealthyCluster(t, 1, 61)}
	relay, requester := s.members[0], s.members[1]
	s.liars = s.members[41:]
	s.repeatAttack(60*time.Millisecond, func() { s.forgeRenewals(relay, requester) })
	forwardedCount := 0
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if _, isRenewal := message.Body.(*protocol.RoundReport); isRenewal && from == relay.id && to == requester.id {
			forwardedCount++
		}
		return false
	}})
	s.runFor(10 * time.Second)
	requireNoViolation(t, s.Simulation)
	require.Positive(t, forwardedCount)
	require.Less(t, forwardedCount, 10*16384/61, "expected under the flood limit")
}

// Expected failure: each member needs all 39 reservations of the other site, through three relays. TestRelaysBridgeBrokenRouteBetweenSites is the control.
func TestKnownIssueBrokenRouteBetweenLargeSitesStallsBareQuorum(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	knownissue.RequireReproduced(t, breakRouteBetweenSites(t, 121, 81, 39, false).countMissedSlots(t, 10) > 0)
}

// Expected failure: only three of the coordinators that an epoch can begin with reach a quorum.
func TestKnownIssueEpochChangeStallsBareQuorumBetweenSites(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	measureGap := func(epochLength uint32) time.Duration {
		scenario := NewHealthyScenario(1, 31)
		scenario.Parameters.EpochLength = epochLength
		return measureLongestGap(t, splitIntoSites(startCluster(t, scenario), 21, 9, true).Simulation, time.Minute)
	}
	require.Less(t, measureGap(1024), time.Second, "control: the epoch does not end")
	knownissue.RequireReproduced(t, measureGap(32) > 10*time.Second)
}

// Expected failure: a member whose links to a quorum close starts a recovery, which needs direct replies. The control drops the same packets and keeps the links.
func TestKnownIssueMemberWithFewLinksStallsBareQuorum(t *testing.T) {
	countMissedSlots := func(areLinksClosed bool) uint64 {
		s := startHealthyCluster(t, 1, 7)
		coordinator := s.getCoordinator()
		others := s.listMembers(func(m *member) bool { return m != coordinator })
		for _, m := range others[s.oracle.quorumSize-1:] {
			m.killProcesses(false)
		}
		s.addFilter(filter{isPartition: areLinksClosed, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
			return (from == others[0].id || to == others[0].id) && from != coordinator.id && to != coordinator.id
		}})
		return brokenRoute{Simulation: s}.countMissedSlots(t, 20)
	}
	require.Zero(t, countMissedSlots(false), "control: the links stay open")
	knownissue.RequireReproduced(t, countMissedSlots(true) == 20)
}
