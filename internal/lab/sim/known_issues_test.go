package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestKnownIssueFaultyCoordinatorsDeferMemberChange(t *testing.T) {
	t.Parallel()
	const memberCount, epochLength = 22, 84
	isNamed := func(faultyCount uint64) bool {
		scenario := NewHealthyScenario(1, memberCount)
		scenario.HasMemberChanges, scenario.Parameters.EpochLength = true, epochLength
		s := startCluster(t, scenario)
		runUntilBatch := func(batch int) {
			require.True(t, s.runUntil(400*s.getPeriod(), func() bool { return len(s.oracle.chain) > batch }))
		}
		runUntilBatch(epochLength/2 + 2)
		last := *s.getHead()
		last.Batch = epochLength
		order, isFaulty := s.verifier.ComputeCoordinatorOrder(s.verifier.DeriveChild(&last, s.verifier)), map[protocol.MemberID]bool{}
		for skipCount := range faultyCount {
			isFaulty[order.GetCoordinator(s.getHead().Batch, last.Round+skipCount)] = true
		}
		s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
			return isFaulty[to] && route.ClassifyMessage(message.Body) == route.ServiceMembership
		}})
		rotating := s.listMembers(func(m *member) bool { return !isFaulty[m.id] })[0]
		rotating.submitRequests(s.signRotation(rotating))
		runUntilBatch(epochLength*5/4 + 1)
		requireNoViolation(t, s)
		if s.getHead().NextMemberSetHash != s.getHead().MemberSetHash {
			return true
		}
		for batch := epochLength + 1; batch < epochLength*5/4; batch++ {
			require.True(t, isFaulty[s.oracle.chain[batch].header.Coordinator], "batch=%d has an honest coordinator that names no set", batch)
		}
		return false
	}
	require.True(t, isNamed(1), "control: one faulty coordinator")
	knownissue.RequireReproduced(t, !isNamed(uint64(protocol.ComputeFaultLimit(memberCount))))
}
