// Package queue holds a firm's pending entries until the stream delivers them, and deduplicates their keys.
//
// An entry has no stored sequence. Its sequence is the member's cursor plus its index in the queue, and it leaves
// when its key is delivered. A queue from an old disk therefore converges by replaying the stream.
package queue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const (
	defaultMaxPendingSize = 256 << 20
	// defaultMaxPendingCount bounds the memory of small entries, each of which takes about 350 bytes beyond its size.
	defaultMaxPendingCount = 1 << 20
	defaultMaxKeyCount     = 1 << 22
	defaultSegmentSize     = 16 << 20
)

// KeysDirectoryName is the directory of the final keys in Options.Directory. [Open] creates it.
const KeysDirectoryName = "keys"

// Options configures a [Queue]. A limit of 0 selects its default.
type Options struct {
	Directory string
	Member    protocol.MemberID
	// InMemory stores only the final keys. The queue then neither reads nor writes pending/, and starts empty.
	InMemory bool
	// MaxPendingSize limits the encoded size of the pending entries, in bytes.
	MaxPendingSize  int
	MaxPendingCount int
	MaxKeyCount     int
	// MinKeyFloorBatch follows the last batch in which the firm may have had another member id, whose keys the queue lacks.
	MinKeyFloorBatch uint64
	// RequiresFirstAttemptBatch refuses a new key without that field, even while the queue has every final key of Member.
	RequiresFirstAttemptBatch bool
	SegmentSize               int64
	FaultHook                 diskfault.Hook
	// ReportFailure, unless it is nil, receives the loss of a file, and failures to write one again.
	ReportFailure func(error)
}

// Position locates an entry in the stream. Batch is 0 while the entry is pending.
type Position struct {
	Batch uint64
	Index uint32
}

// Snapshot is the state of a queue after AppliedBatch.
type Snapshot struct {
	AppliedBatch uint64
	// Cursor is the sequence of Pending[0], and LastTag is the tag of the delivered entry before it.
	Cursor, LastTag uint64
	Pending         []entry.Entry
	// PendingSize is in bytes.
	PendingSize   int
	KeyFloorBatch uint64
	// CheckedCursor is at least Cursor. No pending entry has a lower sequence, even if the keys from Cursor on are lost.
	CheckedCursor uint64
}

// pendingEntry has the serial number of an entry, which counts the entries written to the pending log.
type pendingEntry struct {
	entry.Entry
	serial uint64
}

// Queue is safe for concurrent use, except that one goroutine calls ApplyBatch and SkipToCursor. Its locks are taken in the order of its fields.
type Queue struct {
	options            Options
	pendingLog, keyLog *segmentlog.Log
	additions          chan *addition
	// loggedFirstSerial is the firstPendingSerial of the last key record.
	loggedFirstSerial atomic.Uint64
	// writeStartedAt is nil while the writer is idle, and writeFailure is nil while its writes succeed.
	writeStartedAt atomic.Pointer[time.Time]
	writeFailure   atomic.Pointer[error]

	// writeMutex is held for each write of pendingLog or the bounds.
	writeMutex sync.Mutex
	// syncedBounds is nil until this process has synced pendingLog and the bounds.
	syncedBounds    *serialBounds
	hasLostPending  bool
	firstCopySerial uint64
	// syncedSegment is the number that this process has synced to lastSegmentFileName, or nil.
	syncedSegment *uint64
	// failedAppendSize is the size in bytes of the last append of new entries if that has failed, or else 0.
	failedAppendSize int

	// keyMutex is held for each write of keyLog, and while serial numbers change.
	keyMutex    sync.Mutex
	hasLostKeys bool

	mutex sync.Mutex
	// pending is never modified in place, so that snapshots can share it.
	pending      []entry.Entry
	pendingByKey map[string]pendingEntry
	pendingSize  int
	nextSerial   uint64
	// lastTag and checkedCursor are those of the next serialBounds.
	lastTag, checkedCursor uint64
	missing                missingEntries
	delivered              keyIndex
	appliedBatch           uint64
	requestIDs             requestIDs
	discardCount           uint64
	// refusal, unless it is nil, is the answer to a new key.
	refusal error
	// waitEndReason is that of EndWaits, or nil.
	waitEndReason error
	// changeCount rises under mutex with each change of pending or delivered. removalCount omits additions, which end no wait for finality.
	changeCount, removalCount channels.Watermark
}

