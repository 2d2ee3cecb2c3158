package wire

import "laketon.example/laketon/internal/protocol/codec"

// MaxReleaseLength limits the texts of a [ReleaseReply].
const MaxReleaseLength = 64

// ReleaseRequest asks a peer for a [ReleaseReply]. The exchange serves the service report; no voting rule uses it.
type ReleaseRequest struct{ ClockRequest }

// ReleaseReply is a member's clock, and its claim of the release that it runs and of the one that it has staged.
type ReleaseReply struct {
	ClockReply
	Release, StagedRelease string
}

// Transcode implements [codec.Value].
func (m *ReleaseReply) Transcode(c *codec.Codec) {
	m.ClockReply.Transcode(c)
	c.String(&m.Release, MaxReleaseLength)
	c.String(&m.StagedRelease, MaxReleaseLength)
}
