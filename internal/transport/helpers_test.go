package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/wire"
)

const (
	testTimeout = time.Minute
	testPeriod  = 500 * time.Millisecond
)

type receivedFrame struct {
	from    PeerID
	lane    Lane
	payload []byte
}

// testNode is a mesh with a Handler that records its calls.
type testNode struct {
	*Mesh
	// readGate blocks HandleFrame while it is locked, which stops the node from reading like a paused process.
	readGate sync.RWMutex
	mutex    sync.Mutex
	frames   []receivedFrame
	states   map[PeerID][]int
	paths    map[PeerID][]reportedPath
}

type reportedPath struct {
	wire.Path
	// stateCount is the number of link states that were reported earlier.
	stateCount int
}

func (n *testNode) HandleFrame(from PeerID, lane Lane, payload []byte) {
	n.readGate.RLock()
	defer n.readGate.RUnlock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.frames = append(n.frames, receivedFrame{from, lane, payload})
}

func (n *testNode) HandleLinkPath(peer PeerID, path wire.Path) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.paths[peer] = append(n.paths[peer], reportedPath{path, len(n.states[peer])})
}

// waitForDatagrams returns all reports for peer once the latest has HasDatagrams equal to expected.
func (n *testNode) waitForDatagrams(t testing.TB, peer PeerID, expected bool) (paths []reportedPath) {
	t.Helper()
	waitUntil(t, func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		paths = slices.Clone(n.paths[peer])
		return len(paths) > 0 && paths[len(paths)-1].HasDatagrams == expected
	})
	return paths
}

func (n *testNode) HandleLinkState(peer PeerID, processCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.states[peer] = append(n.states[peer], processCount)
}

// pauseReading returns the function that resumes reading.
func (n *testNode) pauseReading(t testing.TB) func() {
	n.readGate.Lock()
	resume := sync.OnceFunc(n.readGate.Unlock)
	t.Cleanup(resume)
	return resume
}

func (n *testNode) getStates(peer PeerID) []int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.states[peer])
}

func (n *testNode) getLinks(peer PeerID) []*link {
	n.Mesh.mutex.Lock()
	defer n.Mesh.mutex.Unlock()
	return (*n.peers.Load())[peer].getAllLinksLocked()
}

func (n *testNode) waitForFrames(t testing.TB, frameCount int) (frames []receivedFrame) {
	t.Helper()
	waitUntil(t, func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		frames = slices.Clone(n.frames)
		return len(frames) >= frameCount
	})
	return frames
}

func (n *testNode) waitForProcessCount(t testing.TB, peer PeerID, expected int) {
	t.Helper()
	waitUntil(t, func() bool {
		states := n.getStates(peer)
		return len(states) > 0 && states[len(states)-1] == expected
	})
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 2*time.Millisecond)
}

func deriveKey(label any) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, label))
	return ed25519.NewKeyFromSeed(seed[:])
}

func getPublicKey(key ed25519.PrivateKey) [32]byte { return [32]byte(key[ed25519.SeedSize:]) }

// listenOnLoopback listens on a port that is free for UDP too.
func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	udp, err := net.ListenPacket("udp", listener.Addr().String())
	if err != nil {
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		return listenOnLoopback(t)
	}
	require.NoError(t, udp.Close())
	return listener
}

// createConfigs returns the configurations of memberCount members that list each other.
func createConfigs(t testing.TB, memberCount int) []Config {
	configs := make([]Config, memberCount)
	peers := make([]Peer, memberCount)
	for index := range configs {
		key, listener := deriveKey(index), listenOnLoopback(t)
		peers[index] = Peer{ID: PeerID(index), IdentityKey: getPublicKey(key), Address: listener.Addr().String()}
		configs[index] = Config{Self: PeerID(index), Identity: key, Listener: listener, Peers: peers, Period: testPeriod}
	}
	return configs
}

func startNode(t testing.TB, config Config) *testNode {
	node := &testNode{states: map[PeerID][]int{}, paths: map[PeerID][]reportedPath{}}
	if config.Handler == nil {
		config.Handler = node
	}
	var err error
	node.Mesh, err = NewMesh(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	return node
}

// startAtNewAddress starts a process of a member at an address that no peer knows.
func startAtNewAddress(t testing.TB, config Config) *testNode {
	config.Listener = listenOnLoopback(t)
	return startNode(t, config)
}

// startLinkedNodes returns when each pair of nodes has a link. Only the higher ID of a pair dials.
func startLinkedNodes(t testing.TB, configs []Config) []*testNode {
	var nodes []*testNode
	for _, config := range configs {
		dial := config.Dial
		if dial == nil {
			dial = dialTCP
		}
		config.Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
			if peer.ID > config.Self {
				return dialUnreachable(ctx, peer)
			}
			return dial(ctx, peer)
		}
		nodes = append(nodes, startNode(t, config))
	}
	for _, node := range nodes {
		for _, entry := range node.config.Peers {
			if entry.ID != node.config.Self {
				node.waitForProcessCount(t, entry.ID, 1)
			}
		}
	}
	return nodes
}

// startStar links member 0 with leafCount others, which do not list each other. It returns when datagrams pass. The
// period is so short that no budget applies.
func startStar(t testing.TB, leafCount int, handler Handler) (center *testNode, leaves []*testNode, leafIDs []PeerID) {
	for _, config := range createConfigs(t, leafCount+1) {
		config.Handler, config.Period = handler, time.Microsecond
		if config.Self == 0 {
			config.Dial = dialUnreachable
			center = startNode(t, config)
			continue
		}
		config.Peers = config.Peers[:1]
		leaves, leafIDs = append(leaves, startNode(t, config)), append(leafIDs, config.Self)
	}
	waitUntil(t, func() bool {
		return center.GetStatistics().DatagramPeerCount == leafCount &&
			!slices.ContainsFunc(leaves, func(leaf *testNode) bool { return leaf.GetStatistics().DatagramPeerCount == 0 })
	})
	return center, leaves, leafIDs
}

// dialUnreachable behaves like a network that drops every packet.
func dialUnreachable(ctx context.Context, _ Peer) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// wrappedConnection hides the file descriptor of a connection, and with it the TCP options.
type wrappedConnection struct{ net.Conn }

func dialWrapped(ctx context.Context, peer Peer) (net.Conn, error) {
	connection, err := dialTCP(ctx, peer)
	return wrappedConnection{connection}, err
}

func createPayload(size int) []byte {
	payload := make([]byte, size)
	for index := range payload {
		payload[index] = byte(index % 251)
	}
	return payload
}
