package transport

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestInboundHandshakeThatNeverEndsDefersDialOnlyBriefly(t *testing.T) {
	for handshakeCount, expected := range []time.Duration{0, maxDeferralCount * inboundHandshakeDelay} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			mesh, peer := &Mesh{dialPermits: semaphore.NewWeighted(1)}, new(peerState)
			mesh.config.Logger = slog.New(slog.DiscardHandler)
			mesh.config.Dial = func(context.Context, Peer) (net.Conn, error) {
				cancel()
				return nil, syscall.ECONNREFUSED
			}
			for range handshakeCount {
				connection, _ := net.Pipe()
				peer.inboundHandshakes.addConnection(connection, maxPeerHandshakeCount)
			}
			startTime := time.Now()
			mesh.runDialer(ctx, peer, []Peer{{}}, 0)
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}

// idleListener accepts nothing.
type idleListener struct {
	net.Listener
	closed chan struct{}
}

func (listener idleListener) Accept() (net.Conn, error) {
	<-listener.closed
	return nil, net.ErrClosed
}

func (listener idleListener) Close() error {
	close(listener.closed)
	return nil
}

func TestRequestedDialsAreBoundedAndOnlyForUnreachablePeers(t *testing.T) {
	refuseDial := func(context.Context, Peer) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	stallHandshake := func(context.Context, Peer) (net.Conn, error) {
		connection, _ := net.Pipe()
		return connection, nil
	}
	for name, test := range map[string]struct {
		dial     func(context.Context, Peer) (net.Conn, error)
		expected int32
	}{"unreachable": {dialUnreachable, 5}, "refusing": {refuseDial, 1}, "slow handshake": {stallHandshake, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config := Config{Identity: deriveKey(0), Listener: idleListener{closed: make(chan struct{})}, Period: testPeriod}
				config.Peers = []Peer{{ID: 1}}
				var requestedCount atomic.Int32
				config.Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
					// With one peer, only a requested attempt has the shorter timeout.
					if deadline, _ := ctx.Deadline(); time.Until(deadline) > probeDialTimeout {
						return dialUnreachable(ctx, peer)
					}
					requestedCount.Add(1)
					return test.dial(ctx, peer)
				}
				node := startNode(t, config)
				node.RequestLink(1)
				node.RequestLink(2)
				time.Sleep(dialTimeout + minRedialBackoff)
				require.Zero(t, requestedCount.Load(), "before an attempt has timed out")
				for range 100 {
					node.RequestLink(1)
					time.Sleep(9 * time.Millisecond)
				}
				require.Equal(t, test.expected, requestedCount.Load())
			})
		})
	}
}

func TestRequestedLinkNeedsNoScheduledDial(t *testing.T) {
	configs := createConfigs(t, 2)
	var dialCount atomic.Int32
	configs[0].Dial = dialUnreachable
	configs[1].Dial = func(ctx context.Context, peer Peer) (net.Conn, error) {
		if deadline, _ := ctx.Deadline(); dialCount.Add(1) == 1 || time.Until(deadline) > probeDialTimeout {
			return nil, syscall.EHOSTUNREACH
		}
		return dialTCP(ctx, peer)
	}
	acceptor, dialer := startNode(t, configs[0]), startNode(t, configs[1])
	waitUntil(t, func() bool {
		dialer.RequestLink(0)
		return len(dialer.getStates(0)) > 0
	})
	dialer.Send([]PeerID{0}, LaneVoting, []byte("vote"))
	require.Equal(t, []byte("vote"), acceptor.waitForFrames(t, 1)[0].payload)
}
