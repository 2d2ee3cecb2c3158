package stamp

import (
	"cmp"
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// A coordinator can leave out the roots of the members whose anchors it does not
// select. Such a member first asks a few random members to carry a root of its own,
// which is cheap even if all members do it at once, as after a disturbance.
//
// Only if that fails, and a coordinator that was sent the root in time ignores
// it, does the member ask everyone and require an audit. A late cluster cannot
// meet that condition, so this expensive step cannot keep it late. A header needs
// a quorum of anchors and a quorum of prepare votes, which share an honest member;
// a carrier prepares only with its path, or after an audit that yields the path
// if its anchor was selected. So some carrier returns a proof, or the round fails.
//
// A coordinator can also keep a member's certificates so late that its root is never
// in time. That member asks everyone once several consecutive headers were on schedule
// and neither they nor a sample covered it, which a late cluster cannot cause either.
//
// Nobody can check a claim of having been left out, so a claim alone never causes an audit.
// A carrier audits only after a coordinator has left its own root out too. Until then each
// path that it gets answers the request, so this delays a censored member by one batch.
// A false claim costs, for each peer and batch, one leaf in the tree and one reply.

const (
	// missLimit is how many consecutive headers leave a member out before it asks
	// for carrying, unless its root was ignored.
	missLimit = 2
	// onScheduleMissLimit is how many consecutive headers on schedule leave a member out before it asks
	// everyone, although its root was late. The proofs of its first sample are due by then.
	onScheduleMissLimit = 5
	// carrierSampleSize members are asked first. If a third lie and a third are left out, none is of use with probability 0.8%.
	carrierSampleSize = 12
	// carryBatchCount is the number of batches in which a root is carried, unless a header covers it sooner.
	carryBatchCount = 3
	// retainedBatchCount is the number of batches for which a proof is still accepted.
	retainedBatchCount = 2 * carryBatchCount
)

// Send is a message for To, or for up to SampleSize random other members if that is set.
type Send struct {
	SampleSize int
	To         protocol.MemberID
	Body       wire.Body
}

// carriedRoot is the root of another member.
type carriedRoot struct {
	owner         protocol.MemberID
	root          protocol.Hash
	requiresAudit bool
	batchCount    int
	isAnswered    bool
}

// requestedTree is a tree that this member asked the others to carry.
type requestedTree struct {
	*rootTree
	// proofs holds the first proof of each peer until it is checked, and then nil.
	proofs map[protocol.MemberID]*wire.CarryProof
}

type carryState struct {
	// roots holds the latest request of each peer.
	roots map[protocol.MemberID]*carriedRoot
	// wasLeftOut means that a coordinator gave this member no path for a root, although the cluster was
	// not late, and that no proposal has come with a path since.
	wasLeftOut bool
	missCount  int
	// onScheduleMissCount is reset by a covered group, and by a header that is not on schedule.
	onScheduleMissCount int
	// requested and certificates each hold the last retainedBatchCount.
	requested    []*requestedTree
	certificates []*protocol.LeaderCertificate
}

// ageRoots precedes the first cut for a batch, so failed rounds do not use up a root's batches.
func (state *carryState) ageRoots() {
	maps.DeleteFunc(state.roots, func(_ protocol.MemberID, entry *carriedRoot) bool {
		entry.batchCount++
		return entry.batchCount > carryBatchCount
	})
}

func (state *carryState) listRoots() (carried []*carriedRoot) {
	for _, owner := range slices.Sorted(maps.Keys(state.roots)) {
		carried = append(carried, state.roots[owner])
	}
	return carried
}

// recordOutcome updates wasLeftOut. A late cluster misses roots by itself, and audits would keep it late.
func (pool *Pool) recordOutcome(commit Commit) {
	wasCut := slices.ContainsFunc(pool.cuts, func(cut *rootTree) bool { return cut.batch == commit.Certificate.Header.Batch })
	switch {
	case commit.StampPath != nil && !commit.IsPathFromAudit:
		pool.carrying.wasLeftOut = false
	case commit.StampPath == nil && wasCut && (commit.IsStampRootIgnored || commit.IsOnSchedule):
		pool.carrying.wasLeftOut = true
	}
}

// returnProofs answers the owners of the roots that cut carries and commit covers.
func (state *carryState) returnProofs(cut *rootTree, commit Commit, output *Output) {
	for index, entry := range cut.carried {
		if entry.isAnswered {
			continue
		}
		entry.isAnswered = true
		output.Proofs = append(output.Proofs, Send{To: entry.owner, Body: &wire.CarryProof{
			Batch: commit.Certificate.Header.Batch, Root: entry.root,
			CarrierPath: cut.BuildPath(len(cut.groups) + index), StampPath: *commit.StampPath,
		}})
		if state.roots[entry.owner] == entry {
			delete(state.roots, entry.owner)
		}
	}
}

// requestCarrying follows each commit. If that left out a due group, it may request carrying for all pending groups.
func (pool *Pool) requestCarrying(commit Commit, output *Output) {
	state, batch, isRootIgnored := &pool.carrying, commit.Certificate.Header.Batch, commit.IsStampRootIgnored
	if !commit.IsOnSchedule {
		state.onScheduleMissCount = 0
	}
	if len(pool.pending) == 0 {
		state.requested = nil
		return
	}
	if dueBatch := pool.pending[0].dueBatch; dueBatch != 0 && dueBatch <= batch {
		if commit.IsOnSchedule {
			state.onScheduleMissCount++
		}
		if state.missCount++; state.missCount >= missLimit || isRootIgnored {
			tree := &requestedTree{rootTree: pool.buildRootTree(batch+1, nil), proofs: make(map[protocol.MemberID]*wire.CarryProof)}
			state.requested = appendRetained(state.requested, tree, retainedBatchCount)
			requiresAudit := isRootIgnored && pool.pending[0].isRequested || state.onScheduleMissCount >= onScheduleMissLimit
			request := &wire.CarryRequest{Root: tree.GetRoot(), RequiresAudit: requiresAudit}
			send := Send{SampleSize: carrierSampleSize, Body: request}
			if request.RequiresAudit {
				send.SampleSize = protocol.MaxMemberCount
			}
			output.Sends = append(output.Sends, send)
			for _, group := range pool.pending {
				group.isRequested = true
			}
		}
	}
	for _, group := range pool.pending {
		group.dueBatch = cmp.Or(group.dueBatch, batch+1)
	}
}

func appendRetained[T any](retained []T, latest T, maxCount int) []T {
	return append(slices.Delete(retained, 0, max(0, len(retained)+1-maxCount)), latest)
}

// HandleMessage takes a message from a peer, and reports whether its type belongs to the pool.
func (pool *Pool) HandleMessage(from protocol.MemberID, body wire.Body) (output Output, isConsumed bool) {
	switch body := body.(type) {
	case *wire.CarryRequest:
		pool.mutex.Lock()
		defer pool.releaseMutex()
		// A later request to a sample must not lift the audit of a root that is still carried.
		previous := pool.carrying.roots[from]
		pool.carrying.roots[from] = &carriedRoot{owner: from, root: body.Root, requiresAudit: body.RequiresAudit || previous != nil && previous.requiresAudit}
	case *wire.CarryProof:
		pool.mutex.Lock()
		defer pool.releaseMutex()
		for _, tree := range pool.carrying.requested {
			if _, isRepeated := tree.proofs[from]; !isRepeated && tree.GetRoot() == body.Root {
				tree.proofs[from] = body
				pool.checkProof(tree, from, &output)
			}
		}
	default:
		return output, false
	}
	return output, true
}

// acceptCertificate checks the proofs that arrived before certificate.
func (pool *Pool) acceptCertificate(certificate *protocol.LeaderCertificate, output *Output) {
	pool.carrying.certificates = appendRetained(pool.carrying.certificates, certificate, retainedBatchCount)
	for _, tree := range pool.carrying.requested {
		for _, from := range slices.Sorted(maps.Keys(tree.proofs)) {
			pool.checkProof(tree, from, output)
		}
	}
}

// checkProof covers the groups of tree if the proof of a peer is valid. It
// leaves a proof unchecked while the certificate of its batch is unknown.
func (pool *Pool) checkProof(tree *requestedTree, from protocol.MemberID, output *Output) {
	proof := tree.proofs[from]
	for _, certificate := range pool.carrying.certificates {
		if proof == nil || proof.Batch != certificate.Header.Batch {
			continue
		}
		tree.proofs[from] = nil
		paths := protocol.PathChain{proof.CarrierPath, proof.StampPath}
		if len(tree.groups) > 0 && paths.VerifyInclusion(protocol.LeafRoot.HashLeaf(proof.Root), &certificate.Header) == nil {
			pool.coverGroups(tree.rootTree, certificate, output, paths...)
			tree.groups = nil
		}
	}
}
