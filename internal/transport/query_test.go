package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/wire"
)

func TestAnswerQueryOfOwnNetworkOnly(t *testing.T) {
	config := createConfigs(t, 1)[0]
	config.AnswerQuery = func(_ string, request []byte) []byte { return append([]byte("response to "), request...) }
	startNode(t, config)
	address := config.Listener.Addr().String()
	actual, err := SendQuery(t.Context(), address, config.NetworkID, []byte("request"))
	require.NoError(t, err)
	require.Equal(t, "response to request", string(actual))

	config.NetworkID[0]++
	actual, _ = SendQuery(t.Context(), address, config.NetworkID, []byte("request"))
	require.Empty(t, actual)
}

func TestRenewLinkUnderNewKeyWithoutOutage(t *testing.T) {
	slowtest.SkipIfShort(t)
	configs := createConfigs(t, 2)
	nodes := startLinkedNodes(t, configs)
	newKey, newEntry := deriveKey("rotated"), configs[0].Peers[1]
	newEntry.IdentityKey = getPublicKey(newKey)
	nodes[0].SetPeers([]Peer{configs[0].Peers[1], newEntry})
	nodes[1].SetIdentity(newKey)
	waitUntil(t, func() bool {
		return nodes[0].getLinks(1)[0].identityKey == newEntry.IdentityKey && nodes[1].getLinks(0)[0].local == nodes[1].identity.Load()
	})
	nodes[0].SetPeers([]Peer{newEntry})
	nodes[1].Send([]PeerID{0}, Frame{Lane: LaneVoting, Payload: []byte("vote")})
	nodes[0].waitForFrames(t, 1)
	require.Equal(t, []int{1}, slices.Compact(nodes[0].getStates(1)))
	require.Equal(t, []int{1}, slices.Compact(nodes[1].getStates(0)))
}

// dialFromSecondAddress connects from 127.0.0.2.
func dialFromSecondAddress(t *testing.T, address string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	connection, err := dialer.Dial("tcp", address)
	if err != nil {
		t.Skipf("this host has no second loopback address: %v", err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestOneCallerCannotCrowdOutQueries(t *testing.T) {
	config := createConfigs(t, 1)[0]
	config.AnswerQuery = func(string, []byte) []byte { return []byte("response") }
	node := startNode(t, config)
	address := config.Listener.Addr().String()
	other := dialFromSecondAddress(t, address)
	for range descriptors.MaxAnonymousCount {
		idle, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = idle.Close() })
	}
	waitUntil(t, func() bool { return node.GetStatistics().HandshakesRefused >= 1 })
	waitUntil(t, func() bool {
		response, err := SendQuery(t.Context(), address, config.NetworkID, nil)
		return err == nil && len(response) == 0
	})
	_, err := other.Write(append(buildQueryPrefix(config.NetworkID), make([]byte, queryRequestMaxSize+1)...))
	require.NoError(t, err)
	actual, err := io.ReadAll(other)
	require.NoError(t, err)
	require.Equal(t, "response", string(actual))
}

func TestServeQueriesWithoutMesh(t *testing.T) {
	listener, stopped := listenOnLoopback(t), make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		ServeQueries(ctx, listener, descriptors.MaxAnonymousCount, [32]byte{}, func(_ string, request []byte) []byte { return append([]byte("answer to "), request...) })
		close(stopped)
	}()
	actual, err := SendQuery(ctx, listener.Addr().String(), [32]byte{}, []byte("query"))
	require.NoError(t, err)
	require.Equal(t, "answer to query", string(actual))
	cancel()
	<-stopped
	require.ErrorIs(t, listener.Close(), net.ErrClosed)
}

func TestQueryTimeoutExcludesNameResolution(t *testing.T) {
	slowtest.SkipIfShort(t)
	original := net.DefaultResolver
	t.Cleanup(func() { net.DefaultResolver = original })
	// The resolver takes this long to give up on its first name server.
	slow := newSlowResolver(0)
	waitForFailover := sync.OnceFunc(func() { time.Sleep(queryTimeout) })
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		waitForFailover()
		return slow.Dial(ctx, network, address)
	}}
	listener := listenOnLoopback(t)
	go ServeQueries(t.Context(), listener, 1, [32]byte{}, func(_ string, request []byte) []byte { return request })
	actual, err := SendQuery(t.Context(), fmt.Sprintf("member.test.:%d", listener.Addr().(*net.TCPAddr).Port), [32]byte{}, []byte("query"))
	require.NoError(t, err)
	require.Equal(t, "query", string(actual))
}

func TestNodesRequestsHaveTheirOwnRateLimit(t *testing.T) {
	listener := listenOnLoopback(t)
	go ServeQueries(t.Context(), listener, descriptors.MaxAnonymousCount, [32]byte{}, func(_ string, request []byte) []byte { return request })
	for _, request := range append(slices.Repeat([][]byte{codec.Encode(new(wire.NodesRequest))}, 300), []byte("other")) {
		actual, err := SendQuery(t.Context(), listener.Addr().String(), [32]byte{}, request)
		require.NoError(t, err)
		require.Equal(t, request, actual)
	}
}

func TestOnlyReadOnlyHandoverRequestsHaveNoRateLimit(t *testing.T) {
	listener := listenOnLoopback(t)
	go ServeQueries(t.Context(), listener, descriptors.MaxAnonymousCount, [32]byte{}, func(_ string, request []byte) []byte { return request })
	isAnswered := func(request wire.HandoverRequest) bool {
		response, err := SendQuery(t.Context(), listener.Addr().String(), [32]byte{}, codec.Encode(&request))
		require.NoError(t, err)
		return len(response) > 0
	}
	waitUntil(t, func() bool { return !isAnswered(wire.HandoverRequest{SenderSetNumber: 1}) })
	for range 100 {
		require.True(t, isAnswered(wire.HandoverRequest{MaxNumber: 1}))
	}
}
