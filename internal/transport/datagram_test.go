package transport

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// datagramNode is a DatagramNetwork with a Handler that records its calls.
type datagramNode struct {
	*DatagramNetwork
	*testHandler
}

// testHandler keeps the embedded Mesh of testNode below the depth of DatagramNetwork.
type testHandler struct{ testNode }

func startDatagramNode(t testing.TB, config Config) datagramNode {
	handler := &testHandler{testNode{states: map[PeerID][]int{}}}
	if config.Handler == nil {
		config.Handler = handler
	}
	network, err := NewDatagramNetwork(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	return datagramNode{network, handler}
}

func startDatagramPair(t testing.TB, configs []Config) (first, second datagramNode) {
	first, second = startDatagramNode(t, configs[0]), startDatagramNode(t, configs[1])
	first.waitForProcessCount(t, 1, 1)
	second.waitForProcessCount(t, 0, 1)
	return first, second
}

// packetFilter returns the packets that a relay forwards instead of packet.
type packetFilter func(packet []byte) [][]byte

// startRelay routes the datagrams between the two members of configs through the filter that it returns, if that is set.
func startRelay(t *testing.T, configs []Config) *atomic.Pointer[packetFilter] {
	relay, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = relay.Close() })
	peers := configs[0].Peers
	first, second := netip.MustParseAddrPort(peers[0].Address), netip.MustParseAddrPort(peers[1].Address)
	peers[0].Address, peers[1].Address = relay.LocalAddr().String(), relay.LocalAddr().String()
	filter := new(atomic.Pointer[packetFilter])
	go func() {
		for {
			buffer := make([]byte, maxPacketSize)
			size, source, err := relay.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			packets := [][]byte{buffer[:size]}
			if current := filter.Load(); current != nil {
				packets = (*current)(packets[0])
			}
			for _, packet := range packets {
				_, _ = relay.WriteToUDPAddrPort(packet, map[netip.AddrPort]netip.AddrPort{first: second, second: first}[source])
			}
		}
	}()
	return filter
}

func TestSendOnlyLargeFramesOverLink(t *testing.T) {
	configs := createConfigs(t, 2)
	for index := range configs[0].Peers {
		_, port, _ := net.SplitHostPort(configs[0].Peers[index].Address)
		configs[0].Peers[index].Address = "localhost:" + port
	}
	sender, receiver := startDatagramPair(t, configs)
	frameCount := 0
	for _, size := range []int{0, maxFragmentSize, maxFragmentSize + 1, MaxDatagramFrameSize, MaxDatagramFrameSize + 1, MaxVotingFrameSize} {
		for lane := range LaneCount {
			sender.Send([]PeerID{0, 1, 7}, lane, createPayload(size))
			frameCount++
			actual := receiver.waitForFrames(t, frameCount)[frameCount-1]
			require.Equal(t, receivedFrame{0, lane, createPayload(size)}, actual)
			require.Equal(t, size > MaxDatagramFrameSize, sender.GetStatistics().DialsStarted > 0)
		}
	}
	require.EqualValues(t, 2*frameCount, sender.GetStatistics().FramesDropped)
}

func TestDropReplayedCorruptedAndTruncatedPackets(t *testing.T) {
	configs := createConfigs(t, 2)
	filter := startRelay(t, configs)
	sender, receiver := startDatagramPair(t, configs)
	filter.Store(new(packetFilter(func(packet []byte) (packets [][]byte) {
		for index := range packet {
			corrupted := slices.Clone(packet)
			corrupted[index] ^= 1
			packets = append(packets, corrupted, packet[:index])
		}
		return append(packets, packet, packet)
	})))
	var expected []receivedFrame
	for _, payload := range []string{"first", "second"} {
		sender.Send([]PeerID{1}, LaneVoting, []byte(payload))
		expected = append(expected, receivedFrame{0, LaneVoting, []byte(payload)})
		require.Equal(t, expected, receiver.waitForFrames(t, len(expected)))
	}
}

func TestRefuseDatagramHandshakeOfStranger(t *testing.T) {
	for name, change := range map[string]func(*Config){
		"key":     func(config *Config) { config.Identity = deriveKey("stranger") },
		"network": func(config *Config) { config.NetworkID[0]++ },
		"member":  func(config *Config) { config.Self = 2 },
	} {
		t.Run(name, func(t *testing.T) {
			configs := createConfigs(t, 3)
			change(&configs[1])
			member, stranger := startDatagramNode(t, configs[0]), startDatagramNode(t, configs[1])
			waitUntil(t, func() bool { return member.GetStatistics().HandshakesRefused > 1 })
			require.Zero(t, member.GetStatistics().SessionsEstablished+stranger.GetStatistics().SessionsEstablished)
		})
	}
}

