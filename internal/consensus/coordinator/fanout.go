package coordinator

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// ownProposal is a proposal of this member. It outlasts its round, which ends with the prepare certificate.
type ownProposal struct {
	message wire.Proposal
	sentAt  time.Duration
	// compact, if set, fits a datagram although the members' own copies do not.
	compact *wire.ForwardedProposal
	// stampsTree and leafIndexes are nil for a repeat.
	stampsTree  *protocol.Tree
	leafIndexes map[*local.Peer]int
	// voters lists the other members of the proposal's member set, in the order of sending.
	voters []*local.Peer
}

// buildCopy returns the proposal with the stamp path of peer, if it sent a root.
func (proposal *ownProposal) buildCopy(peer *local.Peer) *wire.Proposal {
	leafIndex, hasRoot := proposal.leafIndexes[peer]
	if !hasRoot {
		return &proposal.message
	}
	individual := proposal.message
	individual.StampPath = new(proposal.stampsTree.BuildPath(leafIndex))
	return &individual
}

// hasUnsignedParts reports whether the copy of peer has a stamp path or evidence, which collectors do not forward.
func (proposal *ownProposal) hasUnsignedParts(peer *local.Peer) bool {
	_, hasRoot := proposal.leafIndexes[peer]
	return hasRoot || len(proposal.message.Evidence) > 0
}

// SendProposal sends a signed proposal.
func (c *Coordinator) SendProposal(signed signer.Signed) {
	m, proposal := c.member, c.proposal
	if proposal == nil || proposal.message.Statement != signed.Statement || signed.Round != m.Round {
		return
	}
	proposal.message.Signature, proposal.sentAt = signed.Signature, m.Now.Monotonic
	proposal.voters = c.topology.ListEveryone()
	compact := &wire.ForwardedProposal{Coordinator: m.Self.ID, Proposal: proposal.message}
	compact.Proposal.Evidence = nil
	collectors, largest := local.FilterPeers(proposal.voters, c.topology.IsCollector), proposal.message
	if len(proposal.leafIndexes) > 0 {
		largest.StampPath = new(proposal.stampsTree.BuildPath(0))
	}
	if !m.IsLocalNetwork && len(codec.Encode(m.BuildMessage(&largest))) > wire.MaxDatagramSize {
		proposal.compact = compact
		c.sender.SendOnce(compact, slices.Concat(collectors, c.topology.ListServed())...)
	}
	// A collector's copy has neither a stamp path nor evidence.
	c.sendCopies(append([]*local.Peer{m.Self}, local.FilterPeers(proposal.voters, func(peer *local.Peer) bool {
		return proposal.hasUnsignedParts(peer) || c.topology.IsServedDirectly(peer)
	})...))
	// One burst on this member's uplink can take every copy, and retransmitted anchors would show that only a round trip later.
	isSuperseded := func() bool {
		return m.Now.Monotonic > proposal.sentAt+m.GetBaseDelayBound()/2 || max(m.BaseRound, m.Tip.Header.Round) >= signed.Round
	}
	c.sender.RetransmitUntil(0, isSuperseded, compact, local.FilterPeers(collectors, c.sender.UsesDatagrams)...)
}

// sendCopies keeps the order of recipients, and sends one message to neighbours without a stamp path.
func (c *Coordinator) sendCopies(recipients []*local.Peer) {
	start := 0
	for position, peer := range recipients {
		if individual := c.proposal.buildCopy(peer); individual.StampPath != nil {
			c.sender.SendOnce(&c.proposal.message, recipients[start:position]...)
			c.sender.SendOnce(individual, peer)
			start = position + 1
		}
	}
	c.sender.SendOnce(&c.proposal.message, recipients[start:]...)
}

// HandleNewLink sends the current round's proposal to a member that has missed it.
func (c *Coordinator) HandleNewLink(peer *local.Peer) {
	c.Audits.handleNewLink(peer)
	if c.IsProposing() && c.proposal.sentAt != local.Never && peer.IsMember() {
		c.sendCopies([]*local.Peer{peer})
	}
}

// AnswerAnchor is AnswerRequest for a retransmitted anchor. In a large set, a second copy of one that TCP
// is delivering would only lengthen the queue that delays it. A member whose vote needs that copy asks for it.
func (c *Coordinator) AnswerAnchor(sender *local.Peer, anchor *wire.Anchor) bool {
	isOnStream := c.holdsProposal(anchor.Batch, anchor.Round) && delivery.IsLargeSet(c.member) && c.proposal.compact != nil && c.proposal.hasUnsignedParts(sender)
	return isOnStream || c.AnswerRequest(sender, anchor.Batch, anchor.Round)
}

func (c *Coordinator) holdsProposal(batch, round uint64) bool {
	return c.proposal != nil && c.proposal.message.Statement.Round == round && c.proposal.message.Header.Batch == batch
}

// AnswerRequest sends the proposal for batch in round again to a member that asks for it or retransmits its anchor. It reports whether there is one.
func (c *Coordinator) AnswerRequest(sender *local.Peer, batch, round uint64) bool {
	proposal, isHeld := c.proposal, c.holdsProposal(batch, round)
	if isHeld && c.topology.AdmitAnswer(sender, delivery.AnswerProposal, proposal.sentAt) {
		if c.topology.SendAnswer(sender, delivery.AnswerProposal, proposal.sentAt, proposal.buildCopy(sender)); proposal.compact != nil {
			c.sender.SendAgain(proposal.compact, sender)
		}
	}
	return isHeld
}

// SendCertificate sends a certificate of the round of this member's latest proposal to the members that need it.
func (c *Coordinator) SendCertificate(certificate *wire.Certificate) {
	m, proposal := c.member, c.proposal
	if m.IsLocalNetwork && !slices.ContainsFunc(proposal.voters, c.sender.UsesDatagrams) {
		certificate = &wire.Certificate{SignedStatement: certificate.SignedStatement}
	}
	c.sender.SendOnce(certificate, local.FilterPeers(proposal.voters, c.topology.IsServedDirectly)...)
}
