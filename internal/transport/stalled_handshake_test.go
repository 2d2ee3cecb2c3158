package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The peer accepts connections and reads none, as if it were paused.
func TestUnansweredHandshakeGetsOnlyOneConcurrentDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialTimes := startDialRecorder(t, 1, Config{Dial: func(context.Context, Peer) (net.Conn, error) {
			connection, _ := net.Pipe()
			return connection, nil
		}}).collectDialTimes(t, time.Minute)[1]
		require.Equal(t, ownDialTimeout, dialTimes[1]-dialTimes[0])
		for index, dialTime := range dialTimes[2:] {
			require.InDelta(t, handshakeTimeout, dialTime-dialTimes[index], float64(stallCheckInterval), "dialTimes=%s", dialTimes)
		}
	})
}
