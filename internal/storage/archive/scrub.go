package archive

import (
	"context"
	"errors"
)

// ScrubResult describes one call of ScrubBatches.
type ScrubResult struct {
	// CheckedBatchCount counts the records that were valid.
	CheckedBatchCount uint64
	// HasFoundDamage reports that the call ended at a damaged record, which is now a gap.
	HasFoundDamage bool
	// IsPassComplete reports that the call reached the latest batch. The next starts at the oldest.
	IsPassComplete bool
}

// ScrubBatches verifies the checksums of at most maxBatchCount records and restores
// the missing history nodes above them. Each call continues where the previous
// one ended, also across a checkpoint and a restart.
func (a *Archive) ScrubBatches(maxBatchCount uint64) (ScrubResult, error) {
	var result ScrubResult
	for result.CheckedBatchCount < maxBatchCount && !result.HasFoundDamage {
		a.stateMutex.Lock()
		batch := a.state.stored.findNext(a.state.scrubCursor)
		a.state.scrubCursor = batch
		a.stateMutex.Unlock()
		if batch == 0 {
			result.IsPassComplete = true
			break
		}
		run, err := a.readStoredRun(batch, maxBatchCount-result.CheckedBatchCount)
		if result.HasFoundDamage = errors.Is(err, ErrNotFound); err != nil && !result.HasFoundDamage {
			return result, err
		}
		for range run {
			if batch%(1<<minStoredLevel) == 0 {
				a.updateHistory(batch)
			}
			batch++
			result.CheckedBatchCount++
		}
		a.stateMutex.Lock()
		a.state.scrubCursor = batch
		a.stateMutex.Unlock()
	}
	return result, nil
}

// VerifyAllRecords reads every stored batch, so that each damaged record and each invalid certificate from PutAncestors becomes a gap.
func (a *Archive) VerifyAllRecords(ctx context.Context) error {
	for batch := uint64(1); ctx.Err() == nil; {
		a.stateMutex.RLock()
		batch = a.state.stored.findNext(batch)
		a.stateMutex.RUnlock()
		if batch == 0 {
			return nil
		}
		run, err := a.readVerifiedRun(batch, maxRunLength)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		batch += uint64(max(1, len(run)))
	}
	return ctx.Err()
}
