package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// The fallback would hide an invalid sum, so the test counts the proposals that leave the coordinator.
func TestTreeCertifiesAndFallsBack(t *testing.T) {
	t.Parallel()
	scenario := NewHealthyScenario(1, 16)
	scenario.IsRealCryptography, scenario.HasNoStampClients = true, true
	s := startCluster(t, scenario)
	s.runFor(2 * time.Second)
	directCount, isSumDropped := 0, false
	s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
		if _, isDirect := message.Body.(*wire.Proposal); isDirect {
			directCount++
		}
		_, isSum := message.Body.(*wire.GroupVote)
		return isSum && isSumDropped
	}})
	const slotCount, votingGroupCount = 4, 3
	requireBatchInEverySlot(t, s, slotCount)
	require.Equal(t, slotCount*votingGroupCount, directCount)

	skipCount := s.counts["skip quorum"]
	directCount, isSumDropped = 0, true
	requireBatchInEverySlot(t, s, slotCount)
	require.GreaterOrEqual(t, directCount, slotCount*(scenario.MemberCount-1))
	require.Equal(t, skipCount, s.counts["skip quorum"])
}
