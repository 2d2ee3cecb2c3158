package queue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/storage/segmentlog"
)

// maxAdditionCount bounds the calls of SubmitEntries that wait for the next sync. Further calls get ErrFull.
const maxAdditionCount = 4096

const (
	checkInterval = time.Second
	// SyncTimeout is the duration after which a write counts as stalled.
	SyncTimeout = 10 * time.Second
)

// The refusals of [Queue.SubmitEntries].
var (
	ErrKeyConflict = errors.New("key is in use with other data")
	ErrKeyExpired  = errors.New("keys of the first attempt are no longer remembered")
	ErrFull        = errors.New("queue is full")
	// ErrUnknownPredecessor reports a Submission.After that is neither pending nor final.
	ErrUnknownPredecessor = errors.New("the predecessor is neither pending nor final")
	// ErrNotSynced reports a disk that is full, failing or stalled. The entries may still become final.
	ErrNotSynced = errors.New("entries are not synced")
)

// Submission is the content of one request.
type Submission struct {
	Entries []entry.Entry
	// FirstAttemptBatch must be at least the key floor if a key is new. It may be nil only while the queue remembers every final key.
	FirstAttemptBatch *uint64
	// After, unless it is empty, is a pending or final key or the ID of a queued submission, which then precedes the new Entries.
	After string
	// ID may be empty. It is neither a key nor the ID of a submission with other content.
	ID string
}

// addition is one call of SubmitEntries. The writer sets err, and then closes done.
type addition struct {
	// submission is nil once the writer has taken it or the caller has returned, so that retries on a stalled disk do not accumulate.
	submission atomic.Pointer[Submission]
	err        error
	done       chan struct{}
	// requestID and discardCount are those of the submission and of the queue when the entries were staged.
	requestID    string
	discardCount uint64
}

// commitGroup holds the new entries of the additions that share one sync.
type commitGroup struct {
	entries []entry.Entry
	byKey   map[string]entry.Entry
	size    int
}

// SubmitEntries queues the entries whose keys are new, all or none, and returns after their sync.
func (queue *Queue) SubmitEntries(ctx context.Context, submission Submission) error {
	added := &addition{done: make(chan struct{})}
	added.submission.Store(&submission)
	if !channels.TrySend(queue.additions, added) {
		return fmt.Errorf("%w: %d requests are waiting for the disk", ErrFull, maxAdditionCount)
	}
	if !channels.WaitForSignal(ctx, added.done) {
		added.submission.Store(nil)
		return fmt.Errorf("%w: %w", ErrNotSynced, ctx.Err())
	}
	return added.err
}

// AddEntries is SubmitEntries without a predecessor, and also returns the position of each of entries.
func (queue *Queue) AddEntries(ctx context.Context, entries []entry.Entry, firstAttemptBatch *uint64) ([]Position, error) {
	if err := queue.SubmitEntries(ctx, Submission{Entries: entries, FirstAttemptBatch: firstAttemptBatch}); err != nil {
		return nil, err
	}
	positions := make([]Position, len(entries))
	for index, added := range entries {
		state, _ := queue.FindKey(string(added.GetKey()))
		positions[index] = state.Position
	}
	return positions, nil
}

// RefuseNewKeys makes SubmitEntries fail with reason unless every key is pending or final, so that a retry still learns its outcome.
func (queue *Queue) RefuseNewKeys(reason error) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.refusal = reason
}

// RunWriter serves SubmitEntries until ctx ends. Calls that arrive during one sync share the next.
// Without calls or after a failure, it checks the pending log and updates its bounds once in each checkInterval.
func (queue *Queue) RunWriter(ctx context.Context) {
	for checks := time.NewTimer(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-checks.C:
			queue.checkPending()
			checks.Reset(checkInterval)
		case first := <-queue.additions:
			additions := []*addition{first}
			for range len(queue.additions) {
				additions = append(additions, <-queue.additions)
			}
			if queue.commitAdditions(additions); queue.writeFailure.Load() == nil {
				checks.Reset(checkInterval)
			}
		}
	}
}

// checkPending also finds the end of a failure, because no entries may arrive while CheckDisk fails.
func (queue *Queue) checkPending() {
	queue.writeMutex.Lock()
	defer queue.writeMutex.Unlock()
	if queue.options.InMemory || queue.HasMissingEntries() {
		return
	}
	queue.reportFailure(queue.trackWrite(func() error {
		if queue.failedAppendSize > 0 {
			if err := queue.pendingLog.ProbeAppend(queue.nextSerial, queue.failedAppendSize); err != nil {
				return err
			}
			queue.failedAppendSize = 0
		}
		return queue.syncPending(true)
	}))
}

// trackWrite calls write, and records its duration and error for CheckDisk. The caller holds writeMutex.
func (queue *Queue) trackWrite(write func() error) error {
	queue.writeStartedAt.Store(new(time.Now()))
	defer queue.writeStartedAt.Store(nil)
	err := write()
	if err != nil {
		queue.writeFailure.Store(&err)
	} else if queue.failedAppendSize == 0 {
		queue.writeFailure.Store(nil)
	}
	return err
}

