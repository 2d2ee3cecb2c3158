package segmentlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sort"
	"sync"

	"laketon.example/laketon/internal/storage/recordlog"
)

const (
	lengthSize = 4
	numberSize = 8
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// recordFormat frames a number and a payload.
	recordFormat = recordlog.Format{LengthSize: lengthSize, ComputeChecksum: func(length, payload []byte) uint32 {
		return crc32.Update(crc32.Checksum(length, checksumTable), checksumTable, payload)
	}}
	errTornTail = errors.New("no intact record follows")
)

// extent locates a framed record in its segment.
type extent struct {
	number       uint64
	offset, size int64
}

type segment struct {
	firstNumber uint64
	path        string

	// mutex guards the index, which an older segment builds at its first read.
	mutex     sync.Mutex
	extents   []extent
	isIndexed bool
}

func encodeRecords(records []Record, offset int64) (encoded []byte, extents []extent) {
	for _, record := range records {
		start := len(encoded)
		encoded = recordFormat.AppendRecord(encoded, slices.Concat(binary.BigEndian.AppendUint64(nil, record.Number), record.Payload))
		extents = append(extents, extent{number: record.Number, offset: offset + int64(start), size: int64(len(encoded) - start)})
	}
	return encoded, extents
}

func cutRecord(content []byte) (record Record, rest []byte, err error) {
	framed, rest, err := recordFormat.CutRecord(content)
	if err != nil {
		return Record{}, nil, err
	} else if len(framed) < numberSize {
		return Record{}, nil, fmt.Errorf("%w: byteCount=%d, expected at least %d", recordlog.ErrDamaged, len(framed), numberSize)
	}
	return Record{Number: binary.BigEndian.Uint64(framed), Payload: framed[numberSize:]}, rest, nil
}

// scanRecords calls handleRecord for each record up to the first damaged one, with its framed size.
func (segment *segment) scanRecords(handleRecord func(record Record, size int64) error) error {
	content, err := os.ReadFile(segment.path)
	if err != nil {
		return err
	}
	for unread := content; len(unread) > 0; {
		record, rest, err := cutRecord(unread)
		if err == nil {
			err = handleRecord(record, int64(len(unread)-len(rest)))
		} else if !hasIntactLastRecord(unread) {
			err = fmt.Errorf("%w; %w", err, errTornTail)
		}
		if err != nil {
			return fmt.Errorf("read %s at offset=%d: %w", segment.path, len(content)-len(unread), err)
		}
		unread = rest
	}
	return nil
}

// hasIntactLastRecord reports whether content ends with an intact record. It does not rely on the length of an earlier one.
func hasIntactLastRecord(content []byte) bool {
	for ; len(content) > lengthSize; content = content[1:] {
		if decodeFramedSize(content) == int64(len(content)) {
			if _, _, err := cutRecord(content); err == nil {
				return true
			}
		}
	}
	return false
}

func decodeFramedSize(header []byte) int64 {
	return lengthSize + int64(binary.BigEndian.Uint32(header)) + crc32.Size
}

func (segment *segment) addExtents(extents []extent) {
	segment.mutex.Lock()
	defer segment.mutex.Unlock()
	segment.extents = append(segment.extents, extents...)
}

func (segment *segment) readRecord(number uint64) ([]byte, error) {
	file, err := os.Open(segment.path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	extent, err := segment.findExtent(file, number)
	if err != nil {
		return nil, err
	}
	content := make([]byte, extent.size)
	if _, err := file.ReadAt(content, extent.offset); err != nil {
		return nil, err
	}
	record, _, err := cutRecord(content)
	if err != nil {
		return nil, fmt.Errorf("read %s at offset=%d: %w", segment.path, extent.offset, err)
	}
	return record.Payload, nil
}

func (segment *segment) findExtent(file *os.File, number uint64) (_ extent, err error) {
	segment.mutex.Lock()
	defer segment.mutex.Unlock()
	if !segment.isIndexed {
		if segment.extents, err = readExtents(file); err != nil {
			return extent{}, err
		}
		segment.isIndexed = true
	}
	index := sort.Search(len(segment.extents), func(index int) bool { return segment.extents[index].number > number })
	if index == 0 || segment.extents[index-1].number != number {
		return extent{}, fmt.Errorf("%w: number=%d in %s", ErrNotFound, number, segment.path)
	}
	return segment.extents[index-1], nil
}

// readExtents reads only the length and number of each record, up to the first that exceeds the file.
func readExtents(file *os.File) (extents []extent, err error) {
	fileSize, err := file.Seek(0, io.SeekEnd)
	var header [lengthSize + numberSize]byte
	for offset := int64(0); err == nil && offset+int64(len(header)) <= fileSize; offset += decodeFramedSize(header[:]) {
		_, err = file.ReadAt(header[:], offset)
		if size := decodeFramedSize(header[:]); offset+size <= fileSize {
			extents = append(extents, extent{number: binary.BigEndian.Uint64(header[lengthSize:]), offset: offset, size: size})
		}
	}
	return extents, err
}
