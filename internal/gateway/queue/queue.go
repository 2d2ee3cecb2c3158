// Package queue holds a firm's acknowledged entries until the stream delivers them, and deduplicates their keys.
//
// An entry has no stored sequence. Its sequence is the member's cursor plus its index in the queue, and it leaves
// when its key is delivered. A queue from an old disk therefore converges by replaying the stream.
package queue

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sort"
	"sync"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const (
	defaultMaxPendingSize = 256 << 20
	defaultMaxKeyCount    = 1 << 22
	defaultSegmentSize    = 16 << 20
)

// Options configures a [Queue]. A limit of 0 selects its default.
type Options struct {
	Directory string
	Member    protocol.MemberID
	// RetryBatchCount is the age up to which a retry without a first attempt batch must not repeat an entry whose key SkipToCursor has skipped.
	RetryBatchCount uint64
	// MaxPendingSize limits the encoded size of the pending entries, in bytes.
	MaxPendingSize int
	MaxKeyCount    int
	SegmentSize    int64
	FaultHook      diskfault.Hook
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
}

// pendingEntry has the serial number of an entry, which counts the entries written to the pending log.
type pendingEntry struct {
	entry.Entry
	serial uint64
}

// Queue is safe for concurrent use, except that one goroutine calls ApplyBatch and SkipToCursor.
type Queue struct {
	options            Options
	pendingLog, keyLog *segmentlog.Log
	additions          chan *addition

	mutex sync.Mutex
	// pending is never modified in place, so that snapshots can share it.
	pending      []entry.Entry
	pendingByKey map[string]pendingEntry
	pendingSize  int
	nextSerial   uint64
	delivered    keyIndex
	appliedBatch uint64
	// refusal, unless it is nil, is the answer to a new key.
	refusal error
}

// Open loads or creates the queue in options.Directory.
func Open(options Options) (queue *Queue, err error) {
	options.MaxPendingSize = cmp.Or(options.MaxPendingSize, defaultMaxPendingSize)
	queue = &Queue{
		options: options, additions: make(chan *addition, maxAdditionCount), pendingByKey: map[string]pendingEntry{},
		delivered: keyIndex{maxCount: cmp.Or(options.MaxKeyCount, defaultMaxKeyCount), sequences: map[fingerprint]uint64{}, floorBatch: 1},
	}
	var last keyRecord
	if queue.keyLog, err = queue.openLog("keys", func(stored segmentlog.Record) error { return queue.replayKeys(stored, &last) }); err != nil {
		return nil, err
	}
	if queue.pendingLog, err = queue.openLog("pending", func(stored segmentlog.Record) error { return queue.replayPending(stored, last.removedSerials) }); err != nil {
		return nil, errors.Join(err, queue.keyLog.Close())
	}
	return queue, nil
}

