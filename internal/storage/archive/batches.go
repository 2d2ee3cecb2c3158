package archive

import (
	"cmp"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// leaderSeries is the only series of the batch table. Batch b is at position b-1.
const leaderSeries = "leader"

// ForkError reports two certified headers that cannot belong to one history.
// Stored is for the batch of Received or for an adjacent one.
type ForkError struct {
	Stored, Received *protocol.LeaderCertificate
}

func (e *ForkError) Error() string {
	return fmt.Sprintf("fork: header %s of batch %d contradicts stored header %s of batch %d",
		e.Received.Header.ComputeHash(), e.Received.Header.Batch, e.Stored.Header.ComputeHash(), e.Stored.Header.Batch)
}

// PutCertificate stores a verified certificate of any batch. It is readable at once, and
// durable after the next SaveCheckpoint. PutCertificate changes nothing if the header is
// already stored or is older than the retained batches. It returns a *ForkError
// if the header contradicts the stored one of the same or an adjacent batch.
func (a *Archive) PutCertificate(certificate *protocol.LeaderCertificate) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if err := a.storeCertificate(certificate); err != nil {
		return fmt.Errorf("store batch %d: %w", certificate.Header.Batch, err)
	}
	return nil
}

func (a *Archive) storeCertificate(certificate *protocol.LeaderCertificate) error {
	batch := certificate.Header.Batch
	if batch == 0 || batch > MaxBatch {
		return fmt.Errorf("expected a batch from 1 to %d", uint64(MaxBatch))
	}
	if err := a.files.checkWritable(); err != nil {
		return err
	}
	a.stateMutex.RLock()
	isExpired := batch < a.computeRetentionStart()
	exceedsGapLimit := len(a.state.stored) >= MaxGapCount && a.state.stored.findNext(batch-1)-(batch-1) > 2
	a.stateMutex.RUnlock()
	if isExpired {
		return nil
	} else if exceedsGapLimit {
		return fmt.Errorf("%w: expected fewer than %d", ErrTooManyGaps, MaxGapCount)
	}

	stored, err := a.checkForFork(certificate)
	if err != nil {
		return err
	}
	// A readable record may be only in the page cache, after a failed sync or a killed process, so it is written again.
	if err := a.batches.writeRecords(leaderSeries, batch-1, codec.Encode(cmp.Or(stored, certificate))); err != nil {
		return err
	}
	a.unwritten.Delete(batch)
	a.headRound.Store(max(a.headRound.Load(), certificate.Header.Round))
	a.addStored(batch, batch)
	a.updateHistory(batch)
	a.followHeader(&certificate.Header)
	return nil
}

// checkForFork compares received with the records of its own and the adjacent
// batches, and returns the stored certificate of its batch, if any.
func (a *Archive) checkForFork(received *protocol.LeaderCertificate) (sameBatch *protocol.LeaderCertificate, err error) {
	batch, headerHash := received.Header.Batch, received.Header.ComputeHash()
	for _, storedBatch := range []uint64{batch, batch - 1, batch + 1} {
		if storedBatch == 0 {
			continue
		}
		run, err := a.readBatchRun(storedBatch, 1)
		if err != nil {
			return nil, err
		}
		stored := decodeCertificate(run, storedBatch)
		if stored == nil {
			continue
		}
		var isConsistent bool
		switch storedBatch {
		case batch:
			sameBatch, isConsistent = stored, stored.Header.ComputeHash() == headerHash
		case batch - 1:
			isConsistent = stored.Header.ComputeHash() == received.Header.ParentHash
		default:
			isConsistent = stored.Header.ParentHash == headerHash
		}
		if !isConsistent {
			return nil, &ForkError{Stored: stored, Received: received}
		}
	}
	return sameBatch, nil
}

// decodeCertificate returns the first record of run if it is a certificate of batch, or nil.
func decodeCertificate(run recordRun, batch uint64) *protocol.LeaderCertificate {
	var certificate protocol.LeaderCertificate
	if len(run) == 0 || codec.Decode(run[0], &certificate) != nil || certificate.Header.Batch != batch {
		return nil
	}
	return &certificate
}

// ReadCertificate returns the certificate of batch, or ErrNotFound. A damaged record is
// logged and becomes a gap.
func (a *Archive) ReadCertificate(batch uint64) (*protocol.LeaderCertificate, error) {
	return a.readCertificate(batch, a.readVerifiedRun)
}

// ReadUnverified is ReadCertificate without the signature check after PutAncestors. Only the header is authenticated.
func (a *Archive) ReadUnverified(batch uint64) (*protocol.LeaderCertificate, error) {
	return a.readCertificate(batch, a.readStoredRun)
}

func (a *Archive) readCertificate(batch uint64, readRun func(batch, maxCount uint64) (recordRun, error)) (*protocol.LeaderCertificate, error) {
	run, err := readRun(batch, 1)
	if err != nil {
		return nil, err
	}
	if certificate := decodeCertificate(run, batch); certificate != nil {
		return certificate, nil
	}
	return nil, a.discardDamaged(batch)
}

// ReadRange passes the canonical encodings of the certificates of batches from
// to to, inclusive, to visit in order. At the first gap it returns ErrNotFound,
// and at the first error of visit that error. No lock is held during visit,
// which may retain encoded.
func (a *Archive) ReadRange(from, to uint64, visit func(encoded []byte) error) error {
	return readRuns(from, to, a.readVerifiedRun, visit)
}