func TestDeliverCopiesAfterLoss(t *testing.T) {
	configs := createConfigs(t, 2)
	filter := startRelay(t, configs)
	sender, receiver := startDatagramPair(t, configs)
	filter.Store(new(packetFilter(func(packet []byte) [][]byte {
		if header, _ := decodeHeader(packet); header.counter%2 == 0 && len(packet) == maxPacketSize {
			return nil
		}
		return [][]byte{packet}
	})))
	// The original of every full frame is lost. The small frames reveal the gaps.
	isFull := func(frame receivedFrame) bool { return len(frame.payload) == maxFragmentSize }
	waitUntil(t, func() bool {
		sender.Send([]PeerID{1}, LaneVoting, createPayload(maxFragmentSize))
		sender.Send([]PeerID{1}, LaneVoting, nil)
		receiver.mutex.Lock()
		defer receiver.mutex.Unlock()
		return receiver.loss.lossyUntil != time.Time{}
	})
	waitUntil(t, func() bool {
		sender.Send([]PeerID{1}, LaneVoting, createPayload(maxFragmentSize))
		receiver.Send([]PeerID{0}, LaneVoting, nil)
		return slices.ContainsFunc(receiver.waitForFrames(t, 1), isFull)
	})
}

func TestReassembleReorderedFragments(t *testing.T) {
	configs := createConfigs(t, 2)
	filter := startRelay(t, configs)
	sender, receiver := startDatagramPair(t, configs)
	var held [][]byte
	filter.Store(new(packetFilter(func(packet []byte) [][]byte {
		if header, _ := decodeHeader(packet); len(packet) < maxPacketSize || header.counter%2 == 1 {
			return nil
		}
		if held = append(held, packet); len(held) < 2*maxFragmentCount {
			return nil
		}
		return [][]byte{held[3], held[6], held[1], held[0], held[7], held[2], held[4], held[5]}
	})))
	expected := receivedFrame{0, LaneVoting, createPayload(MaxDatagramFrameSize)}
	sender.Send([]PeerID{1, 1}, LaneVoting, expected.payload)
	require.Equal(t, []receivedFrame{expected, expected}, receiver.waitForFrames(t, 2))
}

func TestIgnoreReorderingAsLoss(t *testing.T) {
	var detector lossDetector
	start := time.Now()
	detector.observePacket(start, 1, false)
	detector.observePacket(start.Add(reorderTimeout/2), -1, false)
	detector.observePacket(start.Add(time.Second), 0, false)
	require.Zero(t, detector.lossyUntil)

	detector.observePacket(start.Add(2*time.Second), 1, false)
	detector.observePacket(start.Add(3*time.Second), 0, false)
	require.NotZero(t, detector.lossyUntil)
	detector.observePacket(start.Add(4*time.Second), -1, false)
	require.Zero(t, detector.lossyUntil, "the missing packet has arrived")
}

func TestMatchReplayWindowWithSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var window replayWindow
	received, next := map[uint64]bool{}, 0
	for range 100_000 {
		sequence := max(0, next-200+random.IntN(270))
		expected := !received[uint64(sequence)] && sequence >= next-replayWindowSize
		require.Equal(t, expected, window.isNew(uint64(sequence)), "sequence=%d next=%d", sequence, next)
		if expected {
			window.addSequence(uint64(sequence))
			received[uint64(sequence)], next = true, max(next, sequence+1)
		}
	}
}

func TestReportSilentPeerDownUntilHeal(t *testing.T) {
	configs := createConfigs(t, 2)
	filter := startRelay(t, configs)
	sender, receiver := startDatagramPair(t, configs)
	filter.Store(new(packetFilter(func([]byte) [][]byte { return nil })))
	waitUntil(t, func() bool {
		sender.Send([]PeerID{1}, LaneVoting, nil)
		return slices.Equal(sender.getStates(1), []int{1, 0})
	})
	filter.Store(nil)
	sender.waitForProcessCount(t, 1, 1)
	sender.Send([]PeerID{1}, LaneVoting, []byte("vote"))
	waitUntil(t, func() bool {
		return slices.ContainsFunc(receiver.waitForFrames(t, 1), func(frame receivedFrame) bool { return len(frame.payload) > 0 })
	})
}

func TestDeliverLargeFrameToRestartedPeer(t *testing.T) {
	configs := createConfigs(t, 2)
	sender, killed := startDatagramPair(t, configs)
	require.NoError(t, killed.socket.Close())
	require.NoError(t, killed.Close())
	sender.Send([]PeerID{1}, LaneSync, createPayload(MaxVotingFrameSize))
	sender.Send([]PeerID{1}, LaneSync, nil)
	sender.waitForProcessCount(t, 1, 0)

	var err error
	configs[1].Listener, err = net.Listen("tcp", configs[1].Peers[1].Address)
	require.NoError(t, err)
	restarted := startDatagramNode(t, configs[1])
	sender.waitForProcessCount(t, 1, 1)
	sender.Send([]PeerID{1}, LaneSync, createPayload(MaxVotingFrameSize))
	restarted.waitForFrames(t, 1)
	require.Equal(t, []int{1, 0, 1}, sender.getStates(1))
}

