package delivery

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// Proposal is a proposal of this member, with the stamp paths by which its copies differ.
type Proposal struct {
	Message wire.Proposal
	// StampsTree and LeafIndexes are nil for a repeat.
	StampsTree  *protocol.Tree
	LeafIndexes map[*local.Peer]int
}

// buildCopy returns the proposal with the stamp path of peer, if it sent a root.
func (proposal *Proposal) buildCopy(peer *local.Peer) *wire.Proposal {
	leafIndex, hasRoot := proposal.LeafIndexes[peer]
	if !hasRoot {
		return &proposal.Message
	}
	individual := proposal.Message
	individual.StampPath = new(proposal.StampsTree.BuildPath(leafIndex))
	return &individual
}

// hasUnsignedParts reports whether the copy of peer has a stamp path or evidence, which collectors do not forward.
func (proposal *Proposal) hasUnsignedParts(peer *local.Peer) bool {
	_, hasRoot := proposal.LeafIndexes[peer]
	return hasRoot || len(proposal.Message.Evidence) > 0
}

// ownProposal outlasts its round, which ends with the prepare certificate.
type ownProposal struct {
	*Proposal
	// sentAt is [local.Never] until the proposal is signed.
	sentAt time.Duration
	// compact, if set, fits a datagram although the members' own copies do not.
	compact *wire.ForwardedProposal
	// voters lists the other members of the proposal's member set, in the order of sending.
	voters []*local.Peer
}

// proposalRoute holds the proposals that this member has sent, in order to answer those who lack them.
type proposalRoute struct {
	// own is this member's latest, or nil. parentStatement is that of the one before it, if the tip was uncommitted then.
	own             *ownProposal
	parentStatement protocol.Statement
	// forwarded is the one that this member passed on as a collector, at forwardedAt in forwardedAttempt.
	forwarded        *wire.ForwardedProposal
	forwardedAt      time.Duration
	forwardedAttempt wire.Progress
}

// StageProposal takes this member's proposal as it goes to the signer. SendProposal follows.
func (r *Router) StageProposal(proposal *Proposal) {
	m, route := r.member, &r.proposals
	if route.own != nil && m.HasUncommittedTip() {
		route.parentStatement = route.own.Message.Statement
	}
	route.own = &ownProposal{Proposal: proposal, sentAt: local.Never, voters: m.Others}
}

// HasProposed reports whether this member's latest proposal, or that of its uncommitted parent, is for the round of statement.
func (r *Router) HasProposed(statement *protocol.Statement) bool {
	route := &r.proposals
	isForRound := func(proposed protocol.Statement) bool {
		return proposed.Round == statement.Round && proposed.MemberSetHash == statement.MemberSetHash
	}
	return route.own != nil && (isForRound(route.own.Message.Statement) || isForRound(route.parentStatement))
}

// IsProposing reports whether this member has a proposal for the current round.
func (r *Router) IsProposing() bool {
	return r.HasProposed(new(r.member.BuildStatement(protocol.TypeProposal, protocol.Hash{})))
}

// SendProposal sends the staged proposal if signed is its signature, and its round has not ended.
func (r *Router) SendProposal(signed signer.Signed) {
	m, proposal := r.member, r.proposals.own
	if proposal == nil || proposal.Message.Statement != signed.Statement || signed.Round != m.Round {
		return
	}
	proposal.Message.Signature, proposal.sentAt = signed.Signature, m.Now.Monotonic
	proposal.voters = r.listEveryone()
	compact := &wire.ForwardedProposal{Coordinator: m.Self.ID, Proposal: proposal.Message}
	compact.Proposal.Evidence = nil
	collectors, largest := local.FilterPeers(proposal.voters, r.IsCollector), proposal.Message
	if len(proposal.LeafIndexes) > 0 {
		largest.StampPath = new(proposal.StampsTree.BuildPath(0))
	}
	if !m.IsLocalNetwork && len(codec.Encode(m.BuildMessage(&largest))) > wire.MaxDatagramSize {
		proposal.compact = compact
		r.sender.sendOnce(compact, slices.Concat(collectors, r.listServed())...)
	}
	// A collector's copy has neither a stamp path nor evidence.
	r.sendOwnCopies(append([]*local.Peer{m.Self}, local.FilterPeers(proposal.voters, func(peer *local.Peer) bool {
		return proposal.hasUnsignedParts(peer) || r.isServedDirectly(peer)
	})...))
	// One burst on this member's uplink can take every copy, and retransmitted anchors would show that only a round trip later.
	isSuperseded := func() bool {
		return m.Now.Monotonic > proposal.sentAt+m.GetBaseDelayBound()/2 || max(m.BaseRound, m.Tip.Header.Round) >= signed.Round
	}
	r.sender.retransmitUntil(0, isSuperseded, compact, local.FilterPeers(collectors, r.sender.usesDatagrams)...)
}

// sendOwnCopies keeps the order of recipients, and sends one message to neighbours without a stamp path.
func (r *Router) sendOwnCopies(recipients []*local.Peer) {
	proposal, start := r.proposals.own, 0
	for position, peer := range recipients {
		if individual := proposal.buildCopy(peer); individual.StampPath != nil {
			r.sender.sendOnce(&proposal.Message, recipients[start:position]...)
			r.sender.sendOnce(individual, peer)
			start = position + 1
		}
	}
	r.sender.sendOnce(&proposal.Message, recipients[start:]...)
}

// resendProposal sends this member's proposal of the current round to a member that has missed it.
func (r *Router) resendProposal(peer *local.Peer) {
	if r.IsProposing() && r.proposals.own.sentAt != local.Never && peer.IsMember() {
		r.sendOwnCopies([]*local.Peer{peer})
	}
}

// ShouldForwardProposal reports whether this member is a collector that has yet to pass on a proposal of the current attempt.
func (r *Router) ShouldForwardProposal() bool {
	m := r.member
	return r.proposals.forwardedAttempt != m.GetAttemptID() && m.GetCoordinatorPeer() != m.Self && r.IsCollector(m.Self)
}

// ForwardProposal sends a verified proposal to the members that this collector serves.
func (r *Router) ForwardProposal(message *wire.ForwardedProposal) {
	m, route := r.member, &r.proposals
	route.forwarded, route.forwardedAt, route.forwardedAttempt = message, m.Now.Monotonic, m.GetAttemptID()
	r.sender.sendOnce(message, r.listServed()...)
}
