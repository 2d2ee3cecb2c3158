package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// withholdReservations drops every reservation for target from the members that satisfy isWithholding. Their recovery replies arrive only if isReplying.
func withholdReservations(target *member, isWithholding func(*member) bool, isReplying bool) (removeFilter func()) {
	s := target.simulation
	return s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		if !isWithholding(s.members[from]) {
			return false
		}
		switch body := message.Body.(type) {
		case *wire.RecoveryReply:
			if to == target.id {
				body.Reservation.LastRound = 0
			}
			return to == target.id && !isReplying
		case *wire.ReservationRenewal:
			return to == target.id
		case *protocol.RoundReport:
			return body.Requester == target.id
		}
		return false
	}})
}

// startWithSupersededBallot returns one of six members, back on its first machine. Two honest peers hold the ballot of its abandoned move, and the liar reserves no round for it.
func startWithSupersededBallot(t *testing.T, isLiarReplying bool) *member {
	s := startCluster(t, newLyingScenario(1, 6))
	honest := s.listMembers((*member).isHonest)
	removeFilter := s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		request, isRequest := message.Body.(*wire.RecoveryRequest)
		return isRequest && request.IsFencing && to != honest[1].id && to != honest[2].id
	}})
	moveBack := honest[0].moveToNewMachine()
	s.runFor(3 * time.Second)
	removeFilter()
	withholdReservations(honest[0], func(m *member) bool { return m.isLiar }, isLiarReplying)
	moveBack()
	return honest[0]
}

func TestKnownIssueLiarKeepsSupersededMemberFromVoting(t *testing.T) {
	t.Parallel()
	isPreparing := func(target *member) bool {
		s := target.simulation
		hasPrepared := s.runUntil(4*restart.SilenceLimit, func() bool { return len(target.processes) == 1 && target.processes[0].observed.hasPrepared })
		requireNoViolation(t, s)
		return hasPrepared
	}
	require.True(t, isPreparing(startWithSupersededBallot(t, false)), "control: the liar does not reply")
	target := startWithSupersededBallot(t, true)
	knownissue.RequireReproduced(t, !isPreparing(target))
	rebootMember(target)
	require.True(t, isPreparing(target), "remedy: a start without a marker")
}

// The member is past its horizon and reports no_quorum, but may sign no ticket.
func TestOracleExcusesOnlyTicketsOfResumingMember(t *testing.T) {
	t.Parallel()
	t.Run("member has not resumed", func(t *testing.T) {
		s := startWithSupersededBallot(t, true).simulation
		judgedCount := s.counts["undisturbed election"]
		s.runFor(time.Minute)
		requireNoViolation(t, s)
		require.Positive(t, s.counts["ticket of resuming member"])
		require.Greater(t, s.counts["undisturbed election"], judgedCount+30)
	})
	t.Run("other tickets are lost meanwhile", func(t *testing.T) {
		s := startWithSupersededBallot(t, true).simulation
		s.runFor(3 * time.Second)
		unheard := s.listMembers((*member).isHonest)[1].id
		s.addFilter(filter{isDropped: func(from, _ protocol.MemberID, message *wire.Message) bool {
			return from == unheard && (getMessageKind(message) == "Ticket" || getMessageKind(message) == "Anchor")
		}})
		requireLowestTicketViolation(t, s, time.Minute)
	})
	t.Run("voting member loses its reservations", func(t *testing.T) {
		s := startHealthyCluster(t, 1, 4)
		withholdReservations(s.members[0], (*member).isHonest, true)
		// After the silence limit it recovers, and then counts as resuming.
		requireLowestTicketViolation(t, s, restart.SilenceLimit)
	})
}

// requireLowestTicketViolation hides all faults from the oracle, and requires its report within timeout.
func requireLowestTicketViolation(t *testing.T, s *Simulation, timeout time.Duration) {
	t.Helper()
	s.network.onSend = func(*process, *wire.Message, int, int) { s.disturbedUntil = 0 }
	s.runFor(timeout)
	require.NotNil(t, s.violation)
	require.Equal(t, PropertyLowestTicket, s.violation.Property, "%v", s.violation)
}

// With 27 members, liars and loss, a rebooted member takes the ballot of its previous boot, and has no reservations for 14 s.
func TestSeedWithUnreservedTicketHolderPasses(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	_, err := New(selection{}.generateScenario(806186)).Run()
	require.NoError(t, err)
}
