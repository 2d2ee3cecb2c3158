package evidencelog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"laketon.example/laketon/internal/evidence"
)

// The size limits of the three series, in bytes. Each may be exceeded by one segment.
const (
	// MaxExpectedSize holds more records than evidence.ClassShared does.
	MaxExpectedSize = 4 << 20
	// MaxUnexpectedSize holds more than evidence.RetainedRecordCount records.
	MaxUnexpectedSize = 512 << 20
	maxReceivedSize   = 24 << 20
)

// Statements is the log of a node's statements. It is not safe for concurrent use.
type Statements struct {
	expected, unexpected, received series
	acceptedPath                   string
	unindexed                      []*evidence.Record
	// hasObsoleteReceived is set until the closed segments of received, which are replaced, have been deleted.
	hasObsoleteReceived bool
}

// OpenStatements returns the log in dataDirectory. It creates no file before the first Append.
func OpenStatements(dataDirectory string) *Statements {
	directory := filepath.Join(dataDirectory, DirectoryName)
	return &Statements{
		acceptedPath: filepath.Join(directory, "accepted"),
		expected:     series{directory: directory, name: "expected", maxSize: MaxExpectedSize},
		unexpected:   series{directory: directory, name: "unexpected", maxSize: MaxUnexpectedSize},
		received:     series{directory: directory, name: "received", maxSize: maxReceivedSize, isVolatile: true},
	}
}

// Load passes the stored records to visit, oldest first within each series. It
// omits the rest of a segment after a damaged entry.
func (log *Statements) Load(visit func(*evidence.Record)) error {
	ring, _ := os.Open(log.acceptedPath)
	defer func() { _ = ring.Close() }()
	err := loadEntries(&log.expected, func(record *evidence.Record) {
		if visit(record); hasSlot(record) && isMissingFromRing(ring, record) {
			log.unindexed = append(log.unindexed, record)
		}
	})
	return errors.Join(err, loadEntries(&log.unexpected, visit))
}

// LoadReceived is like Load for the entries of WriteReceived.
func (log *Statements) LoadReceived(visit func(*evidence.Received)) error {
	return loadEntries(&log.received, visit)
}

// Append writes records, which then survive the end of the process. After an error the next call writes them again.
func (log *Statements) Append(records []evidence.Record) error {
	var expected, unexpected []byte
	for index := range records {
		if record := &records[index]; record.IsRoutine() {
			expected = appendEntry(expected, record)
			if hasSlot(record) {
				log.unindexed = append(log.unindexed, record)
			}
		} else {
			unexpected = appendEntry(unexpected, record)
		}
	}
	err := errors.Join(log.expected.appendEntries(expected), log.unexpected.appendEntries(unexpected))
	if len(log.unindexed) >= maxUnindexedCount {
		err = errors.Join(err, log.writeUnindexed())
	}
	if err != nil {
		return fmt.Errorf("store statements: %w", err)
	}
	return nil
}

// WriteReceived is like Append for [evidence.Output.Received]. With isReplacement it then deletes all earlier entries.
func (log *Statements) WriteReceived(received []evidence.Received, isReplacement bool) (err error) {
	var entries []byte
	for index := range received {
		entries = appendEntry(entries, &received[index])
	}
	if isReplacement {
		log.received.unwritten, log.hasObsoleteReceived, err = nil, true, log.received.closeSegment()
	}
	if err = errors.Join(err, log.received.appendEntries(entries)); err == nil && log.hasObsoleteReceived {
		_, err = log.received.pruneSegments(0)
		log.hasObsoleteReceived = false
	}
	if err != nil {
		return fmt.Errorf("store received statements: %w", err)
	}
	return nil
}

// NeedsSync reports whether an appended record could be lost with the power.
func (log *Statements) NeedsSync() bool {
	return len(log.expected.unsynced)+len(log.unexpected.unsynced) > 0
}

// Sync makes all appended records survive a power loss.
func (log *Statements) Sync() error {
	return errors.Join(log.expected.syncSegment(), log.unexpected.syncSegment())
}

// SyncRoutine is like Sync for the records for which [evidence.Record.IsRoutine] holds. No flood adds to its work.
func (log *Statements) SyncRoutine() error { return log.expected.syncSegment() }

// Close syncs and closes the files.
func (log *Statements) Close() error {
	return errors.Join(log.expected.closeSegment(), log.unexpected.closeSegment(), log.received.closeSegment())
}
