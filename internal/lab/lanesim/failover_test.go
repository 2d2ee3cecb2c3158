package lanesim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// startFirmWithStandby returns a running world without faults, the active gateway of clientMember, and its standby.
func startFirmWithStandby(t *testing.T, s scenario) (w *world, active, standby *process) {
	s.sealLag, s.batchMiB, s.roundTrip, s.hasStandby = 2, 1, 160*time.Millisecond, true
	w = newWorld(s)
	w.addClient(clientMember, entry.MaxSize).postRandomly()
	w.runUntil(15*time.Second+w.drawDelay(period), nil)
	gateways := w.listProcesses(clientMember)
	require.NoError(t, w.violation)
	require.Equal(t, []rules.Role{{Phase: rules.Active, Generation: 1}, {}}, []rules.Role{gateways[0].role, gateways[1].role})
	return w, gateways[0], gateways[1]
}

func (w *world) getClientGeneration() uint64 {
	return w.getFinalState().Lanes.GetLane(clientMember).Generation
}

func TestStandbyTakesOverWithinFiveSeconds(t *testing.T) {
	slowtest.SkipIfShort(t)
	var durations []time.Duration
	for seed := range uint64(12) {
		w, active, standby := startFirmWithStandby(t, scenario{seed: seed, memberCount: []int{4, 7, 31}[seed%3]})
		killTime := w.now
		w.hasKilled = true
		active.stop()
		require.True(t, w.runUntil(5*time.Second, func() bool { return standby.role.Phase == rules.Active }), "seed=%d", seed)
		durations = append(durations, w.now-killTime)
		w.checkProgress()
		require.NoError(t, w.violation)
	}
	t.Logf("takeover: min=%s max=%s", slices.Min(durations), slices.Max(durations))
}

func TestStandbyTakesOverFromUnhealthyGateway(t *testing.T) {
	w, active, standby := startFirmWithStandby(t, scenario{memberCount: 4})
	w.hasKilled = true
	active.machine.SetHealthy(false)
	w.runUntil(30*time.Second, nil)
	require.NoError(t, w.violation)
	require.Equal(t, []rules.Role{{}, {Phase: rules.Active, Generation: 2}}, []rules.Role{active.role, standby.role})
}

func TestLiarsAndPartitionsCauseNoTakeover(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, memberCount := range []int{4, 31} {
		s := scenario{memberCount: memberCount, liarCount: protocol.ComputeFaultLimit(memberCount), lastLieBatch: 1000}
		w, active, standby := startFirmWithStandby(t, s)
		w.hasKilled = true
		for _, isCutOff := range []func(sender, receiver *process) bool{
			func(a, b *process) bool { return a == active && b == standby || a == standby && b == active },
			func(a, b *process) bool { return a == standby || b == standby },
			func(_, receiver *process) bool { return receiver == standby },
			func(a, b *process) bool { return a == standby && b != nil || b == standby && a != nil }, // It reaches only the liars.
			nil,
		} {
			w.isCutOff = isCutOff
			w.runUntil(6*time.Second, nil)
		}
		require.NoError(t, w.violation)
		require.EqualValues(t, 1, w.getClientGeneration(), "memberCount=%d", memberCount)
	}
}

// The 66 liars outnumber the witnesses of four batches.
func TestLiarsAmongManyMembersCauseNoTakeover(t *testing.T) {
	slowtest.SkipIfShort(t)
	w := newWorld(scenario{memberCount: 199, liarCount: 66, sealLag: 2, batchMiB: 1, roundTrip: 80 * time.Millisecond, hasStandby: true})
	w.deniesHeartbeats = true
	w.runUntil(25*time.Second, nil)
	require.NoError(t, w.violation)
	require.EqualValues(t, 1, w.getClientGeneration())
}

func TestRestartsOfSupersededGatewayDisplaceNobody(t *testing.T) {
	w, first, standby := startFirmWithStandby(t, scenario{memberCount: 4})
	w.hasKilled = true
	first.pausedUntil = w.now + 8*time.Second
	w.runUntil(12*time.Second, nil)
	require.Equal(t, rules.Standby, first.role.Phase)
	for range 5 {
		first.stop()
		first = w.startProcess(first.disk)
		w.runUntil(4*time.Second, nil)
	}
	require.NoError(t, w.violation)
	require.Equal(t, rules.Role{Phase: rules.Active, Generation: 2}, standby.role)

	standby.stop()
	require.True(t, w.runUntil(5*time.Second, func() bool { return first.role.Phase == rules.Active }))
	w.checkProgress()
	require.NoError(t, w.violation)
}
