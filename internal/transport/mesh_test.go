package transport

import (
	"bytes"
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/slowtest"
)

func TestDeliverFramesUpToLaneLimits(t *testing.T) {
	for name, dial := range map[string]func(context.Context, Peer) (net.Conn, error){"tcp": nil, "wrapped": dialWrapped} {
		t.Run(name, func(t *testing.T) {
			configs := createConfigs(t, 2)
			configs[1].Dial = dial
			configs[0].Peers[0].Address = strings.Replace(configs[0].Peers[0].Address, "127.0.0.1", "localhost", 1)
			nodes := startLinkedNodes(t, configs)
			frameCount, byteCount := 0, 0
			for lane := range LaneCount {
				nodes[1].Send([]PeerID{0}, Frame{Lane: lane, Payload: make([]byte, maxFrameSizes[lane]+1)})
				for _, size := range []int{0, 1, maxChunkDataSize, maxChunkDataSize + 1, maxFrameSizes[lane]} {
					payload := createPayload(size)
					nodes[1].Send([]PeerID{0}, Frame{Lane: lane, Payload: payload})
					clear(payload)
					frameCount, byteCount = frameCount+1, byteCount+size
					actual := nodes[0].waitForFrames(t, frameCount)[frameCount-1]
					require.Equal(t, receivedFrame{1, lane, createPayload(size)}, actual)
				}
			}
			nodes[1].Send([]PeerID{1, 7}, Frame{Lane: LaneVoting, Payload: nil})
			nodes[1].Send([]PeerID{0}, Frame{Lane: LaneCount, Payload: nil})
			waitUntil(t, func() bool { return nodes[1].GetStatistics().BytesSent == uint64(byteCount) })
			require.EqualValues(t, LaneCount+3, nodes[1].GetStatistics().FramesDropped)
			require.EqualValues(t, byteCount, nodes[0].GetStatistics().BytesReceived)
		})
	}
}

func TestKeepOneLinkAfterSimultaneousDials(t *testing.T) {
	const memberCount = 6
	var nodes []*testNode
	for _, config := range createConfigs(t, memberCount) {
		config.Dial = dialUnreachable
		nodes = append(nodes, startNode(t, config))
	}
	var handshakes errgroup.Group
	for _, node := range nodes {
		for id, peer := range *node.peers.Load() {
			connection, err := dialTCP(t.Context(), node.config.Peers[id])
			require.NoError(t, err)
			handshakes.Go(func() error { return node.establishLink(newSocket(connection), peer, true) })
		}
	}
	require.NoError(t, handshakes.Wait())
	for _, node := range nodes {
		waitUntil(t, func() bool { return node.GetStatistics().HandshakesCompleted == 2*(memberCount-1) })
		node.Send([]PeerID{0, 1, 2, 3, 4, 5}, Frame{Lane: LaneVoting, Payload: []byte("vote")})
	}
	for _, node := range nodes {
		for peer := range PeerID(memberCount) {
			if peer != node.config.Self {
				waitUntil(t, func() bool { return len(node.getLinks(peer)) == 1 })
				require.Equal(t, []int{1}, slices.Compact(node.getStates(peer)))
			}
		}
		require.Len(t, node.waitForFrames(t, memberCount-1), memberCount-1)
	}
}

func TestRelinkAfterRestartAtUnknownAddress(t *testing.T) {
	configs := createConfigs(t, 2)
	nodes := startLinkedNodes(t, configs)
	require.NoError(t, nodes[1].Close())
	nodes[0].waitForProcessCount(t, 1, 0)
	require.Zero(t, nodes[0].GetStatistics().LinkedPeerCount)
	restarted := startAtNewAddress(t, configs[1])
	nodes[0].waitForProcessCount(t, 1, 1)
	nodes[0].Send([]PeerID{1}, Frame{Lane: LaneVoting, Payload: []byte("vote")})
	restarted.waitForFrames(t, 1)
	require.Equal(t, []int{1, 0, 1}, nodes[0].getStates(1))
}

func TestReportSecondProcessAndRefuseThird(t *testing.T) {
	configs := createConfigs(t, 2)
	nodes := startLinkedNodes(t, configs)
	second := startAtNewAddress(t, configs[1])
	nodes[0].waitForProcessCount(t, 1, 2)
	third := startAtNewAddress(t, configs[1])
	waitUntil(t, func() bool { return nodes[0].GetStatistics().HandshakesRefused > 0 })
	require.NoError(t, third.Close())
	nodes[0].Send([]PeerID{1}, Frame{Lane: LaneVoting, Payload: []byte("vote")})
	nodes[1].waitForFrames(t, 1)
	second.waitForFrames(t, 1)
	require.Equal(t, []int{1, 2}, nodes[0].getStates(1))
	require.Empty(t, third.getStates(0))
	require.NoError(t, second.Close())
	nodes[0].waitForProcessCount(t, 1, 1)
}

