package member

import (
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/transport"
)

// maxHeldFrameCount stands for the buffers of one link. Further frames are dropped, as by a full send queue.
const maxHeldFrameCount = 256

// partitionFilter keeps the frames that cross a partition from the member. As with TCP,
// they arrive after the heal if their link has survived, and are lost if it has not.
type partitionFilter struct {
	transport.Handler
	member *member
	// isHolding is set while held has entries. It spares a member without a partition the mutex.
	isHolding atomic.Bool

	mutex sync.Mutex
	held  map[transport.PeerID][]heldFrame
}

type heldFrame struct {
	lane    transport.Lane
	payload []byte
}

func newPartitionFilter(m *member, handler transport.Handler) *partitionFilter {
	filter := &partitionFilter{Handler: handler, member: m, held: make(map[transport.PeerID][]heldFrame)}
	go m.watchConditions(func(*conditions) { filter.releaseFrames() })
	return filter
}

func (filter *partitionFilter) isBlocked(from transport.PeerID) bool {
	return filter.member.conditions.Load().links[protocol.MemberID(from)].dropsIncoming
}

// HandleFrame implements [transport.Handler].
func (filter *partitionFilter) HandleFrame(from transport.PeerID, lane transport.Lane, payload []byte) {
	if !filter.isBlocked(from) && !filter.isHolding.Load() || !filter.holdFrame(from, heldFrame{lane, payload}) {
		filter.Handler.HandleFrame(from, lane, payload)
	}
}

// holdFrame returns false if neither a partition nor an earlier held frame stands before frame.
func (filter *partitionFilter) holdFrame(from transport.PeerID, frame heldFrame) bool {
	filter.mutex.Lock()
	defer filter.mutex.Unlock()
	held := filter.held[from]
	if len(held) == 0 && !filter.isBlocked(from) {
		return false
	}
	if len(held) < maxHeldFrameCount {
		filter.held[from] = append(held, frame)
		filter.isHolding.Store(true)
	}
	return true
}

// HandleLinkState implements [transport.Handler].
func (filter *partitionFilter) HandleLinkState(peer transport.PeerID, processCount int) {
	if processCount == 0 {
		filter.mutex.Lock()
		delete(filter.held, peer)
		filter.mutex.Unlock()
	}
	filter.Handler.HandleLinkState(peer, processCount)
}

func (filter *partitionFilter) releaseFrames() {
	filter.mutex.Lock()
	defer filter.mutex.Unlock()
	for from, frames := range filter.held {
		if filter.isBlocked(from) {
			continue
		}
		for _, frame := range frames {
			filter.Handler.HandleFrame(from, frame.lane, frame.payload)
		}
		delete(filter.held, from)
	}
	filter.isHolding.Store(len(filter.held) > 0)
}
