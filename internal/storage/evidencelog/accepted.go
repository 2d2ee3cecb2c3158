package evidencelog

import (
	"cmp"
	"os"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/protocol"
)

// The file of accepted statements is a ring of fixed slots for the proposals of rounds, and another
// for the seals of batches. acceptedSlotCount exceeds a day of rounds at the default period.
const acceptedSlotCount, acceptedSlotSize = 1 << 18, 256

func computeSlotOffset(statementType protocol.StatementType, number uint64) int64 {
	return int64(uint64(statementType-protocol.TypeProposal)*acceptedSlotCount+number%acceptedSlotCount) * acceptedSlotSize
}

// getNumber returns the round of a proposal, or the batch of a seal.
func getNumber(record *evidence.Record) uint64 {
	return record.Statement.Round + record.Statement.Batch
}

func hasSlot(record *evidence.Record) bool {
	return record.Class == evidence.ClassAccepted && !record.IsUnexpected && !record.Statement.Type.IsVote()
}

// maxUnindexedCount accepted records are copied to their slots together. Until then they are in memory and in a segment.
// The slots are never synced: Load finds those that a power loss has taken, and queues their records again.
const maxUnindexedCount = 64

func (log *Statements) writeUnindexed() error {
	file, err := os.OpenFile(log.acceptedPath, os.O_WRONLY|os.O_CREATE, 0o600)
	for index := 0; index < len(log.unindexed) && err == nil; index++ {
		record := log.unindexed[index]
		_, err = file.WriteAt(appendEntry(nil, record), computeSlotOffset(record.Statement.Type, getNumber(record)))
	}
	log.unindexed = nil
	return cmp.Or(err, file.Close())
}

// readSlot returns the record in the slot for number, or nil. A nil file or an unreadable slot fails the checksum.
func readSlot(file *os.File, statementType protocol.StatementType, number uint64) *evidence.Record {
	slot, record := make([]byte, acceptedSlotSize), new(evidence.Record)
	_, _ = file.ReadAt(slot, computeSlotOffset(statementType, number))
	if _, err := decodeEntry(slot, record); err != nil {
		return nil
	}
	return record
}

// isMissingFromRing reports whether the slot of record holds neither it nor a later one.
func isMissingFromRing(file *os.File, record *evidence.Record) bool {
	stored := readSlot(file, record.Statement.Type, getNumber(record))
	return stored == nil || getNumber(stored) < getNumber(record)
}

// ReadAccepted implements [evidence.Config.ReadAccepted]. It may run concurrently with the other methods.
func (log *Statements) ReadAccepted(statementType protocol.StatementType, number uint64) *evidence.Record {
	file, _ := os.Open(log.acceptedPath)
	defer func() { _ = file.Close() }()
	if record := readSlot(file, statementType, number); record != nil && getNumber(record) == number {
		return record
	}
	return nil
}
