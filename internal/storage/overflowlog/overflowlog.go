// Package overflowlog stores, in a preallocated file, the certificates and handovers that the archive and the
// handover log cannot sync in time, as on a full disk. docs/reference/archive-format.md describes the format.
package overflowlog

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/statefile"
)

// FileName is the log's name inside the data directory.
const FileName = "overflow.log"

const (
	fileSize   = 1 << 20
	headerSize = 8
)

// Records holds the content of a log, unverified and in the order of writing.
type Records struct {
	Certificates []*protocol.LeaderCertificate
	Handovers    []*protocol.Handover
	// HasDamagedTail reports a damaged or torn record after the last valid one. PutRecords ignores it.
	HasDamagedTail bool
}

func newRecordFormat(networkID protocol.Hash) recordlog.Format {
	return recordlog.Format{LengthSize: 4, IsChecksumFirst: true, ComputeChecksum: func(_, payload []byte) uint32 {
		return crc32.Update(crc32.ChecksumIEEE(networkID[:]), crc32.IEEETable, payload)
	}}
}

func appendRecord(content []byte, networkID protocol.Hash, value codec.Value) []byte {
	return newRecordFormat(networkID).AppendRecord(content, codec.Encode(value))
}

// decodeRecord adds the record at the start of content and returns its size in bytes, or returns 0 if it is invalid.
func (records *Records) decodeRecord(content []byte, networkID protocol.Hash) (size int) {
	payload, _, err := newRecordFormat(networkID).CutRecord(content)
	if err != nil {
		return 0
	}
	if certificate := new(protocol.LeaderCertificate); codec.Decode(payload, certificate) == nil {
		records.Certificates = append(records.Certificates, certificate)
	} else if handover := new(protocol.Handover); codec.Decode(payload, handover) == nil {
		records.Handovers = append(records.Handovers, handover)
	} else {
		return 0
	}
	return headerSize + len(payload)
}

// decodeRecords returns the valid records and the end offset of the last. After an invalid one it tries each offset, because its length may be damaged.
func decodeRecords(content []byte, networkID protocol.Hash) (records Records, size int) {
	usedSize := computeUsedSize(content)
	for offset := 0; offset < usedSize && offset+headerSize <= len(content); {
		recordSize := records.decodeRecord(content[offset:], networkID)
		if offset += max(1, recordSize); recordSize > 0 {
			size = offset
		}
	}
	records.HasDamagedTail = computeUsedSize(content[size:min(len(content), size+headerSize)]) > 0
	return records, size
}

// computeUsedSize returns the length of content without its trailing zeros.
func computeUsedSize(content []byte) int { return len(bytes.TrimRight(content, "\x00")) }

// ReadRecords returns the valid records in dataDirectory. It writes nothing.
func ReadRecords(dataDirectory string, networkID protocol.Hash) (Records, error) {
	content, err := recordlog.ReadFile(filepath.Join(dataDirectory, FileName), fileSize)
	if err != nil {
		return Records{}, fmt.Errorf("read overflow log: %w", err)
	}
	records, _ := decodeRecords(content, networkID)
	return records, nil
}

// Log is an open overflow log. It is safe for concurrent use.
type Log struct {
	networkID protocol.Hash

	mutex sync.Mutex
	file  recordlog.File
	// isAllocated is false unless the whole file is written, with only zeros after content.
	isAllocated bool
	// content is the start of the file. It holds the certificates of hasBatch and the handovers to the member sets of hasSet.
	content  []byte
	hasBatch map[uint64]bool
	hasSet   map[uint32]bool
}

// Open opens or creates the log in dataDirectory. It waits for no sync.
// If the disk has no space for a new file, each later write repeats the creation.
func Open(dataDirectory string, networkID protocol.Hash, faultHook diskfault.Hook) (*Log, error) {
	log := &Log{networkID: networkID, hasBatch: map[uint64]bool{}, hasSet: map[uint32]bool{}}
	log.file = recordlog.File{Path: filepath.Join(dataDirectory, FileName), Mode: 0o640, WriteContent: log.writeContent, FaultHook: faultHook}
	content, err := recordlog.ReadFile(log.file.Path, fileSize)
	if err == nil {
		err = log.file.Open()
	}
	if err != nil && !IsDiskFullError(err) {
		return nil, fmt.Errorf("open overflow log: %w", err)
	}
	records, size := decodeRecords(content, networkID)
	log.addRecords(records, content[:size])
	// The write also fills the holes of a sparse copy. ReleaseAfterSync repeats a failed one.
	err = log.file.WriteRecords(content, 0)
	log.isAllocated = err == nil && computeUsedSize(content) <= size
	return log, nil
}

// WatchFile makes monitor restore the file. It precedes all concurrent use.
func (log *Log) WatchFile(monitor *statefile.Monitor) { log.file.StartWatching(monitor, &log.mutex) }

func (log *Log) writeContent(output io.Writer) error {
	_, err := output.Write(slices.Concat(log.content, make([]byte, fileSize-len(log.content))))
	return err
}

// IsDiskFullError reports whether err is a lack of space or quota.
func IsDiskFullError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func (log *Log) addRecords(records Records, content []byte) {
	for _, certificate := range records.Certificates {
		log.hasBatch[certificate.Header.Batch] = true
	}
	for _, handover := range records.Handovers {
		log.hasSet[handover.Update.Number] = true
	}
	log.content = append(log.content, content...)
}

// PutRecords returns nil once all of records are durable. It appends those that the log lacks.
func (log *Log) PutRecords(records Records) error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	var content []byte
	for _, handover := range records.Handovers {
		if !log.hasSet[handover.Update.Number] {
			content = appendRecord(content, log.networkID, handover)
		}
	}
	for _, certificate := range records.Certificates {
		if !log.hasBatch[certificate.Header.Batch] {
			content = appendRecord(content, log.networkID, certificate)
		}
	}
	if size := len(log.content) + len(content) + headerSize; size > fileSize {
		return fmt.Errorf("overflow log is full: size=%d, expected at most %d", size, fileSize)
	}
	err := log.file.WriteRecords(append(content, make([]byte, headerSize)...), int64(len(log.content)))
	if err == nil {
		err = log.file.SyncRecords()
	}
	if err != nil {
		log.isAllocated = false
		return err
	}
	log.addRecords(records, content)
	return nil
}

// ReleaseAfterSync returns the result of syncStores, which makes the handover log and the archive durable.
// After a success it empties the log, if isArchived was true for each of its batches before. Calls must not overlap.
func (log *Log) ReleaseAfterSync(isArchived func(batch uint64) bool, syncStores func() error) error {
	log.mutex.Lock()
	size, isRedundant := len(log.content), len(log.content) > 0 || !log.isAllocated
	for batch := range log.hasBatch {
		isRedundant = isRedundant && isArchived(batch)
	}
	log.mutex.Unlock()
	if err := syncStores(); err != nil || !isRedundant {
		return err
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.content) == size {
		if !log.isAllocated {
			size = fileSize
		}
		err := log.file.WriteRecords(make([]byte, size), 0)
		log.content, log.isAllocated = nil, err == nil
		clear(log.hasBatch)
		clear(log.hasSet)
	}
	return nil
}

// Close closes the file.
func (log *Log) Close() error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.file.Close()
}
