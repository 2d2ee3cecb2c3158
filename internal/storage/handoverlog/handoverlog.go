// Package handoverlog stores a node's handovers in an append-only file.
//
// A record is a four-byte big-endian length and the canonical encoding of a
// [protocol.Handover], which carries the format version. Handovers verify by
// themselves, so only a reader without the genesis needs checksums. Whatever follows a torn, damaged or unreadable
// record is discarded, and the node fetches it again. A validation record beside
// the file saves a start from verifying again what an earlier run has verified.
package handoverlog

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/recordlog"
	"laketon.example/laketon/internal/storage/statefile"
)

// FileName is the log's name inside the data directory.
const FileName = "handovers.log"

const (
	lengthSize = 4
	// maxRecordSize admits a handover that replaces protocol.MaxMemberCount members.
	maxRecordSize = 4 << 20
	ioBufferSize  = 64 << 10
)

var recordFormat = recordlog.Format{LengthSize: lengthSize}

func appendRecord(content []byte, handover *protocol.Handover) []byte {
	codec.UseEncoding(func(encoded []byte) { content = recordFormat.AppendRecord(content, encoded) }, handover)
	return content
}

func writeRecords(output io.Writer, handovers []*protocol.Handover) error {
	buffer := bufio.NewWriterSize(output, ioBufferSize)
	for _, handover := range handovers {
		_, _ = buffer.Write(appendRecord(buffer.AvailableBuffer(), handover)) // Flush returns the error.
	}
	return buffer.Flush()
}

// ReadHandovers returns the well-formed handovers in dataDirectory, in order and unverified. It writes nothing.
func ReadHandovers(dataDirectory string) (handovers []*protocol.Handover, err error) {
	file, err := os.Open(filepath.Join(dataDirectory, FileName))
	if err == nil {
		defer func() { _ = file.Close() }()
		handovers, err = ReadRecords(bufio.NewReaderSize(file, ioBufferSize))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, codec.ErrMalformed) && !errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("read handovers: %w", err)
	}
	return handovers, nil
}

// IsLog reports whether input starts like a log. It consumes nothing.
func IsLog(input *bufio.Reader) bool {
	prefix, err := input.Peek(lengthSize + 1)
	return err == nil && prefix[0] == 0 && protocol.DocumentKind(prefix[lengthSize]) == protocol.KindHandover
}

// ReadRecords returns the handovers in input, unverified. At a torn or malformed record it returns those before it, and [codec.ErrMalformed].
func ReadRecords(input *bufio.Reader) (handovers []*protocol.Handover, err error) {
	for {
		payload, err := recordFormat.ReadRecord(input, lengthSize+maxRecordSize)
		handover := new(protocol.Handover)
		switch {
		case errors.Is(err, io.EOF):
			return handovers, nil
		case errors.Is(err, recordlog.ErrDamaged):
			err = fmt.Errorf("%w: the record is cut off", codec.ErrMalformed)
		case err == nil:
			err = codec.Decode(payload, handover)
		}
		if err != nil {
			return handovers, fmt.Errorf("record %d: %w", len(handovers), err)
		}
		handovers = append(handovers, handover)
	}
}

// Log keeps the file equal to a trust store's handovers. It is safe for concurrent use.
type Log struct {
	// ReportSetNumberError, if set before TrackSetNumber, gets the first of consecutive errors in writing SetNumberFileName.
	ReportSetNumberError func(error)
	// SetNumberReadError is set by LoadSetNumber if it has ignored a damaged or unreadable file.
	SetNumberReadError error

	directory string
	trust     *protocol.TrustStore
	// validationKey is nil if the log keeps no validation record.
	validationKey *validationKey

	mutex sync.Mutex
	file  recordlog.File
	// monitor is nil until WatchFiles.
	monitor *statefile.Monitor
	// The first recordCount handovers are durable, and take size bytes.
	recordCount int
	size        int64
	// checksumCount is the number of records whose checksums this process has written.
	checksumCount int
	// setNumberPath is empty until TrackSetNumber. setNumber is what that file holds.
	setNumberPath      string
	setNumber          uint32
	isSetNumberFailing bool
}

