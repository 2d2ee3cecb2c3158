// Package segmentlog is an append-only log in files of bounded size, whose oldest files can be deleted.
//
// Each record has a number, such as a batch. Numbers may repeat or arrive slightly out of order. A new segment starts only
// at a number above all earlier ones, and is named after it, so a name bounds the numbers of all earlier segments.
package segmentlog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/recordlog"
)

const segmentSuffix = ".segment"

// ErrNotFound reports a number that no retained record has.
var ErrNotFound = errors.New("record not found")

// Options configures a [Log].
type Options struct {
	Directory string
	// SegmentSize is the size in bytes from which a new segment starts.
	SegmentSize int64
	// IsReplaceable lets Open discard intact records after a damaged one in the last segment, and ReplayRecords skip them in the others. Without it that is an error,
	// and each call of AppendRecords must pass one record, so that a power loss can tear only the last.
	IsReplaceable bool
	FaultHook     diskfault.Hook
}

// Record is a payload with its number.
type Record struct {
	Number  uint64
	Payload []byte
}

// Log is safe for concurrent use. A read does not wait for a sync.
type Log struct {
	options Options

	// writeMutex guards the fields up to mutex, and is held for every change of segments.
	writeMutex sync.Mutex
	// file is the last segment, or nil until the next append opens it and truncates it to size.
	file      *os.File
	size      int64
	maxNumber uint64

	mutex    sync.Mutex
	segments []*segment
}

// Open opens or creates the log in options.Directory, and discards a torn last record.
func Open(options Options) (*Log, error) {
	if err := atomicfile.MakeDirectory(options.Directory, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(options.Directory)
	if err != nil {
		return nil, err
	}
	log := &Log{options: options}
	for _, file := range files {
		name, isSegment := strings.CutSuffix(file.Name(), segmentSuffix)
		if firstNumber, err := strconv.ParseUint(name, 10, 64); isSegment && err == nil {
			log.segments = append(log.segments, log.newSegment(firstNumber))
		}
	}
	return log, log.recoverLastSegment()
}

func (log *Log) newSegment(firstNumber uint64) *segment {
	return &segment{firstNumber: firstNumber, path: filepath.Join(log.options.Directory, fmt.Sprintf("%020d%s", firstNumber, segmentSuffix))}
}

func (log *Log) recoverLastSegment() error {
	for _, last := range slices.Backward(log.segments) {
		err := last.scanRecords(func(record Record, size int64) error {
			last.extents = append(last.extents, extent{number: record.Number, offset: log.size, size: size})
			log.size, log.maxNumber = log.size+size, max(log.maxNumber, record.Number)
			return nil
		})
		if isDiscarded := errors.Is(err, errTornTail) || log.options.IsReplaceable && errors.Is(err, recordlog.ErrDamaged); err != nil && !isDiscarded {
			return err
		}
		if last.isIndexed = true; log.size > 0 {
			// A killed process can leave records that are readable but not durable before this sync.
			return log.openLastSegment()
		}
		if err := os.Remove(last.path); err != nil {
			return err
		}
		log.segments = log.segments[:len(log.segments)-1]
	}
	return nil
}

func (log *Log) openLastSegment() error {
	if log.file != nil || len(log.segments) == 0 {
		return nil
	}
	flags := os.O_WRONLY
	if log.size == 0 {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(log.segments[len(log.segments)-1].path, flags, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Truncate(log.size), atomicfile.SyncData(file), atomicfile.SyncDirectory(log.options.Directory)); err != nil {
		return errors.Join(err, file.Close())
	}
	log.file = file
	return nil
}

// AppendRecords writes and syncs records, of which there is at least one. After an error the log is as before, and usable.
func (log *Log) AppendRecords(records ...Record) error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	if err := log.prepareSegment(records[0].Number); err != nil {
		return err
	}
	last := log.segments[len(log.segments)-1]
	encoded, extents := encodeRecords(records, log.size)
	if err := log.writeSynced(last.path, encoded); err != nil {
		// If this truncation fails too, the next append repeats it.
		_, _ = log.closeFile(), log.openLastSegment()
		return err
	}
	for _, record := range records {
		log.maxNumber = max(log.maxNumber, record.Number)
	}
	log.size += int64(len(encoded))
	last.addExtents(extents)
	return nil
}

// prepareSegment opens the segment for a record with the given number.
func (log *Log) prepareSegment(number uint64) error {
	if err := log.openLastSegment(); err != nil {
		return err
	}
	if len(log.segments) > 0 && (log.size < log.options.SegmentSize || number <= log.maxNumber) {
		return nil
	}
	next := log.newSegment(number)
	next.isIndexed, log.size, log.maxNumber = true, 0, number
	log.setSegments(append(log.segments, next))
	return errors.Join(log.closeFile(), log.openLastSegment())
}

func (log *Log) writeSynced(path string, encoded []byte) error {
	if err := log.options.FaultHook.InjectFault(diskfault.OperationWrite, path); err != nil {
		return err
	}
	if _, err := log.file.WriteAt(encoded, log.size); err != nil {
		return err
	}
	if err := log.options.FaultHook.InjectFault(diskfault.OperationSync, path); err != nil {
		return err
	}
	return errors.Join(atomicfile.SyncData(log.file), checkSameFile(log.file, path))
}

// checkSameFile returns nil if file is still at path. A deleted file accepts writes and syncs, but keeps nothing.
func checkSameFile(file *os.File, path string) error {
	expected, fileErr := file.Stat()
	actual, pathErr := os.Stat(path)
	if err := errors.Join(fileErr, pathErr); err != nil || os.SameFile(expected, actual) {
		return err
	}
	return fmt.Errorf("%s was replaced while in use", path)
}

func (log *Log) getSegments() []*segment {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.segments
}

func (log *Log) setSegments(segments []*segment) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.segments = segments
}

