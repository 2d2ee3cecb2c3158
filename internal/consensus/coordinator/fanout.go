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

	// reserves lists the members that are not asked to vote before reservesDueAt, and voters the others.
	voters, reserves []*local.Peer
	reservesDueAt    time.Duration
	prepared         *wire.Certificate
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

// SendProposal sends a signed proposal.
func (c *Coordinator) SendProposal(signed signer.Signed) {
	m, proposal := c.member, c.proposal
	if proposal == nil || proposal.message.Statement != signed.Statement || signed.Round != m.Round {
		return
	}
	proposal.message.Signature, proposal.sentAt = signed.Signature, m.Now.Monotonic
	proposal.voters, proposal.reserves = c.chooseVoters(proposal)
	proposal.reservesDueAt = m.Now.Monotonic + m.GetBaseDelayBound()/2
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
	c.sendCopies(append([]*local.Peer{m.Self}, proposal.voters...))
	// One burst on this member's uplink can take every copy, and retransmitted anchors would show that only a round trip later.
	isSuperseded := func() bool {
		return m.Now.Monotonic > proposal.sentAt+m.GetBaseDelayBound()/2 || m.BaseRound >= signed.Round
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
	if c.IsProposing() && c.proposal.sentAt != local.Never && slices.Contains(c.proposal.voters, peer) {
		c.sendCopies([]*local.Peer{peer})
	}
}

// AnswerRequest sends the proposal for batch in round again to a member that asks for it or retransmits its anchor. It reports whether there is one.
func (c *Coordinator) AnswerRequest(sender *local.Peer, batch, round uint64) bool {
	proposal := c.proposal
	isHeld := proposal != nil && proposal.message.Statement.Round == round && proposal.message.Header.Batch == batch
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
	if certificate.Type == protocol.TypePrepare {
		proposal.prepared, proposal.reservesDueAt = certificate, m.Now.Monotonic+m.GetBaseDelayBound()/2
	} else {
		// The commit certificate follows each stamp path at once, or its recipient would vote for nothing.
		others := local.FilterPeers(proposal.reserves, func(peer *local.Peer) bool {
			individual := proposal.buildCopy(peer)
			if individual.StampPath != nil {
				c.sender.SendOnce(individual, peer)
				c.sender.SendOnce(certificate, peer)
			}
			return individual.StampPath == nil
		})
		c.sender.SendOnce(certificate, others...)
		proposal.reservesDueAt = local.Never
	}
	if m.IsLocalNetwork && !slices.ContainsFunc(proposal.voters, c.sender.UsesDatagrams) {
		certificate = &wire.Certificate{SignedStatement: certificate.SignedStatement}
	}
	c.sender.SendOnce(certificate, proposal.voters...)
}

// chooseVoters returns the other members. With asksQuorumFirst it holds those in reserve that the previous
// certificate did not need, which saves a third of the signatures and synced writes, and lets verifiers reuse the sum of the keys.
func (c *Coordinator) chooseVoters(proposal *ownProposal) (voters, reserves []*local.Peer) {
	m, head := c.member, c.member.Head
	if !c.asksQuorumFirst || !m.IsLocalNetwork || proposal.message.Header.Round != m.Round || head.Certificate == nil || head.Verifier != m.Verifier || head.Header.Coordinator != m.Self.ID {
		return c.topology.ListEveryone(), nil
	}
	for _, peer := range m.Others {
		if len(voters)+1 < m.Verifier.QuorumSize && head.Certificate.Signers.Contains(peer.Index) && peer.IsLinked() && !m.IsOffender(peer) && !c.payload.Convictions.HasProof(peer.ID) {
			voters = append(voters, peer)
		} else {
			reserves = append(reserves, peer)
		}
	}
	if len(voters)+1 < m.Verifier.QuorumSize || m.Child.Batch < c.reservesResumeBatch {
		return m.Others, nil
	}
	return voters, reserves
}

// reservePauseBatchCount is the number of batches without reserves after they were needed. Slow voters can delay at most one batch in as many.
const reservePauseBatchCount = 16

// AskReserves asks everyone once a phase has taken half of a delay bound.
func (c *Coordinator) AskReserves() {
	if p := c.proposal; p != nil && len(p.reserves) > 0 && c.member.HasReached(p.reservesDueAt) {
		if c.sendCopies(p.reserves); p.prepared != nil {
			c.sender.SendOnce(p.prepared, p.reserves...)
		}
		p.voters, p.reserves, c.reservesResumeBatch = c.member.Others, nil, p.message.Header.Batch+reservePauseBatchCount
	}
}
