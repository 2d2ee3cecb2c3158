// Package stamp gets the digests and nonces of one member's clients into
// certified headers. It has no I/O, clock or goroutine.
//
// Leaves are collected in groups, each with a small tree that the request which
// fills it builds. Before a slot the voting loop cuts a tree over the roots of
// all pending groups, so a cut costs little however many clients wait, and a
// group that a header leaves out is simply part of the next cut.
//
// Every such tree has a random leaf. Nobody can know its root before the cut, so
// a header that covers it was proposed after each of its requests arrived, even
// if a client repeats a nonce or the header is certified long after its proposal.
package stamp

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/protocol"
)

const (
	// MaxPendingLeafCount limits the digests and nonces of the requests that are neither covered nor cancelled.
	MaxPendingLeafCount = 65536
	// MaxCutCount is the number of latest cuts of one batch to which [Commit.StampPath] may belong.
	MaxCutCount = 8
	// groupLeafCount is the size at which a group takes no further request.
	groupLeafCount = 128
	// maxRetentionFactor limits the leaves that a closed group keeps in memory for each waiting one.
	maxRetentionFactor = 8
)

// ErrFull reports a request that would exceed MaxPendingLeafCount.
var ErrFull = errors.New("too many digests and nonces wait for a header")

// Group holds the leaves of consecutive requests, which one header will cover together.
type Group struct {
	// leafHashes is nil once the group is closed, which means that it has a root and takes no further request.
	leafHashes []protocol.Hash
	root       protocol.Hash
	tree       *protocol.Tree
	// prunedPaths replaces tree once most leaves are cancelled. Its keys are leaf indexes.
	prunedPaths map[int]protocol.Path
	// requests are not cancelled, and have waitingLeafCount leaves. tree or prunedPaths has retainedLeafCount.
	requests                            []Request
	waitingLeafCount, retainedLeafCount int
	// dueBatch is the first batch that should cover the group, or 0: that of its first cut, or the one after a batch that it outlasted.
	dueBatch uint64
	// isRequested means that a carry request has covered the group.
	isRequested bool
	// hasRoot means that a leaf is the root of another tree, and hasDirectLeaf that one came from no observer.
	hasRoot, hasDirectLeaf bool
	inclusion              *Inclusion
	published              chan struct{}
}

// Inclusion links the root of a group to a certified header.
type Inclusion struct {
	Certificate *protocol.LeaderCertificate
	Paths       protocol.PathChain
	// Encoding lets the requests of the group share what they derive from the fields above.
	Encoding atomic.Value
}

// GetCoveringBatch returns the batch in the receipts of a group that the pool has returned in [Output].
func (group *Group) GetCoveringBatch() uint64 { return group.inclusion.Certificate.Header.Batch }

// PublishInclusion wakes the requests of a group that the pool has returned in [Output].
func (group *Group) PublishInclusion() { close(group.published) }

func (group *Group) closeGroup() {
	if group.leafHashes != nil {
		group.tree = protocol.NewTree(group.leafHashes)
		group.root, group.retainedLeafCount, group.leafHashes = group.tree.GetRoot(), len(group.leafHashes), nil
		group.pruneCancelledLeaves()
	}
}

// pruneCancelledLeaves keeps the root, so every cut that holds the group stays valid.
func (group *Group) pruneCancelledLeaves() {
	if group.retainedLeafCount <= maxRetentionFactor*group.waitingLeafCount {
		return
	}
	paths := make(map[int]protocol.Path, group.waitingLeafCount)
	for _, request := range group.requests {
		for index := range request.leafCount {
			paths[request.firstIndex+index] = request.BuildPath(index)
		}
	}
	group.tree, group.prunedPaths, group.retainedLeafCount, group.requests = nil, paths, len(paths), slices.Clone(group.requests)
}

// Request is a client's claim on consecutive leaves of a group.
type Request struct {
	group                 *Group
	firstIndex, leafCount int
}

// GetPublished returns a channel that is closed once GetInclusion and BuildPath may be called.
func (request Request) GetPublished() <-chan struct{} { return request.group.published }

// GetInclusion returns the paths that follow that of BuildPath.
func (request Request) GetInclusion() *Inclusion { return request.group.inclusion }

// BuildPath returns the path from the request's leaf at leafIndex to the root of its group.
func (request Request) BuildPath(leafIndex int) protocol.Path {
	if request.group.tree == nil {
		return request.group.prunedPaths[request.firstIndex+leafIndex]
	}
	return request.group.tree.BuildPath(request.firstIndex + leafIndex)
}

