package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/slowtest"
)

// No sample shows the delay, so only the backoff can end the complaints.
func TestDistantClusterTooSlowForItsTimeoutsSettles(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := NewHealthyScenario(1, 7)
	scenario.Network = wideArea
	s := startCluster(t, scenario)
	delayMessages(s, map[string]time.Duration{"prepare vote": 330 * time.Millisecond})
	s.runFor(100 * s.getPeriod())
	skipVoteCount := countMessages(s, "skip vote")
	require.Zero(t, measureService(t, s, 100).missCount)
	require.Zero(t, *skipVoteCount)
}
