package budget

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"laketon.example/laketon/internal/fairshare"
)

// turnInputSize is the input after which a connection waits for its next turn.
const turnInputSize = 2 << 10

var errExhausted = errors.New("the memory budget of HTTP clients is exhausted")

// Connection is the plaintext of one client connection.
type Connection struct {
	net.Conn
	socket   *net.TCPConn
	listener *Listener
	caller   fairshare.Caller
	// ciphertext is nil without TLS.
	ciphertext              *ciphertextReader
	countLease, memoryLease *fairshare.Lease
	closeOnce               sync.Once

	// writeMutex is held throughout Write, and precedes mutex.
	writeMutex sync.Mutex
	// sendQueueSize is at least the size of the output that the kernel holds.
	sendQueueSize int64

	mutex sync.Mutex
	// leasedSize is size, rounded up, or 0 once the lease is released.
	size, leasedSize int64
	handlerCount     int
	// unqueuedSize counts the input since the last turn.
	unqueuedSize int
	// prefaceSize counts the initial bytes that match the HTTP/2 preface, or is -1 after a mismatch.
	prefaceSize int
	http1       http1Usage
	// http2 is nil until the preface is complete.
	http2 *http2Usage
}

// http1Usage is the memory for the input of an HTTP/1 connection.
type http1Usage struct {
	// parsedSize is for the current request, and bufferedSize for the input that may belong to the next.
	parsedSize, bufferedSize int64
	// unreadSize is receiveBufferSize while input may accumulate in the kernel, and otherwise 0.
	unreadSize int64
}

// addInput returns the growth for input, which was read into a buffer of bufferSize bytes.
func (usage *http1Usage) addInput(input []byte, bufferSize int) int64 {
	previousSize := usage.parsedSize + usage.unreadSize
	usage.parsedSize += computeParsedSize(input)
	// While a handler runs, net/http reads one byte to detect a disconnection, and then stops reading.
	if bufferSize == 1 {
		usage.unreadSize = receiveBufferSize
	} else {
		usage.bufferedSize = computeParsedSize(input[max(0, len(input)-readBufferSize):])
		if len(input) < bufferSize {
			usage.unreadSize = 0
		}
	}
	return usage.parsedSize + usage.unreadSize - previousSize
}

// Read implements [net.Conn]. It returns input only once the lease covers what that can become.
func (c *Connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count == 0 {
		if recordErr, isRecordErr := errors.AsType[tls.RecordHeaderError](err); isRecordErr && recordErr.Conn != nil {
			_, _ = io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
			_ = c.socket.CloseWrite()
		}
		return 0, err
	}
	if c.ciphertext != nil {
		c.ciphertext.pendingSize = 0
	}
	c.mutex.Lock()
	if c.unqueuedSize += count; c.unqueuedSize >= turnInputSize {
		inputSize := c.unqueuedSize
		c.unqueuedSize = 0
		c.mutex.Unlock()
		// A client that does not read is not read either, so replies to its HTTP/2 control frames cannot accumulate.
		c.writeMutex.Lock()
		c.writeMutex.Unlock() //nolint:staticcheck // It only waits for a blocked Write.
		c.listener.config.WaitToParse(inputSize)
		c.mutex.Lock()
	}
	isCovered := c.resizeLocked(c.addInput(buffer[:count], len(buffer)))
	c.mutex.Unlock()
	if !isCovered {
		c.resetSocket()
		return 0, errExhausted
	}
	return count, err
}

func (c *Connection) addInput(input []byte, bufferSize int) (growth int64) {
	if c.http2 == nil && c.prefaceSize >= 0 {
		count := min(len(input), len(http2Preface)-c.prefaceSize)
		if string(input[:count]) != http2Preface[c.prefaceSize:][:count] {
			c.prefaceSize = -1
		} else if c.prefaceSize += count; c.prefaceSize == len(http2Preface) {
			c.http2, input, growth = &http2Usage{streamSizes: make(map[uint32]int64)}, input[count:], http2Size+receiveBufferSize
		}
	}
	if c.http2 == nil {
		return c.http1.addInput(input, bufferSize)
	}
	return growth + c.http2.addInput(input, c.handlerCount >= MaxStreamCount)
}

// Write implements [net.Conn]. The lease covers output until the client has acknowledged it.
func (c *Connection) Write(output []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	queueSize := c.sendQueueSize + int64(len(output))
	if queueSize > leaseUnitSize {
		queueSize = c.readSendQueueSize() + int64(len(output))
	}
	if !c.resizeOrReset(queueSize - c.sendQueueSize) {
		return 0, errExhausted
	}
	c.sendQueueSize = queueSize
	count, err := c.Conn.Write(output)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.http2 != nil {
		c.resizeLocked(c.http2.addOutput(output[:count]))
	}
	return count, err
}

// readSendQueueSize returns 0 for a socket that has failed.
func (c *Connection) readSendQueueSize() (size int64) {
	_ = controlSocket(c.socket, func(descriptor int) (err error) {
		size, err = readUnacknowledgedSize(descriptor)
		return err
	})
	return size
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread input.
func (c *Connection) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// Close implements [net.Conn]. The socket keeps its lease while the kernel holds output for it.
func (c *Connection) Close() error {
	c.closeOnce.Do(func() { go c.closeAfterOutput() })
	return nil
}

func (c *Connection) closeAfterOutput() {
	timeout := time.AfterFunc(c.listener.config.WriteTimeout, c.resetSocket)
	defer timeout.Stop()
	// These end the calls of Read and Write that are in progress.
	_, _, _ = c.socket.SetDeadline(time.Now()), c.CloseWrite(), c.socket.CloseWrite()
	for interval := time.Millisecond; c.readSendQueueSize() > 0; interval = min(2*interval, time.Second) {
		time.Sleep(interval)
	}
	_ = c.socket.Close()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	collector.addSize(-c.leasedSize)
	c.leasedSize = 0
	c.memoryLease.Release()
	c.countLease.Release()
}

// resetSocket frees the kernel's buffers at once. net/http then calls Close.
func (c *Connection) resetSocket() {
	if c.readSendQueueSize() > 0 {
		_ = c.socket.SetLinger(0)
	}
	_ = c.socket.Close()
}

// resizeLocked reports whether the lease now covers growth more bytes.
func (c *Connection) resizeLocked(growth int64) bool {
	if leasedSize := roundSize(c.size + growth); leasedSize != c.leasedSize {
		if !c.memoryLease.TryResize(leasedSize) {
			return false
		}
		collector.addSize(leasedSize - c.leasedSize)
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
		c.resetSocket()
	}
	return isCovered
}

// ciphertextReader accounts for the buffers of crypto/tls, which grow to its largest record or handshake message.
type ciphertextReader struct {
	net.Conn
	owner *Connection
	// pendingSize counts the bytes since the last plaintext, and maxPendingSize is its maximum.
	pendingSize, maxPendingSize int64
}

func (reader *ciphertextReader) Read(buffer []byte) (int, error) {
	count, err := reader.Conn.Read(buffer)
	if reader.pendingSize += int64(count); reader.pendingSize > reader.maxPendingSize {
		if !reader.owner.resizeOrReset(inputFactor * (reader.pendingSize - reader.maxPendingSize)) {
			return 0, errExhausted
		}
		reader.maxPendingSize = reader.pendingSize
	}
	return count, err
}
