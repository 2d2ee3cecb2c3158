package leader

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/protocol"
)

// collection holds the runs for one batch. It is safe for concurrent use.
type collection struct {
	batch *chain.Batch
	// capacity is the size limit of the content in bytes.
	capacity int
	// senderFinished is signaled when a member leaves awaited.
	senderFinished chan struct{}
	// complete is closed once every member's run has arrived, and closed once runs holds only the included ones.
	complete, closed chan struct{}

	mutex   sync.Mutex
	senders map[protocol.MemberID]bool
	// awaited holds the members whose runs are in transit, or were slow in the leader's previous batch and have not begun to arrive.
	awaited map[protocol.MemberID]bool
	// slowSenders holds the members whose runs began to arrive after the minimum collection time.
	slowSenders map[protocol.MemberID]bool
	// admittedSizes[i] is the total size of the admitted runs of less than 2^i bytes.
	admittedSizes [bits.UintSize + 1]int
	// excessSize is the total by which the admitted runs exceed the size that getExemptSize returns.
	excessSize int
	runs       []*entry.Run
	isClosed   bool
}

func newCollection(batch *chain.Batch, capacity int, awaited []protocol.MemberID) *collection {
	created := &collection{
		batch: batch, capacity: capacity, senderFinished: make(chan struct{}, 1), complete: make(chan struct{}), closed: make(chan struct{}),
		senders: map[protocol.MemberID]bool{}, awaited: map[protocol.MemberID]bool{}, slowSenders: map[protocol.MemberID]bool{},
	}
	for _, member := range awaited {
		created.awaited[member] = true
	}
	return created
}

// listSlowSenders accepts a nil collection.
func (collection *collection) listSlowSenders() []protocol.MemberID {
	if collection == nil {
		return nil
	}
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	return slices.Collect(maps.Keys(collection.slowSenders))
}

// waitForRuns returns once a run has had time to cross the network's stated round trip and no member is awaited.
// Faulty members can always be awaited, so that wait takes at most half of the seal window's slack, and requires hasSlack.
func (collection *collection) waitForRuns(ctx context.Context, hasSlack bool) {
	batch, schedule := collection.batch, collection.batch.ComputeSealSchedule()
	// The certificate can reach a sender one trip after the leader, and its run takes another.
	duration := max(schedule.MinCollection, min(schedule.MinCollection/2+batch.Parameters.GetMaxRoundTrip(), batch.Parameters.ComputeSealSchedule().MaxCollection))
	ctx, cancel := context.WithDeadline(ctx, batch.ReceivedAt.Add(max(duration, (duration+schedule.MaxCollection)/2)))
	defer cancel()
	select {
	case <-ctx.Done():
	case <-collection.complete:
		return
	case <-time.After(time.Until(batch.ReceivedAt.Add(duration))):
	}
	for hasSlack && collection.hasAwaitedSender() && ctx.Err() == nil {
		channels.WaitForSignal(ctx, collection.senderFinished)
	}
}

func (collection *collection) hasAwaitedSender() bool {
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	return len(collection.awaited) > 0
}

// finishSender records that the admitted run of sender has been added or has failed.
func (collection *collection) finishSender(sender protocol.MemberID) {
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	delete(collection.awaited, sender)
	channels.SendSignal(collection.senderFinished)
}

// getExemptSize returns the run size that all faulty members together cannot multiply to a batch.
func (collection *collection) getExemptSize() int {
	return collection.batch.Parameters.GetMaxBatchBytes() / (protocol.ComputeFaultLimit(collection.batch.Verifier.GetMemberCount()) + 1)
}

// computeMaxRunSize returns the limit for the next run, which has size bytes. An equal share, or a single entry, is always read.
// The smallest runs are included first, so the leader reads at most one batch's worth below each power of two.
// Beyond the exempt size, each run takes at most a quarter of what is left of one batch, so faulty members make it read under two.
func (collection *collection) computeMaxRunSize(size int) int {
	maxBatchSize := collection.batch.Parameters.GetMaxBatchBytes()
	maxSize := min(stream.ComputeMaxRunSize(maxBatchSize), maxBatchSize-collection.admittedSizes[bits.Len(uint(size))],
		collection.getExemptSize()+stream.ComputeMaxRunSize(maxBatchSize-collection.excessSize))
	return max(maxSize, maxBatchSize/collection.batch.Verifier.GetMemberCount(), entry.RunOverhead+entry.MaxSize)
}

// admitRun returns nil if the leader should read a run of size bytes from sender.
func (collection *collection) admitRun(sender protocol.MemberID, size int) error {
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	if time.Since(collection.batch.ReceivedAt) >= collection.batch.Parameters.ComputeSealSchedule().MinCollection {
		collection.slowSenders[sender] = true
	}
	switch maxSize := collection.computeMaxRunSize(size); {
	case collection.isClosed:
		return peer.ErrLateRun
	case collection.senders[sender] || !collection.batch.HasMember(sender):
		return fmt.Errorf("sender=%d, expected a member without an earlier run", sender)
	case size > maxSize:
		return fmt.Errorf("run has %d bytes, expected at most %d", size, maxSize)
	}
	collection.excessSize += max(0, size-collection.getExemptSize())
	for sizeClass := bits.Len(uint(size)); sizeClass < len(collection.admittedSizes); sizeClass++ {
		collection.admittedSizes[sizeClass] += max(0, size)
	}
	collection.senders[sender], collection.awaited[sender] = true, true
	return nil
}

func (collection *collection) addRun(run *entry.Run) error {
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	if collection.isClosed {
		return peer.ErrLateRun
	}
	if collection.runs = append(collection.runs, run); len(collection.runs) == collection.batch.Verifier.GetMemberCount() {
		close(collection.complete)
	}
	return nil
}

// abortCollection ends the collection, and refuses all runs.
func (collection *collection) abortCollection() {
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	collection.runs, collection.isClosed = nil, true
	close(collection.closed)
}

// buildContent ends the collection, and returns content of at most capacity bytes and one further entry.
func (collection *collection) buildContent(capacity int) []byte {
	collection.mutex.Lock()
	defer collection.mutex.Unlock()
	collection.runs = stream.AddUnsplittableRun(stream.SelectRuns(collection.runs, capacity), collection.runs, collection.batch.GetMaxContentSize(), rand.IntN)
	collection.isClosed = true
	close(collection.closed)
	encoded := make([][]byte, len(collection.runs))
	for index, run := range collection.runs {
		encoded[index] = run.Encoded
	}
	return bytes.Join(encoded, nil)
}

// waitForInclusion returns nil once run is certain to fit the content. For an equal share that is at once,
// so that a distant sender has the answer before it builds its next run.
func (collection *collection) waitForInclusion(ctx context.Context, run *entry.Run) error {
	if len(run.Encoded) <= collection.capacity/collection.batch.Verifier.GetMemberCount() {
		return nil
	} else if !channels.WaitForSignal(ctx, collection.closed) {
		return ctx.Err()
	} else if !slices.Contains(collection.runs, run) {
		return fmt.Errorf("batch %d has no room for a run of %d bytes", collection.batch.Number, len(run.Encoded))
	}
	return nil
}
