package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/pause"
	"laketon.example/laketon/internal/protocol"
)

func TestWriteFaultsAndPauseReachConditions(t *testing.T) {
	var now time.Duration
	trust := testnet.New(4, 1, protocol.GetDefaultParameters()).Trust
	batches := feed.New(trust, nil)
	batches.SetStoredHead(protocol.Header{})
	board := &Board{
		Clock:     core.NewClock(time.Now, func() time.Duration { return now }),
		Freshness: freshness.NewTracker(freshness.Config{Trust: trust, Feed: batches}),
	}
	now = time.Minute
	board.StoreSnapshot(&Snapshot{Pauses: pause.NewDetector(now, time.Second)})
	for _, fault := range []struct{ isFailing, isSlow bool }{{false, true}, {true, false}, {false, false}} {
		board.ReportProofWriteFault(fault.isFailing, fault.isSlow)
		require.Equal(t, fault.isFailing, board.readConditions().isVoteLogFull)
		require.Equal(t, fault.isSlow, board.readConditions().isVoteLogSlow)
		require.Equal(t, fault.isFailing || fault.isSlow, board.GetStatus().HasUnstoredProof)
	}
	board.WatchWrite(now-2*time.Second, time.Second)()
	require.True(t, board.readConditions().isVoteLogSlow)

	now += time.Second
	require.False(t, board.readConditions().isPaused)
	now++
	require.True(t, board.readConditions().isPaused)
}
