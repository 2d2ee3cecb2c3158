package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/lab/knownissue"
)

// Expected failure: an isolated node has the same status whether or not the other members form a quorum.
func TestKnownIssueIsolatedNodeStopsReportingLeaderlessRounds(t *testing.T) {
	runWithStatus(t, isolatedStatus, func(t *testing.T, _ *feed.Feed, startGet func(string) func() string) {
		isReported := func() bool { return strings.Contains(startGet("/v1/rounds/3")(), `"status":"leaderless"`) }
		require.True(t, isReported(), "control: the node is not stale yet")
		advanceClock(2 * time.Second)
		knownissue.RequireReproduced(t, !isReported())
	})
}
