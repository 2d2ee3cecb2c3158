package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol/document"
)

func TestLaggingNodeReportsRecoveringAndCanVote(t *testing.T) {
	board := &Board{Clock: core.NewClock(time.Now, func() time.Duration { return 0 })}
	publishState := func(state consensus.State, batch uint64, isCatchingUp bool) document.State {
		board.StoreSnapshot(&Snapshot{Status: consensus.Status{State: state, Batch: batch, IsCatchingUp: isCatchingUp}})
		require.True(t, board.CanVote(), "batch=%d", batch)
		return board.GetStatus().State
	}
	// At a long round trip, each batch begins a catch-up that ends before the next.
	require.Equal(t, document.StateVoting, publishState(consensus.StateVoting, 80, false))
	for batch := uint64(81); batch <= 100; batch++ {
		require.Equal(t, document.StateVoting, publishState(consensus.StateVoting, batch, true))
		require.Equal(t, document.StateVoting, publishState(consensus.StateVoting, batch, false))
	}
	for batch := uint64(101); batch < 108; batch++ {
		require.Equal(t, document.StateVoting, publishState(consensus.StateVoting, batch, true))
	}
	require.Equal(t, document.StateRecovering, publishState(consensus.StateVoting, 108, true))
	require.Equal(t, string(consensus.ReasonCatchingUp), board.GetStatus().Reason)
	require.Equal(t, document.StateStalled, publishState(consensus.StateStalled, 108, true))
	require.Equal(t, document.StateRecovering, publishState(consensus.StateVoting, 109, true))
	require.Equal(t, document.StateVoting, publishState(consensus.StateVoting, 109, false))
}

func TestIsolationDoesNotResetTheLagOfANode(t *testing.T) {
	board := &Board{Clock: core.NewClock(time.Now, func() time.Duration { return 0 })}
	publishState := func(batch uint64, freshness HeadFreshness) document.State {
		board.StoreSnapshot(&Snapshot{Status: consensus.Status{State: consensus.StateVoting, Batch: batch, IsCatchingUp: freshness.IsUnconfirmed}, HeadFreshness: freshness})
		return board.GetStatus().State
	}
	require.Equal(t, document.StateVoting, publishState(100, HeadFreshness{}))
	require.Equal(t, document.StateVoting, publishState(100, HeadFreshness{IsIsolated: true}))
	require.Equal(t, document.StateRecovering, publishState(108, HeadFreshness{IsUnconfirmed: true}))
	require.Equal(t, document.StateRecovering, publishState(108, HeadFreshness{IsIsolated: true}))
	require.Equal(t, document.StateRecovering, publishState(109, HeadFreshness{IsUnconfirmed: true}))
	require.Equal(t, document.StateVoting, publishState(109, HeadFreshness{}))
}
