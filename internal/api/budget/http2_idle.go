package budget

import (
	"context"
	"encoding/binary"
	"net"
	"net/http"
	"time"
)

// ReplaceHTTP2IdleTimer makes the connections of a [Listener] enforce server.IdleTimeout for HTTP/2. It precedes server.Serve.
//
// net/http restarts its own timer when a connection closes with an open stream. That timer
// keeps the connection's buffers and queued requests live for IdleTimeout, without a lease.
func ReplaceHTTP2IdleTimer(server *http.Server) {
	timeout := server.IdleTimeout
	// Serve copies IdleTimeout for HTTP/2 before it calls BaseContext. HTTP/1 reads the field after each request.
	server.IdleTimeout = -1
	server.BaseContext = func(net.Listener) context.Context {
		server.IdleTimeout = timeout
		return context.Background()
	}
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		var deadline time.Time
		if state == http.StateIdle {
			deadline = time.Now().Add(timeout)
		}
		connection.(*Connection).setHTTP2IdleDeadline(deadline)
	}
}

func (c *Connection) setHTTP2IdleDeadline(deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.http2 != nil {
		c.http2.idleDeadline = deadline
		_ = c.SetReadDeadline(deadline) // If the socket is closed, Read reports it.
	}
}

// sendGoAwayIfIdle follows a failed read. The frame lets the client retry the requests that net/http has not received.
func (c *Connection) sendGoAwayIfIdle() {
	const frameGoAway, payloadSize, noError = 7, 8, 0
	c.mutex.Lock()
	if c.http2 == nil || c.http2.idleDeadline.IsZero() || time.Now().Before(c.http2.idleDeadline) {
		c.mutex.Unlock()
		return
	}
	header := [frameHeaderSize]byte{2: payloadSize, 3: frameGoAway}
	frame := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(header[:], c.http2.lastStreamID), noError)
	c.mutex.Unlock()
	// net/http closes the connection whatever the result.
	_ = c.SetWriteDeadline(time.Now().Add(c.socket.listener.config.WriteTimeout))
	_, _ = c.Write(frame)
}
