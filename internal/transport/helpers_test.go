package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"sync"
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
}

func (n *testNode) HandleFrame(from PeerID, lane Lane, payload []byte) {
	n.readGate.RLock()
	defer n.readGate.RUnlock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.frames = append(n.frames, receivedFrame{from, lane, payload})
}

func (*testNode) HandleLinkPath(PeerID, wire.Path) {}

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

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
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
	node := &testNode{states: map[PeerID][]int{}}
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
