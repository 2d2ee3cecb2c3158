package wire

import "laketon.example/laketon/internal/protocol/codec"

// ClockRequest asks a peer for its wall clock. The exchange serves monitoring; no voting rule uses it.
type ClockRequest struct {
	Nonce uint64
}

// Transcode implements [codec.Value].
func (m *ClockRequest) Transcode(c *codec.Codec) { c.Uint64(&m.Nonce) }

// ClockReply answers the [ClockRequest] with the same Nonce.
type ClockReply struct {
	Nonce     uint64
	UnixNanos int64
}

// Transcode implements [codec.Value].
func (m *ClockReply) Transcode(c *codec.Codec) {
	c.Uint64(&m.Nonce)
	c.Int64(&m.UnixNanos)
}
