package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// CarryRequest asks a member to make Root, which coordinators have left
// out, a leaf of its own stamp tree. It replaces the sender's previous request.
type CarryRequest struct {
	Root protocol.Hash
	// RequiresAudit is set in a request to every member. The carrier then prepares only with its path or after an audit.
	RequiresAudit bool
}

// Transcode implements [codec.Value].
func (m *CarryRequest) Transcode(c *codec.Codec) {
	m.Root.Transcode(c)
	c.Bool(&m.RequiresAudit)
}

// CarryProof shows that the header of Batch covers the Root of a [CarryRequest].
type CarryProof struct {
	Batch uint64
	Root  protocol.Hash
	// CarrierPath leads from Root to the sender's root, and StampPath from there to the stamps root.
	CarrierPath, StampPath protocol.Path
}

// Transcode implements [codec.Value].
func (m *CarryProof) Transcode(c *codec.Codec) {
	c.Uint64(&m.Batch)
	m.Root.Transcode(c)
	m.CarrierPath.Transcode(c)
	m.StampPath.Transcode(c)
}
