package budget

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
)

type connectionKey struct{}

// AttachConnection is the http.Server.ConnContext of a server on a [Listener]. Its result derives from the context of [NewListener].
func AttachConnection(_ context.Context, connection net.Conn) context.Context {
	return connection.(*Connection).ctx
}

// GetConnection returns the connection of a request's ctx. For a request that
// did not arrive on a [Listener] it returns nil, whose methods in this file limit nothing.
func GetConnection(ctx context.Context) *Connection {
	c, _ := ctx.Value(connectionKey{}).(*Connection)
	return c
}

// GetPeerCertificates returns the unverified chain that the client presented, if any.
func (c *Connection) GetPeerCertificates() []*x509.Certificate {
	if c == nil || c.ciphertext == nil {
		return nil
	}
	return c.Conn.(*tls.Conn).ConnectionState().PeerCertificates
}

// BeginHandler reports whether a handler may run, which then calls EndHandler. Otherwise it resets the connection.
func (c *Connection) BeginHandler() bool {
	if c == nil {
		return true
	}
	if !c.resizeOrReset(handlerSize) {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handlerCount++
	return true
}

// EndHandler releases the memory of request.
func (c *Connection) EndHandler(request *http.Request) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handlerCount--
	defer c.releaseIfUnused()
	releasedSize := handlerSize + c.parsedSize - c.bufferedSize + c.retainedSize
	if c.retainedSize = 0; c.http2 != nil {
		releasedSize += c.http2.endHandler(c.handlerCount)
	} else {
		if c.boundary.endRequest(request.ContentLength); request.ContentLength != 0 && !c.boundary.isNext() {
			textSize, fieldCount := MeasureHead(request)
			c.retainedSize = min(releasedSize, int64(inputFactor*textSize+headerLineSize*fieldCount))
		}
		c.unqueuedSize = 0 // The request has waited for a turn of its own.
	}
	c.parsedSize = c.bufferedSize
	c.resizeLocked(c.retainedSize - releasedSize)
}

// HasHeadroom reports whether a request may hold size more bytes for a long time. If not, it should be refused.
func (c *Connection) HasHeadroom(size int64) bool {
	return c == nil || c.socket.listener.heap.HasHeadroom(c.socket.caller, size, c.socket.listener.config.MaxHeapSize/requestReserveDivisor)
}

// HasHeadroomForBody is HasHeadroom for reading a request body of size bytes. It admits every small one.
func (c *Connection) HasHeadroomForBody(size int64) bool {
	return size <= readBufferSize || c.HasHeadroom(inputFactor*size)
}

// ReserveOutput reports whether a handler may hold size bytes until the client
// has accepted them, and then call ReleaseOutput. It admits every small response.
func (c *Connection) ReserveOutput(size int) bool {
	return c == nil || size <= freeOutputSize || (size <= MaxFrameSize || c.HasHeadroom(int64(size))) && c.resizeLease(int64(size))
}

// ReleaseOutput undoes a successful ReserveOutput of size bytes.
func (c *Connection) ReleaseOutput(size int) {
	if c != nil && size > freeOutputSize {
		c.resizeLease(-int64(size))
	}
}
