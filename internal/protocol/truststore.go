package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// Errors about the succession of member sets.
var (
	// ErrOutsideTerm reports a header whose member set was not in office for it.
	ErrOutsideTerm = errors.New("header is outside its member set's term")
	// ErrConflictingHandover reports two valid handovers of one member set. Either
	// more than a third of its members were faulty, or its retired keys have leaked.
	ErrConflictingHandover = errors.New("conflicting handover")
)

// TrustStore holds a verifier for each authenticated member set of one network.
// It is safe for concurrent use.
type TrustStore struct {
	genesis *Genesis

	// addMutex makes concurrent callers validate a new member set once.
	addMutex sync.Mutex

	mutex sync.RWMutex
	// verifiers is indexed by MemberSet.Number, and handovers[i] retires verifiers[i].
	verifiers []*Verifier
	handovers []*Handover
	byHash    map[Hash]*Verifier
}

// NewTrustStore validates genesis and returns a store that trusts its member set.
func NewTrustStore(genesis *Genesis) (*TrustStore, error) {
	verifier, err := NewVerifier(genesis)
	if err != nil {
		return nil, err
	}
	return NewTrustStoreWithVerifier(genesis, verifier), nil
}

// NewTrustStoreWithVerifier returns a store that trusts verifier, which is that of genesis.
func NewTrustStoreWithVerifier(genesis *Genesis, verifier *Verifier) *TrustStore {
	return &TrustStore{genesis: genesis, verifiers: []*Verifier{verifier}, byHash: map[Hash]*Verifier{verifier.MemberSetHash: verifier}}
}

// GetGenesis returns the root of trust.
func (store *TrustStore) GetGenesis() *Genesis { return store.genesis }

// GetLatestVerifier returns the verifier of the newest trusted member set.
func (store *TrustStore) GetLatestVerifier() *Verifier {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return store.verifiers[len(store.verifiers)-1]
}

// GetVerifier returns the verifier of the member set with the given number, or nil.
func (store *TrustStore) GetVerifier(number uint32) *Verifier {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if int64(number) >= int64(len(store.verifiers)) {
		return nil
	}
	return store.verifiers[number]
}

// FindVerifier returns the verifier of the member set with the given hash.
func (store *TrustStore) FindVerifier(memberSetHash Hash) (*Verifier, error) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	if verifier := store.byHash[memberSetHash]; verifier != nil {
		return verifier, nil
	}
	return nil, fmt.Errorf("%w: memberSetHash=%s is not a member set of network %s: the document is altered, belongs to another network's genesis, or needs a later handover",
		ErrUnknownMemberSet, memberSetHash, store.verifiers[0].NetworkID)
}

// GetTerm returns the term of verifier, which must come from store.
func (store *TrustStore) GetTerm(verifier *Verifier) Term {
	handovers, number := store.ListHandovers(), int(verifier.MemberSet.Number)
	term := Term{FirstBatch: 1}
	if number > 0 {
		term.Start = handovers[number-1]
		term.FirstBatch = term.Start.Certificate.Header.Batch + 1
	}
	if number < len(handovers) {
		term.End = handovers[number]
	}
	return term
}

// ListHandovers returns the trusted handovers, which the caller must not modify.
// The one at index i retires member set i and names member set i+1.
func (store *TrustStore) ListHandovers() []*Handover {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return store.handovers[:len(store.handovers):len(store.handovers)]
}

// CheckHeader returns the verifier of header's member set if that set was in
// office for it. It verifies no signature.
func (store *TrustStore) CheckHeader(header *Header) (*Verifier, error) {
	verifier, err := store.FindVerifier(header.MemberSetHash)
	if err != nil {
		return nil, err
	}
	return verifier, cmp.Or(checkTimeRange(header), store.GetTerm(verifier).CheckHeader(header))
}

// checkTimeRange returns nil if RFC 3339 can express the time of header in UTC.
func checkTimeRange(header *Header) error {
	const minTimeUnixMillis, maxTimeUnixMillis = -62_167_219_200_000, 253_402_300_799_999
	if header.TimeUnixMillis < minTimeUnixMillis || header.TimeUnixMillis > maxTimeUnixMillis {
		return fmt.Errorf("%w: timeUnixMillis=%d, expected a time in the years 0000 to 9999", ErrMalformed, header.TimeUnixMillis)
	}
	return nil
}

