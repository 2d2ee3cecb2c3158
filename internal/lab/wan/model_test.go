package wan

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testStart = time.Unix(1_800_000_000, 0)

func newPairModel(path Path, bursts Bursts) *Model {
	return NewModel([][]Path{{{}, path}, {path, {}}}, bursts, 1)
}

// measureLoss returns the share of packets that are lost, and the share of those whose successor is lost too.
func measureLoss(model *Model) (lossShare, repeatShare float64) {
	const packetCount = 1_000_000
	var lossCount, repeatCount float64
	wasDelivered := true
	for index := range packetCount {
		_, isDelivered := model.schedulePacket(packetHeader{destination: 1}, testStart.Add(time.Duration(index)*3*time.Millisecond))
		if !isDelivered {
			if lossCount++; !wasDelivered {
				repeatCount++
			}
		}
		wasDelivered = isDelivered
	}
	return lossCount / packetCount, repeatCount / lossCount
}

func TestLossIsIndependentOrComesInBursts(t *testing.T) {
	lossShare, repeatShare := measureLoss(newPairModel(Path{LossShare: 0.01}, Bursts{}))
	require.InEpsilon(t, 0.01, lossShare, 0.1)
	require.Less(t, repeatShare, 0.02)
	lossShare, repeatShare = measureLoss(newPairModel(Path{}, Bursts{Share: 0.005, Window: 30 * time.Millisecond}))
	require.InEpsilon(t, 0.01, lossShare, 0.1)
	require.InDelta(t, 0.9, repeatShare, 0.01)
}

func TestJitterKeepsTheOrderOfAPath(t *testing.T) {
	model, previous := newPairModel(Path{Delay: 50 * time.Millisecond, Jitter: 20 * time.Millisecond}, Bursts{}), testStart
	for index := range 100 {
		now := testStart.Add(time.Duration(index) * time.Millisecond)
		arrival, _ := model.schedulePacket(packetHeader{destination: 1}, now)
		require.WithinRange(t, arrival, now.Add(50*time.Millisecond), now.Add(70*time.Millisecond))
		require.True(t, arrival.After(previous))
		previous = arrival
	}
}

func TestLimitedBandwidthQueuesAndThenDrops(t *testing.T) {
	for host := range 2 {
		model := newPairModel(Path{}, Bursts{})
		(*model.access.Load())[host].BitsPerSecond = 1e6
		for index := range 30 {
			arrival, isDelivered := model.schedulePacket(packetHeader{destination: 1, byteCount: 1250}, testStart)
			require.Equal(t, index <= 20, isDelivered)
			if isDelivered {
				require.Equal(t, time.Duration(index+1)*10*time.Millisecond, arrival.Sub(testStart))
			}
		}
	}
}

var accessTests = []struct {
	access               []Access
	passesTCP, passesUDP bool
}{
	{[]Access{{Side: 1}, {Side: 2}}, false, false},
	{[]Access{{Side: 1}, {Side: 1}}, true, true},
	{[]Access{{Side: 1}, {}}, true, true},
	{[]Access{{IsUDPBlocked: true}, {}}, true, false},
	{[]Access{{Side: 1, IsUDPBlocked: true}, {Side: 1}}, true, false},
}

func TestPartitionsAndFirewallsDropPackets(t *testing.T) {
	for _, test := range accessTests {
		model := newPairModel(Path{}, Bursts{})
		model.setAccess(test.access)
		for source := range 2 {
			for isUDP, expected := range map[bool]bool{false: test.passesTCP, true: test.passesUDP} {
				_, actual := model.schedulePacket(packetHeader{source: source, destination: 1 - source, isUDP: isUDP}, testStart)
				require.Equal(t, expected, actual, "%+v isUDP=%t", test, isUDP)
			}
		}
	}
}

func TestConcurrentSourcesShareALimitedDownlink(t *testing.T) {
	model := NewModel([][]Path{make([]Path, 3), make([]Path, 3), make([]Path, 3)}, Bursts{}, 1)
	model.setAccess([]Access{{}, {}, {BitsPerSecond: 1e6}})
	var deliveredCount atomic.Int32
	var sources sync.WaitGroup
	for source := range 2 {
		sources.Go(func() {
			for range 30 {
				if _, isDelivered := model.schedulePacket(packetHeader{source: source, destination: 2, byteCount: 1250}, testStart); isDelivered {
					deliveredCount.Add(1)
				}
			}
		})
	}
	sources.Wait()
	require.EqualValues(t, 21, deliveredCount.Load())
}

func TestBrokenRouteDropsOnlyItsPackets(t *testing.T) {
	model := NewModel([][]Path{make([]Path, 3), make([]Path, 3), make([]Path, 3)}, Bursts{}, 1)
	model.setAccess([]Access{{BrokenRoutes: []bool{false, true, false}}, {}, {}})
	for route, expected := range map[[2]int]bool{{0, 1}: false, {0, 2}: true, {2, 1}: true} {
		_, isDelivered := model.schedulePacket(packetHeader{source: route[0], destination: route[1]}, testStart)
		require.Equal(t, expected, isDelivered, "route=%v", route)
	}
}
