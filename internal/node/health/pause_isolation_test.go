package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
)

// The API's grace period for an isolated node runs on a clock that excludes a system suspend.
func TestPauseWithUnansweredRequestsLeavesNodeCatchingUp(t *testing.T) {
	now, parameters := time.Minute, protocol.GetDefaultParameters()
	survey := newLinkedSurvey(4, parameters, &now)
	runPass := func(commits ...consensus.Commit) HeadFreshness {
		return survey.FollowActions(consensus.Instant{Monotonic: now, UnixNanos: int64(now)}, &consensus.Actions{Commits: commits})
	}
	runPass(consensus.Commit{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{TimeUnixMillis: now.Milliseconds()}}})
	require.False(t, runPass().IsUnconfirmed)
	for _, peer := range survey.peers {
		peer.markAsked(now)
	}
	now += 3 * time.Second
	for deadline := now + stalePeriodCount*parameters.GetPeriod(); now < deadline; now += isolationCheckInterval {
		require.True(t, runPass().IsUnconfirmed)
	}
	actual := runPass()
	require.True(t, actual.IsIsolated)
	require.False(t, actual.IsUnconfirmed)
}
