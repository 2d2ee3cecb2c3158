package mesh

import (
	"bufio"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/backoff"
	"laketon.example/laketon/internal/channels"
)

const (
	// maxFrameAge bounds the memory that a slow peer retains to this much of the gateway's output, which all queues share.
	maxFrameAge = 4 * time.Second
	// maxQueuedCount bounds the queue of small frames.
	maxQueuedCount = 4096
	// writeTimeout bounds one write of at most writeBufferSize bytes.
	writeTimeout = 10 * time.Second
	// writeBufferSize is a multiple of a TLS record's size. It is also the unit in which peers share the Pacer.
	writeBufferSize = 64 << 10
	minDialDelay    = 50 * time.Millisecond
	maxDialDelay    = time.Second
)

// maxQueuedSizes is in bytes, for each class. An empty queue takes a frame of any size.
var maxQueuedSizes = [classCount]int{Control: 4 << 20, Bulk: 64 << 20}

// writeBuffers holds a *bufio.Writer only while a link writes, because hundreds of links are mostly idle.
var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferSize) }}

type queuedFrame struct {
	*Frame
	bodySize int
	queuedAt time.Time
}

// link is the queue and the outbound connection of one class to one member.
type link struct {
	linkKey
	mesh        *Mesh
	metrics     *classMetrics
	stopWriter  context.CancelFunc
	hasFrames   chan struct{}
	isConnected atomic.Bool

	mutex      sync.Mutex
	queue      []queuedFrame
	queuedSize int
}

func (mesh *Mesh) startLink(ctx context.Context, key linkKey) *link {
	ctx, cancel := context.WithCancel(ctx)
	started := &link{linkKey: key, mesh: mesh, metrics: &mesh.metrics[key.class], stopWriter: cancel}
	started.hasFrames = make(chan struct{}, 1)
	mesh.writers.Go(func() { started.runWriter(ctx) })
	return started
}

// enqueueFrame drops the oldest frames beyond the limits, because a peer needs the latest ones most.
func (link *link) enqueueFrame(frame *Frame) {
	added := queuedFrame{frame, frame.computeBodySize(), time.Now()}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	for len(link.queue) > 0 {
		isFull := len(link.queue) == maxQueuedCount || link.queuedSize+added.bodySize > maxQueuedSizes[link.class]
		if !isFull && added.queuedAt.Sub(link.queue[0].queuedAt) <= maxFrameAge {
			break
		}
		link.removeFirstFrame()
		link.metrics.droppedFrames.Inc()
	}
	link.queue = append(link.queue, added)
	link.queuedSize += added.bodySize
	channels.SendSignal(link.hasFrames)
}

// removeFirstFrame requires that the caller holds mutex.
func (link *link) removeFirstFrame() queuedFrame {
	first := link.queue[0]
	link.queue[0] = queuedFrame{}
	link.queue = link.queue[1:]
	link.queuedSize -= first.bodySize
	return first
}

func (link *link) dequeueFrame() (frame queuedFrame, exists bool) {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if len(link.queue) == 0 {
		return frame, false
	}
	return link.removeFirstFrame(), true
}

func (link *link) runWriter(ctx context.Context) {
	for delay := minDialDelay; ctx.Err() == nil; channels.WaitForDelay(ctx, delay) {
		delay = backoff.DoubleDelay(delay, minDialDelay, maxDialDelay)
		connection, err := link.mesh.options.DialMember(ctx, link.member, link.class)
		if err != nil {
			continue
		}
		connectedAt := time.Now()
		link.metrics.connections.Inc()
		link.useConnection(ctx, connection)
		if time.Since(connectedAt) > maxDialDelay {
			delay = minDialDelay
		}
	}
}

// useConnection writes frames until connection fails or ctx ends, and then closes it.
func (link *link) useConnection(ctx context.Context, connection Connection) {
	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer cancel()
	watchers.Go(func() {
		defer cancel()
		_ = link.mesh.readFrames(ctx, link.linkKey, connection, func(*Frame) error { return nil })
	})
	watchers.Go(func() {
		<-ctx.Done()
		_ = connection.Close()
	})
	link.isConnected.Store(true)
	defer link.isConnected.Store(false)
	output, authorization := &pacedWriter{ctx, connection, link.mesh, link.class}, authorizationCache{connection: connection}
	idleChecks := time.NewTicker(authorizationInterval)
	defer idleChecks.Stop()
	for link.writeFrames(output, &authorization) == nil {
		select {
		case <-ctx.Done():
			return
		case <-idleChecks.C:
		case <-link.hasFrames:
		}
	}
}

// writeFrames empties the queue. Small frames share a write.
func (link *link) writeFrames(output io.Writer, authorization *authorizationCache) error {
	buffer := writeBuffers.Get().(*bufio.Writer)
	defer writeBuffers.Put(buffer)
	defer buffer.Reset(nil)
	buffer.Reset(output)
	for {
		if err := authorization.checkAuthorized(); err != nil {
			return err
		}
		frame, exists := link.dequeueFrame()
		if !exists {
			return buffer.Flush()
		}
		for next := frame.Frame; next != nil; next = next.Next {
			// A bufio.Writer repeats its first error.
			_, err := buffer.Write(appendFrameHeader(buffer.AvailableBuffer(), next.Type, next.computeBodySize()))
			for _, part := range next.Parts {
				_, err = buffer.Write(part)
			}
			if err != nil {
				return err
			}
			link.metrics.sentFrames.Inc()
		}
	}
}

type pacedWriter struct {
	ctx        context.Context
	connection Connection
	mesh       *Mesh
	class      Class
}

// Write implements [io.Writer].
func (writer *pacedWriter) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		part := data[writtenSize:min(len(data), writtenSize+writeBufferSize)]
		if err := writer.mesh.options.Pacer.ReserveBytes(writer.ctx, writer.class, len(part)); err != nil {
			return writtenSize, err
		}
		_ = writer.connection.SetWriteDeadline(time.Now().Add(writeTimeout)) // It fails only after Close, as the write then does.
		var size int
		size, err = writer.connection.Write(part)
		writtenSize += size
	}
	writer.mesh.metrics[writer.class].sentBytes.Add(float64(writtenSize))
	return writtenSize, err
}
