package delivery

import (
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/wire"
)

// answerKind is what supersedes a retransmitted message.
type answerKind int

const (
	answerProposal answerKind = iota
	answerCertificate
	answerKindCount
)

// answerState limits the answers of one kind to one peer.
type answerState struct {
	pacer admission.Pacer
	// streamedAt is when an answer last took the TLS link.
	streamedAt time.Duration
}

// admitAnswer reports whether a message from peer shows that it lacks what this member sent it at sentAt.
// Within a round trip it does not. A peer gets one answer of a kind in each retransmission interval.
func (r *Router) admitAnswer(peer *local.Peer, kind answerKind, sentAt time.Duration) bool {
	now, interval := r.member.Now.Monotonic, r.sender.getInterval()
	if !r.sender.usesDatagrams(peer) || now < sentAt+peer.RoundTrip+interval/4 {
		return false
	}
	pacer := &r.peers.GetState(peer).answers[kind].pacer
	// Jitter must not push every second retransmission out.
	if pacer.GetBacklog(now) > interval/2 {
		return false
	}
	pacer.ChargeCost(now, interval)
	return true
}

// sendAnswer follows admitAnswer. The first answer takes the TLS link, because a path may drop every datagram of body's size.
func (r *Router) sendAnswer(peer *local.Peer, kind answerKind, sentAt time.Duration, body wire.Body) {
	if state := &r.peers.GetState(peer).answers[kind]; state.streamedAt <= sentAt {
		state.streamedAt = r.member.Now.Monotonic
		r.member.SendStream(body, peer)
	} else {
		r.sender.sendAgain(body, peer)
	}
}
