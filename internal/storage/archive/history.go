package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/rfc6962"

	"laketon.example/laketon/internal/protocol"
)

// The history file caches the nodes of the history tree from minStoredLevel up.
// It is not synced: a missing or damaged node is recomputed from its children.
const (
	historyName = "history"
	// minStoredLevel means that subtrees of fewer than 32 leaves are hashed from their records.
	minStoredLevel = 5
	nodeRecordSize = len(protocol.Hash{}) + checksumSize
	// maxRecomputedNodeCount bounds the nodes at minStoredLevel that a write recomputes, to about 20 ms.
	// The vote log is recycled only after a checkpoint, so that must not take longer in a longer history.
	maxRecomputedNodeCount = 256
)

var errReadBudgetExhausted = errors.New("recomputing the history tree continues in a later call")

func newReadBudget() (admitRead func() error) {
	readCount := 0
	return func() error {
		if readCount++; readCount > maxRecomputedNodeCount {
			return errReadBudgetExhausted
		}
		return nil
	}
}

// BuildHistoryPath returns the inclusion proof of the header of batch in the
// history tree of headers 1 to treeSize, whose root is the HistoryRoot of header
// treeSize+1. It returns ErrIncomplete if that needs a missing batch. Without the history
// file it reads the whole archive; if ctx ends, the next call continues that work.
func (a *Archive) BuildHistoryPath(ctx context.Context, batch, treeSize uint64) (protocol.Path, error) {
	if batch == 0 || batch > treeSize || treeSize > MaxBatch {
		return protocol.Path{}, fmt.Errorf("build history path: %w: batch=%d treeSize=%d, expected 1 <= batch <= treeSize <= %d",
			protocol.ErrInvalidPath, batch, treeSize, uint64(MaxBatch))
	}
	path, err := protocol.BuildPath(batch-1, treeSize, func(id compact.NodeID) (protocol.Hash, error) { return a.resolveNode(id, ctx.Err) })
	if err != nil {
		return protocol.Path{}, fmt.Errorf("build history path: batch=%d treeSize=%d: %w", batch, treeSize, err)
	}
	return path, nil
}

// resolveNode returns the root of a perfect subtree, and caches it if it had to be computed.
// It calls admitRead before it reads the records of a node at minStoredLevel, and stops at its error.
func (a *Archive) resolveNode(id compact.NodeID, admitRead func() error) (protocol.Hash, error) {
	if id.Level < minStoredLevel {
		return a.hashRecords(id)
	}
	hash, isCached := a.readNode(id)
	if isCached {
		return hash, nil
	}
	var err error
	if id.Level > minStoredLevel {
		hash, err = hashChildren(id, func(child compact.NodeID) (protocol.Hash, error) { return a.resolveNode(child, admitRead) })
	} else if err = admitRead(); err == nil {
		hash, err = a.hashRecords(id)
	}
	if err == nil && !a.options.ReadOnly {
		if err := a.writeNode(id, hash); err != nil {
			a.options.Logger.Debug("history node is not cached", "level", id.Level, "index", id.Index, "error", err)
		}
	}
	return hash, err
}

func hashChildren(id compact.NodeID, resolveChild func(compact.NodeID) (protocol.Hash, error)) (protocol.Hash, error) {
	leftID := compact.NewNodeID(id.Level-1, 2*id.Index)
	left, err := resolveChild(leftID)
	if err != nil {
		return protocol.Hash{}, err
	}
	right, err := resolveChild(leftID.Sibling())
	if err != nil {
		return protocol.Hash{}, err
	}
	return protocol.Hash(rfc6962.DefaultHasher.HashChildren(left[:], right[:])), nil
}

// hashRecords computes the root of a small subtree from its certificates.
func (a *Archive) hashRecords(id compact.NodeID) (protocol.Hash, error) {
	begin, end := id.Coverage()
	leafHashes := make([]protocol.Hash, 0, end-begin)
	addRecord := func(encoded []byte) error {
		batch := begin + 1 + uint64(len(leafHashes))
		certificate := decodeCertificate(recordRun{encoded}, batch)
		if certificate == nil {
			return a.discardDamaged(batch)
		}
		headerHash := certificate.Header.ComputeHash()
		leafHashes = append(leafHashes, protocol.HashLeaf(headerHash[:]))
		return nil
	}
	err := readRuns(begin+1, end, a.readStoredRun, addRecord)
	for errors.Is(err, ErrNotFound) {
		// The child of a missing batch has its hash.
		child, childErr := a.ReadUnverified(begin + 2 + uint64(len(leafHashes)))
		if childErr != nil {
			break
		}
		leafHashes = append(leafHashes, protocol.HashLeaf(child.Header.ParentHash[:]))
		err = readRuns(child.Header.Batch, end, a.readStoredRun, addRecord)
	}
	if errors.Is(err, ErrNotFound) {
		return protocol.Hash{}, fmt.Errorf("%w: batch %d is missing", ErrIncomplete, begin+1+uint64(len(leafHashes)))
	} else if err != nil {
		return protocol.Hash{}, err
	}
	return protocol.NewTree(leafHashes).GetRoot(), nil
}

