package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// twoSites is a cluster whose member 0 runs on a first and a second machine. Each faulty member runs a process on either side.
type twoSites struct {
	*Simulation
	first, second *process
	// movable holds the honest members that make the first side a quorum. The other honest members stay on the second side.
	movable []*member
}

// startSecondMachine leaves the first machine with only the faulty members, and starts the second without a marker.
func startSecondMachine(t *testing.T, memberCount, faultyCount int, prepareSplit func(*Simulation)) twoSites {
	s := startHealthyCluster(t, 1, memberCount)
	prepareSplit(s)
	for _, m := range s.members {
		m.processes[0].side = 2
	}
	for _, m := range s.members[memberCount-faultyCount:] {
		twin := m.disk.cloneContent()
		twin.marker, m.isAtRisk = m.disk.marker, true
		m.processes[0].side = 1
		m.startProcessOnSide(twin, 2)
	}
	target := s.members[0]
	first := target.processes[0]
	first.side, target.isAtRisk, target.isDuplicated = 1, true, true
	second := target.startProcessOnSide(target.disk.cloneContent(), 2)
	s.refreshAllLinks(0)
	return twoSites{s, first, second, s.members[1 : 1+faultyCount]}
}

func (s twoSites) moveToFirstSide() {
	for _, m := range s.movable {
		m.processes[0].side = 1
	}
	s.refreshAllLinks(0)
}

// The faulty members keep answering the first machine, so it never notices a silence. Then each side has a quorum.
func TestFirstMachineStopsBehindPartition(t *testing.T) {
	for _, memberCount := range []int{4, 7, 10} {
		for _, isPeerRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("memberCount=%d,isPeerRestarted=%t", memberCount, isPeerRestarted), func(t *testing.T) {
				s := startSecondMachine(t, memberCount, protocol.ComputeFaultLimit(memberCount), func(*Simulation) {})
				require.True(t, s.runUntil(20*time.Second, func() bool { return s.second.status.State == consensus.StateVoting }), s.describeMembers())
				s.runFor(2 * restart.SilenceLimit)
				require.Equal(t, restart.LogConfirmed, s.first.engine.GetLogState())
				for _, m := range s.movable {
					if isPeerRestarted {
						m.killProcesses(false)
						m.startProcessOnSide(m.disk, 1)
					}
				}
				s.moveToFirstSide()
				batch := s.oracle.getCommittedCount()
				s.runFor(3 * restart.SilenceLimit)
				requireNoViolation(t, s.Simulation)
				require.Greater(t, s.second.status.Batch, batch+progressBatchCount, s.describeMembers())
				require.LessOrEqual(t, s.first.status.Batch, batch+1)
			})
		}
	}
}

// The first machine can still sign in the rounds that its peers have reserved for it, as soon as some member relays their certificates.
func TestSecondMachineWaitsForRoundsOfFirst(t *testing.T) {
	var renewedRounds [31]uint64
	s := startSecondMachine(t, len(renewedRounds), 0, func(s *Simulation) {
		s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
			if renewal, isRenewal := message.Body.(*wire.ReservationRenewal); isRenewal && to == 0 && len(s.members[0].processes) == 1 {
				renewedRounds[from] = renewal.Reservation.LastRound
			}
			return false
		}})
		s.runFor(5 * time.Second)
	})
	s.network.onSend = func(sender *process, message *wire.Message, _, _ int) {
		vote, isVote := message.Body.(*wire.Vote)
		if lastRound := slices.Max(renewedRounds[:]); isVote && sender == s.second && vote.Statement.Type != protocol.TypeAbstain &&
			vote.Statement.Round <= lastRound && !slices.Contains(sender.observed.restored, vote.Statement) {
			s.reportViolation(PropertyHorizon, "the second machine signed a %s, expected a round above lastRound=%d", vote.Statement, lastRound)
		}
	}
	s.runFor(6 * time.Second)
	requireNoViolation(t, s.Simulation)
	require.Equal(t, consensus.StateVoting, s.second.status.State)
}