// Commit is a certified batch with the outcome of this member's root.
type Commit struct {
	Certificate *protocol.LeaderCertificate
	// StampPath links the root of a cut to the header, or is nil.
	StampPath *protocol.Path
	// IsPathFromAudit means that StampPath did not come with the coordinator's proposal.
	IsPathFromAudit bool
	// IsStampRootIgnored means that there is no path, although the root went to the header's coordinator before the slot.
	IsStampRootIgnored bool
	// IsOnSchedule means that the header is recent, and was certified in its first round, in the slot after its parent's.
	IsOnSchedule bool
}

// Output is the work that the caller of a [Pool] must perform.
type Output struct {
	// Covered holds the groups to publish, oldest first.
	Covered []*Group
	Sends   []Send
	// Proofs holds the replies to other members, which are less urgent.
	Proofs []Send
}

// Config holds the dependencies of a Pool.
type Config struct {
	// DrawSalt returns a value that no other member can predict.
	DrawSalt func() protocol.Hash
	// WakeEngine is called, and must not block, when HasPending becomes true.
	WakeEngine func()
}

// Pool is the engine's source of stamp roots. It is safe for concurrent use.
type Pool struct {
	// latestDeadline is the latest argument of ExtendDeadline, or nil.
	latestDeadline atomic.Pointer[time.Time]

	config     Config
	hasPending atomic.Bool
	// hasUncutRequests is set by each request, and cleared by each cut.
	hasUncutRequests atomic.Bool

	mutex sync.Mutex
	// pending is in order of arrival. Only its last group can be open.
	pending   []*Group
	leafCount int
	// cuts holds the latest trees of the batches up to cutBatch whose commits are outstanding. After
	// a late certificate, the engine cuts for the next batch before its caller hands over the commit.
	cuts     []*rootTree
	cutBatch uint64
	carrying carryState
}

// NewPool returns an empty pool.
func NewPool(config Config) *Pool {
	return &Pool{config: config, carrying: carryState{roots: make(map[protocol.MemberID]*carriedRoot)}}
}

// AddLeaves queues leaves, of which there must be at least one. Unless it
// fails, the caller waits for the request or passes it to CancelRequest.
func (pool *Pool) AddLeaves(leaves ...protocol.StampLeaf) (Request, error) {
	return pool.addLeaves(leaves, true)
}

// AddRelayedLeaves is AddLeaves for the roots of an observer.
func (pool *Pool) AddRelayedLeaves(leaves ...protocol.StampLeaf) (Request, error) {
	return pool.addLeaves(leaves, false)
}

func (pool *Pool) addLeaves(leaves []protocol.StampLeaf, isDirect bool) (Request, error) {
	leafHashes := make([]protocol.Hash, len(leaves))
	for index, leaf := range leaves {
		leafHashes[index] = leaf.ComputeHash()
	}
	pool.mutex.Lock()
	defer pool.releaseMutex()
	if pool.leafCount+len(leaves) > MaxPendingLeafCount {
		return Request{}, fmt.Errorf("%w: pendingCount=%d addedCount=%d, expected at most %d in total", ErrFull, pool.leafCount, len(leaves), MaxPendingLeafCount)
	}
	if len(pool.pending) == 0 || pool.pending[len(pool.pending)-1].leafHashes == nil {
		pool.pending = append(pool.pending, &Group{published: make(chan struct{})})
	}
	group := pool.pending[len(pool.pending)-1]
	request := Request{group: group, firstIndex: len(group.leafHashes), leafCount: len(leaves)}
	group.leafHashes = append(group.leafHashes, leafHashes...)
	group.requests, group.waitingLeafCount = append(group.requests, request), group.waitingLeafCount+len(leaves)
	group.hasRoot, group.hasDirectLeaf = group.hasRoot || leaves[0].Kind == protocol.LeafRoot, group.hasDirectLeaf || isDirect
	pool.leafCount += len(leaves)
	pool.hasUncutRequests.Store(true)
	if len(group.leafHashes) >= groupLeafCount {
		group.closeGroup()
	}
	return request, nil
}

// CancelRequest withdraws a request. A group leaves the pool with its last one.
func (pool *Pool) CancelRequest(request Request) {
	pool.mutex.Lock()
	defer pool.releaseMutex()
	group := request.group
	index := slices.Index(group.requests, request)
	// The other requests of a covered group read it without the mutex.
	if index < 0 || group.inclusion != nil {
		return
	}
	group.requests = slices.Delete(group.requests, index, index+1)
	group.waitingLeafCount, pool.leafCount = group.waitingLeafCount-request.leafCount, pool.leafCount-request.leafCount
	group.pruneCancelledLeaves()
	if len(group.requests) == 0 {
		index = slices.Index(pool.pending, group)
		pool.pending = slices.Delete(pool.pending, index, index+1)
	}
}

