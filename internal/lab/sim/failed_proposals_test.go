package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each round has a proposal but no prepare certificate, as when faulty members withhold their votes and a recovered member may only skip.
func TestFailedProposalsInLongStallDoNotCostLargestTimeout(t *testing.T) {
	t.Parallel()
	const roundCount, largestTimeout = 16, 5600 * time.Millisecond
	s := startHealthyCluster(t, 1, 4)
	restoreVotes := dropMessages(s, "prepare vote")
	countSlowRounds := func() (slowCount int) {
		for range roundCount {
			skipCount, startedAt := s.counts["skip quorum"], s.now
			require.True(t, s.runUntil(time.Minute, func() bool { return s.counts["skip quorum"] > skipCount }))
			if s.now-startedAt > largestTimeout/2 {
				slowCount++
			}
		}
		return slowCount
	}
	countSlowRounds()
	require.Equal(t, roundCount/8, countSlowRounds(), "one attempt in eight has the largest timeout")
	restoreVotes()
	requireNewBatches(t, s, 2, 2*largestTimeout)
}