// The second machine's fencing request reaches only member 3, which the first machine needs much later.
func TestFirstMachineOvertakesBallotOfAbandonedMove(t *testing.T) {
	s := startHealthyCluster(t, 1, 4)
	removeFilter := s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		request, isRequest := message.Body.(*wire.RecoveryRequest)
		return isRequest && request.IsFencing && to != 3
	}})
	moveBack := s.members[0].moveToNewMachine()
	s.runFor(3 * time.Second)
	require.Positive(t, s.members[3].processes[0].signer.GetNonceRecords().GetBallots(0).Value)
	moveBack()
	removeFilter()
	s.runFor(10 * time.Second)
	s.members[1].killProcesses(false)
	s.runFor(2 * restart.SilenceLimit)
	requireResumption(t, s.members[0], s.members[2], s.members[3])
	s.members[0].killProcesses(false)
	s.members[0].ensureProcess()
	requireResumption(t, s.members[0])
}

// Member 0 has a ballot from a reboot, and loses its disk, so its first fencing request is from round 1.
func TestRecoveredMemberTakesBallotOfCurrentRound(t *testing.T) {
	s := startHealthyCluster(t, 1, 4)
	target := s.members[0]
	s.runFor(10 * time.Second)
	target.killProcesses(true)
	target.ensureProcess()
	requireResumption(t, target)
	s.members[1].loseNonceRecords()
	s.members[1].ensureProcess()
	s.runFor(5 * time.Second)
	s.members[3].killProcesses(false)
	target.killProcesses(true)
	target.disk, target.isAtRisk = newEmptyDisk(), true
	target.ensureProcess()
	target.acceptRisk()
	requireNewBatches(t, s, 2, 5*time.Second)
}

// Every running member is needed, and two of them have no route to each other. Their links close, or stay open.
func TestBareQuorumWithBrokenRouteRelaysReservations(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, memberCount := range []int{7, 31} {
		for _, areLinksClosed := range []bool{false, true} {
			s := startHealthyCluster(t, 1, memberCount)
			coordinator := s.getCoordinator()
			others := s.listMembers(func(m *member) bool { return m != coordinator })
			for _, m := range others[s.oracle.quorumSize-1:] {
				m.killProcesses(false)
			}
			s.addFilter(filter{isPartition: areLinksClosed, isDropped: func(from, to protocol.MemberID, _ *wire.Message) bool {
				return min(from, to) == others[0].id && max(from, to) == others[1].id
			}})
			s.runFor(10 * time.Second)
			batch := s.oracle.getCommittedCount()
			s.runFor(80 * s.getPeriod())
			requireNoViolation(t, s)
			require.Equal(t, batch+80, s.oracle.getCommittedCount(), "memberCount=%d areLinksClosed=%t\n%s", memberCount, areLinksClosed, s.describeMembers())
		}
	}
}

// isStalledAfterReplacement delays or drops the renewals of the outgoing set for member 1, from some rounds before a replacement. It is then needed for the quorum.
func isStalledAfterReplacement(t *testing.T, isDropped bool) bool {
	s := startChangingCluster(t, 1, 0)
	target := s.members[1]
	s.members[2].submitRequests(s.approveLastingReplacement(0))
	var held []func()
	s.addFilter(filter{isDropped: func(from, to protocol.MemberID, message *wire.Message) bool {
		kind, epochLength := getMessageKind(message), uint64(s.scenario.Parameters.EpochLength)
		isNamed := s.getHead().NextMemberSetHash != protocol.Hash{} && s.getHead().NextMemberSetHash != s.verifier.MemberSetHash
		if to != target.id || message.Progress.SetNumber > 0 || !isNamed || message.Progress.Batch%epochLength < epochLength/2 {
			return false
		}
		if kind == "ReservationRenewal" {
			held = append(held, func() { target.processes[0].scheduleDelivery(from, message) })
		}
		return kind == "ReservationRenewal" || kind == "RecoveryReply" || kind == "RoundReport"
	}})
	require.True(t, s.runUntil(time.Minute, func() bool { return target.processes[0].status.SetNumber == 1 }))
	for _, m := range s.members[2:5] {
		m.killProcesses(false)
	}
	s.runFor(time.Second)
	require.Equal(t, consensus.ReasonVoteLogUnconfirmed, target.processes[0].status.Reason)
	for _, deliver := range held {
		if !isDropped {
			deliver()
		}
	}
	require.NotEmpty(t, held)
	return isStalledUntilRecover(t, target)
}

func TestRenewalsThatFollowHandoverConfirmLog(t *testing.T) {
	require.False(t, isStalledAfterReplacement(t, false))
}

// Expected failure: another machine can have had witnesses in the rounds that were not reserved, as when a remote signer's node restarts then.
func TestKnownIssueLostRenewalsAtReplacementStallBareQuorum(t *testing.T) {
	knownissue.RequireReproduced(t, isStalledAfterReplacement(t, true))
}
