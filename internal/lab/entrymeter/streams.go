package entrymeter

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/lab/history"
)

// Judge counts one case, which is a violation with the given description unless isValid is set.
type Judge func(isValid bool, format string, arguments ...any)

// Applications holds the Entries records of each application, in order.
type Applications [][]history.Record

// CheckIdenticalStreams judges whether each stream has every batch from firstBatch on, once and with the lines of the others.
func (applications Applications) CheckIdenticalStreams(firstBatch uint64, judge Judge) {
	hashes := make(map[uint64]uint64)
	for _, records := range applications {
		expected := firstBatch
		for _, record := range records {
			if batch := record.Entries.Streamed; batch != nil {
				hashes[batch.Batch] = cmp.Or(hashes[batch.Batch], batch.LinesHash)
				judge(batch.Batch == expected && batch.LinesHash == hashes[batch.Batch], "member=%d streamed batch=%d with linesHash=%x, expected %d and %x",
					record.Entries.Member, batch.Batch, batch.LinesHash, expected, hashes[batch.Batch])
				expected = batch.Batch + 1
			}
		}
	}
}

// CheckOrder judges whether each stream has its firm's entries once, unchanged and in order.
func (applications Applications) CheckOrder(judge Judge) {
	for _, records := range applications {
		expected := 0
		for _, record := range records {
			batch := cmp.Or(record.Entries.Streamed, &history.EntryBatch{})
			for _, own := range batch.Own {
				judge(own.First == expected, "batch=%d has entry number=%d of member=%d, expected %d",
					batch.Batch, own.First, record.Entries.Member, expected)
				expected = own.First + own.Count
			}
		}
	}
}

// CheckAnswers judges whether each answer that calls an entry final names the batch that has it, if the stream has passed that.
func (applications Applications) CheckAnswers(judge Judge) {
	for _, records := range applications {
		batches := make(map[uint64]*history.EntryBatch)
		for _, record := range records {
			if batch := record.Entries.Streamed; batch != nil {
				batches[batch.Batch] = batch
			}
		}
		for _, record := range records {
			if answer := record.Entries; batches[answer.FinalBatch] != nil {
				number, own := answer.AcknowledgedCount-1, batches[answer.FinalBatch].Own
				isShown := slices.ContainsFunc(own, func(shown history.EntryRange) bool { return shown.First <= number && number < shown.First+shown.Count })
				judge(isShown, "member=%d answered that entry number=%d is final in batch=%d, which has its entries %v",
					answer.Member, number, answer.FinalBatch, own)
			}
		}
	}
}

// CheckProofs judges whether each proof verified and matched the stream.
func (applications Applications) CheckProofs(judge Judge) {
	for _, records := range applications {
		for _, record := range records {
			if proof := record.Entries.Proof; proof != nil {
				judge(proof.Violation == "", "member=%d served a wrong proof for batch=%d: %s", record.Entries.Member, proof.Batch, proof.Violation)
			}
		}
	}
}
