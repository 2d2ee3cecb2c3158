package protocol

import "slices"

// CopyUpTo returns an independent store with the member sets of store up to the one with the given number, and at least the first.
func (store *TrustStore) CopyUpTo(number uint32) *TrustStore {
	chain := store.getChain()
	setCount := min(max(int64(number)-int64(store.GetFirstSetNumber())+1, 1), int64(len(chain)))
	copied := newTrustStore(store.genesis, store.root, chain[0].start)
	copied.Hooks = store.Hooks
	copied.replaceChain(1, slices.Clip(chain[:setCount]))
	return copied
}

// CopyWithOpenTerms returns a copy of store in which the handovers to sets after trustedNumber end no term. Leaked keys may
// have forged those handovers, so the caller must decide between them and the headers that they exclude.
func (store *TrustStore) CopyWithOpenTerms(trustedNumber uint32) *TrustStore {
	copied := store.CopyUpTo(store.GetLatestVerifier().MemberSet.Number)
	copied.firstOpenSetNumber = &trustedNumber
	return copied
}
