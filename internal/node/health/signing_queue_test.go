package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
)

func TestTimeInSigningQueueCountsAsSlowWrite(t *testing.T) {
	var now time.Duration
	board := &Board{Clock: core.NewClock(time.Now, func() time.Duration { return now })}
	now = time.Minute
	snapshot := &Snapshot{Status: consensus.Status{State: consensus.StateVoting}, TakenAt: now}
	board.WatchWrite(now-time.Second/2, time.Second)()
	require.Equal(t, consensus.StateVoting, board.combineStatus(snapshot, now).State)
	board.WatchWrite(now-2*time.Second, time.Second)()
	require.Equal(t, ReasonVoteLogSlow, board.combineStatus(snapshot, now).Reason)
}
