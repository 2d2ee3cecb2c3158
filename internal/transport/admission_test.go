package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func TestKeepOffenderOutUntilItsPenaltyEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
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
		waitUntil(t, func() bool { return time.Duration((*offender.peers.Load())[0].deniedUntil.Load()) >= time.Minute })
		expected := node.GetStatistics()
		dialCount := offender.GetStatistics().DialsStarted
		require.Never(t, func() bool { return offender.GetStatistics().DialsStarted > dialCount }, 2*redialInterval, 10*time.Millisecond)
		actual := node.GetStatistics()
		require.Zero(t, actual.FramesReceived)
		require.Zero(t, actual.LinkedPeerCount)
		require.Equal(t, expected.DialsStarted, actual.DialsStarted)
		require.Equal(t, expected.HandshakesCompleted, actual.HandshakesCompleted)
		now.Store(int64(admission.OffenderPenalty))
		node.waitForProcessCount(t, 1, 1)
	}
}

// The server's clock stands still, so its budgets never refill.
func TestAnsweredHistoryRequestsAreNoFlood(t *testing.T) {
	const requestCount = 250
	configs := createConfigs(t, 2)
	configs[0].Admission = admission.NewController(testPeriod, 1000)
	configs[0].ReadClock = func() time.Duration { return 0 }
	nodes := startLinkedNodes(t, configs)
	request := Frame{Payload: codec.Encode(&wire.Message{Body: &wire.HistoryRequest{From: 1, To: wire.MaxHistoryBatchCount}})}
	for index := range requestCount {
		nodes[1].Send([]PeerID{0}, request)
		nodes[0].waitForFrames(t, index+1)
		configs[0].Admission.ExemptHistoryResponse(1, 0)
	}
	require.False(t, configs[0].Admission.IsExpelled(0, 1))

	// Exemptions do not accumulate.
	for range requestCount {
		configs[0].Admission.ExemptHistoryResponse(1, 0)
	}
	require.False(t, configs[0].Admission.SpendRequestCredit(1, len(request.Payload)+1))
	require.True(t, configs[0].Admission.SpendRequestCredit(1, len(request.Payload)))
	require.False(t, configs[0].Admission.SpendRequestCredit(1, len(request.Payload)))
}

func TestBurstOfVotingFramesExpelsItsSenderUnlessReceiverWasPaused(t *testing.T) {
	const frameCount = 250
	for _, pauseDuration := range []time.Duration{0, 30 * time.Second} {
		var now atomic.Int64
		configs := createConfigs(t, 2)
		configs[0].Admission = admission.NewController(testPeriod, 1000)
		configs[0].ReadClock = func() time.Duration { return time.Duration(now.Load()) }
		nodes := startLinkedNodes(t, configs)
		now.Store(int64(pauseDuration))
		for range frameCount {
			nodes[1].Send([]PeerID{0}, Frame{Payload: []byte("vote")})
		}
		if pauseDuration == 0 {
			nodes[1].waitForProcessCount(t, 0, 0)
		} else {
			nodes[0].waitForFrames(t, frameCount)
		}
	}
}

func TestBacklogOfDatagramsIsNoFlood(t *testing.T) {
	configs := createConfigs(t, 2)
	var now atomic.Int64
	configs[0].ReadClock = func() time.Duration { return time.Duration(now.Load()) }
	nodes := startDatagramNodes(t, configs)
	now.Store(int64(time.Minute))
	session := nodes[1].getLinks(0)[0].session
	for age := 30 * time.Second; age > 0; age -= 20 * time.Millisecond {
		nodes[0].datagrams.receivePacket(receivedPacket{data: session.sealDatagram(nil, kindFrame, nil), arrivalTime: time.Now().Add(-age)})
	}
	require.EqualValues(t, 1500, nodes[0].GetStatistics().DatagramsReceived)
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

// The token is in clear text, so whoever has seen one packet of a peer can send more in its name.
func TestOnlyAuthenticDatagramsExpelTheirSender(t *testing.T) {
	for _, isAuthentic := range []bool{false, true} {
		configs := createConfigs(t, 2)
		configs[0].ReadClock = func() time.Duration { return 0 }
		nodes := startDatagramNodes(t, configs)
		session := nodes[1].getLinks(0)[0].session
		packet := session.sealDatagram(nil, kindFrame, nil)
		for range 100_000 {
			if isAuthentic {
				packet = session.sealDatagram(packet, kindFrame, nil)
			}
			nodes[0].datagrams.receivePacket(receivedPacket{data: packet, arrivalTime: time.Now()})
		}
		require.Empty(t, *nodes[0].datagrams.admitted.Load(), "isAuthentic=%t", isAuthentic)
		require.Equal(t, isAuthentic, nodes[0].config.Admission.IsExpelled(0, 1))
	}
}
