package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/slowtest"
)

// measureGapsWithSlowMember stops members at offset in a slot, until the quorum needs one whose syncs take syncDelay.
// It returns the longest and the mean interval between the next batches.
func measureGapsWithSlowMember(t *testing.T, scenario Scenario, syncDelay, offset time.Duration) (maxGap, meanGap time.Duration) {
	const batchCount = 12
	s := startCluster(t, scenario)
	coordinator := s.getCoordinator()
	others := s.listMembers(func(m *member) bool { return m != coordinator })
	others[0].minSyncDelay = syncDelay
	s.runFor(10*time.Second + offset)
	for _, m := range others[1:][:scenario.MemberCount-s.verifier.QuorumSize] {
		m.killProcesses(false)
	}
	stoppedAt := s.now
	for range batchCount {
		startedAt := s.now
		requireNewBatches(t, s, 1, time.Minute)
		maxGap = max(maxGap, s.now-startedAt)
	}
	return maxGap, (s.now - stoppedAt) / batchCount
}

// A batch needs two of the slow member's writes. The others measure them only through failed rounds.
func TestSlowDiskThatQuorumAbruptlyNeedsCostsTimeInProportion(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxGapWriteCount, meanGapWriteCount = 16, 6
	for name, buildScenario := range map[string]func(uint64, int) Scenario{"one site": NewHealthyScenario, "regions": NewRegionalScenario} {
		for _, memberCount := range []int{4, 7} {
			for _, syncDelay := range []time.Duration{350 * time.Millisecond, 700 * time.Millisecond, 1400 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s,memberCount=%d,syncDelay=%s", name, memberCount, syncDelay), func(t *testing.T) {
					t.Parallel()
					for seed := range uint64(3) {
						maxGap, meanGap := measureGapsWithSlowMember(t, buildScenario(seed, memberCount), syncDelay, time.Duration(seed)*170*time.Millisecond)
						t.Logf("seed=%d maxGap=%s meanGap=%s", seed, maxGap, meanGap)
						require.Less(t, maxGap, maxGapWriteCount*syncDelay, "seed=%d", seed)
						require.Less(t, meanGap, meanGapWriteCount*syncDelay, "seed=%d", seed)
					}
				})
			}
		}
	}
}