// releaseMutex updates hasPending and releases the mutex.
func (pool *Pool) releaseMutex() {
	hasPending := len(pool.pending) > 0 || len(pool.carrying.roots) > 0
	hadPending := pool.hasPending.Swap(hasPending)
	pool.mutex.Unlock()
	if hasPending && !hadPending {
		pool.config.WakeEngine()
	}
}

// HasPending reports whether a tree cut now would have leaves.
func (pool *Pool) HasPending() bool { return pool.hasPending.Load() }

// HasUncutRequests reports whether a request has arrived since the latest call of CutTree.
func (pool *Pool) HasUncutRequests() bool { return pool.hasUncutRequests.Load() }

// CutTree fixes a tree for batch and returns its root, or nil if it is empty. If requiresAudit is set, the
// member must not prepare a header without a path from root, unless an audit shows that its anchor was not selected.
func (pool *Pool) CutTree(batch uint64) (root *protocol.Hash, requiresAudit bool) {
	pool.mutex.Lock()
	defer pool.releaseMutex()
	pool.hasUncutRequests.Store(false)
	if batch != pool.cutBatch {
		pool.cutBatch = batch
		pool.carrying.ageRoots()
	}
	carried := pool.carrying.listRoots()
	if len(pool.pending) == 0 && len(carried) == 0 {
		return nil, false
	}
	cut := pool.buildRootTree(batch, carried)
	pool.cuts = appendRetained(pool.cuts, cut, MaxCutCount+1)
	return new(cut.GetRoot()), pool.carrying.wasLeftOut && slices.ContainsFunc(carried, func(entry *carriedRoot) bool { return entry.requiresAudit })
}

// rootTree has as leaves the roots of groups, then those of carried, then a salt.
type rootTree struct {
	*protocol.Tree
	batch   uint64
	groups  []*Group
	carried []*carriedRoot
}

func (pool *Pool) buildRootTree(batch uint64, carried []*carriedRoot) *rootTree {
	roots := make([]protocol.Hash, 0, len(pool.pending)+len(carried)+1)
	for _, group := range pool.pending {
		group.closeGroup()
		group.dueBatch = cmp.Or(group.dueBatch, batch)
		roots = append(roots, group.root)
	}
	for _, entry := range carried {
		roots = append(roots, entry.root)
	}
	return &rootTree{Tree: protocol.NewStampsTree(append(roots, pool.config.DrawSalt())), batch: batch, groups: slices.Clone(pool.pending), carried: carried}
}

// coverGroups completes the pending groups of tree, whose root paths link to certificate.
func (pool *Pool) coverGroups(tree *rootTree, certificate *protocol.LeaderCertificate, output *Output, paths ...protocol.Path) {
	for index, group := range tree.groups {
		if len(group.requests) > 0 && group.inclusion == nil {
			pool.leafCount -= group.waitingLeafCount
			group.inclusion = &Inclusion{Certificate: certificate, Paths: append(protocol.PathChain{tree.BuildPath(index)}, paths...)}
			output.Covered = append(output.Covered, group)
			pool.carrying.onScheduleMissCount = 0
		}
	}
	pool.pending = slices.DeleteFunc(pool.pending, func(group *Group) bool { return group.inclusion != nil })
}

// HandleCommits takes the commits of one call of the engine, of which there must be at least one.
func (pool *Pool) HandleCommits(commits []Commit) (output Output) {
	pool.mutex.Lock()
	defer pool.releaseMutex()
	for _, commit := range commits {
		pool.recordOutcome(commit)
		for _, cut := range pool.cuts {
			if commit.StampPath != nil && commit.StampPath.LinksStampRoot(cut.GetRoot(), &commit.Certificate.Header) {
				pool.coverGroups(cut, commit.Certificate, &output, *commit.StampPath)
				pool.carrying.returnProofs(cut, commit, &output)
				pool.carrying.missCount = 0
			}
		}
		pool.acceptCertificate(commit.Certificate, &output)
	}
	latest := commits[len(commits)-1]
	pool.cuts = slices.DeleteFunc(pool.cuts, func(cut *rootTree) bool { return cut.batch <= latest.Certificate.Header.Batch })
	pool.requestCarrying(latest, &output)
	return output
}
