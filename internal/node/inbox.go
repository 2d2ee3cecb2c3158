package node

import (
	"sync"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// A peer's messages beyond these limits are dropped until the voting loop has
// drained the inbox, so no peer can displace another's.
const (
	maxQueuedMessageCount = 128
	maxQueuedByteCount    = 1 << 20
)

// event is a peer's message, or a call to make on the voting loop.
type event struct {
	from    protocol.MemberID
	message *wire.Message
	call    func(now consensus.Instant)
}

type queueUsage struct{ messageCount, byteCount int }

// inbox hands events to the voting loop in batches, so that the engine verifies
// anchors together and can pass over superseded certificates.
type inbox struct {
	wake chan struct{}

	mutex  sync.Mutex
	events []event
	usage  map[protocol.MemberID]queueUsage
}

func newInbox() *inbox {
	return &inbox{wake: make(chan struct{}, 1), usage: make(map[protocol.MemberID]queueUsage)}
}

func (queue *inbox) pushMessage(from protocol.MemberID, message *wire.Message, byteCount int) {
	queue.mutex.Lock()
	if usage := queue.usage[from]; usage.messageCount < maxQueuedMessageCount && usage.byteCount < maxQueuedByteCount {
		queue.usage[from] = queueUsage{usage.messageCount + 1, usage.byteCount + byteCount}
		queue.events = append(queue.events, event{from: from, message: message})
	}
	queue.mutex.Unlock()
	signalChannel(queue.wake)
}

func (queue *inbox) pushCall(call func(now consensus.Instant)) {
	queue.mutex.Lock()
	queue.events = append(queue.events, event{call: call})
	queue.mutex.Unlock()
	signalChannel(queue.wake)
}

// takeEvents returns the queued events, and reuses the storage of spare.
func (queue *inbox) takeEvents(spare []event) []event {
	clear(spare)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	events := queue.events
	queue.events = spare[:0]
	clear(queue.usage)
	return events
}

// signalChannel signals wake, a channel of capacity 1, without blocking.
func signalChannel(wake chan<- struct{}) { trySend(wake, struct{}{}) }

// trySend reports whether queue had room for value.
func trySend[T any](queue chan<- T, value T) bool {
	select {
	case queue <- value:
		return true
	default:
		return false
	}
}
