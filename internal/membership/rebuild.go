package membership

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// maxSearchedRequestCount is the number of pooled requests up to which every subset is held against the named hash.
const maxSearchedRequestCount = 8

// setRebuilder restores a named set that every member has lost, from requests that the owners submit again.
// The set cannot be abandoned, because some member may hold a handover to it.
type setRebuilder struct {
	// submitted holds single requests in order of submission, unverified: at most one change, and one rotation for each member.
	submitted []wire.SetRequests
	// searchedPool identifies the content of the pool at the latest search.
	searchedPool poolVersion
}

type poolVersion struct {
	rotationArrivalCount uint64
	changeCount          int
}

// splitRequests returns a value for each change and each rotation in groups.
func splitRequests(groups ...wire.SetRequests) (singles []wire.SetRequests) {
	for _, group := range groups {
		if group.Change != nil {
			singles = append(singles, wire.SetRequests{Change: group.Change})
		}
		for rotations := range slices.Chunk(group.Rotations, 1) {
			singles = append(singles, wire.SetRequests{Rotations: rotations})
		}
	}
	return singles
}

// rebuildFromSubmission reports whether requests and the submissions just before it produce the named set.
// No peer's request takes part, so Byzantine members cannot prevent it.
func (n *negotiator) rebuildFromSubmission(requests *wire.SetRequests) bool {
	for _, added := range splitRequests(*requests) {
		if _, err := buildNextSet(n.verifier, &added); err != nil {
			return false
		}
		n.rebuilder.submitted = append(slices.DeleteFunc(n.rebuilder.submitted, func(held wire.SetRequests) bool {
			return slices.EqualFunc(held.Rotations, added.Rotations, func(a, b protocol.Rotation) bool { return a.Member == b.Member })
		}), added)
	}
	for index := range n.rebuilder.submitted {
		if n.storeIfNamed(n.rebuilder.submitted[index:]) {
			return true
		}
	}
	return false
}

// rebuildFromPool looks for the named set among the pooled requests, which owners may have submitted to different nodes.
func (n *negotiator) rebuildFromPool() {
	version := poolVersion{n.pool.arrivalCount, len(n.pool.changes)}
	if version == n.rebuilder.searchedPool {
		return
	}
	n.rebuilder.searchedPool = version
	pooled := splitRequests(n.pool.listRequests(func(*requestState) bool { return true })...)
	if len(pooled) > maxSearchedRequestCount {
		n.storeIfNamed(pooled)
		return
	}
	for mask := 1<<len(pooled) - 1; mask > 0; mask-- {
		var subset []wire.SetRequests
		for index, single := range pooled {
			if mask&(1<<index) != 0 {
				subset = append(subset, single)
			}
		}
		if n.storeIfNamed(subset) {
			return
		}
	}
}

// storeIfNamed reports whether singles are valid and produce the named set, which it then stores.
func (n *negotiator) storeIfNamed(singles []wire.SetRequests) bool {
	var merged wire.SetRequests
	for _, single := range singles {
		merged.Change, merged.Rotations = cmp.Or(merged.Change, single.Change), append(merged.Rotations, single.Rotations...)
	}
	slices.SortFunc(merged.Rotations, func(a, b protocol.Rotation) int { return cmp.Compare(a.Member, b.Member) })
	steps, err := n.planNamedSet(&merged)
	return err == nil && runSteps(steps) == nil
}

// planNamedSet is planCandidate for the set that a certified header names.
func (n *negotiator) planNamedSet(requests *wire.SetRequests) ([]step, error) {
	return n.planCandidate(requests, n.named.Header.NextMemberSetHash, n.named.Header.EpochStart, func(built *candidate) { n.storeCandidate(built) })
}
