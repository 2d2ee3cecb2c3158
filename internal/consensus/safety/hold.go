package safety

import (
	"time"

	"laketon.example/laketon/internal/protocol"
)

// ComputeCommitHold returns how long after now a commit vote for header must stay unsent, or 0. The honest signers of a
// certificate are a majority of the honest members, so none exists before the honest median clock has reached its time.
// The caller asks again when the hold ends, because the wall clock may have stepped.
func ComputeCommitHold(header *protocol.Header, now protocol.Instant) time.Duration {
	return max(0, time.UnixMilli(header.TimeUnixMillis).Sub(time.Unix(0, now.UnixNanos)))
}

// FindPreparedHeader returns the header of the prepare or commit certificate of round. While it is nil, the commit vote is held.
func (s *State) FindPreparedHeader(round uint64) *protocol.Header {
	if quorum := s.quorums[round].GetMessage(); quorum != nil {
		return quorum.Header
	}
	return nil
}
