package budget

import (
	"container/list"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/fairshare"
)

const (
	// inputSizePerRequest bytes of input count as one request, as does each HTTP/2 stream.
	inputSizePerRequest = 128
	// turnRequestCount is the input after which a connection waits for its next turn.
	turnRequestCount = 16
)

var errExhausted = errors.New("the memory budget of HTTP clients is exhausted")

// Connection is the plaintext of one client connection.
type Connection struct {
	net.Conn
	socket *socket
	// ctx is the parent of the requests' contexts.
	ctx context.Context
	// ciphertext is nil without TLS.
	ciphertext            *ciphertextReader
	countLease, heapLease *fairshare.Lease
	closeOnce             sync.Once
	resetsOnClose         atomic.Bool
	// output is used only by HTTP/2.
	output coalescingWriter
	// unreadInput was read before net/http got the connection.
	unreadInput []byte
	// isInReserve is set until the first request of a connection that was accepted near the connection limit.
	isInReserve bool
	// The mutex of the listener's idleList guards these. idleElement is nil after an eviction.
	idleElement *list.Element
	idleSince   time.Time

	mutex sync.Mutex
	// leasedSize is size, rounded up, or 0 once the lease is released.
	size, leasedSize int64
	handlerCount     int
	isClosed         bool
	// unqueuedSize counts the input since the last turn.
	unqueuedSize int
	// prefaceSize counts the initial bytes that match the HTTP/2 preface, or is -1 after a mismatch.
	prefaceSize int
	// parsedSize is for the current HTTP/1 request, and bufferedSize for the input that may belong to the next.
	parsedSize, bufferedSize int64
	// retainedSize is for the head of the last request, which net/http holds while it discards the body.
	retainedSize int64
	trailers     trailerDetector
	boundary     requestBoundary
	// http2 is nil until the preface is complete.
	http2 *http2Usage
}

// Read implements [net.Conn]. It returns input only once the lease covers what that can become.
func (c *Connection) Read(buffer []byte) (int, error) {
	count, err := c.readUnserved(buffer)
	if count == 0 {
		c.sendGoAwayIfIdle()
		return 0, err
	}
	c.mutex.Lock()
	isCovered := c.resizeLocked(c.addInput(buffer[:count])) && (c.http2 == nil || c.http2.headers.err == nil)
	requestCount := c.unqueuedSize / inputSizePerRequest
	if requestCount >= turnRequestCount {
		c.unqueuedSize = 0
	}
	c.mutex.Unlock()
	if !isCovered {
		c.socket.resetSocket()
		return 0, errExhausted
	}
	if requestCount >= turnRequestCount {
		c.socket.enlargeReceiveBuffer()
		// A client that does not read is not read either, so replies to its HTTP/2 control frames cannot accumulate.
		c.socket.waitForWrite()
		c.socket.listener.config.WaitToParse(requestCount)
	}
	return count, err
}

// readUnserved returns the next input that is for net/http.
func (c *Connection) readUnserved(buffer []byte) (int, error) {
	if c.unreadInput != nil {
		count := copy(buffer, c.unreadInput)
		if c.unreadInput = c.unreadInput[count:]; len(c.unreadInput) == 0 {
			c.unreadInput = nil
		}
		return count, nil
	}
	c.mutex.Lock()
	// With a smaller buffer, net/http is watching for a disconnection and may still be writing a response.
	isBetweenRequests := c.boundary.isNext() && len(buffer) == readBufferSize
	c.mutex.Unlock()
	if isBetweenRequests {
		return c.servePlainRequests(buffer)
	}
	return c.readPlaintext(buffer)
}

func (c *Connection) addInput(input []byte) (growth int64) {
	if c.http2 == nil && c.prefaceSize >= 0 {
		count := min(len(input), len(http2Preface)-c.prefaceSize)
		if string(input[:count]) != http2Preface[c.prefaceSize:][:count] {
			c.prefaceSize = -1
		} else if c.prefaceSize += count; c.prefaceSize == len(http2Preface) {
			c.http2, input, growth = &http2Usage{streamSizes: make(map[uint32]int64)}, input[count:], http2Size
			c.boundary.isLost = true
		}
	}
	c.unqueuedSize += len(input)
	if c.http2 == nil {
		c.boundary.addInput(input)
		hasTrailer := c.trailers.scanInput(input)
		growth = computeParsedSize(input, hasTrailer)
		c.parsedSize, c.bufferedSize = c.parsedSize+growth, computeParsedSize(input[max(0, len(input)-readBufferSize):], hasTrailer)
		return growth
	}
	streamGrowth, impliedSize := c.http2.addInput(input, c.handlerCount)
	c.unqueuedSize += impliedSize
	return growth + streamGrowth
}

// Write implements [net.Conn].
func (c *Connection) Write(output []byte) (int, error) {
	c.mutex.Lock()
	isHTTP2 := c.http2 != nil
	mayDelay := isHTTP2 && len(c.http2.streamSizes) >= minCoalescingStreamCount
	c.mutex.Unlock()
	if !isHTTP2 {
		return c.Conn.Write(output)
	}
	count, err := c.output.writeOutput(output, mayDelay)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resizeLocked(c.http2.addOutput(output[:count]))
	return count, err
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (c *Connection) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// SetResetOnClose selects whether the connection ends with a TCP reset, also if the process is killed.
func (c *Connection) SetResetOnClose(isEnabled bool) error {
	if c.resetsOnClose.Store(isEnabled); isEnabled {
		return c.socket.tcp.SetLinger(0)
	}
	return c.socket.tcp.SetLinger(-1)
}

// Close implements [net.Conn]. The socket keeps its lease while the kernel holds output for it.
func (c *Connection) Close() error {
	c.closeOnce.Do(func() { go c.closeAfterOutput() })
	return nil
}

func (c *Connection) closeAfterOutput() {
	timeout := time.AfterFunc(c.socket.listener.config.WriteTimeout, c.socket.resetSocket)
	defer timeout.Stop()
	if c.resetsOnClose.Load() {
		c.socket.resetSocket()
	}
	c.output.flushOutput()
	// The deadline ends the calls of Read and Write that are in progress.
	_, _ = c.socket.SetDeadline(time.Now()), c.CloseWrite()
	c.socket.closeAfterOutput()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
	c.releaseIfUnused()
}

func (c *Connection) releaseIfUnused() {
	if !c.isClosed || c.handlerCount > 0 {
		return
	}
	c.socket.listener.addSize(-c.leasedSize)
	c.leasedSize = 0
	c.heapLease.Release()
	c.countLease.Release()
}

// resizeLocked reports whether the lease now covers growth more bytes.
func (c *Connection) resizeLocked(growth int64) bool {
	if leasedSize := roundSize(c.size + growth); leasedSize != c.leasedSize {
		if !c.socket.listener.canGrow(leasedSize-c.leasedSize) || !c.heapLease.TryResize(leasedSize) {
			return false
		}
		c.socket.listener.addSize(leasedSize - c.leasedSize)
		c.leasedSize = leasedSize
	}
	c.size += growth
	return true
}

func (c *Connection) resizeLease(growth int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.resizeLocked(growth)
}

func (c *Connection) resizeOrReset(growth int64) bool {
	isCovered := c.resizeLease(growth)
	if !isCovered {
		c.socket.resetSocket()
	}
	return isCovered
}