// FindReinstatement returns the number of the first member set after setNumber that
// reinstates member, or 0. From that set on, conflicts in set setNumber no longer count against it.
func (store *TrustStore) FindReinstatement(member MemberID, setNumber uint32) uint32 {
	for _, handover := range store.ListHandovers() {
		if update := &handover.Update; update.Number > setNumber && slices.Contains(update.Reinstated, member) {
			return update.Number
		}
	}
	return 0
}

// VerifyCertificate checks certificate against its member set, whose verifier it
// returns, and against that set's term.
func (store *TrustStore) VerifyCertificate(certificate *LeaderCertificate) (*Verifier, error) {
	verifier, err := store.CheckHeader(&certificate.Header)
	if err != nil {
		return nil, fmt.Errorf("verify certificate of batch %d: %w", certificate.Header.Batch, err)
	}
	return verifier, verifier.VerifyCertificate(certificate)
}

// AddHandover verifies handover, trusts the member set that it names and returns
// that set's verifier. Handovers must be added in order; one that is already
// trusted is verified again and changes nothing. The store retains handover.
func (store *TrustStore) AddHandover(handover *Handover) (*Verifier, error) {
	next, err := store.verifyAndAppend(handover)
	if err != nil {
		return nil, fmt.Errorf("verify handover to member set %d: %w", handover.Update.Number, err)
	}
	return next, nil
}

// AddAtomically passes a copy of store to addHandovers. If that returns nil, store
// trusts every handover that it added to the copy, and otherwise none of them.
func (store *TrustStore) AddAtomically(addHandovers func(staged *TrustStore) error) error {
	store.addMutex.Lock()
	defer store.addMutex.Unlock()
	store.mutex.RLock()
	staged := &TrustStore{genesis: store.genesis, verifiers: slices.Clip(store.verifiers), handovers: slices.Clip(store.handovers), byHash: maps.Clone(store.byHash)}
	store.mutex.RUnlock()
	knownCount := len(staged.handovers)
	if err := addHandovers(staged); err != nil {
		return err
	}
	for _, handover := range staged.handovers[knownCount:] {
		if _, err := store.appendHandover(handover, staged.verifiers[handover.Update.Number]); err != nil {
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
	_, _ = store.appendHandover(&Handover{Certificate: *certificate, Update: previous.MemberSet.ComputeUpdate(next.MemberSet)}, next)
}

func (store *TrustStore) verifyAndAppend(handover *Handover) (*Verifier, error) {
	header := &handover.Certificate.Header
	previous, err := store.FindVerifier(header.MemberSetHash)
	if err != nil {
		return nil, err
	}
	term := store.GetTerm(previous)
	term.End = nil
	if err := cmp.Or(checkTimeRange(header), term.CheckHeader(header)); err != nil {
		return nil, err
	}
	if !previous.IsHandover(header) {
		return nil, fmt.Errorf("%w: batch=%d does not end an epoch or names no new member set", ErrInvalidMemberSet, header.Batch)
	}
	if err := previous.VerifyCertificate(&handover.Certificate); err != nil {
		return nil, err
	}
	set, err := previous.ApplyUpdate(&handover.Update)
	if err != nil {
		return nil, err
	}
	if hash := set.ComputeHash(); hash != header.NextMemberSetHash {
		return nil, fmt.Errorf("%w: memberSetHash=%s, but the header names %s", ErrInvalidMemberSet, hash, header.NextMemberSetHash)
	}
	store.addMutex.Lock()
	defer store.addMutex.Unlock()
	next, err := store.FindVerifier(header.NextMemberSetHash)
	if err != nil {
		if next, err = previous.NewSuccessor(set); err != nil {
			return nil, err
		}
	}
	return store.appendHandover(handover, next)
}

func (store *TrustStore) appendHandover(handover *Handover, next *Verifier) (*Verifier, error) {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	number := int(next.MemberSet.Number)
	if number == len(store.verifiers) {
		store.verifiers, store.handovers = append(store.verifiers, next), append(store.handovers, handover)
		store.byHash[next.MemberSetHash] = next
	}
	actual, expected := &handover.Certificate.Header, &store.handovers[number-1].Certificate.Header
	if actual.ComputeHash() != expected.ComputeHash() {
		return nil, fmt.Errorf("%w: header %s of batch %d, but header %s of batch %d is already trusted",
			ErrConflictingHandover, actual.ComputeHash(), actual.Batch, expected.ComputeHash(), expected.Batch)
	}
	return store.verifiers[number], nil
}
