package restart

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/slowtest"
)

// This model searches all runs in which three logs of one member run at once. A violation is a round in which two of them may sign.
// It drives Presentation.ComputeOutcome, Registrar.ReserveRounds and Fence. It has no clock, link or order among peers: each honest peer votes, restarts,
// and handles any log's query or fencing request with any ballot, in any order. A log may count any reply that it was ever sent, and a faulty peer sends the best.
//
// Peers do not interact. So the search finds the combinations of replies that one honest peer can send, and then gives each combination to any number of peers.
// It assumes that a restarted peer is at least in the round of its latest vote.
// After a handover, the first log has carried its ballot and reservation from the previous member set, and no honest peer knows that ballot.

const maxModelBallot = 3

func getMaxVotedRound() uint64 { return uint64(2 + 2*countFlag(*hasLargeModels)) }

// The mutations each remove one rule.
const (
	mutationNoRivalRound      = "a witness omits the rounds of rivals"
	mutationNoRivalBallot     = "a reservation omits the ballot of rivals"
	mutationVolatileBallots   = "a restart loses the ballots"
	mutationNoEarlierRounds   = "a restart loses the reserved rounds"
	mutationFurtherFaultyPeer = "one further peer lies"
)

var modelNonces = [3]uint64{1 << 32, 2 << 32, 3 << 32}

// usableReplies holds a witness's reply and a reservation for each of two logs. Those that would not help it to sign in the round are zero.
type usableReplies [2]struct{ witness, reservation Reply }

// getClass has a bit for each reply that is not zero.
func (replies *usableReplies) getClass() (class int) {
	for _, log := range replies {
		class = class<<2 | countFlag(log.witness != Reply{})<<1 | countFlag(log.reservation != Reply{})
	}
	return class
}

type reservingPeer struct {
	ballots, reservedRounds      signer.LogMaximum
	votedRound, earlierLastRound uint64
}

// reservationSearch looks for a run in which the first two logs, with the given ballots, may both sign in round. Ballot 0 needs no witnesses.
type reservationSearch struct {
	state    *safety.State
	mutation string
	// firstRound is that of the member set.
	firstRound, round uint64
	// ballots and riskBallot are arguments of convertBallot.
	ballots [2]uint64
	// riskBallot is that of a log with an accepted risk, or 0.
	riskBallot uint64
	// usable caches isUsable.
	usable map[[2]Reply]bool
}

// convertBallot maps 0 to maxModelBallot to ascending ballots. After a handover, only the highest is one of the current member set.
func (c *reservationSearch) convertBallot(ballot uint64) uint64 {
	if setNumber := c.state.Verifier.MemberSet.Number; setNumber > 0 && ballot > 0 {
		return ComputeMinBallot(setNumber) - maxModelBallot + ballot
	}
	return ballot
}

// isCarried reports whether the log with index is confirmed, and needs no witnesses of the current member set.
func (c *reservationSearch) isCarried(index int) bool {
	return c.ballots[index] == 0 || index == 0 && c.state.Verifier.MemberSet.Number > 0
}

// buildBestReply returns the reply that helps a log with ballot most.
func (c *reservationSearch) buildBestReply(ballot uint64) Reply {
	return Reply{Round: c.firstRound, IsWitness: true, Reservation: protocol.Reservation{Ballot: c.convertBallot(ballot), LastRound: c.round}}
}

