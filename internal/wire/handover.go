package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// HandoverChainRequest is a query by a node that trusts the handover at Batch, and lacks the certificates before it.
// The response is a [Chain] that ends with that handover, or is empty.
type HandoverChainRequest struct{ Batch uint64 }

// Transcode implements [codec.Value].
func (m *HandoverChainRequest) Transcode(c *codec.Codec) {
	c.Constant("queryType", queryHandoverChain)
	c.Uint64(&m.Batch)
}

// HandoverRequest is a query for a [HandoverResponse], with which a member compares its handovers to another's.
// The response is empty if the receiver has none.
type HandoverRequest struct {
	// MaxNumber selects the receiver's latest member set whose number is not above it.
	MaxNumber uint32
	// SenderSetNumber and SenderPort are unauthenticated. They tell a receiver that is behind where later handovers are.
	SenderSetNumber uint32
	SenderPort      uint16
}

// Transcode implements [codec.Value].
func (m *HandoverRequest) Transcode(c *codec.Codec) {
	c.Constant("queryType", queryHandover)
	c.Uint32(&m.MaxNumber)
	c.Uint32(&m.SenderSetNumber)
	c.Uint16(&m.SenderPort)
}

// IsReadOnly reports whether the request claims no handover, so that it changes no state of its receiver.
func (m *HandoverRequest) IsReadOnly() bool { return m.SenderSetNumber == 0 }

// HandoverResponse holds the certificate of the handover to the member set with Number.
type HandoverResponse struct {
	Number      uint32
	Certificate protocol.LeaderCertificate
}

// Transcode implements [codec.Value].
func (m *HandoverResponse) Transcode(c *codec.Codec) {
	c.Uint32(&m.Number)
	m.Certificate.Transcode(c)
}
