package segmentlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/recordlog"
)

const (
	// rewrittenRecordCount is the number of last records that are written again, which covers a batch's body and outcome.
	rewrittenRecordCount = 2
	// checkedSegmentCount is the number of last segments that CheckFiles examines.
	checkedSegmentCount = 64
)

// LossError reports lost records. Their segments hold the numbers from FirstNumber to LastNumber.
type LossError struct {
	FirstNumber, LastNumber uint64
	// cause is the first finding.
	cause error
}

func (loss *LossError) Error() string { return loss.cause.Error() }
func (loss *LossError) Unwrap() error { return loss.cause }

// recordLoss adds the segment at index to the next result of CheckFiles, unless cause is nil.
func (log *Log) recordLoss(index int, cause error) {
	if cause == nil {
		return
	}
	firstNumber, lastNumber := log.segments[index].firstNumber, log.maxNumber
	if index+1 < len(log.segments) {
		lastNumber = log.segments[index+1].firstNumber - 1
	}
	if log.loss == nil {
		log.loss = &LossError{firstNumber, lastNumber, cause}
	}
	log.loss.FirstNumber, log.loss.LastNumber = min(log.loss.FirstNumber, firstNumber), max(log.loss.LastNumber, lastNumber)
}

// loadLastSegment indexes the last segment that has an intact record.
func (log *Log) loadLastSegment() error {
	for index, last := range slices.Backward(log.segments) {
		result, err := last.scanRecords(nil)
		if err != nil {
			return err
		}
		log.hasLostTail = log.hasLostTail || result.hasLostTail
		if len(result.extents) > 0 {
			last.extents, last.isIndexed, log.size, log.needsCopy = result.extents, true, computeEndOffset(result.extents), result.damage != nil
			log.maxNumber = max(last.firstNumber, slices.MaxFunc(result.extents, func(a, b extent) int { return cmp.Compare(a.number, b.number) }).number)
			last.minSize = log.size
		}
		if log.recordLoss(index, result.damage); last.isIndexed {
			return nil
		}
		log.segments, log.emptySegments = log.segments[:len(log.segments)-1], append(log.emptySegments, last)
	}
	return nil
}

// HasLostTail reports whether Open found more than a torn record after the last intact one. Only its caller can know whether a torn record had been synced.
func (log *Log) HasLostTail() bool { return log.hasLostTail }

// SyncRecords makes the records that Open has found durable, as the first append does too. It discards damaged ones of the last segment.
func (log *Log) SyncRecords() error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	return log.openLastSegment()
}

// CheckFiles returns a *LossError if damage, a deletion or a truncation has been found since its last call. The log stays usable, but may lack records.
func (log *Log) CheckFiles() error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	for index := max(0, len(log.segments)-checkedSegmentCount); index < len(log.segments); index++ {
		checked := log.segments[index]
		if info, err := os.Stat(checked.path); checked.minSize > 0 && (errors.Is(err, os.ErrNotExist) || err == nil && info.Size() < checked.minSize) {
			checked.minSize = 0
			log.recordLoss(index, fmt.Errorf("%s was deleted or truncated while in use", checked.path))
		}
	}
	if log.file != nil {
		_ = log.openLastSegment() // The next append repeats a failed repair, and returns its error.
	}
	if loss := log.loss; loss != nil {
		log.loss = nil
		return loss
	}
	return nil
}

// openLastSegment returns nil once file is the last segment, and durably holds exactly its indexed records.
func (log *Log) openLastSegment() error {
	if err := log.deleteEmptySegments(); err != nil || len(log.segments) == 0 {
		return err
	}
	last := log.segments[len(log.segments)-1]
	if err := log.openFile(last); errors.Is(err, recordlog.ErrDamaged) {
		log.needsCopy = true
		log.recordLoss(len(log.segments)-1, err)
	} else if err != nil || !log.needsCopy {
		return err
	}
	if err := log.copyIntactRecords(last); err != nil {
		return err
	}
	return log.openFile(last)
}

// openFile is openLastSegment without the repair of damage.
func (log *Log) openFile(last *segment) (err error) {
	if log.file == nil {
		if err := atomicfile.MakeDirectory(log.options.Directory, 0o700); err != nil {
			return err
		} else if log.file, err = os.OpenFile(last.path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
			return err
		}
	}
	if err := checkFile(log.file, last.path, log.size); err != nil || log.isSynced || log.needsCopy {
		return err
	}
	return log.rewriteLastRecords(last)
}

func (log *Log) deleteEmptySegments() error {
	for ; len(log.emptySegments) > 0; log.emptySegments = log.emptySegments[1:] {
		if err := log.emptySegments[0].deleteFiles(); err != nil {
			return err
		}
	}
	return nil
}

// checkFile returns nil if file is still at path, with at least minSize bytes. A deleted file accepts writes and syncs, but keeps nothing.
func checkFile(file *os.File, path string, minSize int64) error {
	expected, fileErr := file.Stat()
	actual, pathErr := os.Stat(path)
	if err := cmp.Or(fileErr, pathErr); err != nil {
		return classifyReadError(err)
	} else if !os.SameFile(expected, actual) || actual.Size() < minSize {
		return fmt.Errorf("%w: %s was replaced or truncated while in use", recordlog.ErrDamaged, path)
	}
	return nil
}

// rewriteLastRecords truncates file to size and syncs it. After a failed sync, Linux marks the unwritten
// pages as clean, so a later sync, also of another process, stores them only if they are written again.
func (log *Log) rewriteLastRecords(last *segment) error {
	for _, location := range last.extents[max(0, len(last.extents)-rewrittenRecordCount):] {
		content, _, err := readExtent(log.file, location)
		if err != nil {
			return err
		} else if _, err := log.file.WriteAt(content, location.offset); err != nil {
			return err
		}
	}
	if err := errors.Join(log.file.Truncate(log.size), atomicfile.SyncData(log.file), atomicfile.SyncDirectory(log.options.Directory)); err != nil {
		return err
	}
	last.writeOffsets(0)
	log.isSynced = true
	return nil
}

// copyIntactRecords replaces the last segment by the indexed records that file still has, and closes file.
func (log *Log) copyIntactRecords(last *segment) error {
	if err := atomicfile.MakeDirectory(log.options.Directory, 0o700); err != nil {
		return err
	}
	last.mutex.Lock()
	defer last.mutex.Unlock()
	var copied []extent
	if err := atomicfile.WriteStream(last.path, 0o600, func(output io.Writer) error {
		for _, location := range last.extents {
			content, _, err := readExtent(log.file, location)
			if errors.Is(err, recordlog.ErrDamaged) {
				log.recordLoss(len(log.segments)-1, err)
				continue
			} else if err != nil {
				return err
			} else if _, err := output.Write(content); err != nil {
				return err
			}
			location.offset = computeEndOffset(copied)
			copied = append(copied, location)
		}
		return nil
	}); err != nil {
		return err
	}
	last.extents, last.minSize, log.size = copied, computeEndOffset(copied), computeEndOffset(copied)
	return log.closeFile()
}
