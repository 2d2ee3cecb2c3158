package queue

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/segmentlog"
)

// These files are outside pending/, so that the loss of that directory shows.
const (
	boundsFileName = "acknowledged_serials"
	// lastSegmentFileName has the number of the last segment of pending/, and shows its loss if the bounds are lost too.
	lastSegmentFileName = "last_pending_segment"
)

// serialRange holds the serial numbers from start to end-1.
type serialRange struct{ start, end uint64 }

// subtractRanges returns the parts of ranges that are not in excluded. Both ascend and are disjoint.
func subtractRanges(ranges, excluded []serialRange) (remaining []serialRange) {
	for _, rest := range ranges {
		for index := findRange(excluded, rest.start); index < len(excluded) && excluded[index].start < rest.end; index++ {
			if rest.start < excluded[index].start {
				remaining = append(remaining, serialRange{rest.start, excluded[index].start})
			}
			rest.start = excluded[index].end
		}
		if rest.start < rest.end {
			remaining = append(remaining, rest)
		}
	}
	return remaining
}

// findRange returns the index of the first of ranges that ends after serial.
func findRange(ranges []serialRange, serial uint64) int {
	return sort.Search(len(ranges), func(index int) bool { return ranges[index].end > serial })
}

// serialBounds is synced after each record of the pending log, and before its acknowledgement. Only a record beyond it can be torn.
type serialBounds struct {
	// The entries before serials.start have left the queue, and none from serials.end on has been acknowledged.
	serials serialRange
	// lastTag is that of the last entry that was added before serials.end, or 0.
	lastTag uint64
	// checkedCursor is a cursor of the member at which no entry from serials.start on was final.
	checkedCursor uint64
	// firstCopySerial, unless it is 0, starts the records of an unfinished rewritePending, which are not in the order of the queue.
	firstCopySerial uint64
}

// Transcode implements [codec.Value].
func (bounds *serialBounds) Transcode(c *codec.Codec) {
	c.Uint64(&bounds.serials.start)
	c.Uint64(&bounds.serials.end)
	c.Uint64(&bounds.lastTag)
	c.Uint64(&bounds.checkedCursor)
	c.Uint64(&bounds.firstCopySerial)
}

func (queue *Queue) getPath(name string) string { return filepath.Join(queue.options.Directory, name) }

// readBounds returns false for a file that is damaged, or absent as in the directory of an earlier release.
func (queue *Queue) readBounds() (bounds serialBounds, isIntact bool, err error) {
	stored, isIntact, err := queue.readRecordFile(boundsFileName)
	if isIntact {
		err = codec.Decode(stored.Payload, &bounds)
	}
	return bounds, isIntact, err
}

// readRecordFile returns false for a file that is damaged or absent.
func (queue *Queue) readRecordFile(name string) (stored segmentlog.Record, isIntact bool, err error) {
	if stored, err = segmentlog.ReadRecordFile(queue.getPath(name)); !errors.Is(err, recordlog.ErrDamaged) {
		return stored, err == nil, err
	} else if !errors.Is(err, os.ErrNotExist) {
		queue.reportFailure(fmt.Errorf("read %s: %w", queue.getPath(name), err))
	}
	return stored, false, nil
}

// hasLostLastSegment reports whether pending/ ends before the segment that lastSegmentFileName names.
func (queue *Queue) hasLostLastSegment() (bool, error) {
	expected, isIntact, err := queue.readRecordFile(lastSegmentFileName)
	actual, exists := queue.pendingLog.FindLastSegment()
	return isIntact && (!exists || actual < expected.Number), err
}

// syncLastSegment writes lastSegmentFileName if the segment has changed, or if isIdle and the file differs. The caller holds writeMutex.
func (queue *Queue) syncLastSegment(isIdle bool) error {
	number, exists := queue.pendingLog.FindLastSegment()
	if !exists {
		return nil
	} else if synced := queue.syncedSegment; synced != nil && *synced == number {
		if !isIdle {
			return nil
		} else if _, isIntact, _ := queue.readRecordFile(lastSegmentFileName); isIntact {
			return nil
		}
	}
	queue.syncedSegment = nil
	err := segmentlog.OverwriteRecordFile(queue.getPath(lastSegmentFileName), segmentlog.Record{Number: number}, queue.options.FaultHook)
	if err == nil {
		queue.syncedSegment = &number
	}
	return err
}

