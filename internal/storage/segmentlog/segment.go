package segmentlog

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sort"
	"sync"
	"syscall"

	"laketon.example/laketon/internal/storage/recordlog"
)

const (
	lengthSize     = 4
	numberSize     = 8
	scanBufferSize = 64 << 10
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// recordFormat frames a number and a payload.
	recordFormat = recordlog.Format{LengthSize: lengthSize, ComputeChecksum: func(length, payload []byte) uint32 {
		return crc32.Update(crc32.Checksum(length, checksumTable), checksumTable, payload)
	}}
)

// extent locates a framed record in its segment.
type extent struct {
	number       uint64
	offset, size int64
	checksum     uint32
}

type segment struct {
	firstNumber uint64
	path        string
	// minSize is the size below which the file has lost data. The log's writeMutex guards it.
	minSize int64

	// mutex guards the index, which an older segment builds at its first read, and the replacement of the file.
	mutex     sync.Mutex
	extents   []extent
	isIndexed bool
}

// scanResult describes a segment's file.
type scanResult struct {
	extents []extent
	// damage is the first damage other than a torn last record.
	damage error
	// hasLostTail reports such damage after the last intact record.
	hasLostTail bool
}

// encodeRecords returns the parts of the framed records, which share the memory of their payloads. The first record is at offset.
func encodeRecords(records []Record, offset int64) (parts [][]byte, extents []extent) {
	for _, record := range records {
		size := numberSize + len(record.Payload)
		for _, part := range record.FurtherParts {
			size += len(part)
		}
		prefix := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(size)), record.Number)
		checksum := recordFormat.ComputeChecksum(prefix, record.Payload)
		for _, part := range record.FurtherParts {
			checksum = crc32.Update(checksum, checksumTable, part)
		}
		parts = append(append(append(parts, prefix, record.Payload), record.FurtherParts...), binary.BigEndian.AppendUint32(nil, checksum))
		extents = append(extents, extent{number: record.Number, offset: offset, size: int64(lengthSize + size + crc32.Size), checksum: checksum})
		offset = computeEndOffset(extents)
	}
	return parts, extents
}

func encodeRecord(record Record) []byte {
	parts, _ := encodeRecords([]Record{record}, 0)
	return slices.Concat(parts...)
}

func decodeRecord(framed []byte, readErr error) (Record, error) {
	if readErr != nil {
		return Record{}, classifyReadError(readErr)
	} else if len(framed) < numberSize {
		return Record{}, fmt.Errorf("%w: byteCount=%d, expected at least %d", recordlog.ErrDamaged, len(framed), numberSize)
	}
	return Record{Number: binary.BigEndian.Uint64(framed), Payload: framed[numberSize:]}, nil
}

func cutRecord(content []byte) (Record, error) {
	framed, _, err := recordFormat.CutRecord(content)
	return decodeRecord(framed, err)
}

// classifyReadError wraps recordlog.ErrDamaged around an error that shows lost data. Others, such as EMFILE, say nothing about the file.
func classifyReadError(err error) error {
	for _, cause := range []error{io.EOF, os.ErrNotExist, syscall.EIO, syscall.EBADMSG} {
		if errors.Is(err, cause) {
			return fmt.Errorf("%w: %w", recordlog.ErrDamaged, err)
		}
	}
	return err
}

// scanRecords calls handleRecord, unless that is nil, for each intact record. Damage is no error.
func (segment *segment) scanRecords(handleRecord func(Record) error) (result scanResult, err error) {
	file, err := os.Open(segment.path)
	if err = classifyReadError(err); errors.Is(err, recordlog.ErrDamaged) {
		return scanResult{damage: err, hasLostTail: true}, nil
	} else if err != nil {
		return result, err
	}
	defer func() { _ = file.Close() }()
	fileSize, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return result, err
	}
	listed, input := segment.readOffsets(), bufio.NewReaderSize(io.NewSectionReader(file, 0, fileSize), scanBufferSize)
	// candidate is the position of the next record. Its checksum is not nil if it comes from the offsets file.
	var candidate position
	for candidate.offset < fileSize {
		framed, err := recordFormat.ReadRecord(input, min(fileSize, cmp.Or(candidate.endOffset, fileSize))-candidate.offset)
		record, err := decodeRecord(framed, err)
		if err == nil {
			found := extent{number: record.Number, offset: candidate.offset, size: int64(lengthSize + len(framed) + crc32.Size)}
			found.checksum = recordFormat.ComputeChecksum(binary.BigEndian.AppendUint32(nil, uint32(len(framed))), framed)
			if candidate.checksum == nil || *candidate.checksum == found.checksum {
				result.extents, result.hasLostTail, candidate = append(result.extents, found), false, position{offset: found.offset + found.size}
				if handleRecord != nil {
					if err := handleRecord(record); err != nil {
						return result, fmt.Errorf("read %s at offset=%d: %w", segment.path, found.offset, err)
					}
				}
				continue
			}
		} else if !errors.Is(err, recordlog.ErrDamaged) {
			return result, err
		} else if !result.hasLostTail && !isTornRecord(file, candidate.offset, fileSize) {
			result.damage, result.hasLostTail = cmp.Or(result.damage, fmt.Errorf("read %s at offset=%d: %w", segment.path, candidate.offset, err)), true
		}
		candidate = findNextPosition(file, fileSize, listed, candidate.offset)
		input.Reset(io.NewSectionReader(file, candidate.offset, max(0, fileSize-candidate.offset)))
	}
	if len(listed) > len(result.extents) {
		result.damage = cmp.Or(result.damage, fmt.Errorf("%w: %s has %d intact records, expected %d", recordlog.ErrDamaged, segment.path, len(result.extents), len(listed)))
		result.hasLostTail = result.hasLostTail || listed[len(listed)-1].offset >= computeEndOffset(result.extents)
	}
	return result, nil
}

