package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/wire"
)

func TestKeepOffenderOutUntilItsPenaltyEnds(t *testing.T) {
	t.Parallel()
	for _, delivery := range []wire.Delivery{wire.DeliveryStream, wire.DeliveryDatagram} {
		var now atomic.Int64
		configs := createConfigs(t, 2)
		configs[0].ReadClock = func() time.Duration { return time.Duration(now.Load()) }
		node, offender := startNode(t, configs[0]), startNode(t, configs[1])
		offender.waitForDatagrams(t, 0, true)
		node.config.Admission.Offenders.AddMember(0, 1)
		offender.Send([]PeerID{0}, Frame{Payload: []byte("vote"), Delivery: delivery})
		waitUntil(t, func() bool { return node.GetStatistics().HandshakesRefused >= 1 })
		expected := node.GetStatistics()
		waitUntil(t, func() bool { return node.GetStatistics().HandshakesRefused >= expected.HandshakesRefused+2 })
		actual := node.GetStatistics()
		require.Zero(t, actual.FramesReceived)
		require.Zero(t, actual.LinkedPeerCount)
		require.Equal(t, expected.DialsStarted, actual.DialsStarted)
		require.Equal(t, expected.HandshakesCompleted, actual.HandshakesCompleted)
		now.Store(int64(admission.OffenderPenalty))
		node.waitForProcessCount(t, 1, 1)
	}
}

func TestPauseLinkWhoseReadsYieldNoChunks(t *testing.T) {
	mesh := startNode(t, createConfigs(t, 1)[0]).Mesh
	l := &link{mesh: mesh, peer: new(peerState), closed: make(chan struct{})}
	close(l.closed)
	for range 1000 {
		for range 8 {
			l.chargeRead(524) // The segment size at the smallest MTU.
		}
		require.NoError(t, l.admitChunk(LaneVoting, maxChunkDataSize, true))
	}
	require.Zero(t, mesh.GetStatistics().ReadsThrottled)
	for range maxReadOverhead/minReadCost + 1 {
		l.chargeRead(22)
	}
	require.EqualValues(t, 1, mesh.GetStatistics().ReadsThrottled)
}
