package protocol

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

// AddHandover verifies handover, trusts the member set that it names and returns
// that set's verifier. Handovers must be added in order; a valid one that is already
// trusted changes nothing. The store retains handover.
func (store *TrustStore) AddHandover(handover *Handover) (*Verifier, error) {
	if _, err := store.AddHandovers([]*Handover{handover}); err != nil {
		return nil, err
	}
	return store.GetVerifier(handover.Update.Number), nil
}

// AddHandovers has the effect of AddHandover on each of handovers up to the first invalid one, whose
// index it returns. It checks signatures in batches, on all cores.
func (store *TrustStore) AddHandovers(handovers []*Handover) (validCount int, err error) {
	if store.Hooks.CheckHandovers != nil {
		if err := store.Hooks.CheckHandovers(handovers); err != nil {
			return 0, err
		}
	}
	for validCount < len(handovers) {
		remaining := handovers[validCount:]
		if count := store.addKnownPrefix(remaining); count > 0 {
			validCount += count
			continue
		}
		run := selectRun(remaining)
		for index, handover := range run {
			// The first is checked alone, so that a forged list costs one check.
			if index == 1 && store.addRun(run[1:]) {
				break
			}
			if err := store.verifyAndAppend(handover); err != nil {
				return validCount + index, fmt.Errorf("verify handover to member set %d: %w", handover.Update.Number, err)
			}
		}
		if validCount += len(run); store.Hooks.ReportProgress != nil {
			store.Hooks.ReportProgress(run[len(run)-1])
		}
	}
	return validCount, nil
}

// addKnownPrefix accepts the leading handovers that equal a trusted one or one of Hooks.ListVerified, and returns their count.
func (store *TrustStore) addKnownPrefix(handovers []*Handover) (count int) {
	for _, handover := range handovers {
		if number := handover.Update.Number; store.IsCoveredByCheckpoint(number) || !handover.isEqual(store.GetHandover(number)) {
			break
		}
		count++
	}
	if count == len(handovers) || store.Hooks.ListVerified == nil {
		return count
	}
	verified, chain := store.Hooks.ListVerified(), store.getChain()
	knownSetCount := len(chain)
	for _, handover := range handovers[count:] {
		// A verdict depends only on the handover, on the set that it retires and on the start of that set's term.
		index, last, header := int64(handover.Update.Number)-1, chain[len(chain)-1], &handover.Certificate.Header
		if index < 0 || index >= int64(len(verified)) || !handover.isEqual(verified[index]) ||
			header.MemberSetHash != last.hash || last.start != nil && !isEarlier(&last.start.Certificate.Header, header) {
			break
		}
		chain = chain.appendSet(verified[index], nil)
	}
	if len(chain) == knownSetCount || !store.replaceChain(knownSetCount, chain) {
		return count
	}
	return count + len(chain) - knownSetCount
}

func (handover *Handover) isEqual(other *Handover) (isEqual bool) {
	if handover == other || other == nil {
		return other != nil
	}
	codec.UseEncoding(func(first []byte) {
		codec.UseEncoding(func(second []byte) { isEqual = bytes.Equal(first, second) }, other)
	}, handover)
	return isEqual
}

// AddAtomically passes a copy of store to addHandovers. If that returns nil, store
// trusts every handover that it added to the copy, and otherwise none of them.
func (store *TrustStore) AddAtomically(addHandovers func(staged *TrustStore) error) error {
	store.addMutex.Lock()
	defer store.addMutex.Unlock()
	store.mutex.RLock()
	staged := &TrustStore{
		Hooks: store.Hooks, genesis: store.genesis, root: store.root, latest: store.latest,
		chain: slices.Clip(store.chain), handovers: slices.Clip(store.handovers), numbers: maps.Clone(store.numbers), reinstating: slices.Clip(store.reinstating),
	}
	store.mutex.RUnlock()
	knownSetCount := len(staged.chain)
	if err := addHandovers(staged); err != nil || store.replaceChain(knownSetCount, staged.chain) {
		return err
	}
	for _, set := range staged.chain[knownSetCount:] {
		if err := store.appendHandover(set.start, nil); err != nil {
			return err
		}
	}
	return nil
}

