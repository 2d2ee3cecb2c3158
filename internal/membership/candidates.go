package membership

import (
	"fmt"
	"math"
	"slices"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// candidate is a next member set with the verified requests that produce it.
type candidate struct {
	*protocol.Verifier
	requests wire.SetRequests
	// windowStart is the first batch of the epoch for which it was offered.
	windowStart uint64
	// readiness is that of this epoch, if the set has other members.
	readiness *wire.SetReadiness
}

type candidateList []*candidate

// getExpiry returns the time from which no header may name held. That is 0 for a set without
// its readiness, which is held only because a certified header names it or may already do so.
func (held *candidate) getExpiry() int64 {
	switch change := held.requests.Change; {
	case change == nil:
		return math.MaxInt64
	case needsReadiness(change) && held.readiness == nil:
		return 0
	default:
		return change.ExpiryUnixMillis
	}
}

// attachReadiness returns held. table must suffice for its change.
func (held *candidate) attachReadiness(table *readinessTable) *candidate {
	if needsReadiness(held.requests.Change) {
		held.readiness = table.buildProof()
	}
	return held
}

func buildNextSet(verifier *protocol.Verifier, requests *wire.SetRequests) (*protocol.MemberSet, error) {
	var change *protocol.Change
	if requests.Change != nil {
		change = &requests.Change.Change
	}
	rotations := make([]*protocol.Rotation, len(requests.Rotations))
	for index := range rotations {
		rotations[index] = &requests.Rotations[index]
	}
	return verifier.BuildNextSet(change, rotations)
}

func buildCandidate(verifier *protocol.Verifier, selected selection, windowStart uint64) (*candidate, error) {
	requests, validated := selected.buildRequests()
	built := &candidate{requests: requests, windowStart: windowStart}
	set, err := buildNextSet(verifier, &requests)
	if err == nil {
		built.Verifier, err = verifier.NewSuccessor(set, validated...)
	}
	return built, err
}

// storePooledCandidate returns the stored candidate of the pooled requests, or nil.
func (n *negotiator) storePooledCandidate() *candidate {
	selected := n.pool.selectRequests(&n.readiness, nil, 0)
	if n.hasSaveFailed || selected.isEmpty() || selected.change == nil && n.isAwaitingReadiness() {
		return nil
	}
	if built, err := buildCandidate(n.verifier, selected, n.window.start); err == nil && n.storeCandidate(built.attachReadiness(&n.readiness)) {
		return built
	}
	return nil
}

// planCandidate returns the steps that verify requests and pass their candidate to
// accept. It fails at once, before any signature, unless they produce the set with the given hash.
func (n *negotiator) planCandidate(requests *wire.SetRequests, hash protocol.Hash, windowStart uint64, accept func(*candidate)) (steps []step, err error) {
	set, err := buildNextSet(n.verifier, requests)
	if err != nil {
		return nil, err
	}
	if actual := set.ComputeHash(); actual != hash {
		return nil, fmt.Errorf("%w: memberSetHash=%s, expected %s", protocol.ErrInvalidMemberSet, actual, hash)
	}
	selected := selection{rotations: make([]*verifiedRotation, len(requests.Rotations))}
	if requests.Change != nil {
		if err := n.verifier.CheckApprovers(requests.Change.Approvals); err != nil {
			return nil, err
		}
		selected.change, steps = n.planChange(requests.Change)
	}
	for index := range requests.Rotations {
		rotation := &requests.Rotations[index]
		if held := n.pool.rotations[rotation.Member]; held != nil && *held.Rotation == *rotation {
			selected.rotations[index] = held
			continue
		}
		steps = append(steps, step{recordCost, func() (err error) {
			selected.rotations[index], err = n.pool.verifyRotation(rotation)
			return err
		}})
	}
	return append(steps, step{buildCost, func() error {
		built, err := buildCandidate(n.verifier, selected, windowStart)
		if err == nil {
			accept(built)
		}
		return err
	}}), nil
}

func (candidates candidateList) findCandidate(hash protocol.Hash) *candidate {
	if index := slices.IndexFunc(candidates, func(held *candidate) bool { return held.MemberSetHash == hash }); index >= 0 {
		return candidates[index]
	}
	return nil
}

// storeCandidate reports whether added is durable. Only then may this member vote
// to name it: a named set that nobody holds would stop the cluster permanently.
func (n *negotiator) storeCandidate(added *candidate) bool {
	isNamed := n.named != nil && n.named.Header.NextMemberSetHash == added.MemberSetHash
	if n.named != nil && !isNamed {
		return false
	}
	previous := n.candidates
	n.candidates = append(slices.DeleteFunc(slices.Clone(previous), func(held *candidate) bool { return held.MemberSetHash == added.MemberSetHash }), added)
	n.addresses.adoptNamedSet()
	if n.saveState() != nil && !isNamed {
		n.candidates = previous
		return false
	}
	n.actions.AreSetsChanged = true
	return true
}

// ListCandidates returns the argument of [consensus.Engine.SetCandidates].
func (m *Manager) ListCandidates() []consensus.Candidate {
	candidates := make([]consensus.Candidate, len(m.candidates))
	for index, held := range m.candidates {
		candidates[index] = consensus.Candidate{Verifier: held.Verifier, ExpiryUnixMillis: held.getExpiry()}
		candidates[index].IsDisseminated = m.negotiator.ownOffer != nil && m.negotiator.ownOffer.isDisseminated && m.negotiator.ownOffer.MemberSetHash == held.MemberSetHash
	}
	return candidates
}

// BuildNextSets returns, by hash, the successors of retired that the requests of this node's candidates or of named produce. It verifies no signature.
func (m *Manager) BuildNextSets(retired *protocol.Verifier, named []*wire.NamedSet) map[protocol.Hash]*protocol.MemberSet {
	sets := make(map[protocol.Hash]*protocol.MemberSet)
	addSet := func(requests *wire.SetRequests) {
		if set, err := buildNextSet(retired, requests); err == nil {
			sets[set.ComputeHash()] = set
		}
	}
	for _, held := range m.candidates {
		addSet(&held.requests)
	}
	for _, set := range named {
		addSet(&set.Requests)
	}
	return sets
}
