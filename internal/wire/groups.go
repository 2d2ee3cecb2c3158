package wire

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// GroupSum is a collector's sum of the votes of its group that it has received so far. The collector has verified it.
type GroupSum struct{ protocol.SignedStatement }

// Transcode implements [codec.Value].
func (m *GroupSum) Transcode(c *codec.Codec) {
	m.SignedStatement.Transcode(c)
	requireVote(c, m.Type)
}

// VoteRequest asks a member of the sender's group, whose vote is missing, for another copy of each message that awaits the sender's answer.
type VoteRequest struct{}

// Transcode implements [codec.Value].
func (*VoteRequest) Transcode(*codec.Codec) {}
