// Package recordlog frames, writes and repairs the records of the handover, seal, overflow and evidence logs.
// Each of those decides only what a record holds and where it goes. See journal/decisions/record-log.md.
package recordlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// ErrDamaged reports a record that is torn or fails its checksum.
var ErrDamaged = errors.New("damaged entry")

// Format is the layout of a record: the payload's big-endian length, the payload, and an optional checksum of four bytes.
type Format struct {
	// LengthSize is 1 to 4 bytes.
	LengthSize int
	// ComputeChecksum is nil if payloads verify by themselves.
	ComputeChecksum func(length, payload []byte) uint32
	// IsChecksumFirst puts the checksum before the payload.
	IsChecksumFirst bool
}

// AppendRecord appends the record of payload, whose length must fit in LengthSize bytes, to buffer.
func (format Format) AppendRecord(buffer, payload []byte) []byte {
	length := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[4-format.LengthSize:]
	buffer = append(buffer, length...)
	switch {
	case format.ComputeChecksum == nil:
		return append(buffer, payload...)
	case format.IsChecksumFirst:
		return append(binary.BigEndian.AppendUint32(buffer, format.ComputeChecksum(length, payload)), payload...)
	}
	return binary.BigEndian.AppendUint32(append(buffer, payload...), format.ComputeChecksum(length, payload))
}

// decodeRecordSize returns the size of the record that content starts with. It exceeds len(content) if the length is incomplete.
func (format Format) decodeRecordSize(content []byte) (size int64) {
	for _, lengthByte := range content[:min(len(content), format.LengthSize)] {
		size = size<<8 | int64(lengthByte)
	}
	if format.ComputeChecksum != nil {
		size += crc32.Size
	}
	return size + int64(format.LengthSize)
}

// CutRecord returns the payload of the record at the start of content and the bytes after that record, or [ErrDamaged].
func (format Format) CutRecord(content []byte) (payload, rest []byte, err error) {
	size := format.decodeRecordSize(content)
	if size > int64(len(content)) {
		return nil, nil, fmt.Errorf("%w: cut off at byteCount=%d, expected %d", ErrDamaged, len(content), size)
	}
	length, body, rest := content[:format.LengthSize], content[format.LengthSize:size], content[size:]
	if format.ComputeChecksum == nil {
		return body, rest, nil
	}
	payload, checksum := body[:len(body)-crc32.Size], body[len(body)-crc32.Size:]
	if format.IsChecksumFirst {
		checksum, payload = body[:crc32.Size], body[crc32.Size:]
	}
	if actual, expected := binary.BigEndian.Uint32(checksum), format.ComputeChecksum(length, payload); actual != expected {
		return nil, nil, fmt.Errorf("%w: checksum=%08x, expected %08x", ErrDamaged, actual, expected)
	}
	return payload, rest, nil
}

// ReadRecord is CutRecord for a stream, at whose end it returns [io.EOF]. A record of over maxSize bytes counts as damaged.
func (format Format) ReadRecord(input *bufio.Reader, maxSize int64) (payload []byte, err error) {
	length, err := input.Peek(format.LengthSize)
	if len(length) == 0 || err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	record := make([]byte, min(format.decodeRecordSize(length), maxSize))
	size, err := io.ReadFull(input, record)
	if err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	payload, _, err = format.CutRecord(record[:size])
	return payload, err
}
