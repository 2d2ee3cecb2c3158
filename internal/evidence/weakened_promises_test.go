package evidence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
)

// Expected failure: 99 members, each within its own rate and queue length, together exceed evidence.MaxClassRecordCount.
func TestKnownIssueSharedLimitDropsHalfWithinMembersLimits(t *testing.T) {
	t.Parallel()
	const floodingCount, votesPerSecond = 99, 15
	isProved := func(floodDuration time.Duration) bool {
		c := newModelCluster(t, 300, 298)
		west, east := c.splitHalves()
		c.sendStatement(0, c.buildStatement(protocol.TypeSkip, 1000, 0), west...)
		c.sendStatement(0, c.buildStatement(protocol.TypeCommit, 1000, 0), east...)
		for second := range uint64(floodDuration / time.Second) {
			for index := range uint64(votesPerSecond) {
				statement := c.buildStatement(protocol.TypeSkip, 1<<40+second*votesPerSecond+index, 0)
				for faultyMember := range floodingCount {
					c.sendStatement(faultyMember, statement, west...)
				}
			}
			c.runFor(time.Second)
		}
		c.splitNodes(0)
		c.runFor(3 * proofTimeout)
		return west[0].accused[0] || east[0].accused[0]
	}
	require.True(t, isProved(43*time.Second), "control: the flood stays below the shared limit")
	knownissue.RequireReproduced(t, !isProved(46*time.Second))
}
