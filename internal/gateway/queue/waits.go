package queue

import (
	"context"
	"errors"
	"fmt"
)

// ErrNotPending reports that the queue has discarded an entry. The stream may still deliver it.
var ErrNotPending = errors.New("the entry has left the queue and is not known to be final")

// KeyState describes a pending or final key. Only a pending one has Batch 0, and then no other field is set.
type KeyState struct {
	Position
	// Sequence counts the member's earlier final entries.
	Sequence uint64
	// Data identifies the final entry's data. Another gateway of the member may have delivered the key with other data than this queue held.
	Data Fingerprint
}

// FindKey returns the state of key, or false if key is neither pending nor among the remembered final keys.
func (queue *Queue) FindKey(key string) (KeyState, bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.findKey(key)
}

// findKey requires that the caller holds mutex.
func (queue *Queue) findKey(key string) (KeyState, bool) {
	if delivered, sequence := queue.delivered.findKey([]byte(key)); delivered != nil {
		return KeyState{Position: delivered.position, Sequence: sequence, Data: delivered.data}, true
	}
	return KeyState{}, queue.pendingByKey[key].Entry != nil
}

// WaitForPredecessor returns nil once a submission may have after as its After. Otherwise it returns the reason of EndWaits or
// the error of ctx.
func (queue *Queue) WaitForPredecessor(ctx context.Context, after string) error {
	for {
		queue.mutex.Lock()
		isKnown := queue.hasPredecessor(after)
		changeCount, endReason := queue.changeCount.GetValue(), queue.waitEndReason
		queue.mutex.Unlock()
		if isKnown {
			return nil
		} else if endReason != nil {
			return endReason
		} else if err := queue.changeCount.WaitForValue(ctx, changeCount+1); err != nil {
			return err
		}
	}
}

// WaitForFinality returns the state of key once key is final. Otherwise it returns the reason of EndWaits, [ErrNotPending] or the error of ctx.
func (queue *Queue) WaitForFinality(ctx context.Context, key string) (KeyState, error) {
	for {
		queue.mutex.Lock()
		state, isKnown := queue.findKey(key)
		removalCount, endReason := queue.removalCount.GetValue(), queue.waitEndReason
		queue.mutex.Unlock()
		if state.Batch > 0 {
			return state, nil
		} else if endReason != nil {
			return KeyState{}, endReason
		} else if !isKnown {
			return KeyState{}, fmt.Errorf("%w: key=%q", ErrNotPending, key)
		} else if err := queue.removalCount.WaitForValue(ctx, removalCount+1); err != nil {
			return KeyState{}, err
		}
	}
}

// WaitForSnapshot returns the first snapshot for which isExpected is true, or the error of ctx. It takes one after each change of Pending.
func (queue *Queue) WaitForSnapshot(ctx context.Context, isExpected func(Snapshot) bool) (Snapshot, error) {
	for {
		changeCount, snapshot := queue.changeCount.GetValue(), queue.GetSnapshot()
		if isExpected(snapshot) {
			return snapshot, nil
		} else if err := queue.changeCount.WaitForValue(ctx, changeCount+1); err != nil {
			return Snapshot{}, err
		}
	}
}

// EndWaits makes every present and later wait for a key fail with reason instead of blocking. The pending entries stay.
func (queue *Queue) EndWaits(reason error) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.waitEndReason = reason
	queue.signalRemoval()
}

// DiscardPending empties a queue that is InMemory. The waits for its entries fail with [ErrNotPending], and a submission
// whose After is one of them with [ErrUnknownPredecessor].
func (queue *Queue) DiscardPending() {
	queue.writeMutex.Lock()
	defer queue.writeMutex.Unlock()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.discardEntries(queue.pending)
}

// signalChange wakes WaitForPredecessor and WaitForSnapshot. The caller holds mutex.
func (queue *Queue) signalChange() { queue.changeCount.RaiseValue(queue.changeCount.GetValue() + 1) }

// signalRemoval wakes every wait. The caller holds mutex.
func (queue *Queue) signalRemoval() {
	queue.removalCount.RaiseValue(queue.removalCount.GetValue() + 1)
	queue.signalChange()
}
