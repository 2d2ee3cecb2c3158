package consensus

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// StampSource holds the digests and nonces that this member's clients want stamped.
type StampSource interface {
	// HasPending reports whether a tree cut now would have leaves. While it is
	// false the engine sets no timer for a cut, so the source wakes its caller on a change.
	HasPending() bool
	// CutTree fixes the member's tree for batch and returns its root, or nil if
	// it is empty. isCarrying is true if the tree holds a root whose owner
	// requires an audit; this member then does not prepare a header that
	// drops its own root, unless an audit shows that its anchor was not selected.
	// It is called shortly before the slot and again for each retry,
	// so a batch that takes many rounds covers the requests that are still waiting.
	CutTree(batch uint64) (root *protocol.Hash, isCarrying bool)
}

// MaxStampCutCount is the number of latest cuts of one batch to which [Commit.StampPath] may belong.
const MaxStampCutCount = 8

// A member cuts its tree minStampLead periods before the slot. Each time that
// its root misses a proposal, as with a slow clock or a distant coordinator, the
// lead grows by that much; stampLeadDecayCount timely roots undo one such step.
const (
	minStampLead        = 0.1
	maxStampLead        = 0.6
	stampLeadDecayCount = 256
)

// maxRecentHeaderAge, in periods, tells a late certificate from those of a member that is catching up.
const maxRecentHeaderAge = 3

type stampState struct {
	// root was cut at cutAt, for the anchor of round.
	root       *protocol.Hash
	round      uint64
	cutAt      time.Duration
	isCarrying bool
	// earlyRound is the round for which root was sent ahead of the slot, or 0.
	earlyRound uint64
	// hadFullLead means that it was sent when the lead required, not later.
	hadFullLead bool
	// roots holds the roots of the latest cuts, and paths lead from those to the stamps roots of the latest proposals.
	roots []protocol.Hash
	paths []*protocol.Path
}

// cutStamps sends the stamp root ahead of the anchor: before the slot, and to the
// next coordinator when a round is failing. A third of the anchors arrive after
// the proposal, and their stamps would otherwise wait another slot.
func (e *Engine) cutStamps() {
	stamps, round := &e.batch.stamps, e.round.number
	if e.batch.isSlotOpen {
		round++
	}
	if stamps.round >= round || !e.hasPendingStamps() || e.batch.isSlotOpen && !e.round.timers.isSkipDue {
		return
	}
	if !e.batch.isSlotOpen {
		dueAt := e.batch.slotStart - e.scalePeriod(minStampLead+e.extraStampLead)
		if !e.hasReached(dueAt) {
			return
		}
		stamps.earlyRound, stamps.hadFullLead = round, e.now.Monotonic < dueAt+e.scalePeriod(minStampLead/2)
	}
	if e.cutTree(round); stamps.root != nil {
		e.sendMessage(&wire.StampRoot{Batch: e.batch.child.Batch, Root: *stamps.root}, e.getCoordinator(round))
	}
}

func (e *Engine) hasPendingStamps() bool {
	return e.config.Stamps != nil && e.config.Stamps.HasPending()
}

func (e *Engine) cutTree(round uint64) {
	stamps := &e.batch.stamps
	stamps.round, stamps.cutAt = round, e.now.Monotonic
	if stamps.root, stamps.isCarrying = e.config.Stamps.CutTree(e.batch.child.Batch); stamps.root != nil {
		stamps.roots = append(stamps.roots[max(0, len(stamps.roots)+1-MaxStampCutCount):], *stamps.root)
	}
}

// getStampRoot returns the root for the anchor of round, or nil. It cuts the tree unless a recent one exists.
func (e *Engine) getStampRoot(round uint64) *protocol.Hash {
	stamps := &e.batch.stamps
	if (stamps.round < round || e.now.Monotonic > stamps.cutAt+e.scalePeriod(1)) && e.hasPendingStamps() {
		e.cutTree(round)
	}
	return stamps.root
}

