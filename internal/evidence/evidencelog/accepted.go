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

// maxUnindexedCount accepted records are copied to their slots together. Until then they are in memory and in a segment.
const maxUnindexedCount = 64

func (log *Statements) addUnindexed(record *evidence.Record) {
	if record.Class == evidence.ClassAccepted && !record.IsUnexpected && !record.Statement.Type.IsVote() {
		log.unindexed = append(log.unindexed, record)
	}
}

func (log *Statements) writeUnindexed() error {
	file, err := os.OpenFile(log.acceptedPath, os.O_WRONLY|os.O_CREATE, 0o600)
	for index := 0; index < len(log.unindexed) && err == nil; index++ {
		record := log.unindexed[index]
		_, err = file.WriteAt(appendEntry(nil, record), computeSlotOffset(record.Statement.Type, record.Statement.Round+record.Statement.Batch))
	}
	log.unindexed = nil
	return cmp.Or(err, file.Close())
}

// ReadAccepted implements [evidence.Config.ReadAccepted]. It may run concurrently with the other methods.
func (log *Statements) ReadAccepted(statementType protocol.StatementType, number uint64) *evidence.Record {
	slot, record := make([]byte, acceptedSlotSize), new(evidence.Record)
	// A missing file or an unreadable slot fails the checksum.
	if file, err := os.Open(log.acceptedPath); err == nil {
		_, _ = file.ReadAt(slot, computeSlotOffset(statementType, number))
		_ = file.Close()
	}
	if _, err := decodeEntry(slot, record); err != nil || record.Statement.Round+record.Statement.Batch != number {
		return nil
	}
	return record
}
