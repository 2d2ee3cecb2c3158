package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/core"
)

func TestTimeInSigningQueueCountsAsSlowWrite(t *testing.T) {
	var now time.Duration
	board := &Board{Clock: core.NewClock(time.Now, func() time.Duration { return now })}
	now = time.Minute
	board.WatchWrite(now-time.Second/2, time.Second)()
	require.False(t, board.isVoteLogSlow(now))
	board.WatchWrite(now-2*time.Second, time.Second)()
	require.True(t, board.isVoteLogSlow(now))
}