func TestReportOpenLinkOfPausedProcess(t *testing.T) {
	configs := createConfigs(t, 2)
	nodes := startLinkedNodes(t, configs)
	nodes[1].pauseReading(t)
	nodes[0].Send([]PeerID{1}, Frame{Lane: LaneVoting, Payload: []byte("vote")})
	second := startAtNewAddress(t, configs[1])
	second.waitForProcessCount(t, 0, 1)
	second.Send([]PeerID{0}, Frame{Lane: LaneVoting, Payload: []byte("request")})
	nodes[0].waitForFrames(t, 1)
	paths := nodes[0].waitForDatagrams(t, 1, true)
	require.Equal(t, [2]uint64{nodes[1].instanceID, second.instanceID}, paths[len(paths)-1].Links.ProcessIDs)
	require.Equal(t, nodes[0].instanceID, paths[len(paths)-1].Links.OwnID)
	require.True(t, paths[len(paths)-1].Links.IsKeyShared())
	require.Equal(t, []int{1}, nodes[0].getStates(1))
}

// halfOpenConnection behaves like a host that lost power and restarted: it sends no FIN when it is closed, and
// closes the connection when the next data arrives.
type halfOpenConnection struct{ net.Conn }

func (c halfOpenConnection) Close() error {
	_ = c.SetDeadline(time.Now())
	return nil
}

func TestRemoveStaleLinkWithoutReportingSecondProcess(t *testing.T) {
	configs := createConfigs(t, 2)
	restartedConfig := configs[1]
	configs[1].Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
		connection, err := dialTCP(ctx, peer)
		return halfOpenConnection{connection}, err
	}
	nodes := startLinkedNodes(t, configs)
	stale := nodes[1].getLinks(0)[0].socket.Conn.(halfOpenConnection).Conn
	require.NoError(t, nodes[1].Close())
	startAtNewAddress(t, restartedConfig).waitForProcessCount(t, 0, 1)
	require.NoError(t, stale.SetDeadline(time.Now().Add(testTimeout)))
	_, err := stale.Read(make([]byte, 1))
	require.NoError(t, err, "expected a probe on the stale link")
	require.NoError(t, stale.Close())
	waitUntil(t, func() bool { return len(nodes[0].getLinks(1)) == 1 && len(nodes[0].getStates(1)) > 1 })
	require.Equal(t, []int{1, 1}, nodes[0].getStates(1), "expected a report of the replacement")
}

func TestReplaceLinkThatOnlyOneEndLost(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[1].Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
		connection, err := dialTCP(ctx, peer)
		if err == nil {
			t.Cleanup(func() { _ = connection.Close() })
		}
		return halfOpenConnection{connection}, err
	}
	nodes := startLinkedNodes(t, configs)
	nodes[1].getLinks(0)[0].closeConnection()
	waitUntil(t, func() bool { return slices.Equal(nodes[1].getStates(0), []int{1, 0, 1}) })
	waitUntil(t, func() bool { return nodes[0].GetStatistics().HandshakesCompleted == 2 })
	nodes[0].Send([]PeerID{1}, Frame{Lane: LaneVoting, Payload: []byte("vote")})
	nodes[1].waitForFrames(t, 1)
	waitUntil(t, func() bool { return slices.Equal(nodes[0].getStates(1), []int{1, 1}) })
}

func TestRotateKeyAndRemovePeer(t *testing.T) {
	configs := createConfigs(t, 2)
	nodes := startLinkedNodes(t, configs)
	newKey, oldEntry, newEntry := deriveKey("rotated"), configs[0].Peers[1], configs[0].Peers[1]
	newEntry.IdentityKey = getPublicKey(newKey)
	nodes[0].SetPeers([]Peer{oldEntry, newEntry})
	nodes[1].SetIdentity(newKey)
	nodes[1].Send([]PeerID{0}, Frame{Lane: LaneVoting, Payload: []byte("vote")})
	nodes[0].waitForFrames(t, 1)
	require.Equal(t, []int{1}, slices.Compact(nodes[0].getStates(1)))

	nodes[0].SetPeers([]Peer{newEntry})
	waitUntil(t, func() bool {
		links := nodes[0].getLinks(1)
		return len(links) == 1 && links[0].identityKey == newEntry.IdentityKey
	})

	nodes[0].SetPeers(nil)
	nodes[0].waitForProcessCount(t, 1, 0)
	waitUntil(t, func() bool { return nodes[0].GetStatistics().HandshakesRefused > 0 })
	require.Zero(t, nodes[0].GetStatistics().LinkedPeerCount)
}

func TestDialMovedAddress(t *testing.T) {
	configs := createConfigs(t, 2)
	configs[1].Dial = dialUnreachable
	dialer, moved := startNode(t, configs[0]), startAtNewAddress(t, configs[1])
	entry := configs[0].Peers[1]
	entry.Address = moved.config.Listener.Addr().String()
	dialer.SetPeers([]Peer{entry})
	dialer.waitForProcessCount(t, 1, 1)
}

