package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// countMessages counts the later messages of one kind, once for each receiver, until the network heals.
func countMessages(s *Simulation, kind string) *int {
	count := new(int)
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		if getMessageKind(message) == kind {
			*count++
		}
		return false
	}})
	return count
}

// delayMessages adds to each message the delay of its kind.
func delayMessages(s *Simulation, delays map[string]time.Duration) {
	s.network.getExtraDelay = func(_ protocol.MemberID, message *wire.Message) time.Duration {
		return delays[getMessageKind(message)]
	}
}

// dropMessages drops all messages of one kind until remove is called.
func dropMessages(s *Simulation, kinds ...string) (remove func()) {
	return s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		return slices.Contains(kinds, getMessageKind(message))
	}})
}

// The prepare certificate takes 330 ms, just under the skip timeout.
func TestClusterTooSlowForItsTimeoutsSettles(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	delayMessages(s, map[string]time.Duration{"prepare vote": 330 * time.Millisecond})
	s.runFor(400 * s.getPeriod())
	skipVoteCount := countMessages(s, "skip vote")
	require.Zero(t, measureService(t, s, 300).missCount)
	require.Zero(t, *skipVoteCount)
}

// Liars are the first coordinators after the genesis, so they supply the first measurements.
// Each is as slow as it can be without losing its role, and then hands it to the next.
func TestLyingCoordinatorsLeaveNoStretchedTimeouts(t *testing.T) {
	t.Parallel()
	scenario := newLyingScenario(1, getClusterSize())
	scenario.LyingCoordinatorCount = new(6)
	s := New(scenario)
	s.network.getExtraDelay = func(from protocol.MemberID, message *wire.Message) time.Duration {
		if _, isCertificate := message.Body.(*wire.Certificate); isCertificate && s.members[from].isLiar {
			return 175 * time.Millisecond
		}
		return 0
	}
	s.runFor(4*time.Second + s.getPeriod()*9/10)
	require.True(t, s.getCoordinator().isLiar)
	for s.getCoordinator().isLiar {
		require.Zero(t, measureService(t, s, 4).missCount)
		if coordinator := s.getCoordinator(); coordinator.isLiar { // Its term may have ended.
			coordinator.killProcesses(false)
		}
		s.runFor(s.getPeriod())
	}
	require.NotEmpty(t, s.listMembers(func(m *member) bool { return m.isLiar && len(m.processes) == 0 }), "no liar passed the role on")
	s.runFor(32 * s.getPeriod())
	s.network.getExtraDelay = nil
	paused := s.getCoordinator()
	paused.processes[0].pausedUntil = s.now + time.Minute
	stopped := s.listMembers(func(m *member) bool { return m == paused || m.isLiar })
	summary := measureService(t, s, 3, stopped...)
	require.Less(t, summary.maxWait, 200*time.Millisecond, "%+v", summary)
}

func TestFailedRoundCausesNoPushInItsRetry(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, getClusterSize())
	paused, batchCount := s.getCoordinator(), s.oracle.getCommittedCount()
	paused.processes[0].pausedUntil = s.now + time.Minute
	requestCount := countMessages(s, "SyncRequest")
	proposalCount := countMessages(s, "Proposal")
	require.True(t, s.runUntil(2*s.getPeriod(), func() bool { return *proposalCount > 0 }))
	require.Positive(t, *requestCount)
	// Requests are still in flight, and may be answered with the failed round's skip certificate.
	chainCount := new(int)
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		if chain, isChain := message.Body.(*wire.Chain); isChain && (len(chain.Commits) > 0 || len(chain.Certificates) != 1 || chain.Certificates[0].Type != protocol.TypeSkip) {
			*chainCount++
		}
		return false
	}})
	s.runFor(2 * s.getPeriod())
	require.Equal(t, batchCount+3, s.oracle.getCommittedCount())
	require.Zero(t, *chainCount)
}

