package audit

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// errStopReading ends readRecords without an error.
var errStopReading = errors.New("stop reading")

// bundleFile gives random access to a bundle that may be too large to scan. It verifies only checksums.
type bundleFile struct {
	path      string
	byteCount int64
	Manifest
}

// headerPredicate must be false up to some batch, and true from then on.
type headerPredicate func(*protocol.Header) bool

// readRecords passes the records to visit, up to the end record. If isReached is not nil, it may skip records before the first such header.
func (bundle *bundleFile) readRecords(isReached headerPredicate, visit func(record) error) error {
	file, err := os.Open(bundle.path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	reader, err := newRecordReader(file)
	if err == nil && isReached != nil {
		err = reader.skipRecords(file, isReached)
	}
	var current record
	for err == nil && current.kind != recordEnd {
		if current, err = reader.readRecord(); err == nil {
			err = visit(current)
		}
	}
	if errors.Is(err, ErrInvalidBundle) {
		return fmt.Errorf("%s: record %d at byte %d: %w", bundle.path, current.index, current.offset, err)
	} else if errors.Is(err, errStopReading) {
		return nil
	}
	return err
}

// skipRecords bisects file, and moves reader to a certificate shortly before the first that isReached.
func (reader *recordReader) skipRecords(file *os.File, isReached headerPredicate) error {
	information, err := file.Stat()
	if err != nil {
		return err
	}
	window := make([]byte, ioBufferSize)
	for end := information.Size(); end-reader.next.offset > ioBufferSize; {
		middle := (reader.next.offset + end) / 2
		size, err := file.ReadAt(window, middle)
		if err != nil && !isEndOfInput(err) {
			return err
		}
		if found, header := findCertificate(window[:size]); header == nil || isReached(header) {
			end = middle
		} else {
			reader.next = record{index: found.index, offset: middle + found.offset}
		}
	}
	reader.buffer = bufio.NewReaderSize(io.NewSectionReader(file, reader.next.offset, math.MaxInt64), ioBufferSize)
	return nil
}

// findCertificate returns the first intact certificate record in window and its header, or nil.
func findCertificate(window []byte) (record, *protocol.Header) {
	for offset := 0; offset+recordHeaderSize < len(window); offset++ {
		frame := window[offset:]
		end := recordHeaderSize + int64(binary.BigEndian.Uint32(frame[9:]))
		if recordType(frame[8]) != recordCertificate || end+checksumSize > int64(len(frame)) ||
			binary.BigEndian.Uint32(frame[end:]) != crc32.Checksum(frame[:end], checksumTable) {
			continue
		}
		if header, err := decodeHeader(frame[recordHeaderSize:end]); err == nil {
			return record{index: binary.BigEndian.Uint64(frame), offset: int64(offset)}, header
		}
	}
	return record{}, nil
}

func decodeHeader(encodedCertificate []byte) (*protocol.Header, error) {
	certificate := new(protocol.LeaderCertificate)
	return &certificate.Header, markInvalid(codec.Decode(encodedCertificate, certificate))
}

// readFromBatch passes the certificate of batch, and all later records, to visit.
func (bundle *bundleFile) readFromBatch(batch uint64, visit func(record) error) error {
	isStarted := false
	return bundle.readRecords(func(header *protocol.Header) bool { return header.Batch >= batch }, func(current record) error {
		if !isStarted && current.kind == recordCertificate {
			header, err := decodeHeader(current.payload)
			if err != nil {
				return err
			}
			isStarted = header.Batch == batch
		}
		if isStarted {
			return visit(current)
		} else if current.kind > recordCertificate {
			return fmt.Errorf("%w: batch %d is dropped", ErrInvalidBundle, batch)
		}
		return nil
	})
}
