package protocol

import (
	"fmt"

	"laketon.example/laketon/internal/curve"
)

// RestoreTrustStore returns the store that [NewTrustStore] and [TrustStore.AddHandover]
// have returned before for the same genesis and handovers. It validates no key and
// verifies no signature, so the caller must have authenticated both arguments.
func RestoreTrustStore(genesis *Genesis, handovers []*Handover) (*TrustStore, error) {
	scheme, err := restoreScheme(&genesis.MemberSet, new(MemberSet), nil)
	if err != nil {
		return nil, err
	}
	verifier := NewVerifierWithScheme(genesis, &genesis.MemberSet, scheme)
	store := NewTrustStoreWithVerifier(genesis, verifier)
	for _, handover := range handovers {
		header := &handover.Certificate.Header
		if header.MemberSetHash != verifier.MemberSetHash || handover.Update.Number != verifier.MemberSet.Number+1 {
			return nil, fmt.Errorf("%w: the handover to member set %d does not follow member set %d", ErrInvalidMemberSet, handover.Update.Number, verifier.MemberSet.Number)
		}
		next := *verifier
		next.MemberSet, next.MemberSetHash = verifier.buildUpdatedSet(&handover.Update), header.NextMemberSetHash
		if scheme, err = restoreScheme(next.MemberSet, verifier.MemberSet, scheme); err != nil {
			return nil, err
		}
		next.QuorumSize, next.Scheme = ComputeQuorumSize(next.GetMemberCount()), scheme
		if verifier, err = store.appendHandover(handover, &next); err != nil {
			return nil, err
		}
	}
	return store, nil
}

// restoreScheme decodes the vote keys of set, except those that it shares with previousSet, whose scheme is previous.
func restoreScheme(set, previousSet *MemberSet, previous *curveScheme) (*curveScheme, error) {
	keys := make([]*curve.G2, len(set.Members))
	for index := range set.Members {
		member := &set.Members[index]
		if previousIndex, isMember := previousSet.FindIndex(member.ID); isMember && previousSet.Members[previousIndex].VoteKey == member.VoteKey {
			keys[index] = previous.keys[previousIndex]
		} else if keys[index] = curve.DecodeTrustedKey(member.VoteKey); keys[index] == nil {
			return nil, fmt.Errorf("%w: member %q: vote_key is not a curve point", ErrInvalidMemberSet, member.Name)
		}
	}
	return &curveScheme{voteKeys: newVoteKeys(keys), members: set.Members}, nil
}
