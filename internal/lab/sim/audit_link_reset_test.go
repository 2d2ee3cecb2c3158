package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestCoordinatorAnswersOneAuditRequestOnEachLink(t *testing.T) {
	t.Parallel()
	s := startHealthyCluster(t, 1, 4)
	coordinator, responseCount := s.getCoordinator().processes[0], 0
	requester := (coordinator.id + 1) % 4
	var request *wire.AuditRequest
	s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		if proposal, isProposal := message.Body.(*wire.Proposal); isProposal {
			request = &wire.AuditRequest{HeaderHash: proposal.Statement.HeaderHash}
		} else if to == requester && getMessageKind(message) == "AuditResponse" {
			responseCount++
		}
		return getMessageKind(message) == "prepare vote"
	}})
	runUntilSent(t, s, "Proposal")
	for index, expectedCount := range []int{1, 1, 2, 2} {
		coordinator.postEvent(func(now consensus.Instant) {
			if index == 2 {
				coordinator.engine.HandleLinkState(now, requester, 1)
			}
			coordinator.engine.HandleMessage(now, requester, &wire.Message{Body: request})
		})
		s.runFor(s.getPeriod() / 50)
		require.Equal(t, expectedCount, responseCount, "index=%d", index)
	}
}
