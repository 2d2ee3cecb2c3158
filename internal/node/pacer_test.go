package node

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/protocol"
)

// The tests of this file run on the fake clock of package synctest.

func newStatusNode(network *testnet.Network, status consensus.Status) *node {
	n := &node{trust: network.Trust, engine: &engineHandle{inbox: newInbox()}, status: new(statusBoard), logger: slog.New(slog.DiscardHandler), server: api.NewServer(api.Config{Trust: network.Trust})}
	n.status.snapshot.Store(&statusSnapshot{Status: status})
	return n
}

func measureDuration(run func()) time.Duration {
	startTime := time.Now()
	run()
	return time.Since(startTime)
}

func TestPacerLimitsItsWaitForAnEndlessRound(t *testing.T) {
	n := newStatusNode(testnet.New(4, 1, protocol.GetDefaultParameters()), consensus.Status{IsRoundActive: true})
	synctest.Test(t, func(t *testing.T) {
		pace := n.newPacer()
		yield := func() { require.True(t, pace.yieldToVoting(t.Context())) }
		require.InEpsilon(t, maxWaitPeriodCount*getPeriod(pace.trust), measureDuration(yield), 0.125)

		const pieceCount = 1000
		elapsed := measureDuration(func() {
			for range pieceCount {
				time.Sleep(pieceLength)
				yield()
			}
		})
		require.InDelta(t, maxWaitShare, 1-float64(pieceCount*(pieceLength+piecePause))/float64(elapsed), 0.01)

		n.status.snapshot.Store(new(statusSnapshot))
		time.Sleep(getPeriod(pace.trust))
		require.Zero(t, measureDuration(yield))
	})
}

func TestPacerFollowsAChangeOfThePeriod(t *testing.T) {
	parameters := protocol.GetDefaultParameters()
	parameters.PeriodMillis = 60_000
	n := newStatusNode(testnet.New(4, 1, parameters), consensus.Status{IsRoundActive: true})
	synctest.Test(t, func(t *testing.T) {
		pace := n.newPacer()
		pace.trust = testnet.New(4, 1, protocol.GetDefaultParameters()).Trust
		require.InEpsilon(t, maxWaitPeriodCount*getPeriod(pace.trust), measureDuration(func() { pace.yieldToVoting(t.Context()) }), 0.125)
	})
}
