package sim

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// fallbackPeriodCount is how long after its start a member waits for a quorum of voting members.
const fallbackPeriodCount = 4

// recoveryKey identifies the queries or the fencing requests of one recovery of a process.
type recoveryKey struct {
	nonce     uint64
	setNumber uint32
	isFencing bool
}

// replyHistory holds the recovery replies that a process has received.
type replyHistory struct {
	lowestRounds map[recoveryKey]map[protocol.MemberID]uint64
	// latest is the key of the process's latest request.
	latest recoveryKey
	// firstBallot is that of the first request with the key latest.
	firstBallot uint64
}

func (h *replyHistory) recordRequest(request *wire.RecoveryRequest, setNumber uint32) {
	if key := (recoveryKey{request.Nonce, setNumber, request.IsFencing}); key != h.latest {
		h.latest, h.firstBallot = key, request.Ballot
	}
}

func (p *process) recordReply(sender *member, claimed wire.Progress, reply *wire.RecoveryReply) {
	// A liar's reply counts as withheld if it or a recent message is forged.
	shown := reply.LatestStatement
	isForged := shown != nil && !p.signer.Contains(signer.Position{SetNumber: claimed.SetNumber, Round: shown.Round}, shown.Statement)
	if sender.isLiar && (isForged || p.admission.Offenders.ContainsMember(p.readClocks().Monotonic, sender.id)) {
		return
	}
	h, key := &p.replies, recoveryKey{reply.Nonce, claimed.SetNumber, reply.IsFencing}
	// A liar that claims to be a witness without the request's ballot has answered only a query.
	key.isFencing = key.isFencing && (sender.isHonest() || key == h.latest && reply.Reservation.Ballot >= h.firstBallot)
	if h.lowestRounds == nil {
		h.lowestRounds = make(map[recoveryKey]map[protocol.MemberID]uint64)
	}
	if h.lowestRounds[key] == nil {
		h.lowestRounds[key] = make(map[protocol.MemberID]uint64)
	}
	if lowest, hasReplied := h.lowestRounds[key][sender.id]; !hasReplied || claimed.Round < lowest {
		h.lowestRounds[key][sender.id] = claimed.Round
	}
}

// countReplies returns the number of members that have answered the recovery key from a round up to maxRound.
func (h *replyHistory) countReplies(key recoveryKey, maxRound uint64) (count int) {
	for _, round := range h.lowestRounds[key] {
		if round <= maxRound {
			count++
		}
	}
	return count
}

// isFallbackDue takes the period from the member's own set, because a repeated vote can belong to an earlier one.
func (o *oracle) isFallbackDue(p *process) bool {
	return o.simulation.now-p.startedAt >= fallbackPeriodCount*p.getTrustStore().GetVerifier(p.status.SetNumber).MemberSet.Parameters.GetPeriod()
}