// maySign reports whether a log may sign a skip vote, which has the weakest condition. Each reply is that of another member, and zero ones are missing.
func (c *reservationSearch) maySign(logIndex int, witnesses, reservations []Reply) bool {
	ballot, isAtRisk := c.convertBallot(c.ballots[logIndex]), c.isAtRisk(c.ballots[logIndex])
	fence := NewFence(c.state, &fakeLog{hasMarker: c.isCarried(logIndex) || isAtRisk, isAtRisk: isAtRisk}, 0)
	position := signer.Position{SetNumber: fence.setNumber, Round: c.round}
	if c.state.Round = c.firstRound; c.isCarried(logIndex) {
		fence.reservations.ballot = ballot
		if fence.setNumber > 0 {
			fence.reservations.lastRound = ComputeLastReservedRound(c.state.Trust, fence.setNumber, signer.Position{})
		}
	} else {
		for index, reply := range witnesses {
			if reply != (Reply{}) {
				reply.LastRound, c.state.Round = 0, max(c.state.Round, reply.Round)
				fence.AddReply(protocol.MemberID(index+1), reply)
			}
		}
		if !isAtRisk && !fence.HasWitnesses() || fence.LacksWitnessesAtRisk() {
			return false
		}
		if isAtRisk {
			fence.TakeRivalHorizon()
		}
		if fence.TakeWitnessedHorizon(); fence.reservations.ballot != ballot || !isAtRisk && !fence.PermitsStatement(protocol.TypeSkip, position) {
			return false
		}
	}
	for index, reply := range reservations {
		// With an accepted risk, a process requests no higher ballot after its horizon.
		if !isAtRisk || reply.Ballot <= ballot {
			fence.AddReservation(protocol.MemberID(index+1), reply.Reservation)
		}
	}
	return fence.HasReservationFor(protocol.TypeSkip, position) && (!isAtRisk || fence.PermitsSkipAtRisk(position, 0))
}

func (c *reservationSearch) isAtRisk(ballot uint64) bool {
	return ballot != 0 && ballot == c.riskBallot
}

// isUsable reports whether a log that needs reply may sign, if all other replies are the best.
func (c *reservationSearch) isUsable(logIndex int, reply Reply, isWitness bool) bool {
	ballot, key := c.ballots[logIndex], [2]Reply{reply, {Round: uint64(logIndex), IsWitness: isWitness}}
	if _, isCached := c.usable[key]; !isCached {
		var witnesses, reservations []Reply
		for range c.state.Verifier.QuorumSize {
			witnesses, reservations = append(witnesses, c.buildBestReply(ballot)), append(reservations, c.buildBestReply(ballot))
		}
		if reservations, witnesses = reservations[1:], witnesses[countFlag(c.isAtRisk(ballot)):]; isWitness {
			witnesses[0] = reply
		} else {
			reservations[0] = reply
		}
		c.usable[key] = c.maySign(logIndex, witnesses, reservations)
	}
	return c.usable[key]
}

func (c *reservationSearch) computeLastRound(votedRound uint64) uint64 {
	setNumber := c.state.Verifier.MemberSet.Number
	return ComputeLastReservedRound(c.state.Trust, setNumber, signer.Position{SetNumber: setNumber, Round: votedRound})
}

// handleRequest returns the reply of peer to a query, or to a fencing request if ballot is not 0.
func (c *reservationSearch) handleRequest(peer *reservingPeer, logNonce, ballot uint64) Reply {
	outcome := Presentation{LogNonce: logNonce, Kind: GetRequestKind(ballot != 0), Ballot: c.convertBallot(ballot)}.ComputeOutcome(signer.RecordUnknown, peer.ballots)
	registrar := NewRegistrar(nil)
	entry := registrar.getRegistration(0)
	entry.ballots, entry.reservedRounds = outcome.Ballots, peer.reservedRounds
	registrar.SetEarlierReservations(peer.earlierLastRound)
	reply := Reply{Round: peer.votedRound, IsWitness: ballot != 0 && !outcome.IsRejected, Reservation: registrar.ReserveRounds(0, logNonce, c.computeLastRound(peer.votedRound))}
	peer.ballots, peer.reservedRounds = outcome.Ballots, entry.reservedRounds
	reply.RivalRound *= uint64(countFlag(c.mutation != mutationNoRivalRound))
	reply.RivalBallot *= uint64(countFlag(c.mutation != mutationNoRivalBallot))
	return reply
}

