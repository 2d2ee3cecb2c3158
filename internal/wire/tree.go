package wire

import (
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// GroupAssignment makes its receiver the aggregator of a group for one proposal of the sender.
type GroupAssignment struct {
	Statement protocol.Statement
	// Members excludes the aggregator.
	Members protocol.Bitmap
	// IsVoting is false for a group of reserves, which receives only the commit certificate.
	IsVoting bool
}

// Transcode implements [codec.Value].
func (m *GroupAssignment) Transcode(c *codec.Codec) {
	m.Statement.Transcode(c)
	m.Members.Transcode(c)
	c.Bool(&m.IsVoting)
}

// RelayedProposal is a coordinator's proposal from an aggregator, which expects the receiver's votes.
type RelayedProposal struct{ Proposal }

// GroupVote carries the sum of the votes of all members of the sender's group in Share.
type GroupVote struct{ Vote }