func (queue *Queue) openLog(name string, replayRecord func(segmentlog.Record) error) (*segmentlog.Log, error) {
	log, err := segmentlog.Open(segmentlog.Options{
		Directory: filepath.Join(queue.options.Directory, name), SegmentSize: cmp.Or(queue.options.SegmentSize, defaultSegmentSize), FaultHook: queue.options.FaultHook,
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
	queue.nextSerial = record.firstPendingSerial
	return nil
}

func (queue *Queue) replayPending(stored segmentlog.Record, removedSerials []serialRange) error {
	for serial, encoded := stored.Number, stored.Payload; len(encoded) > 0; serial++ {
		logged, rest, err := entry.CutEntry(encoded)
		if err != nil {
			return err
		}
		index := sort.Search(len(removedSerials), func(index int) bool { return removedSerials[index].end > serial })
		isRemoved := serial < queue.nextSerial || index < len(removedSerials) && removedSerials[index].start <= serial
		if encoded = rest; !isRemoved {
			queue.addPending(slices.Clone(logged), serial)
		}
		queue.nextSerial = max(queue.nextSerial, serial+1)
	}
	return nil
}

// addPending ignores a final key. Another gateway of the member can deliver it while added is being synced.
func (queue *Queue) addPending(added entry.Entry, serial uint64) {
	if queue.delivered.findKey(added.GetKey()) != nil {
		return
	}
	queue.pending, queue.pendingByKey[string(added.GetKey())] = append(queue.pending, added), pendingEntry{added, serial}
	queue.pendingSize += len(added)
}

// removePending removes the entries with the keys of delivered. Unless the disk is old, they are a prefix of the queue.
func (queue *Queue) removePending(delivered []entry.Entry) {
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
		Pending: slices.Clip(queue.pending), PendingSize: queue.pendingSize, KeyFloorBatch: queue.delivered.floorBatch,
	}
}

// FindKey returns the position of the entry with key, or false if that is neither pending nor among the remembered keys.
func (queue *Queue) FindKey(key string) (Position, bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if delivered := queue.delivered.findKey([]byte(key)); delivered != nil {
		return delivered.position, true
	}
	return Position{}, queue.pendingByKey[key].Entry != nil
}

// ApplyBatch syncs the keys of the member's entries among deliveries, which are all of batch, and removes those from the queue.
// It may be repeated. The caller stores the batch afterwards, so the queue is never behind the stored stream.
func (queue *Queue) ApplyBatch(batch uint64, deliveries []entry.Delivery) error {
	record := queue.newKeyRecord(batch)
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
	queue.appliedBatch = batch
	return nil
}

// SkipToCursor continues after batch, at a cursor above the queue's own. The keys in between are
// unknown, and may include pending ones, so it discards the pending entries and raises the key floor.
func (queue *Queue) SkipToCursor(batch uint64, cursor entry.Cursor) error {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	record := &keyRecord{batch: batch, firstSequence: cursor.NextSequence, lastTag: cursor.LastTag, floorBatch: batch + 1, firstPendingSerial: queue.nextSerial}
	if err := queue.writeKeyRecord(record); err != nil {
		return err
	}
	queue.delivered.addRecord(record)
	queue.removePending(queue.pending)
	return nil
}

func (queue *Queue) newKeyRecord(batch uint64) *keyRecord {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	record := &keyRecord{
		batch: batch, firstSequence: queue.delivered.cursor, lastTag: queue.delivered.lastTag, floorBatch: queue.delivered.floorBatch, firstPendingSerial: queue.nextSerial,
	}
	if len(queue.pending) > 0 {
		record.firstPendingSerial = queue.pendingByKey[string(queue.pending[0].GetKey())].serial
	}
	if record.firstPendingSerial+uint64(len(queue.pending)) < queue.nextSerial {
		record.removedSerials = queue.listRemovedSerials(record.firstPendingSerial)
	}
	return record
}

// listRemovedSerials returns the serial numbers from start on that are not pending.
func (queue *Queue) listRemovedSerials(start uint64) (removed []serialRange) {
	for _, pending := range queue.pending {
		serial := queue.pendingByKey[string(pending.GetKey())].serial
		if start < serial {
			removed = append(removed, serialRange{start, serial})
		}
		start = serial + 1
	}
	return append(removed, serialRange{start, queue.nextSerial})
}

// writeKeyRecord syncs record, and deletes the segments that it makes obsolete.
func (queue *Queue) writeKeyRecord(record *keyRecord) error {
	if err := queue.keyLog.AppendRecords(segmentlog.Record{Number: record.batch, Payload: codec.Encode(record)}); err != nil {
		return err
	}
	// The record is durable, so it must not be written again. The next one repeats a failed deletion.
	// The batch before the floor may still have remembered keys.
	_, _ = queue.keyLog.DeleteBefore(record.floorBatch-1), queue.pendingLog.DeleteBefore(record.firstPendingSerial)
	return nil
}

// Close closes the files, after RunWriter has returned.
func (queue *Queue) Close() error { return errors.Join(queue.pendingLog.Close(), queue.keyLog.Close()) }
