package safety

import (
	"slices"
	"sort"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// The open batches are the last SealLag, whose seals no header records yet. Only a seal's verification needs
// them, so a member can continue without one whose every copy is lost. See journal/decisions/lost-open-batches.md.

// selectLastRun returns the longest suffix of values whose batches are consecutive.
func selectLastRun[T any](values []T, getBatch func(T) uint64) []T {
	for index := len(values) - 1; index > 0; index-- {
		if batch := getBatch(values[index]); batch == 0 || getBatch(values[index-1]) != batch-1 {
			return values[index:]
		}
	}
	return values
}

// listRecent returns those of the last batchCount batches that the state holds.
func (s *State) listRecent(batchCount uint64) []*Batch {
	return s.recent[sort.Search(len(s.recent), func(index int) bool { return s.Head.Header.Batch-s.recent[index].Header.Batch < batchCount }):]
}

func (s *State) hasOpenBatches(jump *verify.ChainJob) bool {
	return len(jump.Commits) >= int(s.GetParameters().SealLag)
}

// IsIncompleteJump reports whether chain, if it is valid, continues the state after a gap that includes an open batch.
func (s *State) IsIncompleteJump(chain *wire.Chain) bool {
	jump := s.selectJump(chain)
	return jump != nil && !s.hasOpenBatches(jump)
}

// IsOpenBatchMissing reports whether batch is open and the state lacks its certificate.
func (s *State) IsOpenBatchMissing(batch uint64) bool {
	headBatch := s.Head.Header.Batch
	return 0 < batch && batch < headBatch && headBatch-batch < uint64(s.GetParameters().SealLag) && s.FindBatch(batch) == nil
}

// findOpenBatchVerifier returns nil unless header is of a missing open batch and agrees with the adjacent batches. The keys
// of a retired set may have leaked, so its header also needs the hash in its child.
func (s *State) findOpenBatchVerifier(header *protocol.Header) *protocol.Verifier {
	if s.isForked || !s.IsOpenBatchMissing(header.Batch) {
		return nil
	}
	verifier, err := s.Trust.CheckHeader(header)
	parent, child := s.FindBatch(header.Batch-1), s.FindBatch(header.Batch+1)
	switch {
	case err != nil:
	case parent != nil && parent.Hash != header.ParentHash:
	case child != nil && child.Header.ParentHash != header.ComputeHash():
	case child == nil && (verifier != s.Verifier || s.End != nil):
	default:
		return verifier
	}
	return nil
}

func (s *State) addOpenBatch(commit verify.Commit) {
	added := newBatch(commit)
	index := slices.IndexFunc(s.recent, func(stored *Batch) bool { return stored.Header.Batch > added.Header.Batch })
	s.recent, s.changes.HasAddedOpenBatch = slices.Insert(s.recent, index, added), true
}

// dropUnlinkedBatches drops, at the end of a member set, the batches before a gap. No other member would accept their certificates any more.
func (s *State) dropUnlinkedBatches() {
	s.recent = selectLastRun(s.recent, func(batch *Batch) uint64 { return batch.Header.Batch })
}
