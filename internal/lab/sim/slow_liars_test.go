package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// The liars vote first while everyone is asked. Otherwise they spread their votes over the second
// hedge delay, and two withhold their commit votes, which a reserve that has skipped cannot replace.
func TestSpreadVotesCannotPostponeTheHedgeUntilReservesSkip(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const memberCount = 61
	liarCount := protocol.MemberID(protocol.ComputeFaultLimit(memberCount))
	for index := range 12 {
		linkDelay := time.Duration([]int{7, 12, 13}[index%3]) * time.Millisecond
		scenario := NewHealthyScenario(uint64(1+index/3), memberCount)
		scenario.Network = Conditions{MinDelay: linkDelay, Jitter: time.Millisecond}
		s, hedgeDelay := New(scenario), 4*linkDelay+3*time.Millisecond
		var coordinator *member
		receiverCounts := make(map[uint64]int)
		isLate := func(from protocol.MemberID, vote *wire.Vote) bool {
			return coordinator != nil && from < liarCount && from != coordinator.id && receiverCounts[vote.Statement.Round] < memberCount-1
		}
		s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
			if proposal, isProposal := message.Body.(*wire.Proposal); isProposal {
				receiverCounts[proposal.Statement.Round]++
			}
			vote, isVote := message.Body.(*wire.Vote)
			return isVote && vote.Statement.Type == protocol.TypeCommit && from >= liarCount-2 && isLate(from, vote)
		}})
		s.network.getExtraDelay = func(from protocol.MemberID, message *wire.Message) time.Duration {
			switch vote, isVote := message.Body.(*wire.Vote); {
			case !isVote || from >= liarCount || vote.Statement.Type == protocol.TypeSkip:
				return 0
			case isLate(from, vote):
				return hedgeDelay*85/100 + hedgeDelay*90/100*time.Duration(from)/time.Duration(liarCount-1) - 2*linkDelay
			default:
				return -linkDelay
			}
		}
		s.runFor(40*s.getPeriod() + s.getPeriod()*9/10)
		coordinator = s.getCoordinator()
		require.Zero(t, measureService(t, s, 20).missCount, "linkDelay=%s", linkDelay)
		require.Equal(t, coordinator.id, s.getCoordinator().id, "linkDelay=%s", linkDelay)
	}
}

// The coordinator delivers to its targets either the commit certificate after they have fetched it, or only the prepare certificate.
func TestWithholdingCoordinatorCannotSuppressSubscriptions(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, hasLateCopy := range []bool{true, false} {
		s := startHealthyCluster(t, 1, 30)
		s.runFor(20*s.getPeriod() + s.getPeriod()*9/10 - s.getPhase())
		coordinator := s.getCoordinator()
		standby := s.getSuccessor(coordinator)
		isTarget := func(m *member) bool { return m.id < 10 && m != coordinator && m != standby }
		s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
			kind := getMessageKind(message)
			if from != coordinator.id || !isTarget(s.members[to]) {
				return false
			}
			if kind == "commit certificate" && hasLateCopy {
				s.schedule(s.getPeriod()*8/10, func() { s.members[to].processes[0].scheduleDelivery(from, message) })
			}
			return kind == "commit certificate" || kind == "Chain" || hasLateCopy && (kind == "Proposal" || kind == "prepare certificate")
		}})
		s.runFor(20 * s.getPeriod())
		summary := measureService(t, s, 40, s.listMembers(func(m *member) bool { return !isTarget(m) })...)
		require.Equal(t, coordinator.id, s.getCoordinator().id)
		require.Less(t, summary.medianWait, 50*time.Millisecond, "hasLateCopy=%t", hasLateCopy)
	}
}
