package archive

import (
	"errors"
	"slices"

	"github.com/transparency-dev/merkle/compact"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// The head frontier is the history tree before the latest batch. A member can continue the chain from it and that batch's
// certificate, whatever else is lost. It follows each checkpoint in its slot, and so costs no sync.
const frontierSeries = "frontier"

func (a *Archive) getHeadFrontier() protocol.Frontier {
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	return a.headFrontier
}

// AdvanceHeadFrontier makes the next checkpoint store frontier, which is authentic, unless the archive has a later one.
func (a *Archive) AdvanceHeadFrontier(frontier protocol.Frontier) {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	if frontier.GetSize() > a.headFrontier.GetSize() {
		a.headFrontier = frontier
	}
}

// followHeader advances the head frontier without a read, if header is the child of the head.
func (a *Archive) followHeader(header *protocol.Header) {
	if frontier := a.getHeadFrontier(); frontier.GetSize()+2 == header.Batch {
		a.advanceIfAuthentic(frontier.AppendHeader(header.ParentHash), header)
	}
}

func (a *Archive) advanceIfAuthentic(frontier protocol.Frontier, next *protocol.Header) {
	if frontier.ComputeRoot() == next.HistoryRoot {
		a.AdvanceHeadFrontier(frontier)
	}
}

// refreshHeadFrontier advances the head frontier over batches that arrived out of order. After a failure the next checkpoint tries again.
func (a *Archive) refreshHeadFrontier() {
	latestBatch := a.GetLatestBatch()
	if a.getHeadFrontier().GetSize()+1 >= latestBatch {
		return
	}
	run, _ := a.readBatchRun(latestBatch, 1)
	latest := decodeCertificate(run, latestBatch)
	// The scrub recomputes a lost history file, so that no checkpoint waits for it.
	if frontier, err := a.computeFrontier(latestBatch-1, func() error { return errReadBudgetExhausted }); err == nil && latest != nil {
		a.advanceIfAuthentic(frontier, &latest.Header)
	}
}

// encodeHeadFrontier returns the length of the encoded head frontier, that encoding and their checksum.
func (a *Archive) encodeHeadFrontier() []byte {
	return buildSlotRecord(a.options.NetworkID, frontierSeries, codec.Encode(new(a.getHeadFrontier())))
}

// loadHeadFrontier ignores content unless it starts with a result of encodeHeadFrontier.
func (a *Archive) loadHeadFrontier(content []byte) {
	var frontier protocol.Frontier
	if encoded, _, isValid := cutSlotRecord(a.options.NetworkID, frontierSeries, content); isValid && codec.Decode(encoded, &frontier) == nil {
		a.AdvanceHeadFrontier(frontier)
	}
}

// computeFrontier returns the frontier of the first size batches. Its nodes come from known, which are
// authentic frontiers of any size, from the head frontier, from the history file and from the stored headers.
func (a *Archive) computeFrontier(size uint64, admitRead func() error, known ...protocol.Frontier) (protocol.Frontier, error) {
	knownNodes := map[compact.NodeID]protocol.Hash{}
	known = append(known, a.getHeadFrontier())
	for _, frontier := range known {
		hashes := frontier.ListHashes()
		for index, id := range compact.RangeNodes(0, frontier.GetSize(), nil) {
			knownNodes[id] = hashes[index]
		}
	}
	var resolveNode func(compact.NodeID) (protocol.Hash, error)
	resolveNode = func(id compact.NodeID) (protocol.Hash, error) {
		if hash, isKnown := knownNodes[id]; isKnown {
			return hash, nil
		}
		begin, end := id.Coverage()
		hasKnownDescendant := slices.ContainsFunc(known, func(frontier protocol.Frontier) bool { return begin < frontier.GetSize() && frontier.GetSize() < end })
		if hasKnownDescendant {
			if hash, err := hashChildren(id, resolveNode); !errors.Is(err, ErrIncomplete) {
				return hash, err
			}
		}
		return a.resolveNode(id, admitRead)
	}
	return protocol.Frontier{}.AppendSubtrees(size, resolveNode)
}

// ExtendFrontier returns the frontier of the first size batches, given an earlier one. isComplete is false if that needs a missing header.
func (a *Archive) ExtendFrontier(frontier protocol.Frontier, size uint64) (extended protocol.Frontier, isComplete bool, err error) {
	extended, err = a.computeFrontier(size, func() error { return nil }, frontier)
	if errors.Is(err, ErrIncomplete) {
		return frontier, false, nil
	}
	return extended, err == nil, err
}

// ReadFrontier returns the frontier of the first size batches. Its work is bounded, so it can fail while the history file is recomputed.
func (a *Archive) ReadFrontier(size uint64) (protocol.Frontier, error) {
	if size > a.GetLatestBatch() {
		return protocol.Frontier{}, a.explainMissing(size)
	}
	return a.computeFrontier(size, newReadBudget())
}

// FindFrontier is ReadFrontier, but returns an earlier head frontier if a gap lies between the two.
func (a *Archive) FindFrontier(maxSize uint64) (protocol.Frontier, error) {
	frontier, err := a.ReadFrontier(maxSize)
	if head := a.getHeadFrontier(); errors.Is(err, ErrIncomplete) && 0 < head.GetSize() && head.GetSize() < maxSize {
		return head, nil
	}
	return frontier, err
}

// PutFrontier stores frontier, whose root is the HistoryRoot of a stored header.
func (a *Archive) PutFrontier(frontier protocol.Frontier) error {
	a.AdvanceHeadFrontier(frontier)
	hashes, size := frontier.ListHashes(), frontier.GetSize()>>minStoredLevel<<minStoredLevel
	for index, id := range compact.RangeNodes(0, size, nil) {
		if err := a.writeNode(id, hashes[index]); err != nil {
			return err
		}
	}
	return a.preserveFrontier(size)
}
