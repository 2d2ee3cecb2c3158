package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A member that alone skips a prepared round attempts its repeat at once, which costs it the next round's commit vote:
// as the next coordinator it prepares that repeat, and it skips a next coordinator that is down.
func TestMemberCommitsAgainAfterItAloneSkippedRound(t *testing.T) {
	for _, isStandbyDown := range []bool{false, true} {
		t.Run(fmt.Sprintf("standbyDown=%t", isStandbyDown), func(t *testing.T) {
			s := startCluster(t, newPipelinedScenario(1, 10))
			coordinator := s.getCoordinator()
			skipping := s.getSuccessor(coordinator)
			if isStandbyDown {
				skipping.killProcesses(false)
				skipping = s.getSuccessor(skipping)
			}
			p := skipping.processes[0]
			firstRound := p.status.Round
			p.scheduleDelivery(coordinator.id, &wire.Message{Progress: p.engine.GetProgress(), Body: new(wire.Resignation)})
			requireBatchInEverySlot(t, s, 6)
			hasSigned := func(voteType protocol.StatementType, round uint64) bool {
				return slices.ContainsFunc(s.oracle.histories[p.id].statements[round], func(vote protocol.Statement) bool {
					return vote.Type == voteType
				})
			}
			require.True(t, hasSigned(protocol.TypeSkip, firstRound))
			for round := firstRound + 2; round < firstRound+6; round++ {
				require.True(t, hasSigned(protocol.TypeCommit, round), "round=%d firstRound=%d", round, firstRound)
			}
		})
	}
}
