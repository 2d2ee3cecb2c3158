package node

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
	runPass := func(commits ...consensus.Commit) headFreshness {
		return survey.followActions(consensus.Instant{Monotonic: now, UnixNanos: int64(now)}, &consensus.Actions{Commits: commits})
	}
	runPass(consensus.Commit{Certificate: &protocol.LeaderCertificate{Header: protocol.Header{TimeUnixMillis: now.Milliseconds()}}})
	require.False(t, runPass().isCatchingUp)
	for _, peer := range survey.peers {
		peer.markAsked(now)
	}
	now += 3 * time.Second
	for deadline := now + stalePeriodCount*parameters.GetPeriod(); now < deadline; now += isolationCheckInterval {
		require.True(t, runPass().isCatchingUp)
	}
	actual := runPass()
	require.True(t, actual.isIsolated)
	require.False(t, actual.isCatchingUp)
}
