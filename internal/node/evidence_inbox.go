package node

import (
	"sync"
	"sync/atomic"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// A peer's input beyond these limits in one slot is dropped.
const (
	maxQueuedStatementCount = 256
	maxQueuedFrameCount     = 16
	maxQueuedFrameByteCount = transport.MaxEvidenceFrameSize
	// maxAccusedFrameCount leaves an accused member enough to request the proofs.
	maxAccusedFrameCount = 2
)

// evidenceInput holds what has arrived for the evidence machine.
type evidenceInput struct {
	links        map[protocol.MemberID]bool
	headers      []*protocol.Header
	certificates []*protocol.SignedStatement
	fork         *evidence.Fork
	messages     []peerMessage[wire.Body]
	frames       []peerMessage[[]byte]
}

type evidenceUsage struct {
	statementCount, frameCount, byteCount int
	isIgnored, isAccused                  bool
}

// evidenceInbox gathers input without waking the service, which works only in the middle of a slot.
type evidenceInbox struct {
	hasInput atomic.Bool

	mutex sync.Mutex
	input evidenceInput
	usage map[protocol.MemberID]*evidenceUsage
}

func (inbox *evidenceInbox) getUsageLocked(id protocol.MemberID) *evidenceUsage {
	if inbox.usage[id] == nil {
		inbox.usage[id] = new(evidenceUsage)
	}
	return inbox.usage[id]
}

func (inbox *evidenceInbox) updateInput(update func(*evidenceInput)) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	update(&inbox.input)
	inbox.hasInput.Store(true)
}

func (inbox *evidenceInbox) pushLinkState(id protocol.MemberID, isLinked bool) {
	inbox.updateInput(func(input *evidenceInput) {
		if input.links == nil {
			input.links = make(map[protocol.MemberID]bool)
		}
		input.links[id] = isLinked
	})
}

// pushMessage never consumes message.
func (inbox *evidenceInbox) pushMessage(from protocol.MemberID, message *wire.Message) bool {
	if !evidence.CarriesStatement(message.Body) {
		return false
	}
	_, isVote := message.Body.(*wire.Vote)
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	// Other messages of an accused member may cite another member's seal.
	if usage := inbox.getUsageLocked(from); usage.statementCount < maxQueuedStatementCount && (!isVote || !usage.isAccused) {
		usage.statementCount++
		inbox.input.messages = append(inbox.input.messages, peerMessage[wire.Body]{from, message.Body})
		inbox.hasInput.Store(true)
	}
	return false
}

// pushFrame reports whether the service should wake for frame. That of an accused member waits for the next pass.
func (inbox *evidenceInbox) pushFrame(from protocol.MemberID, frame []byte) bool {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	usage := inbox.getUsageLocked(from)
	maxFrameCount := maxQueuedFrameCount
	if usage.isAccused {
		maxFrameCount = maxAccusedFrameCount
	}
	if usage.isIgnored || usage.frameCount >= maxFrameCount || usage.byteCount+len(frame) > maxQueuedFrameByteCount {
		return false
	}
	usage.frameCount, usage.byteCount = usage.frameCount+1, usage.byteCount+len(frame)
	inbox.input.frames = append(inbox.input.frames, peerMessage[[]byte]{from, frame})
	inbox.hasInput.Store(true)
	return !usage.isAccused
}

func (inbox *evidenceInbox) setAccused(ids []protocol.MemberID, isAccused bool) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	for _, id := range ids {
		inbox.getUsageLocked(id).isAccused = isAccused
	}
}

// ignoreFrames drops all further frames of id on arrival.
func (inbox *evidenceInbox) ignoreFrames(id protocol.MemberID) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.getUsageLocked(id).isIgnored = true
}

// takeInput returns the queued input. It renews the peers' limits if isNewSlot is set.
func (inbox *evidenceInbox) takeInput(isNewSlot bool) evidenceInput {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	input := inbox.input
	inbox.input = evidenceInput{}
	inbox.hasInput.Store(false)
	if isNewSlot {
		for _, usage := range inbox.usage {
			*usage = evidenceUsage{isIgnored: usage.isIgnored, isAccused: usage.isAccused}
		}
	}
	return input
}
