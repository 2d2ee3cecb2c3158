package queue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/storage/segmentlog"
)

// rewrittenKeyCount is the number of keys after which repairKeyLog syncs.
const rewrittenKeyCount = 1 << 16

// ErrMissingEntries reports acknowledged entries that the pending log has lost, and that the stream has not delivered.
var ErrMissingEntries = errors.New("acknowledged entries are missing from pending/")

// missingEntries holds what Open has not found. The stream may still show that those entries are final, as after the restore of a backup.
type missingEntries struct {
	serials []serialRange
	// serialsByTag has the last acknowledged entry, and the intact ones after the first gap.
	serialsByTag map[uint64]uint64
	// hasUnknownEnd is set if the bounds are lost too. The last of serials then stands for any number of entries.
	hasUnknownEnd bool
}

// recordDelivery uses that the stream delivers the very entry with tag only after all that preceded it in this queue.
func (missing *missingEntries) recordDelivery(tag uint64) {
	if serial, isKnown := missing.serialsByTag[tag]; isKnown && tag != 0 {
		missing.serials = subtractRanges(missing.serials, []serialRange{{0, serial + 1}})
	}
	if len(missing.serials) == 0 {
		missing.serialsByTag = nil
	}
}

// HasMissingEntries reports whether CheckMissingEntries fails. Meanwhile AddEntries does too, and the caller must send no entry.
func (queue *Queue) HasMissingEntries() bool {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return len(queue.missing.serials) > 0
}

// CheckMissingEntries returns nil, or [ErrMissingEntries] with the position of the first gap.
func (queue *Queue) CheckMissingEntries() error {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if len(queue.missing.serials) == 0 {
		return nil
	}
	var missingCount uint64
	for _, gap := range queue.missing.serials {
		missingCount += gap.end - gap.start
	}
	countText := fmt.Sprint(missingCount)
	if queue.missing.hasUnknownEnd {
		countText = "unknown"
	}
	earlier, later := queue.splitAtGap()
	position := "the last final entry"
	if len(earlier) > 0 {
		position = fmt.Sprintf("the pending key=%q", earlier[len(earlier)-1].GetKey())
	}
	return fmt.Errorf("%w: missing_count=%s, from the entry after %s; later_pending_count=%d", ErrMissingEntries, countText, position, len(later))
}

// splitAtGap returns the pending entries before and after the first missing one. The caller holds mutex.
func (queue *Queue) splitAtGap() (earlier, later []entry.Entry) {
	earlierCount := sort.Search(len(queue.pending), func(index int) bool {
		return len(queue.missing.serials) > 0 && queue.getSerial(queue.pending[index]) >= queue.missing.serials[0].start
	})
	return queue.pending[:earlierCount], queue.pending[earlierCount:]
}

// DiscardAfterGap gives up the missing entries, and the later ones, which must not overtake them. It passes the keys of those to reportKey first.
// It may be repeated after an error.
func (queue *Queue) DiscardAfterGap(reportKey func(string)) error {
	queue.writeMutex.Lock()
	defer queue.writeMutex.Unlock()
	if err := queue.rewritePending(reportKey); err != nil {
		return err
	}
	return queue.syncPending(true)
}

func (queue *Queue) reportFailure(err error) {
	if err != nil && queue.options.ReportFailure != nil {
		queue.options.ReportFailure(err)
	}
}

// syncPending returns nil once the pending log durably holds every pending entry, within the synced bounds. The caller holds writeMutex.
func (queue *Queue) syncPending(isIdle bool) error {
	if err := queue.pendingLog.SyncRecords(); err != nil {
		return err
	}
	if loss := queue.pendingLog.CheckFiles(); loss != nil {
		queue.reportFailure(loss)
		queue.hasLostPending = true
	}
	if queue.hasLostPending {
		if err := queue.rewritePending(nil); err != nil {
			return err
		}
	}
	if err := queue.syncBounds(isIdle); err != nil {
		return err
	}
	return queue.syncLastSegment(isIdle)
}

