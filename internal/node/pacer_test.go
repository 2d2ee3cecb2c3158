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
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

// The tests of this file run on the fake clock of package synctest.

func newStatusNode(network *testnet.Network, status consensus.Status) *node {
	n := &node{trust: network.Trust, inbox: newInbox(), logger: slog.New(slog.DiscardHandler), server: api.NewServer(api.Config{Trust: network.Trust})}
	n.status.Store(&statusSnapshot{Status: status})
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
		require.InEpsilon(t, maxWaitPeriodCount*n.getPeriod(), measureDuration(yield), 0.125)

		const pieceCount = 1000
		elapsed := measureDuration(func() {
			for range pieceCount {
				time.Sleep(pieceLength)
				yield()
			}
		})
		require.InDelta(t, maxWaitShare, 1-float64(pieceCount*(pieceLength+piecePause))/float64(elapsed), 0.01)

		n.status.Store(new(statusSnapshot))
		time.Sleep(n.getPeriod())
		require.Zero(t, measureDuration(yield))
	})
}

func TestPacerFollowsAChangeOfThePeriod(t *testing.T) {
	parameters := protocol.GetDefaultParameters()
	parameters.PeriodMillis = 60_000
	n := newStatusNode(testnet.New(4, 1, parameters), consensus.Status{IsRoundActive: true})
	synctest.Test(t, func(t *testing.T) {
		pace := n.newPacer()
		n.trust = testnet.New(4, 1, protocol.GetDefaultParameters()).Trust
		require.InEpsilon(t, maxWaitPeriodCount*n.getPeriod(), measureDuration(func() { pace.yieldToVoting(t.Context()) }), 0.125)
	})
}

func TestOnlyUselessFramesOfFaultyPeersPauseTheirLink(t *testing.T) {
	const honest, accused = 1, 2
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	encodeVote := func(voteType protocol.StatementType) []byte {
		return codec.Encode(&wire.Message{Body: &wire.Vote{Statement: protocol.Statement{Type: voteType, Round: 1}}})
	}
	active, coordinating := consensus.Status{IsRoundActive: true}, consensus.Status{IsRoundActive: true, IsCoordinating: true}
	for name, test := range map[string]struct {
		status             consensus.Status
		from               transport.PeerID
		lane               transport.Lane
		frame              []byte
		isPaused, isQueued bool
	}{
		"malformed":                     {status: active, from: honest, frame: []byte{0xff}, isPaused: true},
		"malformed between rounds":      {from: honest, frame: []byte{0xff}},
		"malformed in a stall":          {status: consensus.Status{State: consensus.StateStalled}, from: honest, frame: []byte{0xff}, isPaused: true},
		"honest evidence":               {status: active, from: honest, lane: transport.LaneEvidence},
		"accused evidence":              {status: active, from: accused, lane: transport.LaneEvidence, isPaused: true},
		"honest vote":                   {status: active, from: honest, frame: encodeVote(protocol.TypePrepare), isQueued: true},
		"accused vote":                  {status: active, from: accused, frame: encodeVote(protocol.TypePrepare), isPaused: true},
		"accused vote at a coordinator": {status: coordinating, from: accused, frame: encodeVote(protocol.TypePrepare), isQueued: true},
		"accused skip vote":             {status: active, from: accused, frame: encodeVote(protocol.TypeSkip), isQueued: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newStatusNode(network, test.status)
			n.server.PublishEvidence(new(protocol.Evidence), []protocol.MemberID{accused})
			var expected time.Duration
			if test.isPaused {
				expected = n.getPeriod() / linkPauseDivisor
			}
			synctest.Test(t, func(t *testing.T) {
				require.Equal(t, expected, measureDuration(func() { n.HandleFrame(test.from, test.lane, test.frame) }))
			})
			require.Equal(t, test.isQueued, len(n.inbox.events) == 1)
		})
	}
}
