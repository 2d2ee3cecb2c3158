package delivery

import (
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/wire"
)

// RequestProposal asks for the current round's proposal, from when it is due until isSuperseded.
// It follows this member's anchor, whose retransmissions stand for that request at the coordinator.
func (r *Router) RequestProposal(isSuperseded StopCondition) { r.requestProposalFrom(isSuperseded) }

// RequestRepeatedProposal is RequestProposal for a round that allows no new header, and so has no anchor.
func (r *Router) RequestRepeatedProposal(isSuperseded StopCondition) {
	r.requestProposalFrom(isSuperseded, r.member.GetCoordinatorPeer())
}

// requestProposalFrom asks recipients and the nearest collectors.
func (r *Router) requestProposalFrom(isSuperseded StopCondition, recipients ...*local.Peer) {
	m, coordinator := r.member, r.member.GetCoordinatorPeer()
	recipients = append(recipients, subtractPeers(r.nearest, []*local.Peer{coordinator})...)
	delay := min(coordinator.RoundTrip, m.GetBaseDelayBound()/2)
	if r.hasGroups() && m.GetAttempt() == 1 {
		// A collector that misses this member's vote prompts an earlier request.
		delay = m.GetPhaseTimeout(1) + delay/2
	}
	r.sender.retransmitUntil(delay, isSuperseded, &wire.ProposalRequest{Round: m.Round}, recipients...)
}

// RequestOwnCopy asks the coordinator for the copy of its proposal that has the unsigned parts, until isSuperseded.
func (r *Router) RequestOwnCopy(isSuperseded StopCondition) {
	m := r.member
	r.sender.retransmitUntil(0, isSuperseded, &wire.ProposalRequest{Round: m.Round}, m.GetCoordinatorPeer())
}

// AnswerProposalRequest sends the proposal, or the certificate that supersedes it, to a member whose head was headBatch.
func (r *Router) AnswerProposalRequest(peer *local.Peer, headBatch uint64, request *wire.ProposalRequest) {
	m, route, batch := r.member, &r.proposals, headBatch+1
	if m.IsPipelined && batch == m.Tip.Header.Batch {
		// The progress of peer does not show an uncommitted tip.
		batch++
	}
	switch {
	case request.Round == m.Round && r.hasOwnProposal(batch, request.Round):
		r.answerWithOwnProposal(peer)
	case request.Round == m.Round && route.forwardedAttempt == m.GetAttemptID():
		if r.admitAnswer(peer, answerProposal, route.forwardedAt) {
			r.sendAnswer(peer, answerProposal, route.forwardedAt, route.forwarded)
		}
	default:
		r.AnswerRetransmission(peer, headBatch, request.Round)
	}
}

// AnswerAnchor sends what has superseded a retransmitted anchor of a member at progress. In a large set, a second copy of a
// proposal that TCP is delivering would only lengthen the queue that delays it. A member whose vote needs that copy asks for it.
func (r *Router) AnswerAnchor(peer *local.Peer, progress wire.Progress, anchor *wire.Anchor) {
	switch own := r.proposals.own; {
	case !r.hasOwnProposal(anchor.Batch, anchor.Round):
		r.AnswerRetransmission(peer, progress.Batch, progress.Round)
	case !r.isLargeSet() || own.compact == nil || !own.hasUnsignedParts(peer):
		r.answerWithOwnProposal(peer)
	}
}

func (r *Router) hasOwnProposal(batch, round uint64) bool {
	own := r.proposals.own
	return own != nil && own.Message.Statement.Round == round && own.Message.Header.Batch == batch
}

func (r *Router) answerWithOwnProposal(peer *local.Peer) {
	own := r.proposals.own
	if !r.admitAnswer(peer, answerProposal, own.sentAt) {
		return
	}
	r.sendAnswer(peer, answerProposal, own.sentAt, own.buildCopy(peer))
	if own.compact != nil {
		r.sender.sendAgain(own.compact, peer)
	}
}
