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
	shares.addSize(from, size)
	return true
}

func (shares *memoryShares) addSize(from protocol.MemberID, size int) {
	if shares.sizes == nil {
		shares.sizes = make(map[protocol.MemberID]int)
	}
	shares.sizes[from], shares.totalSize = shares.sizes[from]+size, shares.totalSize+size
}

func (shares *memoryShares) releaseInputs(inputs []input) {
	for _, released := range inputs {
		shares.addSize(released.from, -released.size)
	}
}

// input is a message that carries statements or, if statements is empty, a frame of the evidence lane.
type input struct {
	from protocol.MemberID
	// message is set only for the log of received statements, and statements only for the machine.
	message    *wire.Message
	statements []evidence.Carried
	frame      []byte
	size       int
	// sequence counts from 1.
	sequence   uint64
	receivedAt time.Duration
	source     evidence.Source
	// isBulk is set for a message that may have thousands of statements.
	isBulk bool
}

// inbox gathers the input of the evidence machine without waking its goroutine. The engine's input is never dropped.
type inbox struct {
	mutex        sync.Mutex
	calls        []func(*evidence.Machine)
	received     []input
	receivedSize int
	// Bulk messages have their own shares, so that they displace no vote of their sender.
	shares, bulkShares memoryShares
	lastSequence       uint64
	openRequestCounts  map[protocol.MemberID]int
	reads              readControl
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

func (inbox *inbox) getShares(queued *input) *memoryShares {
	if queued.isBulk {
		return &inbox.bulkShares
	}
	return &inbox.shares
}

// pushInput sets the sequence of added, and reports whether the input since the last pass needs another at once.
func (inbox *inbox) pushInput(added *input, memberCount int) (needsPass bool) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.lastSequence++
	added.sequence = inbox.lastSequence
	shares, isStalled := inbox.getShares(added), inbox.reads.isStalled(added.receivedAt)
	// While the machine works, it bounds a sender's bulk messages by not reading further ones.
	if added.isBulk && !isStalled {
		shares.addSize(added.from, added.size)
	} else if !shares.reserveSize(added.from, added.size, memberCount) {
		return true
	}
	inbox.received, inbox.receivedSize = append(inbox.received, *added), inbox.receivedSize+added.size
	isSuspended := inbox.reads.countInput(added)
	return isSuspended || inbox.receivedSize >= maxDeferredInputSize
}

// takeRequest reports whether from has an open request, and counts that as answered.
func (inbox *inbox) takeRequest(from protocol.MemberID) bool {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	count := inbox.openRequestCounts[from]
	inbox.openRequestCounts[from] = max(0, count-1)
	return count > 0
}

func (inbox *inbox) takeInput() (calls []func(*evidence.Machine), received []input, lastSequence uint64) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	calls, received = inbox.calls, inbox.received
	inbox.calls, inbox.received, inbox.receivedSize = nil, nil, 0
	return calls, received, inbox.lastSequence
}

// finishPass releases the handled inputs, and takes the members whose links are not to be read. A pass that a slow disk has stopped suspends nobody.
func (inbox *inbox) finishPass(now time.Duration, handled []input, throttled []protocol.MemberID, isBacklogged bool) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	for index := range handled {
		inbox.getShares(&handled[index]).releaseInputs(handled[index : index+1])
	}
	inbox.reads.finishPass(now, handled, throttled, isBacklogged)
}
