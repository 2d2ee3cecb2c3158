package evidencelog

import (
	"os"
	"path/filepath"
	"sync/atomic"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/protocol"
)

const (
	// acceptedSlotCount exceeds a day of rounds at the default period.
	acceptedSlotCount = 1 << 18
	acceptedSlotSize  = 256
)

// acceptedTable is a ring of fixed slots: one for the accepted proposal of each round, and one for the accepted seal of each batch.
type acceptedTable struct {
	directory string
	file      atomic.Pointer[os.File]
}

func computeSlotOffset(statementType protocol.StatementType, number uint64) int64 {
	return int64(uint64(statementType-protocol.TypeProposal)*acceptedSlotCount+number%acceptedSlotCount) * acceptedSlotSize
}

func (table *acceptedTable) openFile(flags int) error {
	file, err := os.OpenFile(filepath.Join(table.directory, "accepted"), os.O_RDWR|flags, 0o600)
	table.file.Store(file)
	return err
}

func (table *acceptedTable) writeRecord(record *evidence.Record) error {
	if table.file.Load() == nil {
		if err := table.openFile(os.O_CREATE); err != nil {
			return err
		}
	}
	statement := &record.Statement
	_, err := table.file.Load().WriteAt(appendEntry(nil, record), computeSlotOffset(statement.Type, statement.Round+statement.Batch))
	return err
}

// ReadAccepted implements [evidence.Config.ReadAccepted]. It may run concurrently with the other methods.
func (log *Statements) ReadAccepted(statementType protocol.StatementType, number uint64) *evidence.Record {
	slot, record := make([]byte, acceptedSlotSize), new(evidence.Record)
	// A missing file or an unreadable slot fails the checksum.
	_, _ = log.accepted.file.Load().ReadAt(slot, computeSlotOffset(statementType, number))
	if _, err := decodeEntry(slot, record); err != nil || record.Statement.Round+record.Statement.Batch != number {
		return nil
	}
	return record
}