// listPeerReplies returns an example of each class of replies that an honest peer can send.
func (c *reservationSearch) listPeerReplies() (examples []usableReplies, stateCount int) {
	type key struct {
		reservingPeer
		class int
	}
	type node struct {
		reservingPeer
		replies usableReplies
	}
	visited, nodes, isListed := make(map[key]bool), []node(nil), make(map[int]bool)
	visit := func(next node) {
		class := next.replies.getClass()
		if !visited[key{next.reservingPeer, class}] {
			visited[key{next.reservingPeer, class}], nodes = true, append(nodes, next)
		}
		if !isListed[class] {
			isListed[class], examples = true, append(examples, next.replies)
		}
	}
	for visit(node{reservingPeer: reservingPeer{votedRound: c.firstRound}}); stateCount < len(nodes); stateCount++ {
		current := nodes[stateCount]
		if next := current; next.votedRound+1 < c.firstRound+getMaxVotedRound() {
			next.votedRound++
			visit(next)
		}
		restarted := current
		restarted.reservedRounds, restarted.earlierLastRound = signer.LogMaximum{}, c.computeLastRound(current.votedRound)*uint64(countFlag(c.mutation != mutationNoEarlierRounds))
		if c.mutation == mutationVolatileBallots {
			restarted.ballots = signer.LogMaximum{}
		}
		visit(restarted)
		for index, logNonce := range modelNonces {
			for ballot := range uint64(maxModelBallot + 1) {
				next := current
				reply := c.handleRequest(&next.reservingPeer, logNonce, ballot)
				if index < len(c.ballots) && reply.IsWitness && c.isUsable(index, reply, true) {
					next.replies[index].witness = reply
				}
				if index < len(c.ballots) && c.isUsable(index, reply, false) {
					next.replies[index].reservation = reply
				}
				visit(next)
			}
		}
	}
	return examples, stateCount
}

// extendPeers reports whether both logs may sign with peers, and with further ones from examples up to the member count.
func (c *reservationSearch) extendPeers(peers, examples []usableReplies) bool {
	if len(peers)+1 < c.state.Verifier.GetMemberCount() {
		for index, example := range examples {
			if c.extendPeers(append(peers, example), examples[index:]) {
				return true
			}
		}
		return false
	}
	for index := range c.ballots {
		var witnesses, reservations []Reply
		for _, peer := range peers {
			witnesses, reservations = append(witnesses, peer[index].witness), append(reservations, peer[index].reservation)
		}
		if !c.maySign(index, witnesses, reservations) {
			return false
		}
	}
	return true
}

// findSharedRound describes a round in which two logs may sign, or returns "". If isAtRisk, the log with the higher ballot has an accepted risk,
// so that its member counts among the faulty ones. The search then omits the skip votes that complete a certificate.
func findSharedRound(memberCount int, mutation string, isAtRisk, isAfterHandover bool) (counterexample string, stateCount int) {
	state := newGenesisFence(memberCount, new(fakeLog)).state
	if isAfterHandover {
		network := testnet.New(memberCount, 1, state.Verifier.MemberSet.Parameters)
		certificates, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
		state.Trust, state.Verifier, state.Round = next.Trust, next.Verifier, certificates[len(certificates)-1].Header.Round+1
	}
	firstRound := state.Round
	faultyCount := 2*state.Verifier.QuorumSize - memberCount - 1 + countFlag(mutation == mutationFurtherFaultyPeer) - countFlag(isAtRisk)
	for round := range getMaxVotedRound() + CountReservedRounds(memberCount) + 1 {
		for first := range uint64(maxModelBallot + 1) {
			minSecond := max(first+uint64(countFlag(isAtRisk)), 1)
			if isAfterHandover && first == maxModelBallot {
				continue
			} else if isAfterHandover {
				// A compromised node can request any ballot. A remote signer with an accepted risk trusts its node.
				minSecond = max(1, maxModelBallot*uint64(countFlag(isAtRisk)))
			}
			for second := minSecond; second <= maxModelBallot; second++ {
				c := &reservationSearch{state: state, mutation: mutation, firstRound: firstRound, round: firstRound + round, ballots: [2]uint64{first, second}, usable: make(map[[2]Reply]bool)}
				c.riskBallot = second * uint64(countFlag(isAtRisk))
				faulty := make([]usableReplies, faultyCount)
				for peer := range faulty {
					for index, ballot := range c.ballots {
						faulty[peer][index].witness, faulty[peer][index].reservation = c.buildBestReply(ballot), c.buildBestReply(ballot)
					}
				}
				examples, peerStateCount := c.listPeerReplies()
				if stateCount += peerStateCount; c.extendPeers(faulty, examples) {
					return fmt.Sprintf("memberCount=%d round=%d ballots=%v", memberCount, c.round, c.ballots), stateCount
				}
			}
		}
	}
	return "", stateCount
}

