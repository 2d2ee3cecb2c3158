// Package segmentlog is an append-only log in files of bounded size, whose oldest files can be deleted.
//
// Each record has a number, such as a batch. Numbers may repeat or arrive slightly out of order. A new segment starts only
// at a number above all earlier ones, and is named after it, so a name bounds the numbers of all earlier segments.
package segmentlog

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/storage/diskfault"
)

const (
	segmentSuffix   = ".segment"
	writeBufferSize = 128 << 10
)

// ErrNotFound reports a number that no retained record has.
var ErrNotFound = errors.New("record not found")

// Options configures a [Log].
type Options struct {
	Directory string
	// SegmentSize is the size in bytes from which a new segment starts.
	SegmentSize int64
	FaultHook   diskfault.Hook
}

// Record is a payload with its number.
type Record struct {
	Number  uint64
	Payload []byte
	// FurtherParts continue Payload in a write, which saves the caller a copy. A read returns all of them in Payload.
	FurtherParts [][]byte
}

// Log is safe for concurrent use. A read does not wait for a sync.
type Log struct {
	options Options

	// writeMutex guards the fields up to mutex, and is held for every change of segments.
	writeMutex sync.Mutex
	// file is the last segment, or nil until openLastSegment opens it.
	file *os.File
	// buffer joins small parts into one write. Large ones bypass it.
	buffer    *bufio.Writer
	size      int64
	maxNumber uint64
	// isSynced is set while file durably ends at size. needsCopy is set while the last segment has damage.
	isSynced, needsCopy bool
	// emptySegments follow the last segment, and have no intact record.
	emptySegments []*segment
	// loss is the next result of CheckFiles.
	loss        *LossError
	hasLostTail bool

	mutex    sync.Mutex
	segments []*segment
}

// Open opens or creates the log in options.Directory, and changes no segment. Damage costs only the records that it touches.
func Open(options Options) (*Log, error) {
	if err := atomicfile.MakeDirectory(options.Directory, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(options.Directory)
	if err != nil {
		return nil, err
	}
	log := &Log{options: options, buffer: bufio.NewWriterSize(nil, writeBufferSize)}
	for _, file := range files {
		// An offsets file without its segment shows a deletion.
		name, isSegment := strings.CutSuffix(strings.TrimSuffix(file.Name(), offsetsSuffix), segmentSuffix)
		firstNumber, err := strconv.ParseUint(name, 10, 64)
		if !isSegment || err != nil || len(log.segments) > 0 && log.segments[len(log.segments)-1].firstNumber == firstNumber {
			continue
		}
		found := log.newSegment(firstNumber)
		if info, err := os.Stat(found.path); err == nil {
			found.minSize = info.Size()
		}
		log.segments = append(log.segments, found)
	}
	return log, log.loadLastSegment()
}

func (log *Log) newSegment(firstNumber uint64) *segment {
	return &segment{firstNumber: firstNumber, path: filepath.Join(log.options.Directory, fmt.Sprintf("%020d%s", firstNumber, segmentSuffix))}
}

// AppendRecords writes and syncs records, of which there is at least one. After an error the log is as before, and usable.
func (log *Log) AppendRecords(records ...Record) error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	if err := log.prepareSegment(records[0].Number); err != nil {
		return err
	}
	last := log.segments[len(log.segments)-1]
	parts, extents := encodeRecords(records, log.size)
	if err := log.writeSynced(last.path, parts...); err != nil {
		log.isSynced = false
		_ = log.openLastSegment() // If this truncation fails too, the next append repeats it.
		return err
	}
	for _, record := range records {
		log.maxNumber = max(log.maxNumber, record.Number)
	}
	log.size = computeEndOffset(extents)
	last.addExtents(extents)
	return nil
}

// ProbeAppend returns the error that an append of size bytes with the given number would have, and adds no record.
func (log *Log) ProbeAppend(number uint64, size int) error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	if err := log.prepareSegment(number); err != nil {
		return err
	}
	// After a crash, these bytes are a torn record, because their length field exceeds the file.
	err := log.writeSynced(log.segments[len(log.segments)-1].path, bytes.Repeat([]byte{0xff}, size))
	log.isSynced = false
	return errors.Join(err, log.openLastSegment())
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

func (log *Log) writeSynced(path string, parts ...[]byte) error {
	if err := log.options.FaultHook.InjectFault(diskfault.OperationWrite, path); err != nil {
		return err
	}
	log.buffer.Reset(io.NewOffsetWriter(log.file, log.size))
	for _, part := range parts {
		_, _ = log.buffer.Write(part) // Flush repeats its error.
	}
	if err := log.buffer.Flush(); err != nil {
		return err
	}
	if err := log.options.FaultHook.InjectFault(diskfault.OperationSync, path); err != nil {
		return err
	}
	return errors.Join(atomicfile.SyncData(log.file), checkFile(log.file, path, log.size))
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
// The error for a lost record wraps ErrNotFound or recordlog.ErrDamaged.
func (log *Log) ReadRecord(number uint64) ([]byte, error) {
	segments := log.getSegments()
	index := sort.Search(len(segments), func(index int) bool { return segments[index].firstNumber > number })
	if index == 0 {
		return nil, ErrNotFound
	}
	return segments[index-1].readRecord(number)
}

// ReplayRecords calls handleRecord for every intact record, in the order of writing. CheckFiles then reports damage.
func (log *Log) ReplayRecords(handleRecord func(Record) error) error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	for index, segment := range log.segments {
		result, err := segment.scanRecords(handleRecord)
		if log.recordLoss(index, result.damage); err != nil {
			return err
		}
	}
	return nil
}

// GetFirstNumber returns the number at which the first segment starts, or 0.
func (log *Log) GetFirstNumber() uint64 {
	if segments := log.getSegments(); len(segments) > 0 {
		return segments[0].firstNumber
	}
	return 0
}

// FindLastSegment returns the number at which the last segment starts, or false if there is none.
func (log *Log) FindLastSegment() (firstNumber uint64, exists bool) {
	if segments := log.getSegments(); len(segments) > 0 {
		return segments[len(segments)-1].firstNumber, true
	}
	return 0, false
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
func (log *Log) DeleteAll() error { return log.removeAll(func(*segment) error { return nil }) }

// MoveSegments empties the log, and keeps its segments in a subdirectory with the given name. The log's own directory may be a mount point.
func (log *Log) MoveSegments(name string) error {
	directory := filepath.Join(log.options.Directory, name)
	return log.removeAll(func(first *segment) error {
		if len(log.segments) == 1 && log.size == 0 {
			return nil
		} else if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
			return err
		}
		for _, path := range first.listPaths() {
			if err := os.Rename(path, filepath.Join(directory, filepath.Base(path))); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		return atomicfile.SyncDirectory(directory)
	})
}

// removeAll empties the log, and passes each segment to saveSegment before it deletes what is left of that.
func (log *Log) removeAll(saveSegment func(*segment) error) error {
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	for len(log.segments) > 0 {
		if err := saveSegment(log.segments[0]); err != nil {
			return err
		} else if err := log.deleteFirstSegment(); err != nil {
			return err
		}
	}
	log.size, log.maxNumber = 0, 0
	return errors.Join(log.closeFile(), log.deleteEmptySegments())
}

func (log *Log) deleteFirstSegment() error {
	if err := cmp.Or(log.segments[0].deleteFiles(), atomicfile.MakeDirectory(log.options.Directory, 0o700)); err != nil {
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
	log.isSynced, log.needsCopy = false, false
	if log.file != nil {
		err, log.file = log.file.Close(), nil
	}
	return err
}