func TestSendDatagramsToSecondProcess(t *testing.T) {
	configs := createConfigs(t, 2)
	sender, first := startDatagramPair(t, configs)
	configs[1].Listener = listenOnLoopback(t)
	second := startDatagramNode(t, configs[1])
	sender.waitForProcessCount(t, 1, 2)
	sender.Send([]PeerID{1}, LaneVoting, []byte("vote"))
	first.waitForFrames(t, 1)
	second.waitForFrames(t, 1)
	require.NoError(t, second.Close())
	sender.waitForProcessCount(t, 1, 1)
	require.Equal(t, []int{1, 2, 1}, sender.getStates(1))
}

func TestRenewSessionUnderNewKeyWithoutOutage(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[1].Period = time.Millisecond
	member, rotating := startDatagramPair(t, configs)
	newKey, newEntry := deriveKey("rotated"), configs[0].Peers[1]
	newEntry.IdentityKey = getPublicKey(newKey)
	member.SetPeers([]Peer{configs[0].Peers[1], newEntry})
	rotating.SetIdentity(newKey)
	waitUntil(t, func() bool {
		member.mutex.Lock()
		defer member.mutex.Unlock()
		return member.peers[1].processes[0].sessions[0].identityKey == newEntry.IdentityKey
	})
	member.SetPeers([]Peer{newEntry})
	rotating.Send([]PeerID{0}, LaneVoting, []byte("vote"))
	member.waitForFrames(t, 1)
	member.SetPeers(nil)
	member.waitForProcessCount(t, 1, 0)
	require.Equal(t, []int{1, 0}, member.getStates(1))
}

func TestDropDatagramsOverBudget(t *testing.T) {
	flooder, receiver := startDatagramPair(t, createConfigs(t, 2))
	waitUntil(t, func() bool {
		flooder.Send(slices.Repeat([]PeerID{1}, 128), LaneVoting, nil)
		return receiver.GetStatistics().ReadsThrottled > 0
	})
}

func FuzzHandlePacket(f *testing.F) {
	configs := createConfigs(f, 2)
	node := startDatagramNode(f, configs[0])
	for kind := range uint8(kindData + 1) {
		f.Add(append(packetHeader{kind: kind, receiverIndex: 1}.appendTo(nil), createPayload(64)...))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		node.handlePacket(netip.MustParseAddrPort(configs[0].Peers[1].Address), slices.Clone(packet))
		node.handleRefusal(packet)
		require.Empty(t, node.getStates(1))
	})
}

// BenchmarkDatagramFanOut is BenchmarkFanOut over datagrams.
func BenchmarkDatagramFanOut(b *testing.B) {
	received, configs := make(signalingHandler, benchmarkPeerCount), createConfigs(b, benchmarkPeerCount+1)
	var center datagramNode
	var peerIDs []PeerID
	for _, config := range slices.Backward(configs) {
		if config.Handler, config.Period = received, time.Microsecond; config.Self > 0 {
			config.Peers, peerIDs = config.Peers[:1], append(peerIDs, config.Self)
		}
		center = startDatagramNode(b, config)
	}
	waitUntil(b, func() bool { return center.GetStatistics().LinkedPeerCount == benchmarkPeerCount })
	measureFanOut(b, center, peerIDs, received)
}

// BenchmarkDatagramHandshake measures both ends of a pair's first handshake.
func BenchmarkDatagramHandshake(b *testing.B) {
	configs := createConfigs(b, 2)
	configs[0].Period, configs[1].Period = time.Microsecond, time.Microsecond
	first, second := startDatagramPair(b, configs)
	deliver := func(receiver datagramNode, output *packetBatch) {
		packet := output.data
		*output = packetBatch{}
		header, _ := decodeHeader(packet)
		receiver.updateState(func(now time.Time, _ *packetBatch) {
			if header.kind == kindInitiation {
				receiver.peers[0].presharedKeys = nil
				receiver.handleInitiationLocked(output, netip.AddrPort{}, header, packet)
			} else {
				receiver.peers[1].presharedKeys = nil
				receiver.handleResponseLocked(now, output, netip.AddrPort{}, header, packet)
			}
		})
	}
	for b.Loop() {
		var output packetBatch
		first.updateState(func(time.Time, *packetBatch) { first.initiateLocked(&output, first.peers[1]) })
		deliver(second, &output)
		deliver(first, &output)
	}
}
