package reader

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/entry"
)

// maxCheckedBatchCount bounds the search of CheckStoredStream for a sealed batch. After more void ones, the next sealed batch is checked instead.
const maxCheckedBatchCount = 10_000

// ErrDiverged reports stored batches that are not the network's stream.
var ErrDiverged = errors.New("the stored stream contradicts a sealed descriptor")

// CheckStoredStream returns [ErrDiverged] if the last stored descriptor contradicts the stored state. It asks neither the node nor a peer.
func (reader *Reader) CheckStoredStream() error {
	appliedBatch := reader.Batches.GetAppliedBatch()
	for number := appliedBatch; number >= max(1, reader.Batches.GetFirstBatch()) && appliedBatch-number < maxCheckedBatchCount; number-- {
		if outcome, err := reader.Batches.ReadOutcome(number); err == nil && outcome.Descriptor != nil {
			return reader.checkDescriptor(outcome.Descriptor)
		}
	}
	return nil
}

// checkDescriptor compares a sealed descriptor with the stored state. Each stream hash covers all earlier ones, so an unreadable state is left to the next descriptor.
func (reader *Reader) checkDescriptor(descriptor *entry.Descriptor) error {
	stateBatch := chain.ComputeStateBatch(descriptor.Batch, reader.Chain.FindVerifier(descriptor.Batch).MemberSet.Parameters)
	if state, err := reader.ReadState(stateBatch); err == nil && !state.MatchesDescriptor(descriptor) {
		return fmt.Errorf("%w: batch=%d has stream_hash=%s cursors_hash=%s, expected %s and %s from the descriptor of batch %d; "+
			"move data_dir away, recover as from a lost disk, and compare what the applications have read with another gateway's stream",
			ErrDiverged, stateBatch, state.StreamHash, state.ComputeCursorsHash(), descriptor.StreamHash, descriptor.CursorsHash, descriptor.Batch)
	}
	return nil
}
