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
	"laketon.example/laketon/internal/protocol/codec"
)

// segmentCount is the number of full segments that fit in a series.
const segmentCount = 64

// maxUnwrittenSize bounds the entries of one series that wait for a failing disk, in bytes.
const maxUnwrittenSize = 16 << 20

// series is a log of numbered segment files. A process appends only to segments
// that it has created, so a torn entry is always the last of its file.
type series struct {
	directory, name string
	maxSize         int64
	// isVolatile is set if the entries need to survive only the end of the process, and are never synced.
	isVolatile bool
	file       *os.File
	path       string
	size       int64
	// unwritten holds the entries of failed writes, which the next write repeats at the same offset, and of failed syncs.
	unwritten []byte
	// unsynced holds the entries at the end of file that a power loss could still drop.
	unsynced []byte
	// failedPath, unless empty, is a closed segment whose entries from failedOffset are in unwritten.
	failedPath   string
	failedOffset int64
}

func (s *series) buildPath(number uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-%010d", s.name, number))
}

// pruneSegments deletes the closed segments that are empty or beyond maxSize, and returns the numbers
// of the others in ascending order. It ignores their age, which a wrong clock would misjudge.
func (s *series) pruneSegments(maxSize int64) ([]uint64, error) {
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
		isOpen := s.file != nil && s.path == s.buildPath(number)
		if size += info.Size(); isOpen || size <= maxSize && info.Size() > 0 {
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
	numbers, err := s.pruneSegments(s.maxSize)
	if err != nil {
		return err
	}
	s.path = s.buildPath(slices.Max(append(numbers, 0)) + 1)
	s.file, err = os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if s.size = 0; err != nil || s.isVolatile {
		return err
	}
	if err := atomicfile.SyncDirectory(s.directory); err != nil {
		return errors.Join(err, s.closeSegment())
	}
	return nil
}

func (s *series) closeSegment() error {
	if err := s.syncSegment(); err != nil || s.file == nil {
		return err
	}
	file := s.file
	s.file = nil
	return file.Close()
}

func (s *series) syncSegment() error {
	if len(s.unsynced) == 0 {
		return nil
	}
	entries := s.unsynced
	s.unsynced = nil
	// A failed sync may leave a gap, after which loadEntries reads nothing, and which a second sync does not fill.
	if err := s.file.Sync(); err != nil {
		s.failedPath, s.failedOffset, s.unwritten = s.path, s.size-int64(len(entries)), append(entries, s.unwritten...)
		return errors.Join(err, s.closeSegment())
	}
	return nil
}

func (s *series) appendEntries(entries []byte) error {
	if int64(len(s.unwritten)) < min(s.maxSize/2, maxUnwrittenSize) {
		s.unwritten = append(s.unwritten, entries...)
	}
	if len(s.unwritten) == 0 {
		return nil
	}
	if s.file == nil || s.size >= s.maxSize/segmentCount {
		if err := s.startSegment(); err != nil {
			return err
		}
	}
	if _, err := s.file.WriteAt(s.unwritten, s.size); err != nil {
		return err
	}
	if s.failedPath != "" && s.failedPath != s.path {
		// The copies of repeated failures would displace durable segments. One that remains is only a duplicate.
		_ = os.Truncate(s.failedPath, s.failedOffset)
	}
	if s.failedPath = ""; !s.isVolatile {
		s.unsynced = append(s.unsynced, s.unwritten...)
	}
	s.size, s.unwritten = s.size+int64(len(s.unwritten)), nil
	return nil
}

func (s *series) syncClosedSegment(number uint64) error {
	file, err := os.OpenFile(s.buildPath(number), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// loadEntries passes the entries of s to visit, oldest first. It omits the rest
// of a segment after a damaged entry or a failed read, and continues with the next.
// It syncs the last segment, which a killed process leaves unsynced. If that fails, the next write repeats its entries.
func loadEntries[T any, P interface {
	*T
	codec.Value
}](s *series, visit func(P)) error {
	numbers, err := s.pruneSegments(s.maxSize)
	for _, number := range numbers {
		data, readErr := os.ReadFile(s.buildPath(number))
		validEntries := data[:0]
		for err = errors.Join(err, readErr); len(data) > 0; {
			value := P(new(T))
			rest, damage := decodeEntry(data, value)
			if damage == nil {
				validEntries = validEntries[:len(validEntries)+len(data)-len(rest)]
				visit(value)
			}
			data = rest
		}
		if !s.isVolatile && number == numbers[len(numbers)-1] && s.syncClosedSegment(number) != nil {
			s.unwritten = append(s.unwritten, validEntries...)
		}
	}
	if err != nil {
		return fmt.Errorf("read %s statements: %w", s.name, err)
	}
	return nil
}
