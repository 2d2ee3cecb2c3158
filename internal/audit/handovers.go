package audit

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// IsBundle reports whether input starts like a bundle. It consumes nothing.
func IsBundle(input *bufio.Reader) bool {
	prefix, _ := input.Peek(len(bundleMagic))
	return string(prefix) == bundleMagic
}

// ReadHandovers returns the handovers of the bundle in input, unverified. It stops at the first certificate.
func ReadHandovers(input io.Reader) (handovers []*protocol.Handover, err error) {
	reader, err := newRecordReader(input)
	if err != nil {
		return nil, err
	}
	for {
		current, err := reader.readRecord()
		if err == nil && current.kind == recordHandover {
			handovers = append(handovers, new(protocol.Handover))
			err = markInvalid(codec.Decode(current.payload, handovers[len(handovers)-1]))
		}
		if err != nil {
			return nil, fmt.Errorf("record %d at byte %d: %w", current.index, current.offset, err)
		}
		if current.kind > recordHandover {
			return handovers, nil
		}
	}
}

// LimitToHandovers ends input, if it is a bundle, after the last record that [ReadHandovers] reads.
func LimitToHandovers(input *bufio.Reader) io.Reader {
	if !IsBundle(input) {
		return input
	}
	return &handoverSection{input: input, remainingSize: int64(len(bundleMagic)) + 1}
}

type handoverSection struct {
	input *bufio.Reader
	// remainingSize is the unread part of the current record.
	remainingSize int64
	isLastRecord  bool
}

func (section *handoverSection) Read(buffer []byte) (int, error) {
	if section.remainingSize == 0 {
		if section.isLastRecord {
			return 0, io.EOF
		}
		header, err := section.input.Peek(recordHeaderSize)
		if err != nil {
			return 0, err
		}
		section.remainingSize = recordHeaderSize + int64(binary.BigEndian.Uint32(header[9:])) + checksumSize
		section.isLastRecord = recordType(header[8]) > recordHandover
	}
	count, err := section.input.Read(buffer[:min(int64(len(buffer)), section.remainingSize)])
	section.remainingSize -= int64(count)
	return count, err
}
