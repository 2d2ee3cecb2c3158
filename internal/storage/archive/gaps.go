package archive

import (
	"slices"
)

// Gap is a run of missing batches, From and To inclusive.
type Gap struct{ From, To uint64 }

// CountBatches returns the number of batches in gap.
func (gap Gap) CountBatches() uint64 { return gap.To - gap.From + 1 }

// ContainsBatch reports whether batch is in gap.
func (gap Gap) ContainsBatch(batch uint64) bool { return gap.From <= batch && batch <= gap.To }

// iterateGaps yields the gaps between the start of retention and the highest batch ever stored, newest first.
func (a *Archive) iterateGaps(yield func(Gap) bool) {
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	oldest, to := a.computeRetentionStart(), a.state.highestBatch
	for _, stored := range slices.Backward(a.state.stored) {
		if from := max(stored.last+1, oldest); from <= to && !yield(Gap{from, to}) {
			return
		}
		to = stored.first - 1
	}
	if oldest <= to {
		yield(Gap{oldest, to})
	}
}

// ListGaps returns the gaps between the start of retention and the highest batch ever stored, newest first.
func (a *Archive) ListGaps() []Gap { return slices.Collect(a.iterateGaps) }

// FindNewestGap returns the first of [Archive.ListGaps].
func (a *Archive) FindNewestGap() (from, to uint64, found bool) {
	for gap := range a.iterateGaps {
		return gap.From, gap.To, true
	}
	return 0, 0, false
}

// CountMissingBatches returns the number of batches in all gaps. It does no I/O.
func (a *Archive) CountMissingBatches() (count uint64) {
	for gap := range a.iterateGaps {
		count += gap.CountBatches()
	}
	return count
}

// FindStoredBatch returns the highest stored batch up to maxBatch, or 0 if there is none.
func (a *Archive) FindStoredBatch(maxBatch uint64) uint64 {
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	return a.state.stored.findPrevious(maxBatch)
}
