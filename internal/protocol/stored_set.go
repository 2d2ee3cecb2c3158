package protocol

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"laketon.example/laketon/internal/curve"
)

// A trust store keeps each member record once, in the handover that introduced it, and
// builds the verifier of a retired member set on demand. See journal/decisions/old-networks.md.
const (
	// snapshotInterval is the number of member sets from one complete list of records to the next.
	snapshotInterval = 64
	// retainedVerifierCount is the number of most recently built or retired verifiers that stay in memory unused.
	retainedVerifierCount = 8
)

// storedMember is shared by all member sets that have its record.
type storedMember struct {
	*Member
	voteKey atomic.Pointer[curve.G2]
}

func newStoredMembers(members []Member) []*storedMember {
	stored := make([]*storedMember, len(members))
	for index := range members {
		stored[index] = &storedMember{Member: &members[index]}
	}
	return stored
}

// getVoteKey returns nil if the key is not a curve point.
func (member *storedMember) getVoteKey() *curve.G2 {
	if member.voteKey.Load() == nil {
		member.voteKey.Store(curve.DecodeTrustedKey(member.VoteKey))
	}
	return member.voteKey.Load()
}

// storedSet is one member set of a trust store.
type storedSet struct {
	hash Hash
	// start is the handover that named the set, or nil for the genesis set. updated holds its records.
	start   *Handover
	updated []*storedMember
	// snapshot lists all members, in every snapshotInterval-th set.
	snapshot []*storedMember
	summary  SetSummary

	mutex sync.Mutex
	// verifier lets callers compare verifiers as pointers: no second one is built while one is reachable.
	verifier weak.Pointer[Verifier]
	// pinned keeps a verifier reachable that cannot be built again.
	pinned *Verifier
}

// SetSummary is what a trust store knows of a member set without building its verifier.
type SetSummary struct {
	MemberCount   int
	ChangeCounter uint32
	NextMemberID  MemberID
	Parameters    Parameters
}

// setChain holds consecutive member sets. It is only appended to, so a copy of the slice needs no lock.
type setChain []*storedSet

func newSetChain(root *Verifier, start *Handover) setChain {
	set := root.MemberSet
	return setChain{{
		hash: root.MemberSetHash, start: start, snapshot: newStoredMembers(set.Members), verifier: weak.Make(root), pinned: root,
		summary: SetSummary{MemberCount: len(set.Members), ChangeCounter: set.ChangeCounter, NextMemberID: set.NextMemberID, Parameters: set.Parameters},
	}}
}

// appendSet adds the set that handover names. It validates nothing. verifier, if not nil, is that set's.
func (chain setChain) appendSet(handover *Handover, verifier *Verifier) setChain {
	update, previous := &handover.Update, chain[len(chain)-1].summary
	memberCount := previous.MemberCount + int(update.NextMemberID-previous.NextMemberID) - len(update.Removed)
	set := &storedSet{
		hash: handover.Certificate.Header.NextMemberSetHash, start: handover, updated: newStoredMembers(update.Updated), verifier: weak.Make(verifier),
		summary: SetSummary{MemberCount: memberCount, ChangeCounter: update.ChangeCounter, NextMemberID: update.NextMemberID, Parameters: update.Parameters},
	}
	if verifier != nil && !verifier.hasCurveScheme() {
		set.pinned = verifier
	}
	if chain = append(chain, set); (len(chain)-1)%snapshotInterval == 0 {
		set.snapshot = chain.listMembers(len(chain) - 1)
	}
	return chain
}

func (chain setChain) listMembers(index int) []*storedMember {
	set := chain[index]
	if set.snapshot != nil {
		return slices.Clone(set.snapshot)
	}
	return applyMemberEdits(chain.listMembers(index-1), set.start.Update.Removed, set.updated, func(member *storedMember) MemberID { return member.ID })
}

func (chain setChain) getVerifier(index int) (verifier *Verifier, isNew bool) {
	set := chain[index]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if verifier = set.verifier.Value(); verifier != nil {
		return verifier, false
	}
	verifier = chain.buildVerifier(index)
	set.verifier = weak.Make(verifier)
	return verifier, true
}

// buildVerifier leaves the decoding of the vote keys, which must be curve points, to the first signature check.
func (chain setChain) buildVerifier(index int) *Verifier {
	root, update, stored := chain[0].pinned, &chain[index].start.Update, chain.listMembers(index)
	members := make([]Member, len(stored))
	for memberIndex, member := range stored {
		members[memberIndex] = *member.Member
	}
	keys := newVoteKeys(func() []*curve.G2 {
		decoded := make([]*curve.G2, len(stored))
		for memberIndex, member := range stored {
			if decoded[memberIndex] = member.getVoteKey(); decoded[memberIndex] == nil {
				panic(fmt.Sprintf("protocol: trusted member %q has a vote_key that is not a curve point", member.Name))
			}
		}
		return decoded
	})
	return &Verifier{
		NetworkID: root.NetworkID, StartTimeUnixMillis: root.StartTimeUnixMillis, QuorumSize: ComputeQuorumSize(len(members)),
		MemberSet: update.buildSet(chain[index-1].hash, members), MemberSetHash: chain[index].hash, Scheme: &curveScheme{voteKeys: keys, members: members},
	}
}

func (v *Verifier) hasCurveScheme() bool {
	_, isCurveScheme := v.Scheme.(*curveScheme)
	return isCurveScheme
}
