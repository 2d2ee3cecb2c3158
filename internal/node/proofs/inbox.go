package proofs

import (
	"sync"
	"time"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// sharedQueueSize is the size in bytes up to which a queue takes any peer's input. Beyond it, each peer still has an equal share of as much again.
	sharedQueueSize = 16 << 20
	// maxDeferredInputSize is the size of the input from which a message starts a pass. Less waits for the one between two rounds.
	maxDeferredInputSize = sharedQueueSize / 16
	// maxPostponedSize is the size of a throttled sender's messages from which its link is not read.
	maxPostponedSize       = 32 << 10
	postponedRetryInterval = 100 * time.Millisecond
	// maxOpenRequestCount bounds the unthrottled responses that one peer can save up.
	maxOpenRequestCount = 16
)

// memoryShares bounds a queue that waits for a disk. The transport's budgets keep it far smaller otherwise.
type memoryShares struct {
	sizes     map[protocol.MemberID]int
	totalSize int
}

// reserveSize reports whether the queue has room for input of from, and if so counts size bytes.
func (shares *memoryShares) reserveSize(from protocol.MemberID, size, memberCount int) bool {
	if shares.totalSize >= sharedQueueSize && shares.sizes[from] >= sharedQueueSize/memberCount {
		return false
	}
	if shares.sizes == nil {
		shares.sizes = make(map[protocol.MemberID]int)
	}
	shares.sizes[from], shares.totalSize = shares.sizes[from]+size, shares.totalSize+size
	return true
}

func (shares *memoryShares) releaseInputs(inputs []input) {
	for _, released := range inputs {
		shares.sizes[released.from], shares.totalSize = shares.sizes[released.from]-released.size, shares.totalSize-released.size
	}
}

// input is a message that carries a statement or, if message is nil, a frame of the evidence lane.
type input struct {
	from    protocol.MemberID
	message *wire.Message
	frame   []byte
	size    int
	// sequence counts from 1.
	sequence uint64
	// isResponse is set for history that the node has requested.
	isResponse bool
}

// inbox gathers the input of the evidence machine without waking its goroutine. The engine's input is never dropped.
type inbox struct {
	mutex             sync.Mutex
	calls             []func(*evidence.Machine)
	received          []input
	receivedSize      int
	shares            memoryShares
	lastSequence      uint64
	openRequestCounts map[protocol.MemberID]int
}

func (inbox *inbox) pushCall(call func(*evidence.Machine)) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.calls = append(inbox.calls, call)
}

// recordRequest lets each of recipients respond with one [wire.Chain].
func (inbox *inbox) recordRequest(recipients []protocol.MemberID) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	for _, id := range recipients {
		inbox.openRequestCounts[id] = min(inbox.openRequestCounts[id]+1, maxOpenRequestCount)
	}
}

// pushInput sets the sequence of added, and reports whether the input since the last pass needs another at once.
func (inbox *inbox) pushInput(added *input, memberCount int) (needsPass bool) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.lastSequence++
	added.sequence = inbox.lastSequence
	if added.message != nil && inbox.openRequestCounts[added.from] > 0 {
		_, added.isResponse = added.message.Body.(*wire.Chain)
	}
	if added.isResponse {
		inbox.openRequestCounts[added.from]--
	}
	if inbox.shares.reserveSize(added.from, added.size, memberCount) {
		inbox.received, inbox.receivedSize = append(inbox.received, *added), inbox.receivedSize+added.size
	}
	return inbox.receivedSize >= maxDeferredInputSize
}

func (inbox *inbox) takeInput() (calls []func(*evidence.Machine), received []input, lastSequence uint64) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	calls, received = inbox.calls, inbox.received
	inbox.calls, inbox.received, inbox.receivedSize = nil, nil, 0
	return calls, received, inbox.lastSequence
}

func (inbox *inbox) releaseInputs(handled []input) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.shares.releaseInputs(handled)
}

// postponedInput holds the messages that wait for a throttled sender's rate, or for a commit of a backlogged table.
// The engine has received them already.
type postponedInput struct {
	// inputs is in ascending order of sequence.
	inputs []input
	// throttledSizes holds the size of each throttled sender's inputs.
	throttledSizes map[protocol.MemberID]int
	retryAt        time.Duration
}

// passInput passes the calls first, so that the machine does not hold the votes that a certificate contains.
func (service *Service) passInput() {
	calls, inputs, lastSequence := service.inbox.takeInput()
	machine, postponed := service.machine, &service.postponed
	for _, call := range calls {
		call(machine)
	}
	now := service.config.Clock.ReadMonotonic()
	if now >= postponed.retryAt {
		inputs = append(postponed.inputs, inputs...)
		*postponed = postponedInput{throttledSizes: make(map[protocol.MemberID]int), retryAt: now + postponedRetryInterval}
	}
	handled := inputs[:0]
	for _, next := range inputs {
		isThrottled := next.message != nil && !next.isResponse && (postponed.throttledSizes[next.from] > 0 || machine.IsThrottled(now, next.from))
		if isThrottled {
			postponed.throttledSizes[next.from] += next.size
		}
		switch {
		case next.message == nil:
			machine.HandleFrame(now, next.from, next.frame)
		case isThrottled || service.table.IsBacklogged():
			postponed.inputs = append(postponed.inputs, next)
			continue
		case next.isResponse:
			machine.HandleResponse(now, next.from, next.message.Body)
		default:
			machine.HandleMessage(now, next.from, next.message.Body)
		}
		handled = append(handled, next)
	}
	service.inbox.releaseInputs(handled)
	service.config.Admission.SuspendReads(postponed.listSuspended())
	service.unhandledSequence = lastSequence + 1
	if len(postponed.inputs) > 0 {
		service.unhandledSequence = postponed.inputs[0].sequence
	}
}

// listSuspended returns the senders whose links are not to be read. A slow disk suspends none.
func (postponed *postponedInput) listSuspended() (ids []protocol.MemberID) {
	for id, size := range postponed.throttledSizes {
		if size >= maxPostponedSize {
			ids = append(ids, id)
		}
	}
	return ids
}
