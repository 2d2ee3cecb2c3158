package gateway_test

import (
	"context"
	"net"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const linkBurstSize = 16 << 10

// limitedLink is the downlink of one gateway.
type limitedLink struct {
	tokens *rate.Limiter
	// byteCount is the input since the last setRate.
	byteCount atomic.Int64
}

func (link *limitedLink) setRate(bytesPerSecond float64) {
	link.tokens.SetLimit(rate.Limit(bytesPerSecond))
	link.byteCount.Store(0)
}

type limitedConnection struct {
	net.Conn
	link *limitedLink
}

func (connection limitedConnection) Read(buffer []byte) (int, error) {
	size, err := connection.Conn.Read(buffer[:min(len(buffer), linkBurstSize)])
	connection.link.byteCount.Add(int64(size))
	_ = connection.link.tokens.WaitN(context.Background(), size) // size is within the burst.
	return size, err
}

type limitedListener struct {
	net.Listener
	link *limitedLink
}

func (listener limitedListener) Accept() (net.Conn, error) {
	accepted, err := listener.Listener.Accept()
	return limitedConnection{accepted, listener.link}, err
}

// limitInput makes all input of f from its peers pass one link, which is unlimited at first. It precedes the gateway's start.
func (c *cluster) limitInput(f *firm) *limitedLink {
	link := &limitedLink{tokens: rate.NewLimiter(rate.Inf, linkBurstSize)}
	f.wrapPeerListener = func(listener net.Listener) net.Listener { return limitedListener{listener, link} }
	f.config.Testing.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialed, err := c.network.dialAddress(ctx, network, address)
		return limitedConnection{dialed, link}, err
	}
	return link
}
