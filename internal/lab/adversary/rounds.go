package adversary

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	retainedRoundCount = 8
	// delayResolution rounds one-way delays, so that a timed message needs few packets.
	delayResolution = 5 * time.Millisecond
)

// roundView holds what a liar has seen of one round. Times are monotonic, and 0 if unknown.
type roundView struct {
	number uint64
	// isLying is set once a liar, which is then coordinator, has proposed.
	isLying     bool
	coordinator protocol.MemberID
	// anchoredAt is when the first anchor was taken, and preparedAt when honest members first receive the prepare certificate.
	anchoredAt, preparedAt time.Duration
	// arrivalTimes holds the planned arrival of the proposal and of each certificate, by statement type and trigger.
	arrivalTimes [protocol.TypeAbstain + 1][atSlotStart + 1]time.Duration
	// header is that of the liar's proposal, or nil.
	header *protocol.Header
	// ranks caches rankHonest.
	ranks             map[protocol.MemberID]int
	nonForwarderCount int
}

// getRound returns the record of round number, which replaces that of an older round.
func (v *view) getRound(number uint64) *roundView {
	round := &v.rounds[number%retainedRoundCount]
	if number+retainedRoundCount/2 < v.progress.Round || number >= v.progress.Round+retainedRoundCount/2 {
		round = new(roundView)
	}
	if round.number != number {
		*round = roundView{number: number}
	}
	return round
}

// findRound returns the round to which a proposal, vote, complaint or certificate belongs.
func findRound(body wire.Body) (round uint64, isFound bool) {
	switch body := body.(type) {
	case *wire.Vote:
		return body.Statement.Round, true
	case *wire.Proposal:
		return body.Statement.Round, true
	case *wire.Certificate:
		return body.Round, true
	case *wire.ForwardedProposal:
		return body.Proposal.Statement.Round, true
	case *wire.AnchorBundle:
		return body.Round, true
	case *wire.GroupSum:
		return body.Round, true
	case *wire.Complaint:
		return body.Complaint.Round, true
	case *wire.ComplaintCertificate:
		return body.Complaint.Round, true
	default:
		return 0, false
	}
}

// getPhaseTimeout returns the phase timeout of the honest members in a batch's first attempts.
func (l *Liar) getPhaseTimeout() time.Duration {
	if l.config.GetPhaseTimeout != nil {
		return l.config.GetPhaseTimeout()
	}
	return local.ComputeDeclaredPhaseTimeout(l.view.verifier.MemberSet.Parameters)
}

// getOrder returns the coordinator order of the latest known header's epoch.
func (v *view) getOrder() protocol.CoordinatorOrder {
	if header := v.headers[len(v.headers)-1].Header; header.Seed != v.orderSeed && header.MemberSetHash == v.verifier.MemberSetHash {
		v.order, v.orderSeed = v.verifier.ComputeCoordinatorOrder(header), header.Seed
	}
	return v.order
}

// rankHonest returns each honest member's position in an order that the coalition shares, rotated by offset.
// Collectors and the next coordinator are last, because they pass on what they receive.
func (v *view) rankHonest(round *roundView, offset uint64) map[protocol.MemberID]int {
	if round.ranks != nil {
		return round.ranks
	}
	order := v.getOrder()
	successor := order.GetCoordinator(v.progress.Batch+1, round.number+1)
	forwarders, others := splitMembers(v.honest, func(id protocol.MemberID) bool {
		return id == successor || slices.Contains(v.getCollectors().ids, id)
	})
	offset %= uint64(max(1, len(others)))
	round.ranks, round.nonForwarderCount = make(map[protocol.MemberID]int, len(v.honest)), len(others)
	for rank, id := range slices.Concat(others[offset:], others[:offset], forwarders) {
		round.ranks[id] = rank
	}
	return round.ranks
}

// scheduleArrival returns copies of p that reach their recipients at the monotonic time arrivalTime.
func (l *Liar) scheduleArrival(p packet, arrivalTime time.Duration) []packet {
	var packets []packet
	for _, id := range p.to {
		sendAt := max(p.sendAt, l.now.Monotonic, arrivalTime-l.view.delays[id])
		index := slices.IndexFunc(packets, func(other packet) bool { return other.sendAt == sendAt })
		if index < 0 {
			index, packets = len(packets), append(packets, p.replaceReceivers())
		}
		packets[index].to, packets[index].sendAt = append(packets[index].to, id), sendAt
	}
	return packets
}

// getNextSlotStart returns the monotonic time at which the next batch opens.
func (l *Liar) getNextSlotStart() time.Duration {
	lead := l.view.verifier.MemberSet.Parameters.GetRoundLead()
	slotStart := time.Duration(l.view.verifier.ComputeSlotStart(l.now.GetUnixMillis()+lead.Milliseconds()))*time.Millisecond - lead
	return l.now.Monotonic + slotStart + l.view.scalePeriod(1) - time.Duration(l.now.UnixNanos)
}
