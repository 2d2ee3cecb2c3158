// Package budget keeps the memory that HTTP clients make a process hold, in the Go
// runtime and in the kernel's socket buffers, within fixed limits.
//
// net/http has limits for each connection and each stream, whose product is many gigabytes,
// and it allocates before and after a handler runs. So the accounting is below it: each
// connection holds one lease, which grows before net/http sees the input that needs the
// memory. A connection whose lease cannot grow is reset. See journal/decisions/api-memory.md.
package budget

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"laketon.example/laketon/internal/descriptors"
	"laketon.example/laketon/internal/fairshare"
	"laketon.example/laketon/internal/hosttuning"
)

// The callers that hold the most leave these fractions of the limit free. So new connections are refused
// first, then new waits and large bodies, and the rest suffices to send those refusals.
const (
	connectionReserveDivisor = 16
	requestReserveDivisor    = 32
)

// refusalReserveDivisor gives the share of Config.MaxConnections that is for refusals. Without it, a client whose
// connections are all busy would lose each further request without an answer.
const refusalReserveDivisor = 16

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
	// IdleTimeout limits the time from a plain request's response until the next request.
	IdleTimeout time.Duration
	// ServePlainRequest either calls WritePlainResponse on the connection of ctx, or returns false to pass request on to net/http.
	ServePlainRequest func(ctx context.Context, request PlainRequest) (isServed bool)
	// WaitToAccept precedes each new connection, and WaitToParse input that costs as much as requestCount requests. They must
	// return only once the runnable goroutines have run, so that a flood of input cannot occupy a thread.
	WaitToAccept func()
	WaitToParse  func(requestCount int)
	// WaitToHandshake likewise precedes the processing of each input of a TLS handshake.
	WaitToHandshake func(ctx context.Context, caller fairshare.Caller)
	// ErrorLog receives the panics of ServePlainRequest.
	ErrorLog *log.Logger
}

