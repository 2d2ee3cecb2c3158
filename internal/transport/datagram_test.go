package transport

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func createSessionPair(t testing.TB) (sender, receiver *datagramSession) {
	first, second := bytes.Repeat([]byte{1}, datagramKeySize), bytes.Repeat([]byte{2}, datagramKeySize)
	sender, err := newDatagramSession(first, second, 7, 0x01020304)
	require.NoError(t, err)
	receiver, err = newDatagramSession(second, first, 8, 5)
	require.NoError(t, err)
	return sender, receiver
}

func isOpened(session *datagramSession, packet []byte) bool {
	_, _, isValid := session.openDatagram(packet)
	return isValid
}

// startDatagramNodes returns when datagrams pass between each pair of nodes.
func startDatagramNodes(t testing.TB, configs []Config) []*testNode {
	nodes := startLinkedNodes(t, configs)
	for _, node := range nodes {
		for _, other := range nodes {
			if other != node {
				node.waitForDatagrams(t, other.config.Self, true)
			}
		}
	}
	return nodes
}

// dialDatagramPort returns a UDP socket that is connected to node.
func dialDatagramPort(t testing.TB, node *testNode) net.Conn {
	connection, err := net.Dial("udp", node.config.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func writePacket(t testing.TB, connection net.Conn, packet []byte) {
	_, err := connection.Write(packet)
	require.NoError(t, err)
}

func TestOpenOnlyAuthenticDatagramsAndEachOnce(t *testing.T) {
	sender, receiver := createSessionPair(t)
	first, second := sender.sealDatagram(nil, kindProbe, []byte("first")), sender.sealDatagram(nil, kindFrame, nil)
	require.Equal(t, []byte{0, 0, 0, 7, 1, 2, 3, 4, 1, 0, 0, 0, 0, 0, 0, 1}, first[:datagramHeaderSize])
	for index := range first {
		corrupted := slices.Clone(first)
		corrupted[index] ^= 0x40
		require.False(t, isOpened(receiver, corrupted), "corrupted index=%d", index)
		require.False(t, isOpened(receiver, first[:index]), "size=%d", index)
	}
	require.False(t, isOpened(sender, first), "reflected")
	for _, packet := range [][]byte{second, first} {
		require.True(t, isOpened(receiver, packet))
		require.False(t, isOpened(receiver, packet), "replayed")
	}
}

func FuzzOpenDatagram(f *testing.F) {
	f.Add(createPayload(datagramOverhead))
	f.Add(createPayload(datagramHeaderSize - 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		sender, receiver := createSessionPair(t)
		require.False(t, isOpened(receiver, data))
		kind, body, isValid := receiver.openDatagram(sender.sealDatagram(nil, kindProbeResponse, data))
		require.True(t, isValid && kind == kindProbeResponse && bytes.Equal(data, body))
	})
}

func TestSelectDatagramOrStreamByDelivery(t *testing.T) {
	nodes := startDatagramNodes(t, createConfigs(t, 2))
	first := nodes[1].waitForDatagrams(t, 0, true)[0]
	require.Zero(t, first.stateCount, "expected the path before the link state")
	require.Positive(t, first.RoundTrip)
	var frameCount, datagramCount int
	for _, test := range []struct {
		lane                            Lane
		delivery                        wire.Delivery
		size, frameCount, datagramCount int
	}{
		{LaneVoting, wire.DeliveryStream, 100, 1, 0},
		{LaneVoting, wire.DeliveryDatagram, wire.MaxDatagramSize, 1, 1},
		{LaneVoting, wire.DeliveryDatagram, wire.MaxDatagramSize + 1, 1, 0},
		{LaneVoting, wire.DeliveryRetransmission, 101, 1, 1},
		{LaneVoting, wire.DeliveryRetransmission, wire.MaxDatagramSize + 2, 0, 0},
		{LaneSync, wire.DeliveryDatagram, 102, 1, 0},
	} {
		nodes[1].Send([]PeerID{0}, Frame{Lane: test.lane, Payload: createPayload(test.size), Delivery: test.delivery})
		frameCount, datagramCount = frameCount+test.frameCount, datagramCount+test.datagramCount
		if test.frameCount > 0 {
			require.Equal(t, receivedFrame{1, test.lane, createPayload(test.size)}, nodes[0].waitForFrames(t, frameCount)[frameCount-1])
		}
		require.EqualValues(t, datagramCount, nodes[1].GetStatistics().DatagramsSent, "%+v", test)
		require.EqualValues(t, datagramCount, nodes[0].GetStatistics().DatagramsReceived, "%+v", test)
	}
}

func TestFanOutAndFanInAcrossBatchesAndSockets(t *testing.T) {
	center, leaves, peerIDs := startStar(t, peersPerSocket+2, nil)
	center.Send(peerIDs, Frame{Payload: []byte("proposal"), Delivery: wire.DeliveryRetransmission})
	var expected []receivedFrame
	for index, leaf := range leaves {
		require.Equal(t, []receivedFrame{{0, LaneVoting, []byte("proposal")}}, leaf.waitForFrames(t, 1))
		expected = append(expected, receivedFrame{leaf.config.Self, LaneVoting, createPayload(index + 1)})
	}
	resumeReading := center.pauseReading(t)
	for index, leaf := range leaves {
		leaf.Send([]PeerID{0}, Frame{Payload: expected[index].payload, Delivery: wire.DeliveryRetransmission})
	}
	resumeReading()
	require.ElementsMatch(t, expected, center.waitForFrames(t, len(leaves)))
}

func TestRejectDatagramOfEarlierLinkOrOtherPeer(t *testing.T) {
	nodes := startDatagramNodes(t, createConfigs(t, 3))
	earlier := nodes[1].getLinks(0)[0]
	earlier.closeConnection()
	waitUntil(t, func() bool { return len(nodes[1].getStates(0)) > 1 && nodes[1].GetStatistics().DatagramPeerCount == 2 })
	current := nodes[1].getLinks(0)[0].session
	forger := &datagramSession{sealer: nodes[2].getLinks(0)[0].session.sealer, self: 1, token: current.token}
	connection := dialDatagramPort(t, nodes[0])
	for _, session := range []*datagramSession{earlier.session, forger} {
		session.lastCounter.Add(1000)
		writePacket(t, connection, session.sealDatagram(nil, kindFrame, []byte("invalid")))
	}
	writePacket(t, connection, current.sealDatagram(nil, kindProbe, make([]byte, probeSize-1)))
	writePacket(t, connection, current.sealDatagram(nil, kindFrame, make([]byte, wire.MaxDatagramSize+1)))
	writePacket(t, connection, current.sealDatagram(nil, kindFrame, []byte("vote")))
	require.Equal(t, []receivedFrame{{1, LaneVoting, []byte("vote")}}, nodes[0].waitForFrames(t, 1))
	require.GreaterOrEqual(t, nodes[0].GetStatistics().DatagramsRejected, uint64(4))
	require.False(t, nodes[0].config.Admission.Offenders.ContainsMember(0, 1), "an unauthentic datagram blames nobody")
}

func TestSendDatagramsToPeerAtUnlistedAddress(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for movedID := range PeerID(2) {
		configs := createConfigs(t, 2)
		node, moved := startNode(t, configs[1-movedID]), startAtNewAddress(t, configs[movedID])
		node.waitForDatagrams(t, movedID, true)
		node.Send([]PeerID{movedID}, Frame{Payload: []byte("vote"), Delivery: wire.DeliveryRetransmission})
		moved.waitForFrames(t, 1)
	}
}

func TestSendDatagramsOverIPv6(t *testing.T) {
	configs := createConfigs(t, 2)
	for index := range configs {
		listener, err := net.Listen("tcp", "[::1]:0")
		if err != nil {
			t.Skipf("this machine has no IPv6 loopback: %v", err)
		}
		configs[index].Listener, configs[index].Peers[index].Address = listener, listener.Addr().String()
	}
	nodes := startDatagramNodes(t, configs)
	nodes[1].Send([]PeerID{0}, Frame{Payload: []byte("vote"), Delivery: wire.DeliveryRetransmission})
	require.Equal(t, []byte("vote"), nodes[0].waitForFrames(t, 1)[0].payload)
}

func TestUseStreamsIfUDPPortIsTaken(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	configs := createConfigs(t, 2)
	occupant, err := net.ListenPacket("udp", configs[0].Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = occupant.Close() })
	nodes := startLinkedNodes(t, configs)
	for _, node := range nodes {
		waitUntil(t, func() bool { return node.GetStatistics().DatagramBlockedPeerCount == 1 })
	}
	nodes[1].Send([]PeerID{0}, Frame{Payload: []byte("vote"), Delivery: wire.DeliveryDatagram})
	nodes[0].waitForFrames(t, 1)
	require.Zero(t, nodes[1].GetStatistics().DatagramsSent, "the listed address has not shown itself to be the peer's")
}

func TestIdleLinkSendsNoProbes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for index, node := range startDatagramNodes(t, createConfigs(t, 2)) {
		l, idleSince := node.getLinks(PeerID(1 - index))[0], time.Now()
		waitUntil(t, func() bool {
			if l.activity.isWatched.Load() {
				idleSince = time.Now()
			}
			return time.Since(idleSince) > 2*monitorInterval
		})
	}
}
