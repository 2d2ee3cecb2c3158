package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// runUnderLyingCoordinator makes runs in which a liar is the first coordinator and no honest member
// may refuse a time request, until runCount of them had a carry request and one a carried receipt.
func runUnderLyingCoordinator(t *testing.T, memberCount, runCount int, behaviours ...string) {
	carriedCount := 0
	for seed := uint64(1); runCount > 0 || carriedCount == 0; seed++ {
		require.Less(t, seed, uint64(500), "too few runs leave a root out")
		scenario := NewHealthyScenario(seed, memberCount)
		scenario.LiarCount, scenario.Behaviours, scenario.AreStampsGuaranteed = protocol.ComputeFaultLimit(memberCount), behaviours, true
		s := New(scenario)
		observer := s.listMembers((*member).isHonest)[0]
		require.True(t, s.runUntil(time.Minute, func() bool { return observer.isVotingAt(0) }), "seed=%d", seed)
		if s.getCoordinator().isHonest() {
			continue
		}
		s.runFor(12 * time.Second)
		if s.violation != nil {
			t.Fatalf("seed=%d: %v", seed, s.violation)
		}
		// The liar may lose its term before it has left anything out.
		if s.counts["carry request"] > 0 {
			runCount--
		}
		// A member that audits for another also obtains its own path, so a run may have no carried receipt.
		carriedCount += s.counts["carried receipt"]
	}
}

func TestLyingCoordinatorCannotKeepStampsOut(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, behaviours := range []string{
		"omitted_stamps", "censored_stamps", "withheld_stamp_paths", "omitted_stamps,withheld_certificates",
		"censored_stamps,withheld_certificates", "censored_stamps,delayed_certificates", "withheld_stamp_paths,delayed_certificates",
		"withheld_stamp_paths,withheld_certificates",
	} {
		t.Run(behaviours, func(t *testing.T) {
			t.Parallel()
			for _, memberCount := range []int{4, 7, 31} {
				runUnderLyingCoordinator(t, memberCount, 40/memberCount, strings.Split(behaviours, ",")...)
			}
		})
	}
}

// The coordinator withholds every path, and target receives each certificate one period late.
func TestMemberWithLateCertificatesIsCarried(t *testing.T) {
	s := startWithLyingCoordinators(t, 7, 1, localArea)
	setBehaviours(t, s, "withheld_stamp_paths")
	target, skipCount := s.listMembers((*member).isHonest)[0], s.counts["skip quorum"]
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		switch message.Body.(type) {
		case *wire.CarryRequest:
			// No other member causes an audit, so every carried receipt is that of target.
			return from != target.id
		case *wire.Certificate, *wire.Chain:
			if to == target.id {
				s.schedule(s.getPeriod(), func() { target.processes[0].scheduleDelivery(from, message) })
			}
			return to == target.id
		default:
			return false
		}
	}})
	s.runFor(2 * time.Second)
	for range 3 {
		carriedCount := s.counts["carried receipt"]
		require.True(t, s.runUntil(s.scenario.Parameters.GetStampTimeout()+3*time.Second, func() bool { return s.counts["carried receipt"] > carriedCount }))
	}
	requireNoViolation(t, s)
	require.Equal(t, skipCount, s.counts["skip quorum"])
}

func TestFalseCarryRequestsFailNoRound(t *testing.T) {
	scenario := NewHealthyScenario(1, 31)
	scenario.LiarCount, scenario.Behaviours, scenario.AreStampsGuaranteed = 10, []string{"false_carry_requests"}, true
	s := New(scenario)
	s.runFor(4*time.Second + s.getPeriod()/2)
	skipCount := s.counts["skip quorum"]
	requireBatchInEverySlot(t, s, 12)
	require.Equal(t, skipCount, s.counts["skip quorum"])
}

// A member with a slow clock cuts its tree after the proposal until its lead has grown.
func TestSlowClockNeedsNoLastingCarrying(t *testing.T) {
	runWithAndWithoutLead(t, requireNoLastingCarrying)
}

func requireNoLastingCarrying(t *testing.T, leadMillis uint32) {
	scenario := NewHealthyScenario(1, 7)
	scenario.Network, scenario.AreStampsGuaranteed = Conditions{MinDelay: 30 * time.Millisecond}, true
	scenario.Parameters.RoundLeadMillis = leadMillis
	s := New(scenario)
	s.runFor(5 * time.Second)
	s.listMembers(func(m *member) bool { return m != s.getCoordinator() })[0].setClockOffset(-200 * time.Millisecond)
	earlyRootCount := countMessages(s, "StampRoot")
	s.runFor(20 * time.Second)
	carriedCount := s.counts["carried receipt"]
	require.NotZero(t, *earlyRootCount)
	s.runFor(30 * time.Second)
	requireNoViolation(t, s)
	require.Equal(t, carriedCount, s.counts["carried receipt"])
}

func TestFirstHeaderAfterStallCoversWaitingRequests(t *testing.T) {
	s := startHealthyCluster(t, 1, 31)
	removeStall := s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool { return getMessageKind(message) == "Proposal" }})
	s.runFor(6 * time.Second)
	removeStall()
	receiptCount, batchCount := s.counts["receipt"], s.oracle.getCommittedCount()
	require.True(t, s.runUntil(time.Minute, func() bool { return s.counts["receipt"] > receiptCount }))
	require.Equal(t, batchCount+1, s.oracle.getCommittedCount())
}

func TestFailedRoundsCauseNoCarrying(t *testing.T) {
	scenario := NewHealthyScenario(1, 31)
	scenario.Network, scenario.AreStampsGuaranteed = Conditions{MinDelay: time.Millisecond}, true
	s := New(scenario)
	s.runFor(5*time.Second + s.getPeriod()/2)
	requestCount, skipCount := s.counts["carry request"], s.counts["skip quorum"]
	// The first proposal of each batch is lost.
	firstRounds := make(map[uint64]uint64)
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		proposal, isProposal := message.Body.(*wire.Proposal)
		if isProposal && firstRounds[proposal.Header.Batch] == 0 {
			firstRounds[proposal.Header.Batch] = proposal.Statement.Round
		}
		return isProposal && firstRounds[proposal.Header.Batch] == proposal.Statement.Round
	}})
	s.runFor(10 * time.Second)
	requireNoViolation(t, s)
	require.Greater(t, s.counts["skip quorum"], skipCount+10)
	require.Equal(t, requestCount, s.counts["carry request"])
}