// Only the next coordinator receives skip votes, and its certificate takes longer than half the time bound.
// So the median of the anchors is that much later than its own.
func TestCoordinatorThatEnteredRetryEarlyProposesAtOnce(t *testing.T) {
	t.Parallel()
	scenario := NewHealthyScenario(1, 7)
	scenario.Parameters.MaxTimeErrorMillis = 40
	s := startCluster(t, scenario)
	paused := s.getCoordinator()
	successor := s.getSuccessor(paused)
	paused.processes[0].pausedUntil = s.now + time.Minute
	delayMessages(s, map[string]time.Duration{"skip certificate": 25 * time.Millisecond})
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool { return isEarlyAnchor(message) }})
	var lastAnchorAt, proposedAt time.Duration
	s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		kind := getMessageKind(message)
		switch kind {
		case "Anchor":
			lastAnchorAt = s.now
		case "Proposal":
			proposedAt = s.now
		}
		return kind == "skip vote" && to != successor.id || kind == "Chain"
	}})
	require.True(t, s.runUntil(2*s.getPeriod(), func() bool { return proposedAt != 0 }))
	require.Same(t, successor, s.members[successor.processes[0].status.Coordinator])
	require.Less(t, proposedAt-lastAnchorAt, 5*time.Millisecond)
}

func TestLowestTicketIsAnnouncedAgainAfterThreeTimeouts(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	dropMessages(s, "Proposal")
	skipCount := s.counts["skip quorum"]
	waitForSkips := func(count int) {
		require.True(t, s.runUntil(time.Minute, func() bool { return s.counts["skip quorum"] == skipCount+count }))
	}
	waitForSkips(1)
	stalledBatch, ticketCount := s.oracle.getCommittedCount()+1, 0
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		if ticket, isTicket := message.Body.(*wire.Ticket); isTicket && ticket.Batch == stalledBatch {
			ticketCount++
		}
		return false
	}})
	waitForSkips(2)
	require.Zero(t, ticketCount)
	require.True(t, s.runUntil(time.Minute, func() bool { return ticketCount > 0 || s.counts["skip quorum"] == skipCount+5 }))
	require.Equal(t, len(s.members)-1, ticketCount)
}

func TestRequestsOfOneMemberLeaveTheOthersTheirShare(t *testing.T) {
	t.Parallel()
	const memberCount, expectedShare = 32, 16
	s := startHealthyCluster(t, 1, memberCount)
	// No member has sent a request in the last period.
	s.runFor(4 * s.getPeriod())
	target, flooder, other := s.members[0].processes[0], s.members[1].id, s.members[2].id
	replyCounts := make(map[protocol.MemberID]int)
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if from == target.id && getMessageKind(message) == "RecoveryReply" {
			replyCounts[to]++
		}
		return false
	}})
	sendRequests := func(from protocol.MemberID, count int) {
		for range count {
			target.scheduleDelivery(from, &wire.Message{Body: new(wire.RecoveryRequest)})
		}
		s.runFor(5 * time.Millisecond)
	}
	sendRequests(flooder, 1000)
	sendRequests(other, expectedShare)
	require.InDelta(t, expectedShare, replyCounts[flooder], 1)
	require.Equal(t, expectedShare, replyCounts[other])

	s.runFor(s.getPeriod())
	clear(replyCounts)
	sendRequests(flooder, 1000)
	require.InDelta(t, expectedShare, replyCounts[flooder], 1)
}

// The commit certificate is so late that some members prepare a repeat, which uses up their vote in the next round.
func TestRepeatThatComesToNothingCostsNoTimeout(t *testing.T) {
	t.Parallel()
	requireNoTimeoutAfterUnusedRepeat(t, isPipelinedByDefault)
}

func TestUnusedPipelinedRepeatCostsNoTimeout(t *testing.T) {
	t.Parallel()
	requireNoTimeoutAfterUnusedRepeat(t, true)
}

