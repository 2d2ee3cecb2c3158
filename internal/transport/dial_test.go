package transport

import (
	"context"
	"log/slog"
	"net"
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
