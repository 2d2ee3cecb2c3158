package stamp

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// MaxRelayedPathCount leaves room in a receipt for the paths through a group and a [RelayTree].
const MaxRelayedPathCount = protocol.MaxReceiptPathCount - 2

// maxChainedPathCount leaves that room twice.
const maxChainedPathCount = MaxRelayedPathCount - 2

// RelayTree is a salted tree over the pending groups of an observer, which has other nodes stamp its root.
type RelayTree struct{ *rootTree }

// HasDirectLeaf reports whether tree holds more than the roots of other observers, whose receipts have no room for a third one.
func (tree *RelayTree) HasDirectLeaf() bool {
	return slices.ContainsFunc(tree.groups, func(group *Group) bool { return group.hasDirectLeaf })
}

// HasRoomFor reports whether the receipts under each root in tree can end with paths.
func (tree *RelayTree) HasRoomFor(paths protocol.PathChain) bool {
	return len(paths) <= maxChainedPathCount || !slices.ContainsFunc(tree.groups, func(group *Group) bool { return group.hasRoot })
}

// CutRelayTree returns nil if no group is pending, or if an earlier tree holds each of them and isRetry is false.
func (pool *Pool) CutRelayTree(isRetry bool) *RelayTree {
	pool.mutex.Lock()
	defer pool.releaseMutex()
	if len(pool.pending) == 0 || !isRetry && pool.pending[len(pool.pending)-1].isRequested {
		return nil
	}
	for _, group := range pool.pending {
		group.isRequested = true
	}
	return &RelayTree{pool.buildRootTree(0, nil)}
}

// CoverRelayTree answers the requests of tree that still wait. paths are verified
// to link its root to certificate, and number at most MaxRelayedPathCount.
func (pool *Pool) CoverRelayTree(tree *RelayTree, certificate *protocol.LeaderCertificate, paths protocol.PathChain) {
	var output Output
	pool.mutex.Lock()
	pool.coverGroups(tree.rootTree, certificate, &output, paths...)
	pool.releaseMutex()
	for _, group := range output.Covered {
		group.PublishInclusion()
	}
}

// ExtendDeadline reports that a request waits until deadline, which is later than by default.
func (pool *Pool) ExtendDeadline(deadline time.Time) {
	for previous := pool.latestDeadline.Load(); previous == nil || previous.Before(deadline); previous = pool.latestDeadline.Load() {
		pool.latestDeadline.CompareAndSwap(previous, &deadline)
	}
}

// GetDeadline returns the latest argument of ExtendDeadline, or the zero time.
func (pool *Pool) GetDeadline() time.Time { return *cmp.Or(pool.latestDeadline.Load(), new(time.Time)) }
