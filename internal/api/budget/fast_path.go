package budget

import (
	"bytes"
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"runtime/debug"
	"sync"
	"time"
)

// net/http doubles the CPU time and the memory of a small HTTP/1 request: it has three buffers and a second goroutine, and
// allocates for each header. So a connection offers each request that arrives alone, whole and in the plainest form to
// Config.ServePlainRequest. net/http learns of a connection only with its first other input (journal/decisions/request-overload.md).

const (
	// minEvictedIdleTime makes it unlikely that the client is just reusing a connection that is evicted.
	minEvictedIdleTime = time.Second
	// maxEvictionCandidateCount bounds the search for one new connection.
	maxEvictionCandidateCount = 8
)

// serveNewConnection returns once c is closed or belongs to net/http.
func (c *Connection) serveNewConnection() {
	// Like net/http, this keeps the fault of one request from ending the process.
	defer func() {
		if cause := recover(); cause != nil {
			c.socket.listener.config.ErrorLog.Printf("budget: panic serving %s: %v\n%s", c.socket.remoteAddress, cause, debug.Stack())
			_ = c.Close()
		}
	}()
	listener, buffer := c.socket.listener, make([]byte, plainBufferSize)
	count, _ := c.servePlainRequests(buffer) // After input, the next read repeats an error.
	const growth = connectionSize - plainConnectionSize
	if count > 0 && c.HasHeadroom(growth) && c.resizeLease(growth) {
		c.unreadInput = buffer[:count]
		_ = c.SetDeadline(time.Now().Add(listener.config.ReadTimeout))
		select {
		case listener.accepted <- acceptResult{connection: c}:
			return
		case <-listener.closed:
		}
	}
	c.closeOnce.Do(c.closeAfterOutput)
}

// servePlainRequests must be called between two requests. It reads until it has input that it has not answered.
func (c *Connection) servePlainRequests(buffer []byte) (int, error) {
	// net/http does not see the requests that are served here, so this loop applies its rule for the line ends after them.
	hasServed, skippableCount := false, 0
	for listener := c.socket.listener; listener.idle.addConnection(c); {
		count, err := c.readPlaintext(buffer)
		if !listener.idle.removeConnection(c) {
			break
		}
		if err != nil {
			if recordErr, isRecordErr := errors.AsType[tls.RecordHeaderError](err); isRecordErr && recordErr.Conn != nil {
				_, _ = io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
			}
			return count, err
		}
		if lineEndCount := countLeadingLineEnds(buffer[:count]); hasServed && lineEndCount > 0 {
			if skippableCount -= lineEndCount; skippableCount < 0 {
				// net/http answers this with status 400, whichever request it saw last.
				return copy(buffer, bytes.Repeat([]byte{'\n'}, maxSkippedLineEndCount+1)), nil
			}
			if count = copy(buffer, buffer[lineEndCount:count]); count == 0 {
				continue
			}
		}
		request, isPlain := parsePlainRequest(buffer[:count])
		request.IsLast, c.isInReserve = c.isInReserve, false
		if !isPlain || !listener.config.ServePlainRequest(c.ctx, request) {
			return count, nil
		}
		if request.IsLast || c.ctx.Err() != nil {
			break
		}
		if hasServed, skippableCount = true, 0; bytes.HasPrefix(request.Route, []byte("POST ")) {
			skippableCount = maxSkippedLineEndCount
		}
		_ = c.SetReadDeadline(time.Now().Add(listener.config.IdleTimeout))
	}
	return 0, io.EOF
}

// GetRemoteAddress returns the client's IP:PORT.
func (c *Connection) GetRemoteAddress() string { return c.socket.remoteAddress }

// WritePlainResponse sends the whole HTTP/1.1 response to a [PlainRequest], or else resets the connection.
func (c *Connection) WritePlainResponse(response []byte) {
	_ = c.SetWriteDeadline(time.Now().Add(c.socket.listener.config.WriteTimeout))
	if _, err := c.Conn.Write(response); err != nil {
		c.socket.resetSocket()
	}
}

// idleList holds the HTTP/1 connections that wait for a request, the longest idle first.
type idleList struct {
	mutex       sync.Mutex
	connections list.List
	isClosed    bool
}

// addConnection returns false after closeConnections.
func (idle *idleList) addConnection(c *Connection) bool {
	now := time.Now()
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if !idle.isClosed {
		c.idleElement, c.idleSince = idle.connections.PushBack(c), now
	}
	return !idle.isClosed
}

// removeConnection returns false if c has been evicted.
func (idle *idleList) removeConnection(c *Connection) bool {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if c.idleElement != nil {
		idle.connections.Remove(c.idleElement)
	}
	return c.idleElement != nil
}

// evictLocked ends the read of c, whose goroutine then closes it.
func (idle *idleList) evictLocked(c *Connection) {
	idle.connections.Remove(c.idleElement)
	c.idleElement = nil
	_ = c.SetReadDeadline(time.Now())
}

// evictConnection reports whether it has evicted a connection that was idle for minEvictedIdleTime and that isEligible accepts.
func (idle *idleList) evictConnection(isEligible func(*Connection) bool) bool {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	for range min(idle.connections.Len(), maxEvictionCandidateCount) {
		switch c := idle.connections.Front().Value.(*Connection); {
		case time.Since(c.idleSince) < minEvictedIdleTime:
			return false
		case isEligible(c):
			idle.evictLocked(c)
			return true
		default:
			idle.connections.MoveToBack(c.idleElement)
		}
	}
	return false
}

func (idle *idleList) closeConnections() {
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	for idle.isClosed = true; idle.connections.Len() > 0; {
		idle.evictLocked(idle.connections.Front().Value.(*Connection))
	}
}