// AddVerifiedHandover is AddHandover for a caller that has verified certificate, a
// handover, and obtained next, the set that it names, from NewSuccessor. It has
// no effect if the store already holds a handover of that member set.
func (store *TrustStore) AddVerifiedHandover(certificate *LeaderCertificate, next *Verifier) {
	previous := store.GetVerifier(next.MemberSet.Number - 1)
	_ = store.appendHandover(&Handover{Certificate: *certificate, Update: previous.MemberSet.ComputeUpdate(next.MemberSet)}, next)
}

// verifyHandover returns the member set that handover names, without validating it. start is the handover that named v's set, or nil.
func (v *Verifier) verifyHandover(start, handover *Handover) (*MemberSet, error) {
	header := &handover.Certificate.Header
	if err := cmp.Or(checkTimeRange(header), newTerm(start, nil).CheckHeader(header)); err != nil {
		return nil, err
	}
	if !v.IsHandover(header) {
		return nil, fmt.Errorf("%w: batch=%d does not end an epoch or names no new member set", ErrInvalidMemberSet, header.Batch)
	}
	if err := v.VerifyCertificate(&handover.Certificate); err != nil {
		return nil, err
	}
	set, err := v.ApplyUpdate(&handover.Update)
	if err != nil {
		return nil, err
	}
	if hash := set.ComputeHash(); hash != header.NextMemberSetHash {
		return nil, fmt.Errorf("%w: memberSetHash=%s, but the header names %s", ErrInvalidMemberSet, hash, header.NextMemberSetHash)
	}
	return set, nil
}

func (store *TrustStore) verifyAndAppend(handover *Handover) error {
	header := &handover.Certificate.Header
	previous, err := store.FindVerifier(header.MemberSetHash)
	if err != nil {
		return err
	}
	set, err := previous.verifyHandover(store.GetTerm(previous).Start, handover)
	if err != nil {
		return err
	}
	store.addMutex.Lock()
	defer store.addMutex.Unlock()
	var next *Verifier
	if _, isTrusted := store.FindSetNumber(header.NextMemberSetHash); !isTrusted {
		if next, err = previous.NewSuccessor(set); err != nil {
			return err
		}
	}
	return store.appendHandover(handover, next)
}

// appendHandover takes a valid handover of a trusted member set. next may be nil.
func (store *TrustStore) appendHandover(handover *Handover, next *Verifier) error {
	store.mutex.Lock()
	if handover.Update.Number == store.latest.MemberSet.Number+1 {
		store.setChain(store.chain.appendSet(handover, next))
	}
	store.mutex.Unlock()
	actual, expected := &handover.Certificate.Header, &store.GetHandover(handover.Update.Number).Certificate.Header
	if actual.ComputeHash() != expected.ComputeHash() {
		return fmt.Errorf("%w: header %s of batch %d, but header %s of batch %d is already trusted",
			ErrConflictingHandover, actual.ComputeHash(), actual.Batch, expected.ComputeHash(), expected.Batch)
	}
	return nil
}

// replaceChain trusts extended, unless the store has gained a set since it had knownSetCount.
func (store *TrustStore) replaceChain(knownSetCount int, extended setChain) bool {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if len(store.chain) != knownSetCount {
		return false
	}
	store.setChain(extended)
	return true
}

// setChain requires store.mutex.
func (store *TrustStore) setChain(extended setChain) {
	for _, set := range extended[len(store.chain):] {
		update := &set.start.Update
		store.handovers = append(store.handovers, set.start)
		if store.numbers[set.hash] = update.Number; len(update.Reinstated) > 0 {
			store.reinstating = append(store.reinstating, update)
		}
	}
	store.retainVerifier(store.latest)
	store.chain = extended
	store.latest, _ = extended.getVerifier(len(extended) - 1)
}
