package proofs

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
)

const (
	// maxThrottledSize is the size of the messages that a sender may deliver while it is throttled, before its links are not read.
	maxThrottledSize = 32 << 10
	// A pass takes at most maxBulkStepCount steps of bulkStepLength statements from the bulk messages.
	bulkStepLength, maxBulkStepCount = 32, 8
	// After maxInputDelay, a message no longer shows whether its sender was timely.
	maxInputDelay = 16 * time.Second
)

// waitingInput holds the messages that the machine has yet to take. The engine has received them already.
type waitingInput struct {
	// small holds the messages that wait for a commit of a backlogged table, in ascending order of sequence.
	small []input
	// bulk holds a queue for each sender with unfinished bulk messages, or with citations beyond its rate. The first has the next turn.
	bulk []*bulkQueue
	// throttledSizes holds the size of the messages that each sender has delivered since it became throttled.
	throttledSizes map[protocol.MemberID]int
}

type bulkQueue struct {
	inputs []input
	// takenCount is the number of statements of the first input that the machine has.
	takenCount int
}

func (waiting *waitingInput) addBulk(added input) {
	if index := slices.IndexFunc(waiting.bulk, func(queue *bulkQueue) bool { return queue.inputs[0].from == added.from }); index >= 0 {
		waiting.bulk[index].inputs = append(waiting.bulk[index].inputs, added)
	} else {
		waiting.bulk = append(waiting.bulk, &bulkQueue{inputs: []input{added}})
	}
}

// findFirstSequence returns the lowest sequence of a waiting input, or nextSequence.
func (waiting *waitingInput) findFirstSequence(nextSequence uint64) uint64 {
	if len(waiting.small) > 0 {
		nextSequence = waiting.small[0].sequence
	}
	for _, queue := range waiting.bulk {
		for index := range queue.inputs {
			nextSequence = min(nextSequence, queue.inputs[index].sequence)
		}
	}
	return nextSequence
}

// passInput passes the calls first, so that the machine does not hold the votes that a certificate contains. It then passes all small
// messages, and a bounded part of the bulk messages with their senders in rotation. It reports whether another pass could take more.
func (service *Service) passInput() (hasMore bool) {
	calls, inputs, lastSequence := service.inbox.takeInput()
	machine, waiting := service.machine, &service.waiting
	for _, call := range calls {
		call(machine)
	}
	now := service.config.Clock.ReadMonotonic()
	handled := inputs[:0]
	for _, next := range inputs {
		switch {
		case next.isBulk:
			waiting.addBulk(next)
		case len(next.statements) > 0:
			waiting.small = append(waiting.small, next)
		default:
			machine.HandleFrame(now, next.from, next.frame)
			handled = append(handled, next)
		}
	}
	for ; len(waiting.small) > 0 && !service.table.IsBacklogged(); waiting.small = waiting.small[1:] {
		next := &waiting.small[0]
		if isThrottled := service.beginInput(now, next); isThrottled && next.statements[0].IsCited() {
			waiting.addBulk(*next)
			continue
		}
		machine.HandleCarried(now, next.source, next.from, next.statements)
		handled = append(handled, *next)
	}
	for takenCount := 0; takenCount < bulkStepLength*maxBulkStepCount && len(waiting.bulk) > 0 && !service.table.IsBacklogged(); {
		stepLength, finished := service.takeBulkStep(now)
		takenCount, handled = takenCount+stepLength, append(handled, finished...)
	}
	isBacklogged := service.table.IsBacklogged()
	service.inbox.finishPass(now, handled, service.listThrottled(now), isBacklogged)
	service.unhandledSequence = waiting.findFirstSequence(lastSequence + 1)
	return len(waiting.bulk) > 0 && !isBacklogged
}

// takeBulkStep passes the next statements of the sender whose turn it is. It returns their number, and their input if they are its last.
func (service *Service) takeBulkStep(now time.Duration) (stepLength int, finished []input) {
	waiting := &service.waiting
	queue := waiting.bulk[0]
	first := &queue.inputs[0]
	if queue.takenCount == 0 && first.isBulk {
		service.beginInput(now, first)
	}
	stepLength = min(bulkStepLength, len(first.statements)-queue.takenCount)
	service.machine.HandleCarried(now, first.source, first.from, first.statements[queue.takenCount:][:stepLength])
	if queue.takenCount += stepLength; queue.takenCount == len(first.statements) {
		finished, queue.inputs, queue.takenCount = queue.inputs[:1], queue.inputs[1:], 0
	}
	if waiting.bulk = waiting.bulk[1:]; len(queue.inputs) > 0 {
		waiting.bulk = append(waiting.bulk, queue)
	}
	return stepLength, finished
}

// beginInput precedes the first statement of next, and reports whether its sender is beyond its rate.
func (service *Service) beginInput(now time.Duration, next *input) (isThrottled bool) {
	if now > next.receivedAt+maxInputDelay {
		next.source = evidence.SourceDelayed
	}
	if isThrottled = next.source == evidence.SourceLink && service.machine.IsThrottled(now, next.from); isThrottled {
		service.waiting.throttledSizes[next.from] += next.size
	}
	return isThrottled
}

// listThrottled returns the senders whose links are not to be read because of their rates. A collector is never among them,
// because the round needs its messages. Its flood still ends in an expulsion.
func (service *Service) listThrottled(now time.Duration) (ids []protocol.MemberID) {
	for id, size := range service.waiting.throttledSizes {
		if !service.machine.IsThrottled(now, id) {
			delete(service.waiting.throttledSizes, id)
		} else if size >= maxThrottledSize && !service.config.Admission.IsCollector(now, id) {
			service.warnOfSender(id, "a member sends statements beyond its rate; this node reads its links with pauses")
			ids = append(ids, id)
		}
	}
	return ids
}
