package evidencelog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/evidence"
)

// segmentCount is the number of full segments that fit in a series.
const segmentCount = 16

// The size limits of the two series, in bytes. Each may be exceeded by one segment.
const (
	// MaxExpectedSize holds more records than evidence.ClassShared does.
	MaxExpectedSize   = 4 << 20
	MaxUnexpectedSize = 512 << 20
)

// series is a log of numbered segment files. A process appends only to segments
// that it has created, so a torn entry is always the last of its file.
type series struct {
	directory, name string
	maxSize         int64
	file            *os.File
	size            int64
}

// Statements is the log of a node's statements. It is not safe for concurrent use.
type Statements struct {
	expected, unexpected series
	acceptedPath         string
	unindexed            []*evidence.Record
	needsSync            bool
}

// OpenStatements returns the log in dataDirectory. It creates no file before the first Append.
func OpenStatements(dataDirectory string) *Statements {
	directory := filepath.Join(dataDirectory, DirectoryName)
	return &Statements{
		acceptedPath: filepath.Join(directory, "accepted"),
		expected:     series{directory: directory, name: "expected", maxSize: MaxExpectedSize},
		unexpected:   series{directory: directory, name: "unexpected", maxSize: MaxUnexpectedSize},
	}
}

func (s *series) buildPath(number uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-%010d", s.name, number))
}

// pruneSegments deletes the segments beyond the size limit, and returns the numbers of the others in ascending order.
// It ignores their age, which a wrong clock would misjudge.
func (s *series) pruneSegments() ([]uint64, error) {
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var numbers []uint64
	var size int64
	for _, entry := range slices.Backward(entries) {
		suffix, isSegment := strings.CutPrefix(entry.Name(), s.name+"-")
		number, err := strconv.ParseUint(suffix, 10, 63)
		if !isSegment || err != nil {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		if size += info.Size(); size <= s.maxSize {
			numbers = append(numbers, number)
		} else if err := os.Remove(s.buildPath(number)); err != nil {
			return nil, err
		}
	}
	slices.Reverse(numbers)
	return numbers, nil
}

func (s *series) startSegment() error {
	if err := errors.Join(s.closeSegment(), atomicfile.MakeDirectory(s.directory, 0o700)); err != nil {
		return err
	}
	numbers, err := s.pruneSegments()
	if err != nil {
		return err
	}
	s.file, err = os.OpenFile(s.buildPath(slices.Max(append(numbers, 0))+1), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if s.size = 0; err != nil {
		return err
	}
	return atomicfile.SyncDirectory(s.directory)
}

func (s *series) closeSegment() error {
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	return errors.Join(file.Sync(), file.Close())
}

func (s *series) appendEntries(entries []byte) error {
	if len(entries) == 0 {
		return nil
	}
	if s.file == nil || s.size >= s.maxSize/segmentCount {
		if err := s.startSegment(); err != nil {
			return err
		}
	}
	s.size += int64(len(entries))
	if _, err := s.file.Write(entries); err != nil {
		return errors.Join(err, s.closeSegment())
	}
	return nil
}

// Load passes the stored records to visit, oldest first within each series. It
// omits the rest of a segment after a damaged entry.
func (log *Statements) Load(visit func(*evidence.Record)) error {
	ring, _ := os.Open(log.acceptedPath)
	defer func() { _ = ring.Close() }()
	for _, s := range []*series{&log.expected, &log.unexpected} {
		numbers, err := s.pruneSegments()
		for index := 0; index < len(numbers) && err == nil; index++ {
			var data []byte
			for data, err = os.ReadFile(s.buildPath(numbers[index])); len(data) > 0; {
				var record evidence.Record
				rest, damage := decodeEntry(data, &record)
				if data = rest; damage == nil {
					visit(&record)
					if hasSlot(&record) && isMissingFromRing(ring, &record) {
						log.unindexed = append(log.unindexed, &record)
					}
				}
			}
		}
		if err != nil {
			return fmt.Errorf("read statements: %w", err)
		}
	}
	return nil
}

// Append writes records, which then survive the end of the process.
func (log *Statements) Append(records []evidence.Record) error {
	var expected, unexpected []byte
	for index := range records {
		if record := &records[index]; record.Class >= evidence.ClassShared && !record.IsUnexpected {
			expected = appendEntry(expected, record)
			if hasSlot(record) {
				log.unindexed = append(log.unindexed, record)
			}
		} else {
			unexpected, log.needsSync = appendEntry(unexpected, record), true
		}
	}
	err := errors.Join(log.expected.appendEntries(expected), log.unexpected.appendEntries(unexpected))
	if len(log.unindexed) >= maxUnindexedCount {
		err = errors.Join(err, log.writeUnindexed())
	}
	if err != nil {
		return fmt.Errorf("store statements: %w", err)
	}
	return nil
}

// NeedsSync reports whether a statement that a healthy cluster does not produce could be lost with the power.
func (log *Statements) NeedsSync() bool { return log.needsSync }

// Sync makes all appended records survive a power loss.
func (log *Statements) Sync() (err error) {
	log.needsSync = false
	for _, s := range []*series{&log.expected, &log.unexpected} {
		if s.file == nil {
			continue
		}
		// A failed sync may leave a gap, after which Load reads nothing.
		if syncErr := s.file.Sync(); syncErr != nil {
			err = errors.Join(err, syncErr, s.closeSegment())
		}
	}
	return err
}

// Close syncs and closes the files.
func (log *Statements) Close() error {
	return errors.Join(log.expected.closeSegment(), log.unexpected.closeSegment())
}