func TestDropForSlowPeerOnly(t *testing.T) {
	nodes := startLinkedNodes(t, createConfigs(t, 3))
	nodes[0].pauseReading(t)
	payload := createPayload(MaxVotingFrameSize)
	for range 1000 {
		nodes[2].Send([]PeerID{0}, Frame{Lane: LaneVoting, Payload: payload})
	}
	require.Greater(t, nodes[2].GetStatistics().FramesDropped, uint64(500))
	nodes[2].Send([]PeerID{0, 1}, Frame{Lane: LaneVoting, Payload: payload})
	require.True(t, bytes.Equal(payload, nodes[1].waitForFrames(t, 1)[0].payload))
}

func TestSendVotingBeforeSyncBeforeEvidence(t *testing.T) {
	nodes := startLinkedNodes(t, createConfigs(t, 2))
	syncPayload := createPayload(MaxSyncFrameSize)
	resumeReading := nodes[0].pauseReading(t)
	nodes[1].Send([]PeerID{0}, Frame{Lane: LaneVoting, Payload: []byte("blocks the reader")})
	nodes[1].Send([]PeerID{0}, Frame{Lane: LaneSync, Payload: syncPayload})
	nodes[1].Send([]PeerID{0}, Frame{Lane: LaneEvidence, Payload: []byte("evidence")})
	nodes[1].Send([]PeerID{0}, Frame{Lane: LaneVoting, Payload: []byte("vote")})
	resumeReading()
	var actual []Lane
	for _, frame := range nodes[0].waitForFrames(t, 4) {
		actual = append(actual, frame.lane)
	}
	require.Equal(t, []Lane{LaneVoting, LaneVoting, LaneSync, LaneEvidence}, actual)
}

func TestThrottleFloodingPeer(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, payloadSize := range map[string]int{"frames": 1, "bytes": MaxVotingFrameSize} {
		t.Run(name, func(t *testing.T) {
			startTime := time.Now()
			nodes := startLinkedNodes(t, createConfigs(t, 2))
			payload := make([]byte, payloadSize)
			waitUntil(t, func() bool {
				for range 100 {
					nodes[1].Send([]PeerID{0}, Frame{Lane: LaneVoting, Payload: payload})
				}
				return nodes[0].GetStatistics().ReadsThrottled >= 4
			})
			actual := nodes[0].GetStatistics()
			periodCount := uint64(time.Since(startTime)/testPeriod) + 1
			require.LessOrEqual(t, actual.FramesReceived, 9000+periodCount*550)
			require.LessOrEqual(t, actual.BytesReceived, 9<<20+periodCount*(550<<10))
		})
	}
}

func TestPaceBulkLanesBelowReceiveBudget(t *testing.T) {
	slowtest.SkipIfShort(t)
	configs := createConfigs(t, 2)
	configs[0].Period, configs[1].Period = 50*time.Millisecond, 50*time.Millisecond
	nodes := startLinkedNodes(t, configs)
	for index := range 3 {
		nodes[1].Send([]PeerID{0}, Frame{Lane: LaneSync, Payload: make([]byte, MaxSyncFrameSize)})
		nodes[0].waitForFrames(t, index+1)
	}
	require.Zero(t, nodes[0].GetStatistics().ReadsThrottled)
}

func TestCloseLinkOnOversizedFrame(t *testing.T) {
	nodes := startLinkedNodes(t, createConfigs(t, 2))
	oversized := queuedFrame{chunks: encodeFrame(LaneVoting, make([]byte, MaxVotingFrameSize+1))}
	nodes[1].getLinks(0)[0].sendFrame(LaneVoting, oversized)
	waitUntil(t, func() bool { return slices.Contains(nodes[0].getStates(1), 0) })
	require.Zero(t, nodes[0].GetStatistics().FramesReceived)
}

func TestLinkDespiteUnreachablePeers(t *testing.T) {
	slowtest.SkipIfShort(t)
	configs := createConfigs(t, 3*maxConcurrentDials)
	configs[0].RedialsPerSecond = 40
	var isHealed atomic.Bool
	configs[0].Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
		if peer.ID == 1 && isHealed.Load() {
			return dialTCP(ctx, peer)
		}
		return dialUnreachable(ctx, peer)
	}
	configs[1].Dial = func(context.Context, Peer) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	node := startNode(t, configs[0])
	startNode(t, configs[1])
	waitUntil(t, func() bool { return node.GetStatistics().DialsStarted >= uint64(len(configs)) })
	isHealed.Store(true)
	node.waitForProcessCount(t, 1, 1)
}

func TestRejectInvalidConfig(t *testing.T) {
	for expected, modify := range map[string]func(*Config){
		"Listener":  func(config *Config) { config.Listener = nil },
		"Period=0s": func(config *Config) { config.Period = 0 },
		"Ed25519":   func(config *Config) { config.Identity = nil },
	} {
		config := createConfigs(t, 1)[0]
		config.Handler = &testNode{}
		modify(&config)
		_, err := NewMesh(config)
		require.ErrorContains(t, err, expected)
	}
}
