package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// Errors about the succession of member sets.
var (
	// ErrOutsideTerm reports a header whose member set was not in office for it.
	ErrOutsideTerm = errors.New("header is outside its member set's term")
	// ErrConflictingHandover reports two valid handovers of one member set. Either
	// more than a third of its members were faulty, or its retired keys have leaked.
	ErrConflictingHandover = errors.New("conflicting handover")
)

// TrustHooks spare a [TrustStore] repeated work and report on the rest. They change no verdict, and each may be nil.
type TrustHooks struct {
	// ListVerified returns the handovers to member sets 1, 2, ... that a store with the same genesis has accepted.
	// They are not trusted until they are added, but then need no cryptographic check.
	ListVerified func() []*Handover
	// ReportProgress receives the last of each group of handovers that has passed those checks.
	ReportProgress func(*Handover)
	// CheckHandovers receives the unverified argument of AddHandovers. An error refuses all of it.
	CheckHandovers func([]*Handover) error
}

// TrustStore holds the authenticated member sets of one network, in about 1.5 kB for each key rotation.
// It is safe for concurrent use.
type TrustStore struct {
	// Hooks may be changed only while no other goroutine uses the store.
	Hooks TrustHooks

	genesis *Genesis
	// root is the verifier of chain[0]: the genesis set, or that of a checkpoint.
	root *Verifier
	// firstOpenSetNumber is nil except in a result of CopyWithOpenTerms.
	firstOpenSetNumber *uint32

	// addMutex makes concurrent callers validate a new member set once.
	addMutex sync.Mutex

	mutex sync.RWMutex
	chain setChain
	// handovers[i] retires chain[i].
	handovers []*Handover
	latest    *Verifier
	numbers   map[Hash]uint32
	// reinstating lists the updates that reinstate a member, in order.
	reinstating []*SetUpdate

	retained      [retainedVerifierCount]atomic.Pointer[Verifier]
	retainedCount atomic.Uint32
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
	return newTrustStore(genesis, verifier, nil)
}

func newTrustStore(genesis *Genesis, root *Verifier, start *Handover) *TrustStore {
	return &TrustStore{genesis: genesis, root: root, latest: root, chain: newSetChain(root, start), numbers: map[Hash]uint32{root.MemberSetHash: root.MemberSet.Number}}
}

// GetGenesis returns the root of trust.
func (store *TrustStore) GetGenesis() *Genesis { return store.genesis }

// GetLatestVerifier returns the verifier of the newest trusted member set.
func (store *TrustStore) GetLatestVerifier() *Verifier {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return store.latest
}

// GetFirstSetNumber returns the number of the oldest member set in store, which is 0 unless it began with a checkpoint.
func (store *TrustStore) GetFirstSetNumber() uint32 { return store.root.MemberSet.Number }

// IsCoveredByCheckpoint reports whether store began with a checkpoint that stands for the handover to the member set with the given number.
func (store *TrustStore) IsCoveredByCheckpoint(number uint32) bool {
	return number > 0 && number <= store.GetFirstSetNumber()
}

func (store *TrustStore) getChain() setChain {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return slices.Clip(store.chain)
}

func (store *TrustStore) locateSet(number uint32) (chain setChain, index int, isTrusted bool) {
	chain, offset := store.getChain(), int64(number)-int64(store.GetFirstSetNumber())
	return chain, int(offset), offset >= 0 && offset < int64(len(chain))
}

func (store *TrustStore) retainVerifier(verifier *Verifier) {
	store.retained[store.retainedCount.Add(1)%retainedVerifierCount].Store(verifier)
}

// GetVerifier returns the verifier of the member set with the given number, or nil. It returns the same
// pointer for as long as any caller holds that. Otherwise it copies the set's records.
func (store *TrustStore) GetVerifier(number uint32) *Verifier {
	chain, index, isTrusted := store.locateSet(number)
	if !isTrusted {
		return nil
	}
	verifier, isNew := chain.getVerifier(index)
	if isNew {
		store.retainVerifier(verifier)
	}
	return verifier
}

