package core

import (
	"sync"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Admission limits each peer's rate, so only a consumer that has stalled reaches maxQueuedByteCount.
// Further messages are then dropped. Each counts messageOverhead bytes more than its size.
const (
	maxQueuedByteCount = 16 << 20
	MessageOverhead    = 256
)

// Event is a peer's message, or a call to make on the voting loop.
type Event struct {
	From    protocol.MemberID
	Message *wire.Message
	Call    func(now consensus.Instant)
}

// Inbox hands events to the voting loop in batches, so that the engine verifies
// anchors together and can pass over superseded certificates.
type Inbox struct {
	Wake chan struct{}

	mutex     sync.Mutex
	events    []Event
	byteCount int
}

func NewInbox() *Inbox {
	return &Inbox{Wake: make(chan struct{}, 1)}
}

func (queue *Inbox) PushMessage(from protocol.MemberID, message *wire.Message, byteCount int) {
	queue.mutex.Lock()
	if queue.byteCount < maxQueuedByteCount {
		queue.byteCount += byteCount + MessageOverhead
		queue.events = append(queue.events, Event{From: from, Message: message})
	}
	queue.mutex.Unlock()
	channels.SendSignal(queue.Wake)
}

func (queue *Inbox) PushCall(call func(now consensus.Instant)) {
	queue.mutex.Lock()
	queue.events = append(queue.events, Event{Call: call})
	queue.mutex.Unlock()
	channels.SendSignal(queue.Wake)
}

// TakeEvents returns the queued events, and reuses the storage of spare.
func (queue *Inbox) TakeEvents(spare []Event) []Event {
	clear(spare)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	events := queue.events
	queue.events = spare[:0]
	queue.byteCount = 0
	return events
}

// CountEvents returns the number of queued events.
func (queue *Inbox) CountEvents() int {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.events)
}