// ReadRecord returns the payload of the last record with the given number, in a log whose numbers never decrease.
func (log *Log) ReadRecord(number uint64) ([]byte, error) {
	segments := log.getSegments()
	index := sort.Search(len(segments), func(index int) bool { return segments[index].firstNumber > number })
	if index == 0 {
		return nil, ErrNotFound
	}
	return segments[index-1].readRecord(number)
}

// ReplayRecords calls handleRecord for every record, in the order of writing. It must not run during an append.
func (log *Log) ReplayRecords(handleRecord func(Record) error) error {
	for _, segment := range log.getSegments() {
		err := segment.scanRecords(func(record Record, _ int64) error { return handleRecord(record) })
		if isSkipped := log.options.IsReplaceable && errors.Is(err, recordlog.ErrDamaged); err != nil && !isSkipped {
			return err
		}
	}
	return nil
}

// GetMaxNumber returns the highest number that was written, or 0.
func (log *Log) GetMaxNumber() uint64 {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	return log.maxNumber
}

// DeleteBefore deletes the segments in which every record is below number, except the last segment.
func (log *Log) DeleteBefore(number uint64) error {
	isFirstObsolete := func(segments []*segment) bool { return len(segments) > 1 && segments[1].firstNumber <= number }
	if !isFirstObsolete(log.getSegments()) {
		return nil // The usual call does not wait for a concurrent sync.
	}
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	for isFirstObsolete(log.segments) {
		if err := log.deleteFirstSegment(); err != nil {
			return err
		}
	}
	return nil
}

// DeleteAll empties the log, from the oldest segment on.
func (log *Log) DeleteAll() error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	for len(log.segments) > 0 {
		if err := log.deleteFirstSegment(); err != nil {
			return err
		}
	}
	log.size, log.maxNumber = 0, 0
	return log.closeFile()
}

// MoveSegments empties the log, whose directory becomes directory unless the log has no record.
func (log *Log) MoveSegments(directory string) error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	if len(log.segments) > 1 || log.size > 0 {
		if err := os.Rename(log.options.Directory, directory); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	} else if len(log.segments) > 0 {
		if err := log.deleteFirstSegment(); err != nil {
			return err
		}
	}
	log.setSegments(nil)
	log.size, log.maxNumber = 0, 0
	return errors.Join(log.closeFile(), atomicfile.MakeDirectory(log.options.Directory, 0o700))
}

func (log *Log) deleteFirstSegment() error {
	if err := os.Remove(log.segments[0].path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	log.setSegments(slices.Clone(log.segments[1:]))
	return atomicfile.SyncDirectory(log.options.Directory)
}

// Close closes the last segment.
func (log *Log) Close() error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	return log.closeFile()
}

func (log *Log) closeFile() (err error) {
	if log.file != nil {
		err, log.file = log.file.Close(), nil
	}
	return err
}