// loadPending replays the pending log, and notes the serial numbers that it lacks. last is the last record of the key log.
func (queue *Queue) loadPending(last *keyRecord) error {
	bounds, hasBounds, err := queue.readBounds()
	if err != nil {
		return err
	}
	var gaps []serialRange
	var hasRecords bool
	serialsByTag := map[uint64]uint64{bounds.lastTag: bounds.serials.end - 1}
	queue.nextSerial, queue.lastTag, queue.checkedCursor = max(bounds.serials.start, last.firstPendingSerial), bounds.lastTag, bounds.checkedCursor
	queue.loggedFirstSerial.Store(last.firstPendingSerial)
	queue.firstCopySerial, queue.hasLostPending = bounds.firstCopySerial, bounds.firstCopySerial > 0
	skipTo := func(serial uint64) {
		if serial > queue.nextSerial {
			gaps, queue.nextSerial = append(gaps, serialRange{queue.nextSerial, serial}), serial
		}
	}
	if queue.pendingLog, err = queue.openLog("pending", func(stored segmentlog.Record) error {
		hasRecords = true
		skipTo(stored.Number)
		for serial, encoded := stored.Number, stored.Payload; len(encoded) > 0; serial++ {
			logged, rest, err := entry.CutEntry(encoded)
			if encoded = rest; err != nil {
				return err
			} else if serial < queue.nextSerial {
				continue
			}
			if index := findRange(last.removedSerials, serial); index == len(last.removedSerials) || serial < last.removedSerials[index].start {
				queue.addPending(slices.Clone(logged), serial)
			}
			if queue.nextSerial = serial + 1; bounds.firstCopySerial > 0 && serial >= bounds.firstCopySerial {
				continue
			} else if serial >= bounds.serials.end {
				queue.lastTag = logged.GetTag()
			}
			if len(gaps) > 0 {
				serialsByTag[logged.GetTag()] = serial
			}
		}
		return nil
	}); err != nil {
		return err
	}
	if len(last.removedSerials) > 0 {
		skipTo(last.removedSerials[len(last.removedSerials)-1].end)
	}
	// No release deletes the last segment, so the key log shows the loss of them all.
	hasLostSegment, err := queue.hasLostLastSegment()
	if err != nil {
		return errors.Join(err, queue.pendingLog.Close())
	}
	hasUnknownEnd := !hasBounds && (hasLostSegment || queue.pendingLog.HasLostTail() || !hasRecords && last.firstPendingSerial > 0)
	if skipTo(bounds.serials.end); hasUnknownEnd {
		skipTo(queue.nextSerial + 1)
	}
	queue.missing = missingEntries{serials: subtractRanges(gaps, last.removedSerials), serialsByTag: serialsByTag, hasUnknownEnd: hasUnknownEnd}
	queue.missing.recordDelivery(queue.delivered.lastTag)
	return nil
}

func (queue *Queue) getSerial(pending entry.Entry) uint64 {
	return queue.pendingByKey[string(pending.GetKey())].serial
}

// findFirstSerial returns the first serial number that is missing or in pending, and whether all later ones are in pending. The caller holds mutex.
func (queue *Queue) findFirstSerial(pending []entry.Entry) (first uint64, isContiguous bool) {
	if first = queue.nextSerial; len(pending) > 0 {
		first = queue.getSerial(pending[0])
	}
	if len(queue.missing.serials) > 0 {
		first = min(first, queue.missing.serials[0].start)
	}
	return first, first+uint64(len(pending)) == queue.nextSerial
}

// describeSerials returns the result of findFirstSerial, and the later serial numbers that are neither missing nor in pending.
func (queue *Queue) describeSerials(pending []entry.Entry) (first uint64, removed []serialRange) {
	first, isContiguous := queue.findFirstSerial(pending)
	if isContiguous {
		return first, nil
	}
	start := first
	for _, queued := range pending {
		serial := queue.getSerial(queued)
		if start < serial {
			removed = append(removed, serialRange{start, serial})
		}
		start = serial + 1
	}
	return first, subtractRanges(append(removed, serialRange{start, queue.nextSerial}), queue.missing.serials)
}

// syncBounds writes the bounds if they lack an entry, or if isIdle and they differ. It then deletes the segments before them. The caller holds writeMutex.
func (queue *Queue) syncBounds(isIdle bool) error {
	queue.mutex.Lock()
	first, isContiguous := queue.findFirstSerial(queue.pending)
	if isContiguous {
		queue.checkedCursor = max(queue.checkedCursor, queue.delivered.cursor)
	}
	bounds := &serialBounds{serialRange{first, queue.nextSerial}, queue.lastTag, queue.checkedCursor, queue.firstCopySerial}
	queue.mutex.Unlock()
	if synced := queue.syncedBounds; synced != nil && synced.serials.end == bounds.serials.end && synced.firstCopySerial == bounds.firstCopySerial {
		if !isIdle {
			return nil
		} else if stored, _, err := queue.readBounds(); err == nil && stored == *bounds {
			return nil
		}
	}
	queue.syncedBounds = nil
	if err := segmentlog.OverwriteRecordFile(queue.getPath(boundsFileName), segmentlog.Record{Payload: codec.Encode(bounds)}, queue.options.FaultHook); err != nil {
		return err
	}
	queue.syncedBounds = bounds
	// The key log must explain the deletion too, in case the bounds are lost. The next call repeats a failed deletion.
	_ = queue.pendingLog.DeleteBefore(min(first, queue.loggedFirstSerial.Load()))
	return nil
}
