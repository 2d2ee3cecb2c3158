package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

func TestKnownIssueStalledHandshakeDelaysRedial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialTimes := startDialRecorder(t, 2, Config{Dial: func(_ context.Context, peer Peer) (net.Conn, error) {
			connection, remote := net.Pipe()
			if peer.ID == 1 {
				return connection, nil // Nothing reads remote.
			}
			return connection, remote.Close()
		}}).collectDialTimes(t, 30*time.Second)
		require.LessOrEqual(t, dialTimes[2][1]-dialTimes[2][0], redialInterval, "control: the handshake fails at once")
		knownissue.RequireReproduced(t, dialTimes[1][1]-dialTimes[1][0] >= 20*time.Second)
	})
}
