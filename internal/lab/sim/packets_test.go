package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

func TestQueueMatchesStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue eventQueue
	var expected []event
	for now := time.Duration(0); now < 100_000; now += time.Duration(random.IntN(100)) {
		added := event{time: now + time.Duration(random.IntN(1<<random.IntN(12))), transmission: &transmission{size: 1}}
		queue.pushEvent(added)
		expected = append(expected, added)
		slices.SortStableFunc(expected, func(a, b event) int { return cmp.Compare(a.time, b.time) })
		for ; len(expected) > 0 && expected[0].time <= now; expected = expected[1:] {
			actual, _ := queue.popEvent(now)
			require.Same(t, expected[0].transmission, actual.transmission)
		}
		_, isDue := queue.popEvent(now)
		require.False(t, isDue)
	}
}

// measureDelays sends body from region 0 to region 1 once in each interval. It returns
// the delay of each copy that arrives, and whether they arrive in order.
func measureDelays(scenario Scenario, body wire.Body, delivery wire.Delivery, interval time.Duration) (delays []time.Duration, isOrdered bool) {
	const sendCount = 10_000
	s := New(scenario)
	s.queue = eventQueue{}
	sender, receiver := &process{member: s.members[0], linkStates: []linkState{1: {processCount: 1}}}, &process{member: s.members[1], isWakeScheduled: true}
	// A liar applies no budget.
	receiver.processes, receiver.isLiar = []*process{receiver}, true
	for index := range uint64(sendCount) {
		s.schedule(time.Duration(index)*interval, func() {
			sender.transmitFrame([]protocol.MemberID{1}, codec.Encode(&wire.Message{Progress: wire.Progress{Round: index}, Body: body}), delivery)
		})
	}
	s.runUntil(24*time.Hour, func() bool {
		for _, received := range receiver.inbox[len(delays):] {
			delays = append(delays, s.now-time.Duration(received.message.Progress.Round)*interval)
		}
		return false
	})
	slices.Sort(delays)
	return delays, slices.IsSortedFunc(receiver.inbox, func(a, b input) int { return cmp.Compare(a.message.Progress.Round, b.message.Progress.Round) })
}

func TestDeliveryModes(t *testing.T) {
	scenario := NewRegionalScenario(1, 4)
	scenario.Network.PacketLossRate, scenario.Network.BurstRate = 0.01, 0.005
	small, large := new(wire.Status), &wire.AuditResponse{StampRoots: make([]protocol.Hash, 40)}

	delays, _ := measureDelays(scenario, small, wire.DeliveryDatagram, time.Second)
	require.InDelta(t, 9800, len(delays), 50, "both losses take 2% of the datagrams")
	require.Less(t, slices.Max(delays), 23*time.Millisecond)

	delays, _ = measureDelays(scenario, small, wire.DeliveryStream, time.Second)
	require.Greater(t, delays[9850], minRetransmissionTimeout)
	delays, isOrdered := measureDelays(scenario, small, wire.DeliveryStream, time.Millisecond)
	require.True(t, isOrdered)
	require.Len(t, delays, 10_000)
	require.Greater(t, delays[8000], 30*time.Millisecond, "a loss delays the messages behind it")

	delays, _ = measureDelays(scenario, large, wire.DeliveryDatagram, time.Second)
	require.Len(t, delays, 10_000)
	delays, _ = measureDelays(scenario, large, wire.DeliveryRetransmission, time.Second)
	require.Empty(t, delays)

	scenario.BlockedUDPCount = 1
	delays, _ = measureDelays(scenario, small, wire.DeliveryDatagram, time.Second)
	require.Len(t, delays, 10_000)
	delays, _ = measureDelays(scenario, small, wire.DeliveryRetransmission, time.Second)
	require.Empty(t, delays)
}