// CheckDisk returns an error that wraps [ErrNotSynced] while the writes of new entries fail or stall.
func (queue *Queue) CheckDisk() error {
	if startedAt := queue.writeStartedAt.Load(); startedAt != nil && time.Since(*startedAt) >= SyncTimeout {
		return fmt.Errorf("%w: a write has lasted %s, expected under %s", ErrNotSynced, time.Since(*startedAt).Round(time.Second), SyncTimeout)
	} else if err := queue.writeFailure.Load(); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSynced, *err)
	}
	return nil
}

func (queue *Queue) commitAdditions(additions []*addition) {
	queue.writeMutex.Lock()
	defer queue.writeMutex.Unlock()
	group := &commitGroup{byKey: map[string]entry.Entry{}}
	for _, added := range additions {
		before := *group
		if added.err = queue.stageAddition(group, added); added.err != nil {
			for _, staged := range group.entries[len(before.entries):] {
				delete(group.byKey, string(staged.GetKey()))
			}
			*group = before
		}
	}
	err := queue.writeEntries(group)
	for _, added := range additions {
		added.err = cmp.Or(added.err, err)
		if added.err == nil {
			queue.recordRequestID(added.requestID, added.discardCount)
		}
		close(added.done)
	}
}

// stageAddition adds the new entries of added to group. After an error the caller removes them again.
func (queue *Queue) stageAddition(group *commitGroup, added *addition) error {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	stagedCount, submission := len(group.entries), added.submission.Swap(nil)
	if submission == nil {
		return ErrNotSynced
	} else if submission.After != "" && !queue.hasPredecessor(submission.After) {
		return fmt.Errorf("%w: after=%q", ErrUnknownPredecessor, submission.After)
	}
	added.requestID, added.discardCount = submission.ID, queue.discardCount
	for _, posted := range submission.Entries {
		key, hasSameData := posted.GetKey(), true
		if staged, isStaged := group.byKey[string(key)]; isStaged {
			hasSameData = bytes.Equal(staged.GetData(), posted.GetData())
		} else if pending, isPending := queue.pendingByKey[string(key)]; isPending {
			hasSameData = bytes.Equal(pending.GetData(), posted.GetData())
		} else if delivered, _ := queue.delivered.findKey(key); delivered != nil {
			hasSameData = delivered.data == ComputeFingerprint(posted.GetData())
		} else if queue.refusal != nil {
			return fmt.Errorf("%w; key=%q is new", queue.refusal, key)
		} else if batch := submission.FirstAttemptBatch; batch != nil && max(1, *batch) < queue.getKeyFloorBatch() {
			return fmt.Errorf("%w: key=%q first_attempt_batch=%d, expected at least key_floor_batch=%d", ErrKeyExpired, key, *batch, queue.getKeyFloorBatch())
		} else if batch == nil && (queue.options.RequiresFirstAttemptBatch || !queue.delivered.isComplete()) {
			return fmt.Errorf("%w: key=%q has no first_attempt_batch, which is required because the gateway does not remember the keys before key_floor_batch=%d", ErrKeyExpired, key, queue.getKeyFloorBatch())
		} else {
			group.entries, group.byKey[string(key)], group.size = append(group.entries, posted), posted, group.size+len(posted)
		}
		if !hasSameData {
			return fmt.Errorf("%w: key=%q", ErrKeyConflict, key)
		}
	}
	if len(group.entries) == stagedCount {
		return nil // The queue of an earlier release can exceed the limits, and must still answer retries.
	} else if size := queue.pendingSize + group.size; size > queue.options.MaxPendingSize {
		return fmt.Errorf("%w: pending entries would take %d bytes, expected at most %d", ErrFull, size, queue.options.MaxPendingSize)
	} else if count := len(queue.pending) + len(group.entries); count > queue.options.MaxPendingCount {
		return fmt.Errorf("%w: %d entries would be pending, expected at most %d", ErrFull, count, queue.options.MaxPendingCount)
	}
	return nil
}

// writeEntries returns nil once the entries of group and all earlier pending ones are synced, and within the synced bounds.
func (queue *Queue) writeEntries(group *commitGroup) error {
	if queue.options.InMemory {
		queue.numberEntries(group.entries, queue.addPending)
		return nil
	}
	err := ErrMissingEntries
	if !queue.HasMissingEntries() {
		err = queue.trackWrite(func() error {
			if len(group.entries) > 0 {
				queue.failedAppendSize = group.size
				if err := queue.appendEntries(group.entries, func(added entry.Entry, serial uint64) {
					queue.addPending(added, serial)
					queue.lastTag = added.GetTag()
				}); err != nil {
					return err
				}
				queue.failedAppendSize = 0
			}
			return queue.syncPending(false)
		})
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotSynced, err)
	}
	return nil
}

// appendEntries syncs entries as one record, and passes each with its serial number to handleEntry, under mutex.
func (queue *Queue) appendEntries(entries []entry.Entry, handleEntry func(entry.Entry, uint64)) error {
	if err := queue.pendingLog.AppendRecords(segmentlog.Record{Number: queue.nextSerial, Payload: slices.Concat(entries...)}); err != nil {
		return err
	}
	queue.numberEntries(entries, handleEntry)
	return nil
}

// numberEntries passes each of entries with the next serial number to handleEntry, under mutex.
func (queue *Queue) numberEntries(entries []entry.Entry, handleEntry func(entry.Entry, uint64)) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for _, added := range entries {
		handleEntry(added, queue.nextSerial)
		queue.nextSerial++
	}
	queue.signalChange()
}
