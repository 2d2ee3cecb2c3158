package protocol

import (
	"fmt"

	"laketon.example/laketon/internal/curve"
)

// RestoreTrustStore returns the store that [NewTrustStore] and [TrustStore.AddHandover]
// have returned before for the same genesis and handovers. It validates no key and
// verifies no signature, so the caller must have authenticated both arguments.
func RestoreTrustStore(genesis *Genesis, handovers []*Handover) (*TrustStore, error) {
	verifier, err := restoreVerifier(genesis, &genesis.MemberSet)
	if err != nil {
		return nil, err
	}
	store := NewTrustStoreWithVerifier(genesis, verifier)
	store.Hooks.ListVerified = func() []*Handover { return handovers }
	store.addKnownPrefix(handovers)
	if count := store.latest.MemberSet.Number; int(count) < len(handovers) {
		return nil, fmt.Errorf("%w: the handover to member set %d does not follow member set %d", ErrInvalidMemberSet, handovers[count].Update.Number, count)
	}
	store.Hooks.ListVerified = nil
	return store, nil
}

// restoreVerifier decodes the vote keys of set, an authenticated member set of the network of genesis.
func restoreVerifier(genesis *Genesis, set *MemberSet) (*Verifier, error) {
	keys := make([]*curve.G2, len(set.Members))
	for index := range set.Members {
		if keys[index] = curve.DecodeTrustedKey(set.Members[index].VoteKey); keys[index] == nil {
			return nil, fmt.Errorf("%w: member %q: vote_key is not a curve point", ErrInvalidMemberSet, set.Members[index].Name)
		}
	}
	return NewVerifierWithScheme(genesis, set, newCurveScheme(set.Members, keys)), nil
}