// Listener returns each connection that needs net/http as a [*Connection], and resets those beyond its limits.
type Listener struct {
	net.Listener
	config                           Config
	heap, socketBuffers, connections *fairshare.Semaphore
	// heapSize counts revoked leases too.
	heapSize atomic.Int64
	idle     idleList

	accepted  chan acceptResult
	closed    chan struct{}
	closeOnce sync.Once
	// drained is closed after Close, once each connection is closed or belongs to net/http.
	drained chan struct{}
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// NewListener takes ownership of listener, which must be a [*net.TCPListener]. The end of ctx cancels all requests.
func NewListener(ctx context.Context, listener net.Listener, config Config) (*Listener, error) {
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
	if config.TLS != nil && config.TLS.ClientAuth != tls.NoClientCert {
		// A session ticket would bring the client's certificates within the ClientHello, where no lease covers them.
		config.TLS = config.TLS.Clone()
		config.TLS.SessionTicketsDisabled = true
	}
	budgeted := &Listener{
		Listener: listener, config: config, heap: fairshare.NewSemaphore(config.MaxHeapSize - config.MaxHeapSize/revokedShareDivisor),
		socketBuffers: fairshare.NewSemaphore(config.MaxSocketBufferSize), connections: fairshare.NewSemaphore(config.MaxConnections),
		accepted: make(chan acceptResult), closed: make(chan struct{}), drained: make(chan struct{}),
	}
	hosttuning.ClientMemory.AddMaxSize(config.MaxHeapSize)
	go budgeted.acceptSockets(ctx)
	return budgeted, nil
}

// Accept implements [net.Listener].
func (listener *Listener) Accept() (net.Conn, error) {
	select {
	case result := <-listener.accepted:
		return result.connection, result.err
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

// Close implements [net.Listener]. It also closes each HTTP/1 connection once that is idle.
func (listener *Listener) Close() error {
	listener.closeOnce.Do(func() {
		close(listener.closed)
		hosttuning.ClientMemory.AddMaxSize(-listener.config.MaxHeapSize)
	})
	listener.idle.closeConnections()
	return listener.Listener.Close()
}

// WaitForPlainRequests follows Close. It returns when ctx ends, or all connections that Accept has not returned are closed.
func (listener *Listener) WaitForPlainRequests(ctx context.Context) {
	select {
	case <-listener.drained:
	case <-ctx.Done():
	}
}

func (listener *Listener) acceptSockets(ctx context.Context) {
	defer close(listener.drained)
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		listener.config.WaitToAccept()
		accepted, err := listener.Listener.Accept()
		if err != nil {
			// net/http backs off after a temporary error, and closes the listener after any other.
			select {
			case listener.accepted <- acceptResult{err: err}:
				continue
			case <-listener.closed:
				return
			}
		}
		if c := listener.newConnection(ctx, accepted.(*net.TCPConn)); listener.admitConnection(c) {
			connections.Go(c.serveNewConnection)
		} else {
			c.socket.resetSocket()
		}
	}
}

func (listener *Listener) newConnection(ctx context.Context, tcp *net.TCPConn) *Connection {
	s := &socket{RawConnection: descriptors.NewRawConnection(tcp), tcp: tcp, listener: listener, remoteAddress: tcp.RemoteAddr().String()}
	s.caller = fairshare.ParseCaller(s.remoteAddress)
	c := &Connection{Conn: s, socket: s, size: plainConnectionSize}
	c.ctx, s.cancelRequests = context.WithCancel(context.WithValue(ctx, connectionKey{}, c))
	return c
}

func (listener *Listener) canGrow(growth int64) bool {
	return growth <= 0 || listener.heapSize.Load()+growth <= listener.config.MaxHeapSize
}

func (listener *Listener) addSize(growth int64) {
	listener.heapSize.Add(growth)
	hosttuning.ClientMemory.AddLeasedSize(growth)
}

// needsReserve reports whether one more connection for the caller of c would be part of the reserve for refusals.
func (listener *Listener) needsReserve(c *Connection) bool {
	return !listener.connections.HasHeadroom(c.socket.caller, 1, listener.config.MaxConnections/refusalReserveDivisor)
}

// admitConnection returns false if c is beyond a limit.
func (listener *Listener) admitConnection(c *Connection) bool {
	s := c.socket
	if listener.config.TLS != nil {
		c.size += tlsSize
	}
	c.leasedSize = roundSize(c.size)
	// Similar callers do not displace each other's connections, most of which carry a request.
	isWithinLimits := listener.connections.HasHeadroom(s.caller, 1, 0) && listener.canGrow(c.leasedSize) &&
		listener.heap.HasHeadroom(s.caller, c.leasedSize, listener.config.MaxHeapSize/connectionReserveDivisor)
	// Otherwise the connections that one client's pool no longer needs would be lost to the others until the idle timeout.
	c.isInReserve = listener.needsReserve(c) && !listener.idle.evictConnection(listener.needsReserve)
	if !isWithinLimits {
		return false
	}
	if c.countLease = s.acquireLease(listener.connections, 1); c.countLease == nil {
		return false
	}
	if c.heapLease = s.acquireLease(listener.heap, c.leasedSize); c.heapLease == nil {
		c.countLease.Release()
		return false
	}
	listener.addSize(c.leasedSize)
	if listener.config.TLS != nil {
		c.ciphertext = &ciphertextReader{Conn: s, owner: c}
		c.Conn = tls.Server(c.ciphertext, listener.config.TLS)
	}
	c.output = coalescingWriter{destination: c.Conn, closeDestination: s.resetSocket, writeTimeout: listener.config.WriteTimeout}
	// If the socket has failed, the first read reports it.
	_ = s.SetDeadline(time.Now().Add(listener.config.ReadTimeout))
	_ = s.ControlSocket(limitUnsentSize)
	return true
}
