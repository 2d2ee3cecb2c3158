package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

// Expected failure: the others take two outages for latency. Their phase timeout grows to 2 s, while the paused member keeps 90 ms and skips the rounds that they wait for.
func TestKnownIssueBareQuorumResumesLateAfterPauses(t *testing.T) {
	t.Parallel()
	const pause = 4 * time.Second
	// Which member coordinates depends on the seed.
	measureGap := func(pauseCount int) (longest time.Duration) {
		for seed := range uint64(8) {
			s := startCluster(t, newLyingScenario(seed, 4))
			setBehaviours(t, s, "silence")
			for range pauseCount {
				s.listMembers((*member).isHonest)[0].processes[0].pauseProcess(pause)
				s.runFor(pause + 700*time.Millisecond)
			}
			longest = max(longest, measureLongestGap(t, s, 40*time.Second))
		}
		return longest
	}
	require.Less(t, measureGap(1), 2*time.Second, "control: one pause")
	gap := measureGap(2)
	require.Less(t, gap, baseProgressTimeout+2*faultyRoundTimeout)
	knownissue.RequireReproduced(t, gap > 5*time.Second)
}