func computeEndOffset(extents []extent) int64 {
	if len(extents) == 0 {
		return 0
	}
	return extents[len(extents)-1].offset + extents[len(extents)-1].size
}

// isTornRecord reports whether the file ends within the record at offset, and not with an intact record.
func isTornRecord(file *os.File, offset, fileSize int64) bool {
	if size, err := readFramedSize(file, offset); err != nil || offset+size <= fileSize {
		return errors.Is(err, io.EOF)
	}
	content := make([]byte, fileSize-offset)
	if _, err := file.ReadAt(content, offset); err != nil {
		return false
	}
	for ; len(content) > lengthSize; content = content[1:] {
		if decodeFramedSize(content) == int64(len(content)) {
			if _, err := cutRecord(content); err == nil {
				return false
			}
		}
	}
	return true
}

func decodeFramedSize(header []byte) int64 {
	return lengthSize + int64(binary.BigEndian.Uint32(header)) + crc32.Size
}

func readFramedSize(file *os.File, offset int64) (int64, error) {
	var header [lengthSize]byte
	_, err := file.ReadAt(header[:], offset)
	return decodeFramedSize(header[:]), err
}

// readExtent returns the framed bytes and the record at location.
func readExtent(file *os.File, location extent) (content []byte, record Record, err error) {
	content = make([]byte, location.size)
	if _, err = file.ReadAt(content, location.offset); err == nil {
		record, err = cutRecord(content)
	}
	if actual := binary.BigEndian.Uint32(content[len(content)-crc32.Size:]); err == nil && actual != location.checksum {
		err = fmt.Errorf("%w: checksum=%08x, expected %08x", recordlog.ErrDamaged, actual, location.checksum)
	}
	if err != nil {
		return nil, Record{}, fmt.Errorf("read %s at offset=%d: %w", file.Name(), location.offset, classifyReadError(err))
	}
	return content, record, nil
}

func (segment *segment) addExtents(extents []extent) {
	segment.mutex.Lock()
	segment.extents = append(segment.extents, extents...)
	segment.mutex.Unlock()
	segment.minSize = computeEndOffset(extents)
	segment.writeOffsets(len(segment.extents) - len(extents))
}

func (segment *segment) readRecord(number uint64) ([]byte, error) {
	file, location, err := segment.openExtent(number)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	_, record, err := readExtent(file, location)
	return record.Payload, err
}

func (segment *segment) openExtent(number uint64) (*os.File, extent, error) {
	segment.mutex.Lock()
	defer segment.mutex.Unlock()
	if !segment.isIndexed {
		result, err := segment.scanRecords(nil)
		if err != nil {
			return nil, extent{}, err
		}
		segment.extents, segment.isIndexed = result.extents, true
	}
	index := sort.Search(len(segment.extents), func(index int) bool { return segment.extents[index].number > number }) - 1
	if index < 0 || segment.extents[index].number != number {
		// The replacements of damaged records can follow higher numbers.
		index = slices.IndexFunc(segment.extents, func(location extent) bool { return location.number == number })
	}
	if index < 0 {
		return nil, extent{}, fmt.Errorf("%w: number=%d in %s", ErrNotFound, number, segment.path)
	}
	file, err := os.Open(segment.path)
	return file, segment.extents[index], classifyReadError(err)
}

func (segment *segment) listPaths() []string {
	return []string{segment.path + offsetsSuffix, segment.path}
}

func (segment *segment) deleteFiles() error {
	for _, path := range segment.listPaths() {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