// Open verifies the handovers in dataDirectory and adds them to trust, which must have none yet.
func Open(dataDirectory string, trust *protocol.TrustStore) (*Log, error) {
	handovers, err := ReadHandovers(dataDirectory)
	if err != nil {
		return nil, err
	}
	return newLog(dataDirectory, trust, handovers, 0), nil
}

// OpenWithGenesis returns the log in directory, with a trust store that holds genesis and the stored
// handovers. It validates those of them that the validation record under secret does not cover.
func OpenWithGenesis(directory string, secret []byte, genesis *document.Genesis) (*Log, *protocol.TrustStore, error) {
	key := newValidationKey(secret, genesis)
	handovers, err := ReadHandovers(directory)
	if err != nil {
		return nil, nil, err
	}
	var trust *protocol.TrustStore
	validated, isRecorded := key.findValidated(directory, handovers)
	if isRecorded {
		trust, err = protocol.RestoreTrustStore(genesis.GetDecoded(), validated)
	} else {
		trust, err = genesis.NewTrustStore()
	}
	if err != nil {
		return nil, nil, err
	}
	log := newLog(directory, trust, handovers, len(trust.ListHandovers()))
	if log.validationKey = key; !isRecorded {
		log.saveValidationRecord()
	}
	_ = log.Sync() // It extends the validation record. The caller's next Sync reports an error that lasts.
	return log, trust, nil
}

// newLog adds the stored handovers to trust, which holds the first durableCount of them. The
// others may be only in the page cache, after a failed sync, so the next Sync writes them again.
func newLog(directory string, trust *protocol.TrustStore, handovers []*protocol.Handover, durableCount int) *Log {
	log := &Log{directory: directory, trust: trust, recordCount: durableCount}
	log.file = recordlog.File{Path: filepath.Join(directory, FileName), Mode: 0o644, WriteContent: func(output io.Writer) error { return writeRecords(output, trust.ListHandovers()) }}
	for index, handover := range handovers {
		if index < durableCount {
			codec.UseEncoding(func(encoded []byte) { log.size += int64(lengthSize + len(encoded)) }, handover)
			continue
		}
		// An invalid or repeated handover adds nothing, and ends the usable part of the file.
		if _, _ = trust.AddHandover(handover); len(trust.ListHandovers()) == index {
			break
		}
	}
	return log
}

func (log *Log) saveValidationRecord() {
	if log.validationKey != nil {
		// After an error, the next start only takes longer.
		_ = log.validationKey.saveRecord(log.monitor, log.directory, log.trust.ListHandovers()[:log.recordCount])
	}
}

// Sync returns nil once every handover of the trust store is durable. It may be retried after an error.
func (log *Log) Sync() error {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	defer log.saveChecksums()
	defer log.saveSetNumber()
	added := log.trust.ListHandovers()[log.recordCount:]
	if len(added) == 0 {
		return nil
	}
	var content []byte
	for _, handover := range added {
		content = appendRecord(content, handover)
	}
	err := log.file.WriteLastRecords(content, log.size)
	if err == nil {
		err = log.file.SyncRecords()
	}
	if err := errors.Join(err, log.file.Close()); err != nil {
		return fmt.Errorf("store handovers: %w", err)
	}
	log.recordCount, log.size = log.recordCount+len(added), log.size+int64(len(content))
	log.saveValidationRecord()
	return nil
}

// SetFaultHook passes the writes and syncs of the log's records to hook. It precedes concurrent use.
func (log *Log) SetFaultHook(hook diskfault.Hook) { log.file.FaultHook = hook }

// WatchFiles makes monitor restore the log and the files beside it. It precedes TrackSetNumber.
func (log *Log) WatchFiles(monitor *statefile.Monitor) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.monitor = monitor
	log.file.StartWatching(monitor, &log.mutex)
	for _, name := range []string{ChecksumFileName, ValidationFileName, LastRecordFileName} {
		_, _ = monitor.ReadFile(filepath.Join(log.directory, name)) // A missing or unreadable file is watched from its next write on.
	}
}
