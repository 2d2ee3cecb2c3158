package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func TestMemberThatStandsOutLeadsNoBatchWhoseAnnouncementsItMissed(t *testing.T) {
	t.Parallel()
	scenario := enableGateways(NewHealthyScenario(1, 4))
	scenario.AbsentGatewayCount, scenario.FaultDuration = 1, 40*time.Second
	s := New(scenario)
	isLost := func(batch uint64) bool { return batch%2 == 0 }
	droppedCount := 0
	s.addFilter(filter{isDropped: func(_, to protocol.MemberID, message *wire.Message) bool {
		ticket, isTicket := message.Body.(*wire.Ticket)
		isDropped := isTicket && !s.hasGateway(to) && isLost(ticket.Batch)
		if isDropped {
			droppedCount++
		}
		return isDropped
	}})
	_, err := s.Run()
	require.NoError(t, err)
	sealed, _ := listOutcomes(s, 1)
	sealed, void := listOutcomes(s, sealed[0].Batch+5)
	ledCounts := make(map[bool]int)
	for _, header := range slices.Concat(sealed, void) {
		if !s.hasGateway(header.Leader) {
			ledCounts[isLost(header.Batch)]++
		}
	}
	t.Logf("batchCount=%d ledCountsByLoss=%v", len(sealed)+len(void), ledCounts)
	require.Greater(t, len(sealed)+len(void), 30)
	require.Greater(t, droppedCount, 30)
	require.Zero(t, ledCounts[true])
	require.Zero(t, ledCounts[false])
}

func TestBatchesGoOnWhileEveryMemberStandsOut(t *testing.T) {
	t.Parallel()
	// The oracle expects no ticket from a member without a gateway. While no gateway runs, only the setting keeps it out.
	scenario := enableGateways(NewHealthyScenario(1, 4))
	scenario.AbsentGatewayCount = 4
	s := New(scenario)
	s.scheduleBeforeHeal(time.Second, func() {
		for _, m := range s.listMembers((*member).isHonest) {
			m.processes[0].engine.SetStandingOut(true)
		}
	})
	_, err := s.Run()
	require.NoError(t, err)
}

func TestOnlyVotingNodeReportsAbsentGateway(t *testing.T) {
	t.Parallel()
	scenario := enableGateways(NewHealthyScenario(1, 4))
	scenario.AbsentGatewayCount = 1
	s := New(scenario)
	_, err := s.Run()
	require.NoError(t, err)
	for _, m := range s.listMembers((*member).isHonest) {
		engine := m.processes[0].engine
		require.Equal(t, !s.hasGateway(m.id), engine.IsGatewayAbsent())
		engine.HaltSigning(consensus.ReasonFork)
		require.False(t, engine.IsGatewayAbsent())
	}
}
