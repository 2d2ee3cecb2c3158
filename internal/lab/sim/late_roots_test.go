package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func TestLateStampRootsShortenTimeRequestsAndMayBeLost(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const memberCount, slotCount = 16, 30
	measureRequests := func(isPipelined, areRootsLost bool) (latencies histogram, rootCount int) {
		scenario := NewWorldwideScenario(1, memberCount)
		scenario.Parameters = protocol.GetDefaultParameters().UpgradeFormat(uint32(scenario.Network.getMaxRoundTrip().Milliseconds()))
		scenario.IsPipelined, scenario.HasImpairments, scenario.Network.PacketLossRate = isPipelined, false, 0
		scenario.MaxStampInterval, scenario.SealDelay = 100*time.Millisecond, 50*time.Millisecond
		s := New(scenario)
		s.runFor(paceWarmUp)
		s.addFilter(filter{isDropped: func(_, _ protocol.MemberID, message *wire.Message) bool {
			_, isRoot := message.Body.(*wire.StampRoot)
			return isRoot && areRootsLost
		}})
		carryCount := s.counts["carry request"]
		report := measurePace(s, slotCount, isAnyMember)
		requireNoViolation(t, s)
		require.Equal(t, carryCount, s.counts["carry request"])
		return report.getHistogram("timeRequest"), report.messageCounts["StampRoot"]
	}
	baseline, baselineCount := measureRequests(false, false)
	lost, _ := measureRequests(true, true)
	late, rootCount := measureRequests(true, false)
	t.Logf("baseline=%s lost=%s late=%s rootCount=%d", baseline, lost, late, rootCount)
	require.Zero(t, baselineCount)
	require.LessOrEqual(t, rootCount, memberCount*slotCount)
	require.Less(t, late.computeQuantile(0.5), lost.computeQuantile(0.5)-25*time.Millisecond)
	require.LessOrEqual(t, lost.computeQuantile(0.99), baseline.computeQuantile(0.99)+10*time.Millisecond)
}