// listStampRoots returns every root that reached the coordinator for this batch, with its sender.
func (e *Engine) listStampRoots() (roots []protocol.Hash, owners []protocol.MemberID) {
	for _, entry := range e.peers.members {
		if e.isAnchorCurrent(entry.anchor) && entry.anchor.StampRoot != nil {
			roots, owners = append(roots, *entry.anchor.StampRoot), append(owners, entry.id)
		} else if entry.stampRoot != nil && entry.stampRoot.Batch == e.batch.child.Batch {
			roots, owners = append(roots, entry.stampRoot.Root), append(owners, entry.id)
		}
	}
	return roots, owners
}

// isStampPathValid reports whether path links the root of this member's anchor for the round to header.
func (e *Engine) isStampPathValid(path *protocol.Path, header *protocol.Header) bool {
	return path != nil && e.round.anchor.StampRoot != nil && path.LinksStampRoot(*e.round.anchor.StampRoot, header)
}

// coversAnyCut is like isStampPathValid for any retained root of the batch.
func (e *Engine) coversAnyCut(path *protocol.Path, header *protocol.Header) bool {
	return path != nil && slices.ContainsFunc(e.batch.stamps.roots, func(root protocol.Hash) bool { return path.LinksStampRoot(root, header) })
}

// auditStampRoots checks that the header covers the root of every selected
// anchor, and keeps this member's own path if its root is among the leaves.
func (e *Engine) auditStampRoots(response *wire.AuditResponse, header *protocol.Header) bool {
	tree := protocol.NewStampsTree(response.StampRoots)
	isLeftOut := func(anchor protocol.Anchor) bool {
		return anchor.StampRoot != nil && !slices.Contains(response.StampRoots, *anchor.StampRoot)
	}
	if tree.GetRoot() != header.StampsRoot || slices.ContainsFunc(response.Anchors, isLeftOut) {
		return false
	}
	if own := e.round.anchor.StampRoot; own != nil {
		if leafIndex := slices.Index(response.StampRoots, *own); leafIndex >= 0 {
			e.keepStampPath(new(tree.BuildPath(leafIndex)), header)
		}
	}
	return true
}

// keepStampPath retains path if it is valid for header. It outlasts the round,
// because a repeat of header carries no path.
func (e *Engine) keepStampPath(path *protocol.Path, header *protocol.Header) {
	if paths := &e.batch.stamps.paths; e.coversAnyCut(path, header) {
		*paths = append((*paths)[max(0, len(*paths)+1-MaxStampCutCount):], path)
	}
}

// isOnSchedule computes [Commit.IsOnSchedule] for the head.
func (e *Engine) isOnSchedule(head *committedBatch) bool {
	header, parent := head.header, e.chain.findBatch(head.header.Batch-1)
	return parent != nil && head.certificate.VoteRound == header.ParentRound+1 &&
		head.verifier.ComputeSlotStart(header.TimeUnixMillis) == head.verifier.ComputeNextSlotStart(parent.header) &&
		e.now.GetUnixMillis() < header.TimeUnixMillis+e.scalePeriod(maxRecentHeaderAge).Milliseconds()
}

// buildCommit adds the outcome of this member's stamp root to committed, and adapts the lead of the next cut.
func (e *Engine) buildCommit(committed *committedBatch) Commit {
	stamps, header, commit := &e.batch.stamps, committed.header, Commit{Certificate: committed.certificate}
	if header.Batch != e.batch.child.Batch {
		return commit
	}
	commit.IsOnSchedule = e.isOnSchedule(committed)
	for _, path := range stamps.paths {
		if e.coversAnyCut(path, header) {
			e.extraStampLead = max(0, e.extraStampLead-minStampLead/stampLeadDecayCount)
			commit.StampPath = path
			return commit
		}
	}
	commit.IsStampRootIgnored = stamps.earlyRound == header.Round && committed.certificate.VoteRound == header.Round
	if commit.IsStampRootIgnored && stamps.hadFullLead {
		e.extraStampLead = min(e.extraStampLead+minStampLead, maxStampLead-minStampLead)
	}
	return commit
}
