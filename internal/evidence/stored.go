package evidence

import "slices"

const (
	// A record that is still held is stored again after rewriteDistance later ones, so that the deletion of the oldest
	// segments on disk, which all members share, drops nothing that the per-member queues in memory keep.
	rewriteDistance = 1 << 19
	// One scan for such records follows every rewriteScanInterval records, and rewrites at most maxRewriteCount.
	rewriteScanInterval = 1 << 14
	maxRewriteCount     = rewriteScanInterval / 2
	// maxHeldCount exceeds the records of all classes in memory.
	maxHeldCount = 2*MaxClassRecordCount + rewriteScanInterval
	// RetainedRecordCount is how many of the latest records the caller must keep to have all that the machine holds.
	RetainedRecordCount = rewriteDistance + (maxHeldCount/maxRewriteCount+1)*rewriteScanInterval
)

// IsRoutine reports whether r is of a kind that the progress of rounds produces, and that no member can multiply.
func (r *Record) IsRoutine() bool { return r.Class >= ClassShared && !r.IsUnexpected }

// storeRecord asks the caller to keep r on disk, and announces r if isUnexpected is set.
func (m *Machine) storeRecord(r *record, isUnexpected bool) {
	if m.outputRecord(r, isUnexpected); isUnexpected {
		m.announceRecord(r)
	}
}

// outputRecord omits a relayed certificate, which stays in the log of received statements.
func (m *Machine) outputRecord(r *record, isUnexpected bool) {
	if r.relayed != nil {
		return
	}
	stored := Record{Statement: *r.statement, Class: r.class, IsUnexpected: isUnexpected}
	if r.signerIndex == noSigner {
		stored.Aggregate = r.verified
	} else {
		stored.SignerIndex, stored.Signature = uint16(r.signerIndex), r.signature
	}
	if m.output.Records = append(m.output.Records, stored); !stored.IsRoutine() {
		m.intake.storedCount++
		r.storedSequence, r.isStoredUnexpected = m.intake.storedCount, isUnexpected
	}
}

// rewriteRecords stores the held records again that are about to leave the disk.
func (m *Machine) rewriteRecords() {
	intake := &m.intake
	if intake.storedCount < intake.scannedCount+rewriteScanInterval {
		return
	}
	intake.scannedCount = intake.storedCount
	for _, queue := range slices.Concat(m.store.queues[:]...) {
		for element := queue.Front(); element != nil && intake.storedCount < intake.scannedCount+maxRewriteCount; element = element.Next() {
			if r := element.Value.(*record); r.storedSequence != 0 && r.storedSequence+rewriteDistance < intake.scannedCount {
				m.outputRecord(r, r.isStoredUnexpected)
			}
		}
	}
}

// TakeUnstoredRecords is for the end of the process. It ends every wait for a certificate, and returns the records that no output has had.
func (m *Machine) TakeUnstoredRecords() []Record {
	for index := range m.intake.pending {
		m.intake.pending[index].dueTick = 0
	}
	m.classifyPending()
	return takeSlice(&m.output.Records)
}

// RestoreRecord takes a record that an earlier process stored.
func (m *Machine) RestoreRecord(stored *Record) {
	restored := restoredRecord{Record: stored}
	if !stored.IsRoutine() {
		m.intake.storedCount++
		restored.sequence = m.intake.storedCount
	}
	m.holdRestored(restored)
}

// restoredRecord is a record with its [record.storedSequence].
type restoredRecord struct {
	*Record
	sequence uint64
}

func (m *Machine) holdRestored(stored restoredRecord) {
	verifier, err := m.config.Trust.FindVerifier(stored.Statement.MemberSetHash)
	if err != nil {
		m.intake.unknown = appendBounded(m.intake.unknown, stored, maxHeldCount)
		return
	}
	r, intake := stored.buildRecord(verifier), &m.intake
	if r == nil || m.isExpired(r) {
		return
	}
	held := m.store.subjects[r.getSubject()].selectSigner(r.signerIndex)
	if position := slices.IndexFunc(held, func(other *record) bool {
		return other.class == r.class && other.signature == r.signature && *other.statement == *r.statement && (r.signerIndex != noSigner || other.includesSigned(r.verified))
	}); position >= 0 {
		r = held[position]
	} else {
		m.makeRoom(r.getSubject(), r.signerIndex)
		m.holdRecord(r)
	}
	if stored.sequence != 0 {
		r.storedSequence, r.isStoredUnexpected = stored.sequence, stored.IsUnexpected
	}
	if stored.IsUnexpected {
		intake.pending = append(intake.pending, pendingRecord{record: r, isStored: true})
		// A log on disk can hold many more records than the store.
		if len(intake.pending) > 4*MaxClassRecordCount {
			intake.pending = slices.DeleteFunc(intake.pending, func(pending pendingRecord) bool { return pending.isRemoved })
		}
	} else if r.class == ClassAccepted {
		intake.restored = appendBounded(intake.restored, r, maxUnclassifiedCount)
	}
}
