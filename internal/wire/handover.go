package wire

import "laketon.example/laketon/internal/protocol/codec"

// HandoverChainRequest is a query by a node that trusts the handover at Batch, and lacks the certificates before it.
// The response is a [Chain] that ends with that handover, or is empty.
type HandoverChainRequest struct{ Batch uint64 }

// Transcode implements [codec.Value].
func (m *HandoverChainRequest) Transcode(c *codec.Codec) {
	c.Constant("queryType", 'C')
	c.Uint64(&m.Batch)
}
