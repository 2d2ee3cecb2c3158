// Package audit writes and checks bundles: self-contained extracts of a
// network's history. docs/reference/formats.md describes every byte and rule.
//
// The headers of a bundle form one chain, in which each authenticates all
// before it by hashes alone. A pinned header hash therefore replaces the
// signatures up to it, and holds even if their keys have leaked. Memory does not
// grow with the number of batches.
package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
)

const (
	bundleMagic   = "laketon/bundle\x00"
	bundleVersion = 1

	// recordHeaderSize covers the index, type and length of a record.
	recordHeaderSize = 8 + 1 + 4
	checksumSize     = 4
	// maxPayloadSize admits a handover that replaces protocol.MaxMemberCount members.
	maxPayloadSize = 4 << 20
	ioBufferSize   = 64 << 10
)

// ErrInvalidBundle is wrapped by every error that the content of a bundle causes.
var ErrInvalidBundle = errors.New("invalid bundle")

var errNoBundle = fmt.Errorf("%w: the file does not start with %q, expected the output of laketon export", ErrInvalidBundle, bundleMagic)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type recordType uint8

const (
	recordManifest recordType = iota + 1
	recordHandover
	recordCertificate
	recordHistoryProof
	recordEvidence
	recordEnd
)

// Manifest states which batches a bundle reports on. Later batches in the bundle
// record their seals and link them to a checkpoint.
type Manifest struct {
	NetworkID  protocol.Hash `json:"network_id"`
	FirstBatch uint64        `json:"first_batch"`
	LastBatch  uint64        `json:"last_batch"`
	// InstantUnixMillis, if not nil, is a time at which FirstBatch was the latest batch.
	InstantUnixMillis *int64 `json:"instant_unix_ms,omitempty"`
}

// Transcode implements [codec.Value].
func (manifest *Manifest) Transcode(c *codec.Codec) {
	manifest.NetworkID.Transcode(c)
	c.Uint64(&manifest.FirstBatch)
	c.Uint64(&manifest.LastBatch)
	hasInstant := manifest.InstantUnixMillis != nil
	if c.Bool(&hasInstant); hasInstant {
		if c.IsDecoding() {
			manifest.InstantUnixMillis = new(int64)
		}
		c.Int64(manifest.InstantUnixMillis)
	}
	if manifest.FirstBatch == 0 || manifest.FirstBatch > manifest.LastBatch {
		c.Fail("firstBatch=%d lastBatch=%d, expected 1 <= firstBatch <= lastBatch", manifest.FirstBatch, manifest.LastBatch)
	}
}

// recordWriter frames records. Its buffer repeats the first write error on every later call.
type recordWriter struct {
	buffer    *bufio.Writer
	nextIndex uint64
	frame     []byte
}

func newRecordWriter(output io.Writer) *recordWriter {
	buffer := bufio.NewWriterSize(output, ioBufferSize)
	_, _ = buffer.Write(append([]byte(bundleMagic), bundleVersion))
	return &recordWriter{buffer: buffer}
}

func (writer *recordWriter) writeRecord(kind recordType, payload []byte) error {
	frame := append(binary.BigEndian.AppendUint64(writer.frame[:0], writer.nextIndex), byte(kind))
	frame = append(binary.BigEndian.AppendUint32(frame, uint32(len(payload))), payload...)
	writer.frame = binary.BigEndian.AppendUint32(frame, crc32.Checksum(frame, checksumTable))
	writer.nextIndex++
	_, err := writer.buffer.Write(writer.frame)
	return err
}

// record is a frame whose index and checksum are correct.
type record struct {
	index   uint64
	offset  int64
	kind    recordType
	payload []byte
}

// recordReader reads frames up to the end record.
type recordReader struct {
	buffer *bufio.Reader
	// next holds the index and offset of the record to read.
	next record
	// storage is the unused rest of the allocation that payloads refer to.
	storage []byte
}

