package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// HealthRequest asks a peer for a [HealthReport]. The exchange serves monitoring; no voting rule uses it.
type HealthRequest struct{}

// Transcode implements [codec.Value].
func (*HealthRequest) Transcode(*codec.Codec) {}

// HealthReport is a member's claim about itself.
type HealthReport struct {
	// CanVote is set if the member would sign a valid proposal.
	CanVote bool
	// HasCompleteHistory is set if its archive holds every batch from the first.
	HasCompleteHistory bool
}

// Transcode implements [codec.Value].
func (m *HealthReport) Transcode(c *codec.Codec) {
	c.Bool(&m.CanVote)
	c.Bool(&m.HasCompleteHistory)
}

// VoteSum is the sum of all commit or skip votes of a sampled round that have reached an aggregator. It serves monitoring.
type VoteSum struct{ protocol.SignedStatement }
