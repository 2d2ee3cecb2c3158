package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
)

func TestTimeInSigningQueueCountsAsSlowWrite(t *testing.T) {
	var now time.Duration
	board := &statusBoard{clock: core.NewClock(time.Now, func() time.Duration { return now })}
	now = time.Minute
	snapshot := &statusSnapshot{Status: consensus.Status{State: consensus.StateVoting}, takenAt: now}
	board.watchWrite(now-time.Second/2, time.Second)()
	require.Equal(t, consensus.StateVoting, board.combineStatus(snapshot, now).State)
	board.watchWrite(now-2*time.Second, time.Second)()
	require.Equal(t, reasonVoteLogSlow, board.combineStatus(snapshot, now).Reason)
}
