package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestCoordinatorCannotKeepItsRemovalOutOfShortEpoch(t *testing.T) {
	for _, epochLength := range []int{84, 128, 200} {
		scenario := NewHealthyScenario(1, 7)
		scenario.HasMemberChanges, scenario.ApplicantCount, scenario.Parameters.EpochLength = true, 1, uint32(epochLength)
		s := startCluster(t, scenario)
		runUntilBatch := func(batch int) {
			require.True(t, s.runUntil(400*s.getPeriod(), func() bool { return len(s.oracle.chain) > batch }))
		}
		runUntilBatch(epochLength/2 + 2)
		last := *s.oracle.chain[len(s.oracle.chain)-1].header
		last.Batch = uint64(epochLength)
		coordinator := s.verifier.ComputeCoordinatorOrder(s.verifier.DeriveChild(&last, s.verifier)).GetCoordinator(uint64(len(s.oracle.chain)-1), last.Round)
		s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
			return to == coordinator && route.ClassifyMessage(message.Body) == route.ServiceMembership
		}})
		s.members[(coordinator+1)%7].submitRequests(s.approveLastingReplacement(coordinator))
		skipCount := s.counts["skip quorum"]
		runUntilBatch(epochLength * 3 / 2)
		requireNoViolation(t, s)
		require.Equal(t, coordinator, s.oracle.chain[epochLength+1].header.Coordinator)
		header := s.oracle.chain[epochLength*3/2].header
		require.NotEqual(t, header.MemberSetHash, header.NextMemberSetHash, "epochLength=%d", epochLength)
		require.Equal(t, skipCount+1, s.counts["skip quorum"], "epochLength=%d, expected no honest coordinator to be replaced", epochLength)
	}
}
