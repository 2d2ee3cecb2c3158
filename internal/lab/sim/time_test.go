package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// Each kind of anchor reaches the coordinator before the slot, from enough
// members to move the median by 100 ms if it counted.
func TestInvalidAnchorsDoNotMoveTime(t *testing.T) {
	edits := map[string]func(anchor *protocol.Anchor, sender *protocol.MemberID){
		"other_round": func(anchor *protocol.Anchor, _ *protocol.MemberID) { anchor.Round-- },
		"other_batch": func(anchor *protocol.Anchor, _ *protocol.MemberID) { anchor.Batch++ },
		"relabelled":  func(anchor *protocol.Anchor, sender *protocol.MemberID) { *sender = (anchor.Member + 1) % 6 },
		"repeated":    func(anchor *protocol.Anchor, sender *protocol.MemberID) { anchor.Member, *sender = 0, 0 },
		"unsigned":    nil,
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			s := startHealthyCluster(t, 1, 6)
			coordinator := s.getCoordinator().processes[0]
			slotStart, batch := s.now+s.getPeriod()/2, coordinator.status.Batch+1
			for _, m := range s.listMembers(func(m *member) bool { return m != coordinator.member }) {
				sender, anchor := m.id, protocol.Anchor{
					Member: m.id, Round: coordinator.status.Round, Batch: batch, TimeUnixMillis: s.verifier.StartTimeUnixMillis + slotStart.Milliseconds() + 100,
				}
				// A member that sends an unsigned anchor is faulty.
				if m.isAtRisk = edit == nil; edit != nil {
					edit(&anchor, &sender)
					anchor.Signature = s.members[anchor.Member].keys.SignIdentity(anchor.BuildMessage(s.verifier.NetworkID, s.verifier.MemberSetHash))
				}
				coordinator.scheduleDelivery(sender, &wire.Message{Body: &wire.Anchor{Anchor: anchor}})
			}
			require.True(t, s.runUntil(5*time.Second, func() bool { return s.oracle.getCommittedCount() == batch }))
			header := s.oracle.chain[batch].header
			if edit == nil {
				// The coordinator has closed every link, so the anchors of a header of its own would be the unsigned ones.
				require.NotEqual(t, coordinator.id, header.Coordinator)
			}
			require.InDelta(t, max(slotStart, s.oracle.proposals[header.ComputeHash()].proposedAt), s.oracle.convertTime(header.TimeUnixMillis), float64(20*time.Millisecond))
		})
	}
}

// The oracle checks the bound on each certified time. The sizes cover each remainder of the quorum formula.
func TestSkewedAnchorsAndPausedMemberKeepTimeInBound(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, memberCount := range []int{4, 5, 6, 7, 8, 9, getClusterSize()} {
		for _, behaviour := range []string{"skewed_anchors", "near_bound_anchors", "replayed_anchors"} {
			s := startCluster(t, newLyingScenario(1, memberCount))
			setBehaviours(t, s, behaviour)
			s.runFor(s.getPeriod()/2 + time.Millisecond)
			s.listMembers((*member).isHonest)[0].processes[0].pausedUntil = s.now + 30*time.Second
			s.runFor(30 * time.Second)
			requireCurrentWithin(t, s, 5*time.Second)
		}
	}
}

func TestMemberVotesAgainAfterClockStepOfFourHours(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{4 * time.Hour, -4 * time.Hour} {
		s := startHealthyCluster(t, 1, 4)
		stepped := s.getCoordinator()
		stepped.setClockOffset(step)
		require.LessOrEqual(t, measureService(t, s, 20).missedSlotCount, 1)
		require.LessOrEqual(t, s.oracle.histories[stepped.id].highestRound, s.oracle.chain[s.oracle.getCommittedCount()].voteRound+1)

		stepped.setClockOffset(0)
		down := s.listMembers(func(m *member) bool { return m != stepped })[0]
		down.killProcesses(false)
		s.runFor(2 * s.getPeriod())
		require.Zero(t, measureService(t, s, 4, down).missCount)
	}
}

// The oracle checks the bound on each certified time.
func TestDelayBeyondTimeBoundCostsPaceUntilItDrops(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	conditions, batchCount := s.network.conditions, s.oracle.getCommittedCount()
	s.network.conditions.MinDelay = 200 * time.Millisecond
	reasons := make(map[consensus.Reason]bool)
	s.runUntil(10*time.Minute, func() bool {
		for _, m := range s.members {
			reasons[m.processes[0].status.Reason] = true
		}
		return false
	})
	require.Greater(t, s.oracle.getCommittedCount(), batchCount+uint64(10*time.Minute/(4*time.Second)))
	require.True(t, reasons[consensus.ReasonNetworkDelay])
	require.False(t, reasons[consensus.ReasonClockDisagreement])
	s.network.conditions = conditions
	requireCurrentWithin(t, s, 3*time.Second)
}

// A prepared header may have a commit certificate somewhere, so it cannot be replaced.
func TestHeaderPreparedBeforeStallKeepsItsTime(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 7)
	batch, isStalled := s.oracle.getCommittedCount()+1, false
	removeStall := s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		isStalled = isStalled || getMessageKind(message) == "commit vote"
		return isStalled
	}})
	stalledAt := s.now
	s.runFor(10 * time.Minute)
	removeStall()
	healedAt := s.now
	requireCurrentWithin(t, s, 3*time.Second)
	require.Less(t, s.oracle.convertTime(s.oracle.chain[batch].header.TimeUnixMillis), stalledAt+s.getPeriod())
	require.GreaterOrEqual(t, s.oracle.convertTime(s.oracle.chain[batch+1].header.TimeUnixMillis), healedAt)
}

// The rounds outnumber those after which the head, here the genesis header, is repeated.
func TestClockDisagreementFromGenesisEndsUnaided(t *testing.T) {
	t.Parallel()
	s := New(NewHealthyScenario(1, 4))
	for index, m := range s.members {
		m.setClockOffset(time.Duration(index) * 1500 * time.Millisecond)
	}
	s.runFor(5 * time.Minute)
	require.Zero(t, s.oracle.getCommittedCount())
	s.healCluster()
	requireCurrentWithin(t, s, 3*time.Second)
}

// The allowance of a late attempt covers this disagreement, so batches are rare. The oracle checks their times.
func TestClocksOneSecondApartKeepTheTimeBound(t *testing.T) {
	t.Parallel()
	s := New(NewHealthyScenario(1, 4))
	for index, m := range s.members {
		m.setClockOffset(time.Duration(index) * time.Second)
	}
	s.runFor(5 * time.Minute)
	requireNoViolation(t, s)
	require.Positive(t, s.oracle.getCommittedCount())
	s.healCluster()
	requireCurrentWithin(t, s, 3*time.Second)
}