func newRecordReader(input io.Reader) (*recordReader, error) {
	buffer := bufio.NewReaderSize(input, ioBufferSize)
	prefix := make([]byte, len(bundleMagic)+1)
	if _, err := io.ReadFull(buffer, prefix); err != nil && !isEndOfInput(err) {
		return nil, err
	}
	if string(prefix[:len(bundleMagic)]) != bundleMagic {
		return nil, errNoBundle
	}
	if version := prefix[len(bundleMagic)]; version != bundleVersion {
		return nil, fmt.Errorf("%w: version=%d, expected %d", ErrInvalidBundle, version, bundleVersion)
	}
	return &recordReader{buffer: buffer, next: record{offset: int64(len(prefix))}}, nil
}

func isEndOfInput(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// readRecord returns the next record. With an error, only its index and offset are set.
func (reader *recordReader) readRecord() (record, error) {
	current := reader.next
	frame, err := reader.readFrame()
	if isEndOfInput(err) {
		return current, fmt.Errorf("%w: the bundle is cut off before its end record", ErrInvalidBundle)
	} else if err != nil {
		return current, err
	}
	end := len(frame) - checksumSize
	if binary.BigEndian.Uint32(frame[end:]) != crc32.Checksum(frame[:end], checksumTable) {
		return current, fmt.Errorf("%w: the record is changed: its checksum does not match", ErrInvalidBundle)
	}
	if index := binary.BigEndian.Uint64(frame); index != current.index {
		return current, fmt.Errorf("%w: the record is dropped or reordered: found record %d instead", ErrInvalidBundle, index)
	}
	if recordType(frame[8]) == recordEnd {
		if _, err := reader.buffer.Peek(1); !errors.Is(err, io.EOF) {
			return current, errors.Join(err, fmt.Errorf("%w: data follows the end record", ErrInvalidBundle))
		}
	}
	reader.next = record{index: current.index + 1, offset: current.offset + int64(len(frame))}
	current.kind, current.payload = recordType(frame[8]), frame[recordHeaderSize:end:end]
	return current, nil
}

func (reader *recordReader) readFrame() ([]byte, error) {
	header, err := reader.buffer.Peek(recordHeaderSize)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header[9:])
	if length > maxPayloadSize {
		return nil, fmt.Errorf("%w: the record is changed: length=%d, expected at most %d", ErrInvalidBundle, length, maxPayloadSize)
	}
	size := recordHeaderSize + int(length) + checksumSize
	if size > cap(reader.storage) {
		reader.storage = slices.Grow([]byte(nil), max(size, ioBufferSize))
	}
	frame := reader.storage[:size]
	reader.storage = frame[size:]
	_, err = io.ReadFull(reader.buffer, frame)
	return frame, err
}

// Extent describes a bundle's content. It is not authenticated.
type Extent struct {
	Manifest
	// FirstCheckpointBatch to LastCheckpointBatch are the batches of the bundle,
	// from LastBatch on and consecutive, whose hashes can serve as a checkpoint.
	FirstCheckpointBatch uint64 `json:"first_checkpoint_batch"`
	LastCheckpointBatch  uint64 `json:"last_checkpoint_batch"`
	ByteCount            int64  `json:"byte_count"`
	// MissingProofs lists the convictions up to LastCheckpointBatch that no proof in the bundle covers.
	MissingProofs []MissingProof `json:"missing_proofs,omitempty"`
}

// CheckRequest returns nil if the bundle has the batches that request asks for.
func (extent *Extent) CheckRequest(request document.ExportRequest) error {
	expected := Manifest{extent.NetworkID, cmp.Or(request.FromBatch, extent.FirstBatch), cmp.Or(request.ToBatch, extent.LastBatch), request.InstantUnixMillis}
	hasCheckpoint := request.CheckpointBatch == 0 || extent.FirstCheckpointBatch <= request.CheckpointBatch && request.CheckpointBatch <= extent.LastCheckpointBatch
	if !bytes.Equal(codec.Encode(&extent.Manifest), codec.Encode(&expected)) || !hasCheckpoint {
		return fmt.Errorf("%w: content=%s, expected %s up to checkpoint batch %d", ErrInvalidBundle, document.Encode(extent), document.Encode(expected), request.CheckpointBatch)
	}
	return nil
}

func markInvalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidBundle, err)
}
