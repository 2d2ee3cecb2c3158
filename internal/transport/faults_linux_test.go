package transport

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

// setPacketDrop makes socket drop every packet that arrives, or ends that.
func setPacketDrop(t *testing.T, socket syscall.RawConn, isDropping bool) {
	require.NoError(t, descriptors.ControlSocket(socket, func(descriptor int) error {
		if !isDropping {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		}
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
}

// waitForAcknowledgements returns when the links of nodes have nothing in flight.
func waitForAcknowledgements(t *testing.T, nodes []*testNode) {
	for _, node := range nodes {
		for id := range *node.peers.Load() {
			waitUntil(t, func() bool { return !node.getLinks(id)[0].socket.readTCPState().hasPendingData })
		}
	}
}

func TestFollowFirewallThatBlocksUDPLater(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var sockets []syscall.RawConn
	configs := createConfigs(t, 2)
	configs[0].ControlDatagramSocket = func(socket syscall.RawConn) error {
		sockets = append(sockets, socket)
		return nil
	}
	nodes := startDatagramNodes(t, configs)
	for _, expectedBlockedCount := range []int{1, 0} {
		for _, socket := range sockets {
			setPacketDrop(t, socket, expectedBlockedCount == 1)
		}
		for index, node := range nodes {
			waitUntil(t, func() bool {
				time.Sleep(50 * time.Millisecond)
				nodes[0].Send([]PeerID{1}, Frame{Delivery: wire.DeliveryRetransmission})
				nodes[1].Send([]PeerID{0}, Frame{Delivery: wire.DeliveryRetransmission})
				actual := node.GetStatistics()
				return actual.DatagramBlockedPeerCount == expectedBlockedCount && actual.DatagramPeerCount == 1-expectedBlockedCount
			})
			node.waitForDatagrams(t, PeerID(1-index), expectedBlockedCount == 0)
			require.Equal(t, []int{1}, node.getStates(PeerID(1-index)))
		}
	}
}

func TestFloodDoesNotFillSocketOfOtherPeers(t *testing.T) {
	nodes := startDatagramNodes(t, createConfigs(t, 3))
	flooder, connection := nodes[1].getLinks(0)[0].session, dialDatagramPort(t, nodes[0])
	waitUntil(t, func() bool {
		for range 100 {
			writePacket(t, connection, flooder.sealDatagram(nil, kindFrame, nil))
		}
		return nodes[0].GetStatistics().ReadsThrottled > 0
	})
	sendVote := func() {
		nodes[2].Send([]PeerID{0}, Frame{Payload: createPayload(1000), Delivery: wire.DeliveryRetransmission})
	}
	frameCount := len(nodes[0].waitForFrames(t, 1))
	resumeReading := nodes[0].pauseReading(t)
	sendVote() // It blocks the reader.
	// Each kind of packet would fill the socket twice, and names the honest peer as its sender.
	for _, token := range []uint32{flooder.token, flooder.token ^ 1} {
		packet := append(binary.BigEndian.AppendUint32([]byte{0, 0, 0, 2}, token), createPayload(1000)...)
		for range 4 * socketBufferSize / len(packet) {
			writePacket(t, connection, packet)
			writePacket(t, connection, packet[:counterOffset-1])
		}
	}
	sendVote()
	resumeReading()
	expected := receivedFrame{2, LaneVoting, createPayload(1000)}
	require.Equal(t, []receivedFrame{expected, expected}, nodes[0].waitForFrames(t, frameCount+2)[frameCount:])
}

func TestSteerDatagramsByToken(t *testing.T) {
	// The second count exceeds the kernel's limit of 4,096 instructions.
	for tokenCount, isFiltered := range map[uint32]bool{1500: true, 5000: false} {
		node := startNode(t, createConfigs(t, 1)[0])
		var tokens []uint32
		for index := range tokenCount {
			tokens = append(tokens, 2*index+1)
		}
		require.Equal(t, isFiltered, node.datagrams.sockets.steerTokens(tokens) == nil)
		connection, expected := dialDatagramPort(t, node), uint64(0)
		for batch := range slices.Chunk(tokens[:1500], 50) {
			for _, token := range batch {
				writePacket(t, connection, binary.BigEndian.AppendUint64(nil, uint64(token-1)))
				writePacket(t, connection, binary.BigEndian.AppendUint64(nil, uint64(token)))
				if expected++; !isFiltered {
					expected++
				}
			}
			waitUntil(t, func() bool { return node.GetStatistics().DatagramsRejected >= expected })
		}
		require.Equal(t, expected, node.GetStatistics().DatagramsRejected)
	}
}

func TestRelinkAfterPartitionClosesBusyLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, dialPartitioned := range map[string]func(context.Context, Peer) (net.Conn, error){"drop": dialUnreachable, "reject": refuseDial} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isPartitioned atomic.Bool
			configs := createConfigs(t, 2)
			configs[1].Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
				if isPartitioned.Load() {
					return dialPartitioned(ctx, peer)
				}
				return dialTCP(ctx, peer)
			}
			nodes := startLinkedNodes(t, configs)
			isPartitioned.Store(true)
			setPacketDrop(t, nodes[0].getLinks(1)[0].socket.raw, true)
			nodes[1].Send([]PeerID{0}, Frame{Payload: []byte("vote")})
			nodes[1].waitForProcessCount(t, 0, 0)
			isPartitioned.Store(false)
			nodes[1].waitForProcessCount(t, 0, 1)
		})
	}
}

