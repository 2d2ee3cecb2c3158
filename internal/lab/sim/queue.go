package sim

import (
	"math/bits"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// event is a call of run or, if run is nil, the arrival of a message at receiver.
type event struct {
	time     time.Duration
	run      func()
	receiver *process
	*transmission
}

// transmission is one message for any number of receivers.
type transmission struct {
	from    protocol.MemberID
	message *wire.Message
	// size is 0 for a message that a test injects.
	size       int
	isDatagram bool
}

// eventQueue is a radix heap: no event may be earlier than the last one removed. Simultaneous events keep their order.
type eventQueue struct {
	// buckets is indexed by the position of the highest bit in which an event's time differs from lastTime.
	buckets  [64][]event
	lastTime time.Duration
	// removedCount events of buckets[0] have been removed.
	removedCount int
	// occupied has a bit for each bucket that is not empty.
	occupied uint64
}

func (q *eventQueue) pushEvent(added event) {
	index := bits.Len64(uint64(added.time ^ q.lastTime))
	q.buckets[index] = append(q.buckets[index], added)
	q.occupied |= 1 << index
}

// popEvent removes the earliest event, unless it is later than limit.
func (q *eventQueue) popEvent(limit time.Duration) (event, bool) {
	if q.occupied == 0 {
		return event{}, false
	}
	if index := bits.TrailingZeros64(q.occupied); index > 0 {
		bucket := q.buckets[index]
		earliest := bucket[0].time
		for position := range bucket {
			earliest = min(earliest, bucket[position].time)
		}
		if earliest > limit {
			return event{}, false
		}
		q.lastTime, q.buckets[index] = earliest, bucket[:0]
		q.occupied &^= 1 << index
		for _, moved := range bucket {
			q.pushEvent(moved)
		}
	}
	next := q.buckets[0][q.removedCount]
	if q.removedCount++; q.removedCount == len(q.buckets[0]) {
		q.buckets[0], q.removedCount = q.buckets[0][:0], 0
		q.occupied &^= 1
	}
	return next, true
}
