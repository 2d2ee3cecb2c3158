package archive

import "slices"

// recoverState loads the newest valid checkpoint and reconciles it with the
// segments. Records that it does not find are gaps.
func (a *Archive) recoverState() error {
	for slotIndex := range uint64(2) {
		slot, err := a.readSlot(slotIndex)
		if err != nil {
			return err
		}
		if slot.sequence > a.state.sequence {
			a.state = slot
		}
	}
	if a.state.sequence == 0 {
		return a.scanSegments()
	}
	// A killed process may have written this slot without syncing it, or its sync may have failed.
	// It must be durable before the other slot is overwritten.
	a.files.markDirty(buildSlotName(a.state.sequence), dirtyRange{end: int64(a.state.encodedSize + checksumSize), needsRewrite: true})
	listed := slices.Clone(a.state.stored)
	a.firstListedBatch = listed.findNext(1)
	a.discardMissingSegments()
	hasLostSegment := !slices.Equal(listed, a.state.stored)
	if err := a.recoverLatestBatch(); err != nil {
		return err
	}
	for _, stored := range slices.Clone(a.state.stored) {
		if _, err := a.recoverAscending(stored.last + 1); err != nil {
			return err
		}
		if err := a.recoverDescending(stored.first - 1); err != nil {
			return err
		}
	}
	a.isLatestListed = listed.findNext(a.GetLatestBatch()) == a.GetLatestBatch()
	// Once a write has recreated the file of a lost segment, the old checkpoint would count all its batches as stored.
	if hasLostSegment && !a.options.ReadOnly {
		if err := a.writeCheckpoint(a.state.snapshot); err != nil {
			a.options.Logger.Warn("the loss of a segment file is not recorded until the next checkpoint", "error", err)
		}
	}
	return nil
}

// WasLatestSynced reports whether the latest batch that Open found is known to be durable.
func (a *Archive) WasLatestSynced() bool { return a.isLatestListed }

// scanSegments rebuilds the set of stored batches from all records.
func (a *Archive) scanSegments() error {
	segments := a.batches.listSegments()
	if len(segments) > 0 {
		a.options.Logger.Warn("archive has no valid checkpoint, reading all segments", "segment_count", len(segments))
	}
	for _, id := range segments {
		end, err := a.batches.findSegmentEnd(id)
		if err != nil {
			return err
		}
		for batch := id.index<<a.batches.height + 1; batch <= end; batch++ {
			if batch, err = a.recoverAscending(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// discardMissingSegments turns the segments that have no file into gaps.
func (a *Archive) discardMissingSegments() {
	var indexes intervalSet // An index is offset by 1, since the set cannot hold 0.
	indexes.addInterval(1, MaxBatch>>a.batches.height)
	for _, id := range a.batches.listSegments() {
		indexes.removeInterval(id.index+1, id.index+1)
	}
	for _, missing := range indexes {
		a.state.stored.removeInterval((missing.first-1)<<a.batches.height+1, missing.last<<a.batches.height)
	}
}

// recoverLatestBatch finds the last record of the newest segment, which need
// not be adjacent to a batch in the checkpoint.
func (a *Archive) recoverLatestBatch() error {
	id := segmentID{leaderSeries, a.batches.findHighestIndex()}
	batch, err := a.batches.findSegmentEnd(id)
	for ; err == nil && batch > max(id.index<<a.batches.height, a.GetLatestBatch()); batch-- {
		_, err = a.recoverRun(batch, 1)
	}
	return err
}

// recoverAscending adds the valid records from batch on, and returns the first
// batch that has none or was already known.
func (a *Archive) recoverAscending(batch uint64) (uint64, error) {
	for maxCount := uint64(1); ; maxCount = maxRunLength {
		count, err := a.recoverRun(batch, maxCount)
		if count == 0 {
			return batch, err
		}
		batch += count
	}
}

// recoverDescending adds the valid records from batch down.
func (a *Archive) recoverDescending(batch uint64) error {
	for ; batch > 0; batch-- {
		if count, err := a.recoverRun(batch, 1); count == 0 {
			return err
		}
	}
	return nil
}

// recoverRun adds at most maxCount valid records from batch on, unless batch is
// already known. They may be only in the page cache, so it marks them dirty.
func (a *Archive) recoverRun(batch, maxCount uint64) (count uint64, err error) {
	if batch > MaxBatch || a.countStored(batch) > 0 {
		return 0, nil
	}
	run, err := a.batches.readRun(leaderSeries, batch-1, maxCount)
	if len(run) > 0 {
		a.addStored(batch, batch+uint64(len(run))-1)
		// A scan of all segments rewrites only the newest, or the first checkpoint would rewrite the whole history.
		needsRewrite := a.state.sequence > 0 || (batch-1)>>a.batches.height == a.batches.findHighestIndex()
		a.batches.markDirty(leaderSeries, batch-1, len(run[0]), len(run), needsRewrite)
	}
	return uint64(len(run)), err
}
