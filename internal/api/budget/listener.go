// Package budget keeps the memory that HTTP clients make a process hold, in the Go
// runtime and in the kernel's socket buffers, within fixed limits.
//
// net/http has limits for each connection and each stream, whose product is many gigabytes,
// and it allocates before and after a handler runs. So the accounting is below it: each
// connection holds one lease, which grows before net/http sees the input that needs the
// memory. A connection whose lease cannot grow is reset. See journal/api-memory.md.
package budget

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"laketon.example/laketon/internal/fairshare"
)

// The callers that hold the most leave these fractions of the limit free. So new connections are refused
// first, then new waits and large bodies, and the rest suffices to send those refusals.
const (
	connectionReserveDivisor = 16
	requestReserveDivisor    = 32
)

// revokedShareDivisor gives the share of the limit that is never leased. It is for
// the connections that have lost their lease, until their goroutines have ended.
const revokedShareDivisor = 16

// Config describes a [Listener].
type Config struct {
	// MaxHeapSize limits the live bytes of all connections in the Go runtime, stacks included. MaxSocketBufferSize limits the
	// kernel's buffers beyond a few KiB for each socket. They are apart because the runtime is slow to return freed pages.
	MaxHeapSize, MaxSocketBufferSize int64
	MaxConnections                   int64
	// TLS is nil for clear text. The accounting needs the plaintext, so net/http sees no TLS,
	// and recognizes HTTP/2 by its preface.
	TLS *tls.Config
	// ReadTimeout limits the time until the first request, and WriteTimeout
	// that for the client to accept the remaining output of a closed connection.
	ReadTimeout, WriteTimeout time.Duration
	// IdleTimeout limits the time from a refusal until the next request.
	IdleTimeout time.Duration
	// FindRefusal returns a whole HTTP/1.1 response, or nil to pass the request on. route is like "GET /v1/time", or nil.
	FindRefusal func(caller fairshare.Caller, route []byte) []byte
	// WaitToAccept precedes each new connection, and WaitToParse input that costs as much as requestCount requests. They must
	// return only once the runnable goroutines have run, so that a flood of input cannot occupy a thread.
	WaitToAccept func()
	WaitToParse  func(requestCount int)
}

// Listener returns each accepted connection as a [*Connection], and resets those beyond its limits.
type Listener struct {
	net.Listener
	config                           Config
	heap, socketBuffers, connections *fairshare.Semaphore
	// heapSize counts revoked leases too.
	heapSize atomic.Int64
}

// NewListener takes ownership of listener, which must be a [*net.TCPListener].
func NewListener(listener net.Listener, config Config) (*Listener, error) {
	tcpListener, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return nil, fmt.Errorf("listener has type %T, expected *net.TCPListener", listener)
	}
	// Accepted sockets inherit the size, before their handshake announces a window.
	err := controlSocket(tcpListener, func(descriptor int) error {
		return errors.Join(setReceiveBufferSize(descriptor, smallReceiveBufferSize), syscall.Listen(descriptor, acceptBacklog))
	})
	if err != nil {
		return nil, fmt.Errorf("limit the listener's receive buffer and backlog: %w", err)
	}
	return &Listener{
		Listener: listener, config: config, heap: fairshare.NewSemaphore(config.MaxHeapSize - config.MaxHeapSize/revokedShareDivisor),
		socketBuffers: fairshare.NewSemaphore(config.MaxSocketBufferSize), connections: fairshare.NewSemaphore(config.MaxConnections),
	}, nil
}

// Accept implements [net.Listener].
func (listener *Listener) Accept() (net.Conn, error) {
	for {
		listener.config.WaitToAccept()
		accepted, err := listener.Listener.Accept()
		if err != nil {
			return nil, err
		}
		s := &socket{Conn: accepted, tcp: accepted.(*net.TCPConn), listener: listener, caller: fairshare.ParseCaller(accepted.RemoteAddr().String())}
		if c := listener.admitSocket(s); c != nil {
			return c, nil
		}
		_ = accepted.Close()
	}
}

func (listener *Listener) canGrow(growth int64) bool {
	return growth <= 0 || listener.heapSize.Load()+growth <= listener.config.MaxHeapSize
}

func (listener *Listener) addSize(growth int64) {
	size, exemptSize := listener.heapSize.Add(growth), computeExemptSize(listener.config.MaxHeapSize)
	collector.addSize(max(size, exemptSize) - max(size-growth, exemptSize))
}

// admitSocket returns nil if s is beyond a limit.
func (listener *Listener) admitSocket(s *socket) *Connection {
	c := &Connection{Conn: s, socket: s, size: connectionSize}
	if listener.config.TLS != nil {
		c.size += tlsSize
	}
	c.leasedSize = roundSize(c.size)
	if !listener.canGrow(c.leasedSize) || !listener.heap.HasHeadroom(s.caller, c.leasedSize, listener.config.MaxHeapSize/connectionReserveDivisor) {
		return nil
	}
	if c.countLease = s.acquireLease(listener.connections, 1); c.countLease == nil {
		return nil
	}
	if c.heapLease = s.acquireLease(listener.heap, c.leasedSize); c.heapLease == nil {
		c.countLease.Release()
		return nil
	}
	listener.addSize(c.leasedSize)
	if listener.config.TLS != nil {
		c.ciphertext = &ciphertextReader{Conn: s, owner: c}
		c.Conn = tls.Server(c.ciphertext, listener.config.TLS)
	}
	c.output = coalescingWriter{destination: c.Conn, closeDestination: s.resetSocket, writeTimeout: listener.config.WriteTimeout}
	// If the socket has failed, the first read reports it.
	_ = s.SetDeadline(time.Now().Add(listener.config.ReadTimeout))
	_ = controlSocket(s.tcp, limitUnsentSize)
	return c
}
