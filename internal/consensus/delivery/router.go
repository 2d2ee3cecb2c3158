// Package delivery decides to whom, by which transport and how often a member sends the messages of a round.
// A role passes a message and its stop condition to the [Router], and knows nothing of groups, datagrams or the size of the set.
//
// A lost packet costs one retransmission interval, not a round trip: a member repeats its message until something
// supersedes it, and the members that serve it answer a repetition with what supersedes it. Collectors form certificates
// near their readers. Nothing here is trusted: a round succeeds through its coordinator if every collector is faulty.
package delivery

import (
	"laketon.example/laketon/internal/consensus/local"
)

// StopCondition reports whether something has superseded a message, which is then no longer repeated.
type StopCondition func() bool

// Router sends the messages of one member's roles.
type Router struct {
	topology
	sender *sender

	fallback     fallback
	anchors      anchorRoute
	proposals    proposalRoute
	certificates certificateRoute
}

// NewRouter returns the router of member.
func NewRouter(member *local.Member) *Router {
	return &Router{topology: topology{member: member}, sender: &sender{member: member}}
}

// StartSet follows a new member set.
func (r *Router) StartSet() {
	r.fallback = fallback{}
	r.formGroups()
}

// SendDueCopies sends the fallback copies and the retransmissions that are due. It follows the roles in each step.
func (r *Router) SendDueCopies() {
	r.sendVoteFallbacks()
	r.sendAnchorFallback()
	r.sender.retransmitMessages()
}

// HandleNewLink sends peer what it has missed or lost with its previous link.
func (r *Router) HandleNewLink(peer *local.Peer) {
	// A new process lacks this member's subscription.
	r.peers.GetState(peer).subscribedEpoch = 0
	r.sender.handleNewLink(peer)
	r.resendProposal(peer)
}

// HandleRepeatRequest sends peer another copy of the messages that are not yet superseded.
func (r *Router) HandleRepeatRequest(peer *local.Peer) { r.sender.handleRepeatRequest(peer) }

// CanLoseMessages reports whether the messages between this member and peer are datagrams.
func (r *Router) CanLoseMessages(peer *local.Peer) bool { return r.sender.usesDatagrams(peer) }