// GetSetSummary describes the member set with the given number, which must be in store.
func (store *TrustStore) GetSetSummary(number uint32) SetSummary {
	chain, index, _ := store.locateSet(number)
	return chain[index].summary
}

// GetHandover returns the handover that named the member set with the given number, or nil.
func (store *TrustStore) GetHandover(number uint32) *Handover {
	if chain, index, isTrusted := store.locateSet(number); isTrusted {
		return chain[index].start
	}
	return nil
}

// FindSetNumber returns the number of the member set with the given hash.
func (store *TrustStore) FindSetNumber(memberSetHash Hash) (number uint32, isTrusted bool) {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	number, isTrusted = store.numbers[memberSetHash]
	return number, isTrusted
}

// FindVerifier returns the verifier of the member set with the given hash.
func (store *TrustStore) FindVerifier(memberSetHash Hash) (*Verifier, error) {
	if latest := store.GetLatestVerifier(); latest.MemberSetHash == memberSetHash {
		return latest, nil
	}
	if number, isTrusted := store.FindSetNumber(memberSetHash); isTrusted {
		return store.GetVerifier(number), nil
	}
	causes := "belongs to another network's genesis"
	if first := store.GetFirstSetNumber(); first > 0 {
		causes += fmt.Sprintf(", is older than the checkpoint of member set %d", first)
	}
	return nil, fmt.Errorf("%w: memberSetHash=%s is not a member set of network %s: the document is altered, %s, or needs a later handover",
		ErrUnknownMemberSet, memberSetHash, store.root.NetworkID, causes)
}

// GetTerm returns the term of verifier, which must come from store.
func (store *TrustStore) GetTerm(verifier *Verifier) Term {
	number := verifier.MemberSet.Number
	return newTerm(store.GetHandover(number), store.GetHandover(number+1))
}

// ListHandovers returns the trusted handovers, which the caller must not modify.
// The one at index i retires member set GetFirstSetNumber()+i.
func (store *TrustStore) ListHandovers() []*Handover {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	return slices.Clip(store.handovers)
}

// GetLastRetiredBatch returns the batch of the last of [TrustStore.ListHandovers], or 0.
func (store *TrustStore) GetLastRetiredBatch() uint64 {
	if handovers := store.ListHandovers(); len(handovers) > 0 {
		return handovers[len(handovers)-1].Certificate.Header.Batch
	}
	return 0
}

// CheckHeader returns the verifier of header's member set if that set was in
// office for it. It verifies no signature.
func (store *TrustStore) CheckHeader(header *Header) (*Verifier, error) {
	verifier, err := store.FindVerifier(header.MemberSetHash)
	if err != nil {
		return nil, err
	}
	term := store.GetTerm(verifier)
	if store.firstOpenSetNumber != nil && verifier.MemberSet.Number >= *store.firstOpenSetNumber {
		term.End = nil
	}
	return verifier, cmp.Or(checkTimeRange(header), term.CheckHeader(header))
}

// MayBeAuthentic reports whether header passes CheckHeader, or names a member set that is not known yet.
func (store *TrustStore) MayBeAuthentic(header *Header) bool {
	_, err := store.CheckHeader(header)
	return err == nil || errors.Is(err, ErrUnknownMemberSet)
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
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	for _, update := range store.reinstating {
		if update.Number > setNumber && slices.Contains(update.Reinstated, member) {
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

// FindLastVerifier returns that of the latest member set that includes id, or nil.
func (store *TrustStore) FindLastVerifier(id MemberID) *Verifier {
	if latest := store.GetLatestVerifier(); latest.MemberSet.FindMember(id) != nil {
		return latest
	}
	for _, handover := range slices.Backward(store.ListHandovers()) {
		if slices.Contains(handover.Update.Removed, id) {
			return store.GetVerifier(handover.Update.Number - 1)
		}
	}
	return nil
}
