package transport

import (
	"fmt"
	"net"
)

// HandshakeLimiter is the connection under a tls.Conn. It limits the input of the handshake,
// of which crypto/tls accepts 320 KiB and builds up to a hundred times as much.
type HandshakeLimiter struct {
	net.Conn
	// MaxSize is in bytes.
	MaxSize int
	// IsComplete lifts the limit. The owner sets it after the handshake, before any further Read.
	IsComplete bool
	readSize   int
}

// Read implements [net.Conn].
func (limiter *HandshakeLimiter) Read(buffer []byte) (int, error) {
	if limiter.IsComplete {
		return limiter.Conn.Read(buffer)
	}
	if limiter.readSize == limiter.MaxSize {
		return 0, fmt.Errorf("the TLS handshake exceeds the limit of %d bytes", limiter.MaxSize)
	}
	count, err := limiter.Conn.Read(buffer[:min(len(buffer), limiter.MaxSize-limiter.readSize)])
	limiter.readSize += count
	return count, err
}