// A relay can replay, reorder or withhold the renewals of a member, and request them for any nonce, which the search covers as queries of a third log.
// The search gives a log one reservation of each peer. That covers relays if no sequence of reservations permits a round that none of them permits.
func TestModelGainsNoRoundFromReplayedReservations(t *testing.T) {
	t.Parallel()
	var reservations []protocol.Reservation
	for index := range uint64(3 * (maxModelBallot + 1)) {
		reservations = append(reservations, protocol.Reservation{LastRound: 1 + index%3, RivalBallot: index / 3})
	}
	state, count := newGenesisFence(4, new(fakeLog)).state, len(reservations)
	// With isRead, the fence computes its last round after each reservation, and otherwise only at the end.
	computeLastRound := func(ballot uint64, isRead bool, sequence ...protocol.Reservation) uint64 {
		fence := NewFence(state, new(fakeLog), 0)
		fence.reservations.setBallot(ballot)
		fence.AddReservation(1, protocol.Reservation{LastRound: math.MaxUint64})
		for _, reservation := range sequence {
			if fence.AddReservation(2, reservation); isRead {
				fence.GetWindow()
			}
		}
		return fence.GetWindow().LastReserved.Round
	}
	for ballot := range uint64(maxModelBallot + 1) {
		for index := range 2 * count * count * count {
			sequence := []protocol.Reservation{reservations[index%count], reservations[index/count%count], reservations[index/count/count%count]}
			var expectedMaxRound uint64
			for _, reservation := range sequence {
				expectedMaxRound = max(expectedMaxRound, computeLastRound(ballot, false, reservation))
			}
			require.LessOrEqual(t, computeLastRound(ballot, index >= count*count*count, sequence...), expectedMaxRound, "ballot=%d sequence=%+v", ballot, sequence)
		}
	}
}

func TestModelReservesNoRoundForTwoLogs(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	memberCounts := []int{4}
	if *hasLargeModels {
		memberCounts = []int{4, 5, 6, 7, 8, 9, 10}
	}
	for _, memberCount := range memberCounts {
		for _, isAtRisk := range []bool{false, true} {
			for _, isAfterHandover := range []bool{false, true} {
				counterexample, stateCount := findSharedRound(memberCount, "", isAtRisk, isAfterHandover)
				require.Empty(t, counterexample, "isAtRisk=%t isAfterHandover=%t", isAtRisk, isAfterHandover)
				t.Logf("memberCount=%d isAtRisk=%t isAfterHandover=%t stateCount=%d", memberCount, isAtRisk, isAfterHandover, stateCount)
			}
		}
	}
}

func TestModelFindsSharedRoundWithoutEachRule(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, mutation := range []string{mutationNoRivalRound, mutationNoRivalBallot, mutationVolatileBallots, mutationNoEarlierRounds, mutationFurtherFaultyPeer} {
		for _, isAtRisk := range []bool{false, true} {
			for _, isAfterHandover := range []bool{false, true} {
				counterexample, _ := findSharedRound(4, mutation, isAtRisk, isAfterHandover)
				require.NotEmpty(t, counterexample, "mutation=%q isAtRisk=%t isAfterHandover=%t", mutation, isAtRisk, isAfterHandover)
			}
		}
	}
}
