package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Among four members, the same two coordinate every even attempt. One may be down and the other convicted.
func TestSlowNetworkNeedsNoCoordinatorOfEvenAttempt(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 4)
	s.setConditions(Conditions{MinDelay: 300 * time.Millisecond})
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		proposal, isProposal := message.Body.(*wire.Proposal)
		if forwarded, isForwarded := message.Body.(*wire.ForwardedProposal); isForwarded {
			proposal, isProposal = &forwarded.Proposal, true
		}
		return isProposal && (proposal.Statement.Round-proposal.Header.ParentRound)%2 == 0
	}})
	expectedCount := s.oracle.getCommittedCount() + 3
	require.True(t, s.runUntil(3*time.Minute, func() bool { return s.oracle.getCommittedCount() >= expectedCount }), s.describeMembers())
	requireNoViolation(t, s)
}
