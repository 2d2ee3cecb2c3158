package client_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/slowtest"
)

// droppingConnection discards all traffic once isDropping is set, like a firewall that has lost the connection's state.
type droppingConnection struct {
	net.Conn
	isDropping *atomic.Bool
}

func (c droppingConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isDropping.Load() {
			return count, err
		}
	}
}

func (c droppingConnection) Write(data []byte) (int, error) {
	if c.isDropping.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// newDroppingDialer returns droppingConnections until isDropping is set, and working ones afterwards.
func newDroppingDialer(isDropping *atomic.Bool) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || isDropping.Load() {
			return connection, err
		}
		return droppingConnection{connection, isDropping}, nil
	}
}

func TestWatchLeavesDeadHTTP2Connection(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	node := startHonestNode(t, chain[0])
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	var isDropping atomic.Bool
	nodeClient := newClient(t, node.URL)
	nodeClient.HTTPClient.Transport = &http.Transport{Protocols: &protocols, DialContext: newDroppingDialer(&isDropping)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := nodeClient.Watch(ctx, client.WatchOptions{FromBatch: 1}, func(client.Event) error {
		if isDropping.Swap(true) {
			cancel()
		} else {
			node.PublishCertificates(chain[1])
		}
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
}
