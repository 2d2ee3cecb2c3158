package sim

import (
	"bytes"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer/signertest"
)

// logFile is a copy of the vote log that can tell what is durable.
type logFile struct {
	*signertest.File
	lastWrite []byte
	isDirty   bool
}

func newLogFile(content []byte) *logFile { return &logFile{File: signertest.NewFile(content)} }

// WriteAt implements [io.WriterAt].
func (file *logFile) WriteAt(data []byte, offset int64) (int, error) {
	size, err := file.File.WriteAt(data, offset)
	if err == nil {
		file.lastWrite, file.isDirty = data, true
	}
	return size, err
}

// Sync implements signer.File.
func (file *logFile) Sync() error {
	err := file.File.Sync()
	file.isDirty = file.isDirty && err != nil
	return err
}

// isDurable reports whether the file holds data and has no unsynced write.
func (file *logFile) isDurable(data []byte) bool {
	return !file.isDirty && (bytes.Contains(file.lastWrite, data) || bytes.Contains(file.GetContent(), data))
}

// disk is what survives a process. The data directory holds logs[0] and
// the archive; logs[1] is beside the keys.
type disk struct {
	logs [2]*logFile
	// nonces and ballots hold the nonce records, beside the keys.
	nonces, ballots *signertest.File
	// marker is in the machine's memory, so no clone includes it.
	marker signertest.Marker
	archive
	handovers       []*protocol.Handover
	membershipState []byte
	evidence        evidenceDisk
}

func newEmptyDisk() *disk {
	return &disk{logs: [2]*logFile{newLogFile(nil), newLogFile(nil)}, nonces: signertest.NewFile(nil), ballots: signertest.NewFile(nil)}
}

func (d *disk) cloneContent() *disk {
	return &disk{
		logs: [2]*logFile{newLogFile(d.logs[0].GetContent()), newLogFile(d.logs[1].GetContent())}, archive: d.archive.cloneContent(), evidence: d.evidence.cloneContent(),
		nonces: signertest.NewFile(d.nonces.GetContent()), ballots: signertest.NewFile(d.ballots.GetContent()), handovers: d.handovers, membershipState: d.membershipState,
	}
}

// keepKeyDirectory takes the files beside the keys from previous: one vote log, the nonce records, and the copy of the proofs, which a start merges.
func (d *disk) keepKeyDirectory(previous *disk) {
	d.logs[1], d.nonces, d.ballots = previous.logs[1], previous.nonces, previous.ballots
	d.evidence.proofs = slices.Concat(d.evidence.proofs, previous.evidence.proofs)
}