// rewritePending appends the entries before the first gap again, and discards the others. Until it has appended all, they keep their
// serial numbers, so that an interrupted call changes nothing. The caller holds writeMutex, and then syncs the bounds.
func (queue *Queue) rewritePending(reportKey func(string)) error {
	queue.firstCopySerial = cmp.Or(queue.firstCopySerial, queue.nextSerial)
	if err := queue.pendingLog.SyncRecords(); err != nil {
		return err
	} else if err := queue.syncBounds(false); err != nil {
		return err
	}
	queue.keyMutex.Lock()
	defer queue.keyMutex.Unlock()
	queue.mutex.Lock()
	kept, discarded := queue.splitAtGap()
	queue.mutex.Unlock()
	firstSerial := queue.nextSerial
	for rest := kept; len(rest) > 0; {
		count := 0
		for size := int64(0); count < len(rest) && size < queue.options.SegmentSize; count++ {
			size += int64(len(rest[count]))
		}
		if err := queue.appendEntries(rest[:count], func(entry.Entry, uint64) {}); err != nil {
			return err
		}
		rest = rest[count:]
	}
	for _, dropped := range discarded {
		reportKey(string(dropped.GetKey()))
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.discardEntries(discarded)
	for index, copied := range kept {
		queue.pendingByKey[string(copied.GetKey())] = pendingEntry{copied, firstSerial + uint64(index)}
	}
	queue.missing, queue.hasLostPending, queue.firstCopySerial = missingEntries{}, false, 0
	return nil
}

// RestoreKeys fills the gaps of the key log and lowers the key floor, until readDeliveries fails. It precedes the first ApplyBatch.
// readDeliveries returns the entries of a batch, or none if the member has none there below endSequence.
func (queue *Queue) RestoreKeys(readDeliveries func(batch, endSequence uint64) ([]entry.Delivery, error)) {
	queue.keyMutex.Lock()
	defer queue.keyMutex.Unlock()
	index := &queue.delivered
	runs, detached := [][]deliveredKey{index.keys}, index.detached
	restored := &keyRecord{firstSequence: index.cursor - uint64(len(index.keys)), lastTag: index.lastTag, floorBatch: index.floorBatch}
	for restored.firstSequence > 0 && index.cursor-restored.firstSequence < uint64(index.maxCount) {
		var earlier keyRun
		if last := len(detached) - 1; last >= 0 && detached[last].endSequence == restored.firstSequence {
			earlier, detached = detached[last], detached[:last]
		} else if deliveries, err := readDeliveries(restored.floorBatch-1, restored.firstSequence); err != nil {
			break
		} else {
			earlier = queue.selectKeys(restored.floorBatch-1, restored.firstSequence, deliveries)
		}
		if earlier.endSequence != restored.firstSequence {
			break
		}
		runs, restored.floorBatch = append(runs, earlier.keys), earlier.floorBatch
		restored.firstSequence -= uint64(len(earlier.keys))
	}
	if len(runs) == 1 {
		return
	} else if restored.firstSequence == 0 {
		restored.floorBatch = 1
	}
	slices.Reverse(runs)
	restored.keys = slices.Concat(runs...)
	rebuilt := keyIndex{maxCount: index.maxCount, sequences: map[Fingerprint]uint64{}, cursor: restored.firstSequence}
	rebuilt.addRecord(restored)
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.delivered, queue.hasLostKeys = rebuilt, true
}

// selectKeys returns the member's keys among the deliveries of batch that are below endSequence.
func (queue *Queue) selectKeys(batch, endSequence uint64, deliveries []entry.Delivery) keyRun {
	record, run := &keyRecord{batch: batch}, keyRun{endSequence: endSequence, floorBatch: batch}
	for index, delivery := range deliveries {
		if delivery.Member == queue.options.Member && delivery.Sequence < endSequence {
			record.addEntry(delivery.Entry, index)
			run.keys, run.endSequence = record.keys, delivery.Sequence+1
		}
	}
	return run
}

// repairKeyLog writes the key log again if that has lost a record. After an interruption it only lacks a tail. The caller holds keyMutex.
func (queue *Queue) repairKeyLog() error {
	if loss := queue.keyLog.CheckFiles(); loss != nil {
		queue.reportFailure(loss)
		queue.hasLostKeys = true
	}
	if !queue.hasLostKeys {
		return nil
	} else if err := queue.keyLog.DeleteAll(); err != nil {
		return err
	}
	queue.mutex.Lock()
	record, rest := queue.newKeyRecord(queue.delivered.floorBatch-1), queue.delivered.keys
	queue.mutex.Unlock()
	record.firstSequence -= uint64(len(rest))
	var records []segmentlog.Record
	if len(rest) == 0 || rest[0].position.Batch > record.batch {
		// Without this record of no keys, the next start would raise the floor to the batch of the first key.
		records = append(records, record.encodeRecord())
	}
	for keyCount := 0; len(rest) > 0; record.firstSequence += uint64(len(record.keys)) {
		record.batch, record.keys = rest[0].position.Batch, rest
		if count := slices.IndexFunc(rest, func(key deliveredKey) bool { return key.position.Batch != record.batch }); count >= 0 {
			record.keys = rest[:count]
		}
		rest, records = rest[len(record.keys):], append(records, record.encodeRecord())
		if keyCount += len(record.keys); keyCount >= rewrittenKeyCount && len(rest) > 0 {
			if err := queue.keyLog.AppendRecords(records...); err != nil {
				return err
			}
			keyCount, records = 0, nil
		}
	}
	err := queue.keyLog.AppendRecords(records...)
	queue.hasLostKeys = err != nil
	return err
}