// locateNode returns the offset and checksum seed of a node. The file is in
// in-order, so the lower nodes of a path share a page.
func (a *Archive) locateNode(id compact.NodeID) (offset int64, seed uint32) {
	position := (2*id.Index+1)<<(id.Level-minStoredLevel) - 1
	return int64(position) * int64(nodeRecordSize), computeRecordSeed(computeSeriesSeed(a.options.NetworkID, historyName), position)
}

func (a *Archive) readNode(id compact.NodeID) (hash protocol.Hash, isCached bool) {
	offset, seed := a.locateNode(id)
	record := make([]byte, nodeRecordSize)
	if a.files.readAt(historyName, record, offset) != nil {
		return hash, false
	}
	payload, isCached := verifyChecksum(seed, record)
	copy(hash[:], payload)
	return hash, isCached
}

func (a *Archive) writeNode(id compact.NodeID, hash protocol.Hash) error {
	offset, seed := a.locateNode(id)
	return a.files.writeAt(historyName, appendChecksum(seed, hash[:]), offset, 0)
}

// updateHistory caches the subtrees that batch completes. It ascends only past
// cached siblings, so its work is bounded by the height of the tree.
func (a *Archive) updateHistory(batch uint64) {
	id := compact.NewNodeID(minStoredLevel, (batch-1)>>minStoredLevel)
	if begin, end := id.Coverage(); a.countStored(begin+1) < end-begin {
		return
	}
	admitRead := newReadBudget()
	for hasSibling := true; hasSibling; id = id.Parent() {
		if _, err := a.resolveNode(id, admitRead); err != nil {
			return // BuildHistoryPath reports the error if it needs the node.
		}
		_, hasSibling = a.readNode(id.Sibling())
	}
}

// preserveFrontier makes the nodes that cover the first leafCount leaves part
// of the next sync. Once those batches are deleted, the nodes cannot be recomputed.
// It returns errReadBudgetExhausted if it has to be called again.
func (a *Archive) preserveFrontier(leafCount uint64) error {
	admitRead := newReadBudget()
	for _, id := range compact.RangeNodes(0, leafCount, nil) {
		if _, err := a.resolveNode(id, admitRead); errors.Is(err, ErrIncomplete) {
			continue
		} else if err != nil {
			return err
		}
		if _, isCached := a.readNode(id); !isCached {
			return fmt.Errorf("cannot write history node: level=%d index=%d", id.Level, id.Index)
		}
		offset, _ := a.locateNode(id)
		a.files.markDirty(historyName, dirtyRange{begin: offset, end: offset + int64(nodeRecordSize), needsRewrite: true})
	}
	return nil
}

// FindHeaderWithoutFrontier returns the oldest header that starts a run of stored segments and lacks the nodes that cover the batches
// before it, or nil. Peers prune whole segments, so they may be unable to supply those batches, whatever this archive retains.
func (a *Archive) FindHeaderWithoutFrontier() *protocol.Header {
	for _, batch := range a.listFirstSegmentStarts() {
		// A history proof reads only the history file, so the nodes of the head frontier do not count.
		admitRead := newReadBudget()
		_, err := protocol.Frontier{}.AppendSubtrees(batch-1, func(id compact.NodeID) (protocol.Hash, error) { return a.resolveNode(id, admitRead) })
		if !errors.Is(err, ErrIncomplete) {
			continue
		}
		if oldest, err := a.ReadUnverified(batch); err == nil {
			return &oldest.Header
		}
	}
	return nil
}

// listFirstSegmentStarts returns, for each run of stored batches that has one, its lowest retained batch that starts a segment.
func (a *Archive) listFirstSegmentStarts() (batches []uint64) {
	a.stateMutex.RLock()
	defer a.stateMutex.RUnlock()
	segmentLength := uint64(1) << a.batches.height
	for _, stored := range a.state.stored {
		if batch := max(a.computeRetentionStart(), (stored.first+segmentLength-2)/segmentLength*segmentLength+1); batch <= stored.last {
			batches = append(batches, batch)
		}
	}
	return batches
}
