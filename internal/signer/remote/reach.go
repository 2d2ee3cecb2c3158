package remote

import (
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// Reach is the result of a node's queries to the other members' nodes during a stall.
type Reach struct {
	// Progress is the signer's when the queries began.
	Progress wire.Progress
	// MemberCount counts this member and those of which any node has answered.
	MemberCount uint32
	HasQuorum   bool
	// IsIsolated is set if the other members are a quorum. Such a holder serves nothing.
	IsIsolated bool
	// LowestHolder is the lowest id of a member whose lease is with this node or with one that has answered.
	LowestHolder protocol.MemberID
	// IsQuick marks the survey that all of a member's nodes take together at the start of a stall.
	IsQuick bool
}

// Transcode implements [codec.Value].
func (reach *Reach) Transcode(c *codec.Codec) {
	transcodeProgress(c, &reach.Progress)
	c.Uint32(&reach.MemberCount)
	c.Bool(&reach.HasQuorum)
	c.Bool(&reach.IsIsolated)
	c.Bool(&reach.IsQuick)
	reach.LowestHolder.Transcode(c)
}

// isBetterThan compares a standby's reach with the holder's. If each side of a partition has nodes of
// a quorum, all signers choose the side of the lowest member's holder, which therefore stays.
func (reach *Reach) isBetterThan(holder *Reach) bool {
	if reach.HasQuorum && holder.HasQuorum {
		return reach.LowestHolder < holder.LowestHolder
	}
	return reach.HasQuorum || holder.IsIsolated && reach.MemberCount > holder.MemberCount
}

// ReportReach does not block.
func (session *Session) ReportReach(reach Reach) {
	session.startCall(&request{method: methodReportReach, reach: reach}, ignoreResponse)
}

// ReportQueryDuration tells the signer how long a standby's fastest query has taken, from which it estimates how long a new holder needs to link.
func (session *Session) ReportQueryDuration(duration time.Duration) {
	session.startCall(&request{method: methodReportQueryDuration, queryMillis: uint32(duration.Milliseconds())}, ignoreResponse)
}
