package reader

import "context"

const (
	// scrubbedBatchCount is the number of batches that each cursor of scrubBatches reads for one certificate.
	scrubbedBatchCount = 3
	// maxCyclicSize is the mean number of bytes that the cyclic cursor reads for one certificate. It would otherwise triple the stream's rate.
	maxCyclicSize = 2 << 20
	// lastRepairAge is in batches. It is 40 minutes before peers prune a batch at the default retention and period.
	lastRepairAge = 168_000
)

// scrubBatches reads the retained batches in turn, and each once more at lastRepairAge, until ctx ends.
// A read that finds damage queues the batch for RepairBatches, which must not wait for a client, because peers may prune it first.
func (reader *Reader) scrubBatches(ctx context.Context) {
	var cyclicCursor, agedCursor uint64
	var remainingSize int
	for latest := range reader.Chain.IterateLatest(ctx) {
		firstBatch, appliedBatch := reader.Batches.GetFirstBatch(), reader.Batches.GetAppliedBatch()
		if firstBatch == 0 || appliedBatch < firstBatch {
			continue
		}
		agedBatch := min(appliedBatch, latest.Number-min(latest.Number, lastRepairAge))
		if cyclicCursor == 0 {
			// Each process starts elsewhere, so that frequent restarts do not leave the later batches unread.
			cyclicCursor, agedCursor = firstBatch+scrubbedBatchCount*latest.Number%(appliedBatch+1-firstBatch), agedBatch
		}
		remainingSize = min(remainingSize, 0) + maxCyclicSize
		for range scrubbedBatchCount {
			if cyclicCursor < firstBatch || cyclicCursor > appliedBatch {
				cyclicCursor = firstBatch
			}
			if remainingSize > 0 {
				size, _ := reader.Batches.ScrubRecords(cyclicCursor)
				remainingSize -= size
				cyclicCursor++
			}
			if agedCursor = max(agedCursor, firstBatch); agedCursor <= agedBatch {
				_ = reader.Batches.CheckRecords(agedCursor)
				agedCursor++
			}
		}
	}
}
