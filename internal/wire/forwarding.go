package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// ForwardedProposal is a collector's copy of the proposal of Coordinator. It has no stamp path.
type ForwardedProposal struct {
	Coordinator protocol.MemberID
	Proposal    Proposal
}

// Transcode implements [codec.Value].
func (m *ForwardedProposal) Transcode(c *codec.Codec) {
	m.Coordinator.Transcode(c)
	m.Proposal.Transcode(c)
}

// ProofOffer gives a coordinator a proof against a member that its headers have not convicted.
type ProofOffer struct{ protocol.Evidence }

// Citation tells a distant coordinator, ahead of the slot, the lowest ticket and seal that the sender
// knows for the header of Batch. The sender holds no later ones against that round's proposal.
type Citation struct {
	Batch  uint64
	Ticket *protocol.TicketClaim
	Seal   *protocol.SealClaim
	// Availability belongs to Seal.
	Availability *protocol.Availability
}

// Transcode implements [codec.Value].
func (m *Citation) Transcode(c *codec.Codec) {
	c.Uint64(&m.Batch)
	codec.Optional(c, &m.Ticket)
	codec.Optional(c, &m.Seal)
	codec.Optional(c, &m.Availability)
}

// Subscription asks a collector that is not near the sender to serve it in the epoch that starts with batch EpochStart.
type Subscription struct {
	EpochStart uint64
}

// Transcode implements [codec.Value].
func (m *Subscription) Transcode(c *codec.Codec) { c.Uint64(&m.EpochStart) }

// ProposalRequest asks a collector for the proposal of Round, in case its copies were lost.
type ProposalRequest struct {
	Round uint64
}

// Transcode implements [codec.Value].
func (m *ProposalRequest) Transcode(c *codec.Codec) { c.Uint64(&m.Round) }
