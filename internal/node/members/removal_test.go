package members

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func TestForgedRemovalCannotFollowARealHandover(t *testing.T) {
	slowtest.SkipIfShort(t)
	const self = 4
	buildPage := func(edit testnet.Edit) *[]byte {
		network := testnet.New(5, 1, protocol.GetDefaultParameters())
		network.HandOver(edit, nil)
		return new(codec.Encode(&wire.Directory{Handovers: []protocol.Handover{*network.Trust.GetHandover(1)}}))
	}
	rotation, removal := buildPage(testnet.Edit{Rotating: []protocol.MemberID{0}}), buildPage(testnet.Edit{Leaving: []protocol.MemberID{self}})
	for expected, pages := range map[bool][]*[]byte{true: {removal}, false: {rotation, removal, removal}} {
		network := testnet.New(5, 1, protocol.GetDefaultParameters())
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		var served atomic.Pointer[[]byte]
		var server sync.WaitGroup
		t.Cleanup(server.Wait)
		server.Go(func() {
			transport.ServeQueries(t.Context(), listener, 8, network.Verifier.NetworkID, func(string, []byte) []byte { return *served.Load() })
		})
		identity := NewIdentity(&config.Config{DataDirectory: t.TempDir(), BootstrapAddresses: []string{listener.Addr().String()}}, network.Trust)
		identity.generations.Store(&[]Keys{localKeys{OnlineKeys: network.Keys[self]}})
		var query RemovalQuery
		for _, page := range pages {
			served.Store(page)
			err := query.FetchRemoval(t.Context(), Config{Trust: network.Trust, Identity: identity, Clock: core.NewClock(time.Now, core.NewBootClockReader())})
			require.Equal(t, expected, err == nil, "error=%v", err)
		}
		require.Equal(t, expected, len(network.Trust.ListHandovers()) > 0)
	}
}
