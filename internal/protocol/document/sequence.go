package document

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/protocol"
)

// sequenceChunkSize is the number of consecutive documents that share a thread, and the certificates of their receipts.
const sequenceChunkSize = 64

// VerifySequence returns what [Verify] would for each of documents in turn. It verifies
// the documents between two handovers, which alone change trust, in parallel.
func VerifySequence(trust *protocol.TrustStore, documents [][]byte) ([]*Result, []error) {
	results, failures, types := make([]*Result, len(documents)), make([]error, len(documents)), make([]Type, len(documents))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	startedCount := 0
	startChunk := func(end int) {
		start := startedCount
		startedCount = end
		group.Go(func() error {
			receipts := NewReceiptVerifier(trust)
			for index := start; index < end; index++ {
				if types[index] == TypeReceipt {
					receipt, err := receipts.VerifyReceipt(documents[index])
					results[index], failures[index] = newResult(TypeReceipt, receipt, err)
				} else {
					results[index], failures[index] = Verify(trust, documents[index])
				}
			}
			return nil
		})
	}
	finishChunks := func(end int) {
		startChunk(end)
		_ = group.Wait() // No chunk returns an error.
	}
	for index, data := range documents {
		types[index], _ = ParseType(data) // Verify reports the failure.
		if types[index] == TypeHandover || types[index] == TypeHandovers {
			finishChunks(index)
			finishChunks(index + 1)
		} else if index+1-startedCount == sequenceChunkSize {
			startChunk(index + 1)
		}
	}
	finishChunks(len(documents))
	return results, failures
}