// ReadDescending returns the certificates from batch to down to batch from, or to the first gap or failed read.
func (a *Archive) ReadDescending(from, to uint64) (certificates []protocol.LeaderCertificate) {
	for failedFrom := uint64(0); ; {
		a.stateMutex.RLock()
		stored, isStored := a.state.stored.findInterval(to)
		a.stateMutex.RUnlock()
		if from = max(from, stored.first); !isStored || from > to || from == failedFrom {
			return nil
		}
		certificates = make([]protocol.LeaderCertificate, to-from+1)
		index := len(certificates)
		if a.ReadRange(from, to, func(encoded []byte) error {
			index--
			return codec.Decode(encoded, &certificates[index])
		}) == nil {
			return certificates
		}
		failedFrom = from // A damaged record is now a gap, which shortens the next attempt.
	}
}

func readRuns(from, to uint64, readRun func(batch, maxCount uint64) (recordRun, error), visit func(encoded []byte) error) error {
	for batch := from; batch <= to; {
		run, err := readRun(batch, to-batch+1)
		if err != nil {
			return err
		}
		for _, encoded := range run {
			if err := visit(encoded); err != nil {
				return err
			}
		}
		batch += uint64(len(run))
	}
	return nil
}

// readStoredRun returns 1 to maxCount records from batch on, or an error.
func (a *Archive) readStoredRun(batch, maxCount uint64) (recordRun, error) {
	storedCount := a.countStored(batch)
	if storedCount == 0 {
		return nil, a.explainMissing(batch)
	}
	run, err := a.readBatchRun(batch, min(maxCount, storedCount))
	if err != nil {
		return nil, fmt.Errorf("read batch %d: %w", batch, err)
	} else if len(run) == 0 {
		return nil, a.discardDamaged(batch)
	}
	return run, nil
}

// CheckRange returns the error that ReadRange would, as far as it is known without reading.
func (a *Archive) CheckRange(from, to uint64) error {
	if missing := from + a.countStored(from); missing <= to {
		return a.explainMissing(missing)
	}
	return nil
}

func (a *Archive) explainMissing(batch uint64) error {
	// Without the settings of its last writer, a read-only archive cannot tell a pruned batch from a lost one.
	isRetentionKnown := !a.options.ReadOnly || a.settings != nil
	if oldest := a.GetOldestBatch(); isRetentionKnown && batch > 0 && batch < oldest {
		return fmt.Errorf("batch %d: %w, which start at %d", batch, ErrPruned, oldest)
	}
	return fmt.Errorf("batch %d: %w", batch, ErrNotFound)
}

// discardDamaged turns batch, and a bounded number of damaged records directly
// after it, into a gap. It returns ErrNotFound.
func (a *Archive) discardDamaged(batch uint64) error {
	last := batch
	for end := batch + min(a.countStored(batch), maxRunLength); last+1 < end; last++ {
		if run, err := a.readBatchRun(last+1, 1); err != nil || len(run) > 0 {
			break
		}
	}
	a.stateMutex.Lock()
	_, wasStored := a.state.stored.findInterval(batch)
	a.state.stored.removeInterval(batch, last)
	a.stateMutex.Unlock()
	if wasStored {
		a.options.Logger.Error("archive records are damaged and are now a gap", "first_batch", batch, "last_batch", last)
	}
	return fmt.Errorf("batch %d has a damaged record: %w", batch, ErrNotFound)
}

// countStored returns the number of consecutive stored batches from batch on.
func (a *Archive) countStored(batch uint64) uint64 {
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	if stored, isStored := a.state.stored.findInterval(batch); isStored {
		return stored.last - batch + 1
	}
	return 0
}

func (a *Archive) addStored(first, last uint64) {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	a.state.stored.addInterval(first, last)
	a.unlisted.addInterval(first, last)
	a.state.highestBatch = max(a.state.highestBatch, last)
}

// GetLatestBatch returns the highest stored batch, or 0 if there is none.
func (a *Archive) GetLatestBatch() uint64 { return a.FindStoredBatch(MaxBatch) }

// GetOldestBatch returns the start of retention. A read-only archive returns that of its last writer, or the start
// of its lowest stored segment if that is lower, because only whole segments are pruned. Without settings, it is that of the lowest stored or listed one.
func (a *Archive) GetOldestBatch() uint64 {
	if !a.options.ReadOnly {
		return a.getRetentionStart()
	}
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	lowestBatch := a.state.stored.findNext(1)
	if a.settings != nil {
		lowestBatch = min(lowestBatch, a.computeFirstRetained(a.settings.retainedBatchCount))
	} else if a.firstListedBatch != 0 {
		lowestBatch = min(lowestBatch, a.firstListedBatch)
	}
	return (max(1, lowestBatch)-1)>>a.batches.height<<a.batches.height + 1
}

func (a *Archive) getRetentionStart() uint64 {
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	return a.computeRetentionStart()
}

// computeRetentionStart returns the first batch of the oldest retained segment.
// It requires a.stateMutex.
func (a *Archive) computeRetentionStart() uint64 {
	return a.computeFirstRetained(a.options.RetainedBatchCount)
}

func (a *Archive) computeFirstRetained(retainedCount uint64) uint64 {
	if retainedCount == 0 || a.state.highestBatch <= retainedCount {
		return 1
	}
	return (a.state.highestBatch-retainedCount)>>a.batches.height<<a.batches.height + 1
}
