// Package mesh sends frames between gateways, on one control and one bulk connection for each peer and direction.
//
// A frame is "type u8 || length u32 || body". Frames of one class reach a peer in order, but any may be lost: a queue
// is bounded in size and age, and a reconnection repeats nothing. No peer can block a caller of [Mesh.SendFrame].
package mesh

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"laketon.example/laketon/internal/protocol"
)

// Class selects a connection, so that a small frame never waits behind a large one.
type Class uint8

// The [Pacer] delays only Bulk.
const (
	Control Class = iota
	Bulk
	classCount
)

// String returns "control" or "bulk".
func (class Class) String() string { return [classCount]string{"control", "bulk"}[class] }

const (
	frameHeaderSize = 5
	// authorizationInterval is the time for which a connection can outlast the record of its TLS key.
	authorizationInterval = time.Second
)

// Frame is immutable, so that the queues of all peers can share it.
type Frame struct {
	Class Class
	Type  uint8
	// Parts are concatenated to the body.
	Parts [][]byte
	// Next, unless it is nil, follows on the same connection, and shares the write of a small frame.
	Next *Frame
}

func (frame *Frame) computeBodySize() (size int) {
	for _, part := range frame.Parts {
		size += len(part)
	}
	return size
}

func appendFrameHeader(buffer []byte, frameType uint8, bodySize int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, frameType), uint32(bodySize))
}

// Connection is authenticated as a gateway of one member.
type Connection interface {
	net.Conn
	// CheckAuthorized returns an error once the connection must be replaced, because either end has another key or address.
	CheckAuthorized() error
}

// Options configures a [Mesh].
type Options struct {
	DialMember func(ctx context.Context, member protocol.MemberID, class Class) (Connection, error)
	// GetMaxBodySize returns the limit for a frame's body, in bytes. A longer frame closes its connection before it takes memory.
	GetMaxBodySize func(class Class, frameType uint8) int
	// HandleFrame owns body. Its calls for one connection are sequential, and delay only that connection.
	// A reply returns on that connection, so it also reaches a gateway that is not its member's active one. A reply gets no reply.
	HandleFrame func(sender protocol.MemberID, frameType uint8, body []byte) (reply *Frame)
	// MaxFramesPerSecond limits the input of each member and class.
	MaxFramesPerSecond int
	Pacer              *Pacer
	Registerer         prometheus.Registerer
}

// Mesh is safe for concurrent use.
type Mesh struct {
	options Options
	metrics [classCount]classMetrics
	// inputRates maps a linkKey to its *rate.Limiter.
	inputRates sync.Map
	writers    sync.WaitGroup

	mutex sync.RWMutex
	links map[protocol.MemberID][classCount]*link
}

type linkKey struct {
	member protocol.MemberID
	class  Class
}

// New returns a mesh without peers.
func New(options Options) *Mesh {
	return &Mesh{options: options, metrics: newMetrics(options.Registerer), links: map[protocol.MemberID][classCount]*link{}}
}

// SetPeers keeps both connections to each of members open until ctx ends, and closes those to other members.
func (mesh *Mesh) SetPeers(ctx context.Context, members []protocol.MemberID) {
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	for member, links := range mesh.links {
		if !slices.Contains(members, member) {
			links[Control].stopWriter()
			links[Bulk].stopWriter()
			delete(mesh.links, member)
		}
	}
	for _, member := range members {
		if _, exists := mesh.links[member]; !exists {
			mesh.links[member] = [classCount]*link{mesh.startLink(ctx, linkKey{member, Control}), mesh.startLink(ctx, linkKey{member, Bulk})}
		}
	}
}

// WaitForWriters returns once the outbound connections are closed. It follows the end of the context of SetPeers.
func (mesh *Mesh) WaitForWriters() { mesh.writers.Wait() }

// SendFrame queues frame for member, unless that is no peer.
func (mesh *Mesh) SendFrame(member protocol.MemberID, frame *Frame) {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	if links, exists := mesh.links[member]; exists {
		links[frame.Class].enqueueFrame(frame)
	}
}

// DropFrames empties the queue of member for class.
func (mesh *Mesh) DropFrames(member protocol.MemberID, class Class) {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	if links, exists := mesh.links[member]; exists {
		for _, isDropped := links[class].dequeueFrame(); isDropped; _, isDropped = links[class].dequeueFrame() {
			links[class].metrics.droppedFrames.Inc()
		}
	}
}

// CountConnectedPeers returns the number of peers to which both connections are open.
func (mesh *Mesh) CountConnectedPeers() (peerCount int) {
	mesh.mutex.RLock()
	defer mesh.mutex.RUnlock()
	for _, links := range mesh.links {
		if links[Control].isConnected.Load() && links[Bulk].isConnected.Load() {
			peerCount++
		}
	}
	return peerCount
}

// authorizationCache limits the calls of CheckAuthorized, which take a shared lock, to one in each authorizationInterval.
type authorizationCache struct {
	connection Connection
	checkedAt  time.Time
}

func (cache *authorizationCache) checkAuthorized() error {
	if time.Since(cache.checkedAt) < authorizationInterval {
		return nil
	}
	cache.checkedAt = time.Now()
	return cache.connection.CheckAuthorized()
}
