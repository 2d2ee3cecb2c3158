package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// A stored header authenticates its ancestors by their hashes, but not their signatures, which cost a hundred times
// more to check. PutAncestors therefore marks batches as unverified, durably and before it writes them. Each read of a
// marked batch checks its signature, until VerifyNextRun removes the mark. See journal/decisions/old-networks.md.
const (
	unverifiedName = "unverified"
	// maxUnsyncedAncestorCount keeps a sync short, because the vote log may share the disk.
	maxUnsyncedAncestorCount = 2048
	// markSaveInterval bounds the batches that are verified again after a restart.
	markSaveInterval = 1 << 16
)

// loadMarks marks every batch if the file is damaged or unreadable.
func (a *Archive) loadMarks() error {
	content, err := a.options.Monitor.ReadFile(a.files.getPath(unverifiedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil && !errors.Is(err, syscall.EIO) {
		return err
	}
	payload, isValid := verifyChecksum(computeSeriesSeed(a.options.NetworkID, unverifiedName), content)
	marks := checkpoint{encodedSize: len(payload)}
	if !isValid || codec.Decode(payload, &marks) != nil {
		a.options.Logger.Warn("archive's list of unverified batches is damaged, checking all signatures", "path", a.files.getPath(unverifiedName))
		marks.stored = intervalSet{{1, max(1, a.state.highestBatch)}}
	}
	a.unverified = marks.stored
	return nil
}

// saveMarks replaces the marks. It first syncs the records, since a valid one may have replaced an invalid one.
func (a *Archive) saveMarks(marks intervalSet) error {
	if err := a.syncRecords(); err != nil {
		return err
	}
	content := appendChecksum(computeSeriesSeed(a.options.NetworkID, unverifiedName), codec.Encode(&checkpoint{highestBatch: MaxBatch, stored: marks}))
	if err := a.options.Monitor.WriteFile(a.files.getPath(unverifiedName), content, 0o640); err != nil {
		return err
	}
	a.setMarks(marks)
	a.unsavedVerifiedCount = 0
	return nil
}

func (a *Archive) syncRecords() error {
	a.checkpointMutex.Lock()
	defer a.checkpointMutex.Unlock()
	if err := a.files.checkWritable(); err != nil {
		return err
	}
	a.unsyncedAncestorCount = 0
	err := a.files.syncFiles()
	if err != nil {
		a.unreportedSyncErr = err
	}
	return err
}

func (a *Archive) getMarks() intervalSet {
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	return a.unverified
}

func (a *Archive) setMarks(marks intervalSet) {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	a.unverified = marks
}

// CanPutAncestors reports whether Options.VerifyCertificates is set.
func (a *Archive) CanPutAncestors() bool { return a.options.VerifyCertificates != nil }

// PutAncestors stores the leading certificates, which descend from gap.To, that the stored batch after gap
// authenticates by hashes. It leaves out gap.From, which PutCertificate compares with the batch before it.
// It requires CanPutAncestors. Calls of it and of VerifyNextRun must not overlap.
func (a *Archive) PutAncestors(gap Gap, certificates []protocol.LeaderCertificate) (storedCount int, err error) {
	child, err := a.ReadUnverified(gap.To + 1)
	if err != nil {
		return 0, err
	}
	var payloads [][]byte
	for index := range certificates {
		certificate := &certificates[index]
		// The size of a record selects its file, so the sender must not choose it.
		if header := &certificate.Header; header.Batch != child.Header.Batch-1 || header.Batch <= gap.From ||
			header.ComputeHash() != child.Header.ParentHash || certificate.Signers.GetSize() != header.Convicted.GetSize() {
			break
		}
		child, payloads = certificate, append(payloads, codec.Encode(certificate))
	}
	if len(payloads) == 0 {
		return 0, nil
	}
	first := child.Header.Batch
	if marked, _ := a.getMarks().findInterval(first); marked.last < gap.To {
		marks := slices.Clone(a.getMarks())
		marks.addInterval(gap.From, gap.To)
		err = a.saveMarks(marks)
	} else if a.unsyncedAncestorCount += len(payloads); a.unsyncedAncestorCount >= maxUnsyncedAncestorCount {
		err = a.syncRecords()
	}
	if slices.Reverse(payloads); err == nil {
		err = a.PutEncodedRun(first, payloads)
	}
	if err != nil {
		return 0, fmt.Errorf("store batches %d to %d: %w", first, gap.To, err)
	}
	return len(payloads), nil
}

// PutEncodedRun stores the encoded certificates of one or more batches from first on. Unlike PutCertificate, it looks for no fork.
func (a *Archive) PutEncodedRun(first uint64, payloads [][]byte) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if err := a.batches.writeRecords(leaderSeries, first-1, payloads...); err != nil {
		return err
	}
	last := first + uint64(len(payloads)) - 1
	a.addStored(first, last)
	for index := (first - 1) >> minStoredLevel; index <= (last-1)>>minStoredLevel; index++ {
		a.updateHistory(index<<minStoredLevel + 1)
	}
	return nil
}

// readVerifiedRun is readStoredRun for records that leave the archive. An invalid signature turns the
// rest of its run, which has the same sender, into a gap.
func (a *Archive) readVerifiedRun(batch, maxCount uint64) (recordRun, error) {
	isMarked, length := a.getMarks().measureUniformRun(batch)
	run, err := a.readStoredRun(batch, min(maxCount, length))
	if err != nil || !a.CanPutAncestors() {
		return run, err
	}
	if !isMarked {
		if isNowMarked, length := a.getMarks().measureUniformRun(batch); isNowMarked || length < uint64(len(run)) {
			return a.readVerifiedRun(batch, maxCount)
		}
		return run, nil
	}
	var certificates []protocol.LeaderCertificate
	for index := range run {
		certificate := decodeCertificate(run[index:], batch+uint64(index))
		if certificate == nil {
			break
		}
		certificates = append(certificates, *certificate)
	}
	validCount, err := a.options.VerifyCertificates(certificates)
	if validCount < len(run) && !errors.Is(err, protocol.ErrUnknownMemberSet) {
		a.options.Logger.Warn("a refetched certificate is invalid and is now a gap", "batch", batch+uint64(validCount), "error", err)
		if err := a.eraseRecords(batch+uint64(validCount), run[validCount:]); err != nil {
			return nil, err
		}
	}
	if validCount == 0 {
		return nil, fmt.Errorf("batch %d has no verified certificate: %w", batch, ErrNotFound)
	}
	return run[:validCount], nil
}

// eraseRecords overwrites run, so that neither a restart nor PutCertificate finds it again.
func (a *Archive) eraseRecords(first uint64, run recordRun) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if err := a.batches.writeRecords(leaderSeries, first-1, slices.Repeat(recordRun{make([]byte, len(run[0]))}, len(run))...); err != nil {
		return err
	}
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	a.state.stored.removeInterval(first, first+uint64(len(run))-1)
	return nil
}

// findUnverified returns the lowest batch that is both stored and marked, or 0.
func (a *Archive) findUnverified() uint64 {
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	for _, marked := range a.unverified {
		if batch := a.state.stored.findNext(marked.first); batch != 0 && batch <= marked.last {
			return batch
		}
	}
	return 0
}

// HasUnverified reports whether VerifyNextRun has work.
func (a *Archive) HasUnverified() bool { return a.CanPutAncestors() && a.findUnverified() != 0 }

// VerifyNextRun checks the signatures of at most 256 certificates from PutAncestors. Invalid ones become a gap.
func (a *Archive) VerifyNextRun() error {
	if !a.HasUnverified() {
		return nil
	}
	batch := a.findUnverified()
	run, err := a.readVerifiedRun(batch, maxRunLength)
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	marks := slices.Clone(a.getMarks())
	marks.removeInterval(batch, batch+uint64(len(run))-1)
	a.setMarks(marks)
	if a.unsavedVerifiedCount += len(run); a.unsavedVerifiedCount >= markSaveInterval || !a.HasUnverified() {
		return a.saveMarks(marks)
	}
	return nil
}