func requireNoTimeoutAfterUnusedRepeat(t *testing.T, isPipelined bool) {
	const memberCount = 31
	for _, repeaterCount := range []int{memberCount / 2, memberCount} {
		scenario := NewHealthyScenario(1, memberCount)
		scenario.IsPipelined = isPipelined
		s := startCluster(t, scenario)
		s.runFor(20*s.getPeriod() - s.getPhase() - s.getPeriod()/10)
		slow, repeatVoteCount := s.getCoordinator(), 0
		standby := s.getSuccessor(slow)
		if isPipelined {
			// The round of the child is skipped first, so the repeat is in the batch's third attempt.
			standby = s.getSuccessor(standby)
		}
		delayMessages(s, map[string]time.Duration{"commit certificate": 260 * time.Millisecond})
		removeFilter := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
			kind := getMessageKind(message)
			if kind == "prepare vote" && to == standby.id {
				repeatVoteCount++
				return true
			}
			return kind == "Chain" && from == slow.id || kind == "Proposal" && from == standby.id && int(to) >= repeaterCount
		}})
		s.runFor(s.getLead() + s.getPeriod()*7/10)
		require.Greater(t, repeatVoteCount, memberCount-s.verifier.QuorumSize)
		removeFilter()
		delayMessages(s, nil)
		require.Less(t, measureService(t, s, 2).maxWait, 50*time.Millisecond, "repeaterCount=%d", repeaterCount)
	}
}

func TestPushesEndAfterTheCoordinatorServesEveryoneAgain(t *testing.T) {
	t.Parallel()
	const subscriptionPeriodCount, slotCount = 64, 10
	s := startHealthyCluster(t, 1, 31)
	coordinator := s.getCoordinator()
	successor, pushCount := s.getSuccessor(coordinator), 0
	s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
		if from != coordinator.id && getMessageKind(message) == "commit certificate" {
			pushCount++
		}
		return false
	}})
	removeFilter := s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		return from == coordinator.id && to%2 == 0 && to != successor.id && getMessageKind(message) == "commit certificate"
	}})
	s.runFor(4 * s.getPeriod())
	require.Positive(t, pushCount)
	removeFilter()
	s.runFor((subscriptionPeriodCount + 1) * s.getPeriod())
	pushCount = 0
	requireBatchInEverySlot(t, s, slotCount)
	require.Same(t, coordinator, s.getCoordinator())
	require.Zero(t, pushCount)
}

func TestSilentSuccessorCostsNoSlotAcrossRegions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := NewHealthyScenario(1, 31)
	scenario.Network = Conditions{MinDelay: 28 * time.Millisecond, Jitter: 10 * time.Millisecond}
	s := startCluster(t, scenario)
	s.runFor(60*s.getPeriod() - s.getPhase() + s.getPeriod()*6/10)
	killed := s.getCoordinator()
	paused := s.getSuccessor(killed)
	killed.killProcesses(false)
	paused.processes[0].pausedUntil = s.now + time.Minute
	require.Less(t, measureService(t, s, 3, killed, paused).maxWait, 450*time.Millisecond)
}

// delayByRegion puts member i in region i mod 3, and adds the one-way delay between two regions to each message.
func delayByRegion(s *Simulation, delays [3][3]time.Duration) {
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		for _, receiver := range s.members[to].processes {
			s.schedule(delays[from%3][to%3], func() { receiver.scheduleDelivery(from, message) })
		}
		return true
	}})
}

// A coordinator in the farthest region is slow for one region only, so its members alone would end the term.
func TestCoordinatorsInUnequalRegionsMissNoSlot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const near, middle, far, local = 35 * time.Millisecond, 55 * time.Millisecond, 70 * time.Millisecond, 5 * time.Millisecond
	for _, epochLength := range []uint32{8, 64} {
		scenario := NewHealthyScenario(1, 30)
		scenario.Parameters.EpochLength, scenario.Network = epochLength, Conditions{MinDelay: 6 * time.Millisecond, Jitter: 10 * time.Millisecond}
		s := New(scenario)
		delayByRegion(s, [3][3]time.Duration{{local, near, middle}, {near, local, far}, {middle, far, local}})
		s.runFor(10 * time.Second)
		summary := measureService(t, s, 300)
		t.Logf("epochLength=%d %+v", epochLength, summary)
		require.Zero(t, summary.missCount, "epochLength=%d", epochLength)
	}
}
