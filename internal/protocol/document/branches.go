package document

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// Branches holds the successions of member sets that some documents give. It has several only if their handovers conflict.
type Branches struct {
	// Stores has at least one element. All agree on the sets up to TrustedNumber.
	Stores        []*protocol.TrustStore
	TrustedNumber uint32
}

// NewBranches starts from a copy of trust. Documents may contradict its handovers to the sets after trustedNumber.
func NewBranches(trust *protocol.TrustStore, trustedNumber uint32) *Branches {
	return &Branches{Stores: []*protocol.TrustStore{trust.CopyUpTo(trust.GetLatestVerifier().MemberSet.Number)}, TrustedNumber: trustedNumber}
}

// VerifyDocuments adds the handovers among documents, and accepts each document that is valid in some branch.
// The order of documents has no effect, and none invalidates another: the caller checks them against each other.
func (branches *Branches) VerifyDocuments(documents [][]byte) ([]*Result, []error) {
	results, failures, firstNumbers := make([]*Result, len(documents)), make([]error, len(documents)), make([]uint32, len(documents))
	var handoverIndexes, pendingIndexes []int
	for index, data := range documents {
		if firstNumbers[index] = readFirstSetNumber(data); firstNumbers[index] > 0 {
			handoverIndexes = append(handoverIndexes, index)
		} else {
			pendingIndexes = append(pendingIndexes, index)
		}
	}
	slices.SortFunc(handoverIndexes, func(a, b int) int {
		return cmp.Or(cmp.Compare(firstNumbers[a], firstNumbers[b]), bytes.Compare(documents[a], documents[b]))
	})
	for _, index := range handoverIndexes {
		results[index], failures[index] = branches.addHandovers(documents[index], firstNumbers[index])
	}
	for _, store := range branches.Stores {
		var pending [][]byte
		for _, index := range pendingIndexes {
			pending = append(pending, documents[index])
		}
		branchResults, branchFailures := VerifySequence(store.CopyWithOpenTerms(branches.TrustedNumber), pending)
		for position, index := range pendingIndexes {
			results[index], failures[index] = branchResults[position], selectFailure(failures[index], branchFailures[position])
		}
		pendingIndexes = slices.DeleteFunc(pendingIndexes, func(index int) bool { return !dependsOnBranch(failures[index]) })
	}
	return results, failures
}

// readFirstSetNumber returns the member set that the first handover in data claims to name, or 0 if data has no well-formed handover.
func readFirstSetNumber(data []byte) uint32 {
	parsePage := ParseHandovers
	if documentType, _ := ReadType(data); documentType == TypeHandover {
		parsePage = ParseHandover
	} else if documentType != TypeHandovers {
		return 0
	}
	if page, err := parsePage(data); err == nil && len(page.Handovers) > 0 {
		return page.Handovers[0].MemberSetNumber
	}
	return 0
}

// addHandovers extends the first branch that accepts data, or else starts a new one.
func (branches *Branches) addHandovers(data []byte, firstNumber uint32) (_ *Result, failure error) {
	var conflicting []*protocol.TrustStore
	for _, store := range branches.Stores {
		result, err := Verify(store, data)
		if failure = selectFailure(failure, err); !dependsOnBranch(err) {
			return result, err
		}
		if errors.Is(err, protocol.ErrConflictingHandover) {
			conflicting = append(conflicting, store)
		}
	}
	for _, store := range conflicting {
		store = store.CopyUpTo(max(firstNumber-1, branches.TrustedNumber))
		result, err := Verify(store, data)
		if failure = err; err == nil {
			branches.Stores = append(branches.Stores, store)
			return result, nil
		}
	}
	return nil, failure
}

// ListStores returns the branches that have the member set with the given hash.
func (branches *Branches) ListStores(memberSetHash protocol.Hash) []*protocol.TrustStore {
	return slices.DeleteFunc(slices.Clone(branches.Stores), func(store *protocol.TrustStore) bool {
		_, hasSet := store.FindSetNumber(memberSetHash)
		return !hasSet
	})
}

func dependsOnBranch(failure error) bool {
	return errors.Is(failure, protocol.ErrUnknownMemberSet) || errors.Is(failure, protocol.ErrOutsideTerm) || errors.Is(failure, protocol.ErrConflictingHandover)
}

// selectFailure returns current, unless it says only that a further branch lacks the document's member set.
func selectFailure(previous, current error) error {
	if errors.Is(current, protocol.ErrUnknownMemberSet) {
		return cmp.Or(previous, current)
	}
	return current
}