// Open loads or creates the queue in options.Directory. It changes no record, so the start after a passing read error finds all of them.
func Open(options Options) (queue *Queue, err error) {
	options.MaxPendingSize, options.MaxPendingCount = cmp.Or(options.MaxPendingSize, defaultMaxPendingSize), cmp.Or(options.MaxPendingCount, defaultMaxPendingCount)
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	queue = &Queue{
		options: options, additions: make(chan *addition, maxAdditionCount), pendingByKey: map[string]pendingEntry{},
		delivered: keyIndex{maxCount: cmp.Or(options.MaxKeyCount, defaultMaxKeyCount), sequences: map[Fingerprint]uint64{}, floorBatch: 1},
	}
	var last keyRecord
	queue.keyLog, err = queue.openLog(KeysDirectoryName, func(stored segmentlog.Record) error { return queue.replayKeys(stored, &last) })
	if err != nil {
		return nil, err
	}
	if options.InMemory {
		return queue, nil
	} else if err := queue.loadPending(&last); err != nil {
		return nil, errors.Join(err, queue.keyLog.Close())
	}
	return queue, nil
}

func (queue *Queue) openLog(name string, replayRecord func(segmentlog.Record) error) (*segmentlog.Log, error) {
	log, err := segmentlog.Open(segmentlog.Options{
		Directory: queue.getPath(name), SegmentSize: queue.options.SegmentSize, FaultHook: queue.options.FaultHook,
	})
	if err != nil {
		return nil, err
	}
	if err := log.ReplayRecords(replayRecord); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

func (queue *Queue) replayKeys(stored segmentlog.Record, record *keyRecord) error {
	if err := codec.Decode(stored.Payload, record); err != nil {
		return err
	}
	queue.delivered.addRecord(record)
	return nil
}

// addPending ignores a final key, which another gateway of the member can deliver while added is being synced, and the copy of an interrupted rewritePending.
func (queue *Queue) addPending(added entry.Entry, serial uint64) {
	if _, isKnown := queue.findKey(string(added.GetKey())); isKnown {
		return
	}
	queue.pending, queue.pendingByKey[string(added.GetKey())] = append(queue.pending, added), pendingEntry{added, serial}
	queue.pendingSize += len(added)
}

// removePending removes the entries with the keys of delivered. Unless the disk is old, they are a prefix of the queue.
func (queue *Queue) removePending(delivered []entry.Entry) {
	queue.signalRemoval()
	for _, removed := range delivered {
		queue.pendingSize -= len(queue.pendingByKey[string(removed.GetKey())].Entry)
		delete(queue.pendingByKey, string(removed.GetKey()))
	}
	isRemoved := func(queued entry.Entry) bool { return queue.pendingByKey[string(queued.GetKey())].Entry == nil }
	for len(queue.pending) > 0 && isRemoved(queue.pending[0]) {
		queue.pending = queue.pending[1:]
	}
	if len(queue.pendingByKey) == 0 {
		queue.pending = nil
	} else if len(queue.pending) > len(queue.pendingByKey) {
		queue.pending = slices.DeleteFunc(slices.Clone(queue.pending), isRemoved)
	}
}

// GetSnapshot returns the present state. The caller must not modify its Pending.
func (queue *Queue) GetSnapshot() Snapshot {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return Snapshot{
		AppliedBatch: queue.appliedBatch, Cursor: queue.delivered.cursor, LastTag: queue.delivered.lastTag,
		Pending: slices.Clip(queue.pending), PendingSize: queue.pendingSize, KeyFloorBatch: queue.getKeyFloorBatch(),
		CheckedCursor: max(queue.checkedCursor, queue.delivered.cursor),
	}
}

// getKeyFloorBatch requires that the caller holds mutex.
func (queue *Queue) getKeyFloorBatch() uint64 {
	return max(queue.delivered.floorBatch, queue.options.MinKeyFloorBatch)
}

// ApplyBatch syncs the keys of the member's entries among deliveries, which are all of batch, and removes those from the queue.
// It may be repeated. The caller stores the batch afterwards, so the queue is behind the stored stream only if it has lost keys.
func (queue *Queue) ApplyBatch(batch uint64, deliveries []entry.Delivery) error {
	queue.keyMutex.Lock()
	defer queue.keyMutex.Unlock()
	if err := queue.repairKeyLog(); err != nil {
		return err
	}
	queue.mutex.Lock()
	record := queue.newKeyRecord(batch)
	queue.mutex.Unlock()
	var delivered []entry.Entry
	for index, delivery := range deliveries {
		if delivery.Member != queue.options.Member || delivery.Sequence < record.firstSequence {
			continue
		}
		if expected := record.firstSequence + uint64(len(delivered)); delivery.Sequence != expected {
			return fmt.Errorf("batch %d delivers sequence=%d, expected %d", batch, delivery.Sequence, expected)
		}
		delivered = append(delivered, delivery.Entry)
		record.addEntry(delivery.Entry, index)
	}
	if len(delivered) > 0 {
		if err := queue.writeKeyRecord(record); err != nil {
			return err
		}
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.delivered.addRecord(record)
	queue.removePending(delivered)
	for _, final := range delivered {
		queue.missing.recordDelivery(final.GetTag())
	}
	queue.appliedBatch, queue.delivered.detached = batch, nil
	return nil
}

// SkipToCursor continues after batch, at a cursor above the queue's own, and raises the key floor. The keys in between are
// unknown. Above CheckedCursor they may include pending ones, so it then discards the pending entries.
func (queue *Queue) SkipToCursor(batch uint64, cursor entry.Cursor) error {
	queue.keyMutex.Lock()
	defer queue.keyMutex.Unlock()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	record, discarded := queue.newKeyRecord(batch), []entry.Entry(nil)
	record.firstSequence, record.lastTag, record.floorBatch = cursor.NextSequence, cursor.LastTag, batch+1
	if cursor.NextSequence > queue.checkedCursor {
		discarded = queue.pending
		record.firstPendingSerial, record.removedSerials = queue.describeSerials(nil)
	}
	if err := queue.writeKeyRecord(record); err != nil {
		return err
	}
	queue.delivered.addRecord(record)
	queue.discardEntries(discarded)
	queue.missing.recordDelivery(cursor.LastTag)
	return nil
}

// newKeyRecord returns a record without keys. The caller holds mutex.
func (queue *Queue) newKeyRecord(batch uint64) *keyRecord {
	record := &keyRecord{batch: batch, firstSequence: queue.delivered.cursor, lastTag: queue.delivered.lastTag, floorBatch: queue.delivered.floorBatch}
	record.firstPendingSerial, record.removedSerials = queue.describeSerials(queue.pending)
	return record
}

// writeKeyRecord syncs record, and deletes the segments that it makes obsolete.
func (queue *Queue) writeKeyRecord(record *keyRecord) error {
	if err := queue.keyLog.AppendRecords(record.encodeRecord()); err != nil {
		return err
	}
	queue.loggedFirstSerial.Store(record.firstPendingSerial)
	// The record is durable, so it must not be written again. The next one repeats a failed deletion.
	// The batch before the floor may still have remembered keys.
	_ = queue.keyLog.DeleteBefore(record.floorBatch - 1)
	return nil
}

// Close closes the files, after RunWriter has returned.
func (queue *Queue) Close() error {
	if queue.options.InMemory {
		return queue.keyLog.Close()
	}
	return errors.Join(queue.pendingLog.Close(), queue.keyLog.Close())
}