// A cut that has long healed must not delay the successor of the process.
func TestUnreachableProcessIsReportedForLimitedTime(t *testing.T) {
	t.Parallel()
	var now atomic.Int64
	configs := createConfigs(t, 2)
	configs[1].ReadClock = func() time.Duration { return time.Duration(now.Load()) }
	links := startLinkedNodes(t, configs)[1].getLinks(0)
	links[0].peer.unreachable.Store(&unreachableProcess{processID: 7, closedAt: time.Second})
	for age, expectedID := range map[time.Duration]uint64{0: 7, wire.UnreachableReportDuration - 1: 7, wire.UnreachableReportDuration: 0} {
		now.Store(int64(time.Second + age))
		path, _ := describePath(links)
		require.Equal(t, expectedID, path.Links.UnreachableID, "age=%s", age)
	}
}

// The connection loses every packet while the peer's host stays reachable, as in an MTU black hole.
func TestLeaveRepairOfReachableLinkToTCP(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	nodes := startLinkedNodes(t, createConfigs(t, 3))
	waitForAcknowledgements(t, nodes)
	setPacketDrop(t, nodes[0].getLinks(2)[0].socket.raw, true)
	setPacketDrop(t, nodes[1].getLinks(2)[0].socket.raw, true)
	nodes[2].Send([]PeerID{0, 1}, Frame{Payload: []byte("vote")})
	repaired := nodes[2].getLinks(0)[0]
	waitUntil(t, func() bool { return repaired.isClosed() || repaired.socket.readTCPState().silence > 4*time.Second })
	setPacketDrop(t, nodes[0].getLinks(2)[0].socket.raw, false)
	nodes[0].waitForFrames(t, 1)
	require.Equal(t, []int{1}, nodes[2].getStates(0))
	waitUntil(t, func() bool { return len(nodes[2].getStates(1)) > 1 })
}

func TestIdleLinkSurvivesLostKeepAliveProbe(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	nodes := startLinkedNodes(t, createConfigs(t, 2))
	sender, receiver := nodes[0].getLinks(1)[0], nodes[1].getLinks(0)[0]
	waitForAcknowledgements(t, nodes)
	setPacketDrop(t, receiver.socket.raw, true)
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: 2 * time.Second, Count: -1}
	require.NoError(t, sender.socket.Conn.(*net.TCPConn).SetKeepAliveConfig(keepAlive))
	waitUntil(t, func() bool { return sender.isClosed() || sender.socket.readTCPState().silence > 4*time.Second })
	require.False(t, sender.isClosed())
}

func TestKeepLinksOfPausedPeersWithinMemoryLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const keptCount = maxUnreadSize / MaxSyncFrameSize
	center, leaves, peerIDs := startStar(t, keptCount+4, nil)
	var resumeFunctions []func()
	for _, leaf := range leaves {
		resumeFunctions = append(resumeFunctions, leaf.pauseReading(t))
	}
	center.Send(peerIDs, Frame{Payload: []byte("blocks the reader")})
	center.Send(peerIDs, Frame{Lane: LaneSync, Payload: createPayload(MaxSyncFrameSize)})
	listKeptIDs := func() []PeerID {
		return slices.DeleteFunc(slices.Clone(peerIDs), func(id PeerID) bool { return len(center.getStates(id)) > 1 })
	}
	waitUntil(t, func() bool { return len(listKeptIDs()) <= keptCount+1 }) // The kernel holds a part of each frame.
	require.Never(t, func() bool { return len(listKeptIDs()) < keptCount }, 2*time.Second, 10*time.Millisecond)
	for _, id := range listKeptIDs() {
		resumeFunctions[id-1]()
		require.Len(t, leaves[id-1].waitForFrames(t, 2)[1].payload, MaxSyncFrameSize)
	}
}

func TestAcceptMultipathTCP(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[1].Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
		var dialer net.Dialer
		dialer.SetMultipathTCP(true)
		return dialer.DialContext(ctx, "tcp", peer.Address)
	}
	nodes := startLinkedNodes(t, configs)
	nodes[0].Send([]PeerID{1}, Frame{Payload: []byte("vote")})
	nodes[1].waitForFrames(t, 1)
}

func TestRoundTripExcludesWaitForResponder(t *testing.T) {
	const waitDuration = 400 * time.Millisecond
	nodes := startDatagramNodes(t, createConfigs(t, 2))
	l, resumeReading := nodes[1].getLinks(0)[0], nodes[0].pauseReading(t)
	nodes[1].Send([]PeerID{0}, Frame{Payload: []byte("blocks the reader"), Delivery: wire.DeliveryRetransmission})
	probedAt := time.Now()
	probes, _ := l.path.advanceState(probedAt.Add(confirmationLifetime), true)
	l.sendProbes(probes)
	time.Sleep(waitDuration)
	resumeReading()
	var actual time.Duration
	waitUntil(t, func() bool {
		l.path.mutex.Lock()
		defer l.path.mutex.Unlock()
		actual = l.path.samples[0]
		return l.path.confirmedAt.After(probedAt)
	})
	require.Less(t, actual, waitDuration)
}
