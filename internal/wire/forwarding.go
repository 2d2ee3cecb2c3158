package wire

import (
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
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
