package chain

import (
	"slices"
	"sync"

	"laketon.example/laketon/internal/protocol"
)

// ShareSet holds the storage signatures of one digest, at most one for each member.
type ShareSet struct {
	Batch             *Batch
	Digest            protocol.Hash
	valid, unverified []protocol.MemberShare
}

// AddShare adds the share of a further member.
func (set *ShareSet) AddShare(share protocol.MemberShare) {
	set.unverified = append(set.unverified, share)
}

// CountShares returns the number of shares that are not known to be invalid.
func (set *ShareSet) CountShares() int { return len(set.valid) + len(set.unverified) }

// GetThreshold returns the number of valid shares that a seal needs.
func (set *ShareSet) GetThreshold() int {
	return protocol.ComputeStorerThreshold(set.Batch.Verifier.GetMemberCount())
}

// AggregateShares returns the certificate of enough shares, or nil. It verifies single shares, in parallel, only if their sum is invalid.
func (set *ShareSet) AggregateShares() *protocol.Availability {
	addShares := func(shares ...protocol.MemberShare) (*protocol.Availability, bool) {
		return set.Batch.Verifier.AggregateAvailability(set.Batch.Number, set.Digest, shares)
	}
	if set.CountShares() < set.GetThreshold() {
		return nil
	}
	if availability, isValid := addShares(slices.Concat(set.valid, set.unverified)...); isValid {
		return availability
	} else if len(set.unverified) == 0 {
		return nil
	}
	isValid := make([]bool, len(set.unverified))
	var workers sync.WaitGroup
	for index, share := range set.unverified {
		workers.Go(func() { _, isValid[index] = addShares(share) })
	}
	workers.Wait()
	for index, share := range set.unverified {
		if isValid[index] {
			set.valid = append(set.valid, share)
		}
	}
	set.unverified = nil
	return set.AggregateShares()
}
