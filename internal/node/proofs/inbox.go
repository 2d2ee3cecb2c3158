package proofs

import (
	"sync"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// maxEvidenceInboxSize bounds the peers' input while the service reads its disk. The
// transport's budgets keep it far below that otherwise. The engine's input is never dropped.
const maxEvidenceInboxSize = 16 << 20

// maxDeferredInputSize is the size of the input from which a certificate starts a pass.
const maxDeferredInputSize = maxEvidenceInboxSize / 16

// receivedEvidence is a message that carries a statement or, if body is nil, a frame of the evidence lane.
type receivedEvidence struct {
	from  protocol.MemberID
	body  wire.Body
	frame []byte
}

// evidenceInbox gathers the input of the evidence machine without waking its goroutine.
type evidenceInbox struct {
	mutex        sync.Mutex
	calls        []func(*evidence.Machine)
	received     []receivedEvidence
	receivedSize int
	hasStatement bool
}

func (inbox *evidenceInbox) pushCall(call func(*evidence.Machine)) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	inbox.calls = append(inbox.calls, call)
}

// pushReceived reports whether received is the first statement since the last pass. Each round has certificates,
// which the engine stores, so they count only once they fill a part of the inbox.
func (inbox *evidenceInbox) pushReceived(received receivedEvidence, size int) (isFirstStatement bool) {
	inbox.mutex.Lock()
	defer inbox.mutex.Unlock()
	if inbox.receivedSize < maxEvidenceInboxSize {
		inbox.received, inbox.receivedSize = append(inbox.received, received), inbox.receivedSize+size+core.MessageOverhead
	}
	switch received.body.(type) {
	case *wire.Certificate, *wire.Chain:
		if inbox.receivedSize < maxDeferredInputSize {
			return false
		}
	}
	if isFirstStatement = received.body != nil && !inbox.hasStatement; isFirstStatement {
		inbox.hasStatement = true
	}
	return isFirstStatement
}

// passInput passes the calls first, so that machine does not hold the votes that a certificate contains.
func (inbox *evidenceInbox) passInput(machine *evidence.Machine, clock *core.Clock) {
	inbox.mutex.Lock()
	calls, received := inbox.calls, inbox.received
	inbox.calls, inbox.received, inbox.receivedSize, inbox.hasStatement = nil, nil, 0, false
	inbox.mutex.Unlock()
	for _, call := range calls {
		call(machine)
	}
	now := clock.ReadMonotonic()
	for _, next := range received {
		if next.body != nil {
			machine.HandleMessage(now, next.from, next.body)
		} else {
			machine.HandleFrame(now, next.from, next.frame)
		}
	}
}
