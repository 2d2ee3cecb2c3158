package protocol

import (
	"slices"

	"laketon.example/laketon/internal/curve"
)

// Aggregate claims that Signature is the sum of the signatures of Message by Signers.
type Aggregate struct {
	Message   []byte
	Signers   Bitmap
	Signature VoteSignature
}

// StorageKeys holds the BLS keys with which the gateways of a member set acknowledge chunks. It is safe for concurrent use.
type StorageKeys struct {
	// voteKeys holds only the keys that exist.
	*voteKeys
	// keyIndexes has the index in voteKeys of each member's key, or -1.
	keyIndexes []int
}

// NewStorageKeys takes a key that has passed [VerifyKeyPossession], or nil, for each member.
func NewStorageKeys(keys []*curve.G2) *StorageKeys {
	var existing []*curve.G2
	keyIndexes := slices.Repeat([]int{-1}, len(keys))
	for memberIndex, key := range keys {
		if key != nil {
			keyIndexes[memberIndex], existing = len(existing), append(existing, key)
		}
	}
	return &StorageKeys{voteKeys: newVoteKeys(func() []*curve.G2 { return existing }), keyIndexes: keyIndexes}
}

// VerifyAggregates reports whether every one of one or more aggregates is valid and has only signers with a key.
func (keys *StorageKeys) VerifyAggregates(aggregates []Aggregate) bool {
	checks := make([]aggregateCheck, len(aggregates))
	for index, aggregate := range aggregates {
		if aggregate.Signers.GetSize() != len(keys.keyIndexes) || aggregate.Signers.CountMembers() == 0 {
			return false
		}
		checks[index] = aggregateCheck{message: aggregate.Message, signers: NewBitmap(len(keys.getKeys())), signature: aggregate.Signature}
		for memberIndex := range aggregate.Signers.IterateIndexes() {
			if keys.keyIndexes[memberIndex] < 0 {
				return false
			}
			checks[index].signers.Add(keys.keyIndexes[memberIndex])
		}
	}
	if len(checks) == 1 {
		return keys.VerifyAggregate(checks[0].message, checks[0].signers, checks[0].signature)
	}
	return keys.verifyAggregateBatch(checks)
}

// VerifyKeyPossession reports whether key is a non-identity point of the prime-order subgroup, and possession its proof for message.
func VerifyKeyPossession(key VoteKey, message []byte, possession VoteSignature) bool {
	point := curve.DecodeKey(key)
	return point != nil && verifyPairing(computeLines(point), message, PossessionCiphersuite, possession)
}
