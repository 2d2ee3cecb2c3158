package evidence

import (
	"maps"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A node refuses no statement that has reached it, so only closing a sender's links keeps a flood from displacing
// that sender's older entries. Each sender therefore has a daily allowance for the entries that an honest member rarely causes.
const (
	// minFloodAllowance exceeds one whole [wire.Chain]. A larger quota raises the allowance to 1/floodAllowanceDivisor of it.
	minFloodAllowance     = wire.MaxChainCertificateCount + 256
	floodAllowanceDivisor = 10
	// formerMemberFactor enlarges the allowance of a leaver, which uploads other members' statements.
	formerMemberFactor = 4
	// aheadTimeout is how long a statement ahead of the node counts in [floodMeter.noteAhead]. A node that is no collector hears from few members in a slot.
	aheadTimeout = 10 * time.Minute
)

// retainedRate is for one sender's entries about recent rounds that outlast their classification. It covers an honest collector's own votes, certificates and sums.
var retainedRate = admission.Rate{PerSecond: 24, Burst: 256}

// Expulsion asks the caller of [Machine.AdvanceState] to have no link to ID before Until.
type Expulsion struct {
	ID    protocol.MemberID
	Until time.Duration
}

// floodMeter expels the senders that have used up their allowance. That accuses nobody.
type floodMeter struct {
	*environment
	proofs *proofTable
	// retainedQuota is replaced with each member set.
	retainedQuota *admission.Quota
	senders       map[protocol.MemberID]*floodState
	// sentAhead holds each member's latest statement far ahead of the node, and certifiedAhead the latest such certificate that was verified, or nil.
	sentAhead      map[protocol.MemberID]*aheadMark
	certifiedAhead *aheadMark
}

// aheadMark counts until its time, or until the node has reached its subject.
type aheadMark struct {
	until time.Duration
	// subject has the number of the node's next member set if the statement's is unknown.
	subject subject
}

type floodState struct {
	// charges has a backlog of protocol.RetentionTime once the allowance is used up.
	charges       admission.Pacer
	expelledUntil time.Duration
}

func (meter *floodMeter) isExpelled(now time.Duration, id protocol.MemberID) bool {
	state := meter.senders[id]
	return state != nil && now < state.expelledUntil
}

// noteAhead takes the sender and the subject of a statement far ahead of the node. It reports whether more than f members have lately sent or signed one.
// One of those is honest, so the node is behind, and such statements are an honest member's ordinary ones.
func (meter *floodMeter) noteAhead(sender protocol.MemberID, s subject) (isNodeBehind bool) {
	latest := meter.proofs.latest
	if latest.MemberSet.FindMember(sender) != nil {
		meter.sentAhead[sender] = &aheadMark{meter.now + aheadTimeout, s}
	}
	return meter.certifiedAhead != nil || len(meter.sentAhead) > protocol.ComputeFaultLimit(latest.GetMemberCount())
}

// noteVerified takes a record whose check has succeeded. A node that is no collector may hear only from its relays, which send certificates.
func (meter *floodMeter) noteVerified(r *record) {
	if r.verifier == meter.proofs.latest && r.statement.Type.IsVote() && r.verified.IsCertificate() && meter.proofs.chain.computeDistance(r.getSubject()) > recentDistance {
		meter.certifiedAhead = &aheadMark{meter.now + aheadTimeout, r.getSubject()}
	}
}

// expireAhead runs once in a tick.
func (meter *floodMeter) expireAhead() {
	isExpired := func(mark *aheadMark) bool {
		return mark.until <= meter.now || mark.subject.setNumber <= meter.proofs.latest.MemberSet.Number && meter.proofs.chain.computeDistance(mark.subject) <= 0
	}
	maps.DeleteFunc(meter.sentAhead, func(_ protocol.MemberID, mark *aheadMark) bool { return isExpired(mark) })
	if meter.certifiedAhead != nil && isExpired(meter.certifiedAhead) {
		meter.certifiedAhead = nil
	}
}

// chargeRetained counts an entry of sender about a recent round that no certificate covers.
func (meter *floodMeter) chargeRetained(sender protocol.MemberID) {
	if !meter.retainedQuota.AdmitCost(meter.now, sender, 1) {
		meter.chargeAllowance(sender)
	}
}

// chargeAllowance counts one entry. Beyond the allowance, sender is expelled until that has grown back to cover the excess.
func (meter *floodMeter) chargeAllowance(sender protocol.MemberID) {
	if meter.senders[sender] == nil {
		meter.senders[sender] = new(floodState)
	}
	state, latest := meter.senders[sender], meter.proofs.latest
	_, limitSize := meter.config.Table.GetSizes()
	senderQuota, _ := ComputeQuotas(limitSize, latest.GetMemberCount())
	allowance := max(minFloodAllowance, senderQuota/floodAllowanceDivisor)
	if latest.MemberSet.FindMember(sender) == nil {
		allowance *= formerMemberFactor
	}
	state.charges.ChargeCost(meter.now, protocol.RetentionTime/time.Duration(allowance))
	excess := state.charges.GetBacklog(meter.now) - protocol.RetentionTime
	if excess <= 0 {
		return
	}
	state.expelledUntil = meter.now + min(max(excess, admission.FloodPenalty), protocol.RetentionTime)
	expulsions := meter.output.Expulsions
	if last := len(expulsions) - 1; last >= 0 && expulsions[last].ID == sender {
		expulsions = expulsions[:last]
	}
	meter.output.Expulsions = append(expulsions, Expulsion{sender, state.expelledUntil})
}
