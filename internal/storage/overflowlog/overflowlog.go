// Package overflowlog stores, in a preallocated file, the certificates and handovers that the archive and the
// handover log cannot sync in time, as on a full disk. docs/archive-format.md describes the format.
package overflowlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/statefile"
)

// FileName is the log's name inside the data directory.
const FileName = "overflow.log"

const (
	fileSize   = 1 << 20
	headerSize = 8
	pageSize   = 4096
)

// Records holds the content of a log, unverified and in the order of writing.
type Records struct {
	Certificates []*protocol.LeaderCertificate
	Handovers    []*protocol.Handover
	// HasDamagedTail reports a damaged or torn record after the last valid one. PutRecords ignores it.
	HasDamagedTail bool
}

func computeChecksum(networkID protocol.Hash, payload []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(networkID[:]), crc32.IEEETable, payload)
}

func appendRecord(content []byte, networkID protocol.Hash, value codec.Value) []byte {
	payload := codec.Encode(value)
	content = binary.BigEndian.AppendUint32(content, uint32(len(payload)))
	return append(binary.BigEndian.AppendUint32(content, computeChecksum(networkID, payload)), payload...)
}

// decodeRecord adds the record at the start of content and returns its size in bytes, or returns 0 if it is invalid.
func (records *Records) decodeRecord(content []byte, networkID protocol.Hash) (size int) {
	payloadSize := int64(binary.BigEndian.Uint32(content))
	if payloadSize == 0 || headerSize+payloadSize > int64(len(content)) {
		return 0
	}
	payload := content[headerSize:][:payloadSize]
	if binary.BigEndian.Uint32(content[4:]) != computeChecksum(networkID, payload) {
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

// readContent returns fileSize bytes. Missing ones are zero, and those of an unreadable page are 0xff, which decodes as damage.
func readContent(file io.ReaderAt) ([]byte, error) {
	content := make([]byte, fileSize)
	for offset := 0; offset < fileSize; offset += pageSize {
		page := content[offset:][:pageSize]
		if _, err := file.ReadAt(page, int64(offset)); errors.Is(err, syscall.EIO) {
			copy(page, bytes.Repeat([]byte{0xff}, pageSize))
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("read overflow log: %w", err)
		}
	}
	return content, nil
}

// ReadRecords returns the valid records in dataDirectory. It writes nothing.
func ReadRecords(dataDirectory string, networkID protocol.Hash) (Records, error) {
	file, err := os.Open(filepath.Join(dataDirectory, FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return Records{}, nil
	} else if err != nil {
		return Records{}, fmt.Errorf("read overflow log: %w", err)
	}
	defer func() { _ = file.Close() }()
	content, err := readContent(file)
	records, _ := decodeRecords(content, networkID)
	return records, err
}

// Log is an open overflow log. It is safe for concurrent use.
type Log struct {
	// SyncHook, if set before the first use, precedes each sync of the file at path. Its error fails that sync.
	SyncHook func(path string) error

	openFile  func() (*os.File, error)
	networkID protocol.Hash

	mutex sync.Mutex
	// file is nil until openFile succeeds.
	file *os.File
	// isAllocated is false unless the whole file is written, with only zeros after the first size bytes.
	isAllocated bool
	// The first size bytes hold the certificates of hasBatch and the handovers to the member sets of hasSet.
	size     int
	content  []byte
	watched  *statefile.File
	hasBatch map[uint64]bool
	hasSet   map[uint32]bool
}

// Open opens or creates the log in dataDirectory. It waits for no sync.
// If the disk has no space for a new file, each later write repeats the creation.
func Open(dataDirectory string, networkID protocol.Hash) (*Log, error) {
	return newLog(networkID, func() (*os.File, error) {
		return os.OpenFile(filepath.Join(dataDirectory, FileName), os.O_RDWR|os.O_CREATE, 0o640)
	})
}

func newLog(networkID protocol.Hash, openFile func() (*os.File, error)) (*Log, error) {
	log := &Log{openFile: openFile, networkID: networkID, hasBatch: map[uint64]bool{}, hasSet: map[uint32]bool{}}
	if err := log.loadFile(); err != nil && !IsDiskFullError(err) {
		return nil, err
	}
	return log, nil
}

// IsDiskFullError reports whether err is a lack of space or quota.
func IsDiskFullError(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// loadFile opens, reads and allocates the file, unless it is open.
func (log *Log) loadFile() error {
	if log.file != nil {
		return log.watched.RestoreIfLost()
	}
	file, err := log.openFile()
	if err != nil {
		return fmt.Errorf("open overflow log: %w", err)
	}
	content, err := readContent(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	log.addRecords(decodeRecords(content, log.networkID))
	log.content = bytes.Clone(content[:log.size])
	defer log.watched.RecordState()
	// The write also fills the holes of a sparse copy. ReleaseAfterSync repeats a failed one.
	_, err = file.WriteAt(content, 0)
	log.file, log.isAllocated = file, err == nil && computeUsedSize(content) <= log.size
	return nil
}

func (log *Log) addRecords(records Records, size int) {
	for _, certificate := range records.Certificates {
		log.hasBatch[certificate.Header.Batch] = true
	}
	for _, handover := range records.Handovers {
		log.hasSet[handover.Update.Number] = true
	}
	log.size += size
}

// PutRecords returns nil once all of records are durable. It appends those that the log lacks.
func (log *Log) PutRecords(records Records) error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err := log.loadFile(); err != nil {
		return err
	}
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
	if size := log.size + len(content) + headerSize; size > fileSize {
		return fmt.Errorf("overflow log is full: size=%d, expected at most %d", size, fileSize)
	}
	_, err := log.file.WriteAt(append(content, make([]byte, headerSize)...), int64(log.size))
	if err = errors.Join(err, log.syncFile()); err == nil && log.size == 0 {
		err = atomicfile.SyncDirectory(filepath.Dir(log.file.Name()))
	}
	if err == nil {
		log.addRecords(records, len(content))
		log.content = append(log.content, content...)
	} else {
		log.isAllocated = false
	}
	return err
}

func (log *Log) syncFile() error {
	if log.SyncHook != nil {
		if err := log.SyncHook(log.file.Name()); err != nil {
			return err
		}
	}
	return atomicfile.SyncData(log.file)
}

// ReleaseAfterSync returns the result of syncStores, which makes the handover log and the archive durable.
// After a success it empties the log, if isArchived was true for each of its batches before. Calls must not overlap.
func (log *Log) ReleaseAfterSync(isArchived func(batch uint64) bool, syncStores func() error) error {
	log.mutex.Lock()
	size, isRedundant := log.size, log.size > 0 || !log.isAllocated
	for batch := range log.hasBatch {
		isRedundant = isRedundant && isArchived(batch)
	}
	log.mutex.Unlock()
	if err := syncStores(); err != nil || !isRedundant {
		return err
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.loadFile() == nil && log.size == size {
		if !log.isAllocated {
			size = fileSize
		}
		_, err := log.file.WriteAt(make([]byte, size), 0)
		log.size, log.content, log.isAllocated = 0, nil, err == nil
		clear(log.hasBatch)
		clear(log.hasSet)
	}
	return nil
}

// Close closes the file.
func (log *Log) Close() error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.watched.StopWatching()
	if log.file == nil {
		return nil
	}
	return log.file.Close()
}

// WatchFile makes monitor restore the file in dataDirectory.
func (log *Log) WatchFile(monitor *statefile.Monitor, dataDirectory string) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.watched = monitor.WatchFile(filepath.Join(dataDirectory, FileName), &log.mutex, func() (err error) {
		log.file, err = statefile.ReplaceOpenFile(log.file, append(bytes.Clone(log.content), make([]byte, fileSize-log.size)...))
		return err
	})
}
