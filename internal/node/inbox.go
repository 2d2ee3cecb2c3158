package node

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
	messageOverhead    = 256
)

// event is a peer's message, or a call to make on the voting loop.
type event struct {
	from    protocol.MemberID
	message *wire.Message
	call    func(now consensus.Instant)
}

// inbox hands events to the voting loop in batches, so that the engine verifies
// anchors together and can pass over superseded certificates.
type inbox struct {
	wake chan struct{}

	mutex     sync.Mutex
	events    []event
	byteCount int
}

func newInbox() *inbox {
	return &inbox{wake: make(chan struct{}, 1)}
}

func (queue *inbox) pushMessage(from protocol.MemberID, message *wire.Message, byteCount int) {
	queue.mutex.Lock()
	if queue.byteCount < maxQueuedByteCount {
		queue.byteCount += byteCount + messageOverhead
		queue.events = append(queue.events, event{from: from, message: message})
	}
	queue.mutex.Unlock()
	channels.SendSignal(queue.wake)
}

func (queue *inbox) pushCall(call func(now consensus.Instant)) {
	queue.mutex.Lock()
	queue.events = append(queue.events, event{call: call})
	queue.mutex.Unlock()
	channels.SendSignal(queue.wake)
}

// takeEvents returns the queued events, and reuses the storage of spare.
func (queue *inbox) takeEvents(spare []event) []event {
	clear(spare)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	events := queue.events
	queue.events = spare[:0]
	queue.byteCount = 0
	return events
}
