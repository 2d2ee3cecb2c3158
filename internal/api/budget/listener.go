// Package budget keeps the memory that HTTP clients make a process hold, in the Go
// runtime and in the kernel's socket buffers, within one limit.
//
// net/http has limits for each connection and each stream, whose product is many gigabytes,
// and it allocates before and after a handler runs. So the accounting is below it: each
// connection holds one lease, which grows before net/http sees the input that needs the
// memory. A connection whose lease cannot grow is reset. See journal/api-memory.md.
package budget

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"syscall"
	"time"

	"laketon.example/laketon/internal/fairshare"
)

// The callers that hold the most leave these fractions of the limit free. So new connections are refused
// first, then new waits and large bodies, and the rest suffices to send those refusals.
const (
	connectionReserveDivisor = 8
	requestReserveDivisor    = 16
)

// Config describes a [Listener].
type Config struct {
	// MaxSize limits the live bytes of all connections together.
	MaxSize        int64
	MaxConnections int64
	// TLS is nil for clear text. The accounting needs the plaintext, so net/http sees no TLS,
	// and recognizes HTTP/2 by its preface.
	TLS *tls.Config
	// ReadTimeout limits the time until the first request, and WriteTimeout
	// that for the client to accept the remaining output of a closed connection.
	ReadTimeout, WriteTimeout time.Duration
	// WaitToAccept precedes each new connection, and WaitToParse the parsing of inputSize bytes. They must
	// return only once the runnable goroutines have run, so that a flood of input cannot occupy a thread.
	WaitToAccept func()
	WaitToParse  func(inputSize int)
}

// Listener returns each accepted connection as a [*Connection], and resets those beyond its limits.
type Listener struct {
	net.Listener
	config              Config
	memory, connections *fairshare.Semaphore
}

// NewListener takes ownership of listener, which must be a [*net.TCPListener].
func NewListener(listener net.Listener, config Config) (*Listener, error) {
	tcpListener, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return nil, fmt.Errorf("listener has type %T, expected *net.TCPListener", listener)
	}
	// Accepted sockets inherit the size, before their handshake announces a window. Linux doubles it.
	err := controlSocket(tcpListener, func(descriptor int) error {
		return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_RCVBUF, receiveBufferSize/2)
	})
	if err != nil {
		return nil, fmt.Errorf("set SO_RCVBUF: %w", err)
	}
	return &Listener{listener, config, fairshare.NewSemaphore(config.MaxSize), fairshare.NewSemaphore(config.MaxConnections)}, nil
}

// Accept implements [net.Listener].
func (listener *Listener) Accept() (net.Conn, error) {
	for {
		listener.config.WaitToAccept()
		socket, err := listener.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &Connection{Conn: socket, socket: socket.(*net.TCPConn), listener: listener, caller: fairshare.ParseCaller(socket.RemoteAddr().String())}
		if listener.admitConnection(c) {
			return c, nil
		}
		c.resetSocket()
	}
}

func (listener *Listener) admitConnection(c *Connection) bool {
	c.size = connectionSize
	if listener.config.TLS != nil {
		c.size += tlsSize
	}
	c.leasedSize = roundSize(c.size)
	if !listener.memory.HasHeadroom(c.caller, c.leasedSize, listener.config.MaxSize/connectionReserveDivisor) {
		return false
	}
	if c.countLease = listener.connections.TryAcquire(context.Background(), c.caller, 1); c.countLease == nil {
		return false
	}
	if c.memoryLease = listener.memory.TryAcquire(c.countLease.Context, c.caller, c.leasedSize); c.memoryLease == nil {
		c.countLease.Release()
		return false
	}
	collector.addSize(c.leasedSize)
	context.AfterFunc(c.memoryLease.Context, c.resetSocket)
	if listener.config.TLS != nil {
		c.ciphertext = &ciphertextReader{Conn: c.socket, owner: c}
		c.Conn = tls.Server(c.ciphertext, listener.config.TLS)
	}
	// If the socket has failed, the first read reports it.
	_ = c.socket.SetDeadline(time.Now().Add(listener.config.ReadTimeout))
	_ = controlSocket(c.socket, limitUnsentSize)
	return true
}

func controlSocket(socket syscall.Conn, control func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var controlErr error
	if err := raw.Control(func(descriptor uintptr) { controlErr = control(int(descriptor)) }); err != nil {
		return err
	}
	return controlErr
}
