package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// This is the case "delay" of TestStallNamesItsTrueReason. No header is refused for its time, which is the only source of network_delay.
// The members that skipped a prepared round then repeat their next skip vote four times while the others await its commit certificate.
func TestKnownIssuePipelinedRoundReportsDelayAsNoQuorum(t *testing.T) {
	t.Parallel()
	s := startCluster(t, newPipelinedScenario(1, 7))
	s.network.getExtraDelay = func(protocol.MemberID, *wire.Message) time.Duration { return 200 * time.Millisecond }
	batchCount := s.oracle.getCommittedCount()
	reasons := listStallReasons(s)
	requireNoViolation(t, s)
	require.Greater(t, s.oracle.getCommittedCount(), batchCount)
	require.Subset(t, []consensus.Reason{consensus.ReasonNetworkDelay, consensus.ReasonTimeout, consensus.ReasonNoQuorum}, reasons)
	knownissue.RequireReproduced(t, slices.Contains(reasons, consensus.ReasonNoQuorum))
}

// Without the pipelined round, each case meets the limit that it misses here. journal/decisions/pipelined-round.md has the causes.
func TestKnownIssuePipelinedRoundLosesMoreInOverload(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	missesGoodput := func(result overloadResult) bool { return result.goodputShare < minGoodputShare }
	missesFrameRatio := func(result overloadResult) bool { return result.frameRatio > maxFrameRatio }
	for c, missesLimit := range map[overloadCase]func(overloadResult) bool{
		{capacityPercent: 90}:                                          missesFrameRatio,
		{isPacketCap: true, capacityPercent: 90}:                       missesGoodput,
		{isPacketCap: true, hasSilentThird: true, capacityPercent: 70}: missesGoodput,
	} {
		t.Run(c.String(), func(t *testing.T) {
			t.Parallel()
			c.isPipelined = true
			result := c.measureOverload(t, 1, 40, 60)
			t.Logf("goodputShare=%.2f frameRatio=%.2f", result.goodputShare, result.frameRatio)
			require.True(t, result.hasRecovered, "%s", result.recovered)
			knownissue.RequireReproduced(t, missesLimit(result))
		})
	}
}
