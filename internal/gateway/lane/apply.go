package lane

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
)

// Outcome is the effect of one batch on the lanes. It is immutable.
type Outcome struct {
	Batch uint64
	// IsVoid is set if the batch has no cut.
	IsVoid bool
	// Lanes is the state after Batch.
	Lanes Lanes
	// Delivered lists the chunks in the order of the stream.
	Delivered []*Header
	// ForkHeaders lists the chains that did not link to their lanes. A later reader needs them to derive Lanes.
	ForkHeaders []*Header
}

// HeaderFinder returns the header with id, or nil.
type HeaderFinder func(id protocol.Hash) *Header

// CollectChain returns the headers from tip down to the height after baseHeight, in ascending order, and the id before them.
// If findHeader lacks one, isComplete is false, baseID is the missing id, and chain holds the headers above it.
func CollectChain(tip *Tip, baseHeight uint64, findHeader HeaderFinder) (chain []*Header, baseID protocol.Hash, isComplete bool) {
	baseID, isComplete = tip.ID, true
	for height := tip.Height; height > baseHeight && isComplete; height-- {
		header := findHeader(baseID)
		if isComplete = header != nil; isComplete {
			chain, baseID = append(chain, header), header.Previous
		}
	}
	slices.Reverse(chain)
	return chain, baseID, isComplete
}

// ApplyCut returns the outcome of the batch after lanes, which has set and the sealed cut. cut is nil if the batch is void or holds runs.
// It verifies nothing, because an honest storer has checked every sealed cut. isComplete is false if findHeader lacks a header.
func ApplyCut(lanes Lanes, set *protocol.MemberSet, batch uint64, cut *Cut, findHeader HeaderFinder) (outcome *Outcome, isComplete bool) {
	outcome = &Outcome{Batch: batch, IsVoid: cut == nil, Lanes: copyLanes(lanes, set)}
	if cut == nil {
		return outcome, true
	}
	for index := range cut.Tips {
		if !outcome.applyTip(&cut.Tips[index].Tip, findHeader) {
			return nil, false
		}
	}
	for index := range cut.Opens {
		outcome.applyOpen(&cut.Opens[index], set)
	}
	return outcome, true
}

// copyLanes returns the lanes of the members of set, and closes each whose identity key set has replaced.
func copyLanes(lanes Lanes, set *protocol.MemberSet) Lanes {
	copied := slices.Grow(Lanes(nil), len(lanes))
	for _, lane := range lanes {
		if member := set.FindMember(lane.Member); member != nil {
			lane.IsOpen = lane.IsOpen && lane.IdentityKey == member.IdentityKey
			copied = append(copied, lane)
		}
	}
	return copied
}

func (outcome *Outcome) applyTip(tip *Tip, findHeader HeaderFinder) (isComplete bool) {
	lane := outcome.Lanes.GetLane(tip.Member)
	if tip.Generation > lane.Generation || lane.IsObsolete(tip.Generation, tip.Height) {
		return true
	}
	chain, baseID, isComplete := CollectChain(tip, lane.Height, findHeader)
	switch {
	case !isComplete:
		return false
	case baseID != lane.ID:
		lane.IsOpen = false
		outcome.ForkHeaders = append(outcome.ForkHeaders, chain...)
	default:
		lane.Height, lane.EndOffset, lane.ID = tip.Height, tip.EndOffset, tip.ID
		outcome.Delivered = append(outcome.Delivered, chain...)
	}
	return true
}

func (outcome *Outcome) applyOpen(open *Open, set *protocol.MemberSet) {
	member := set.FindMember(open.Member)
	if member == nil || open.Generation != outcome.Lanes.GetLane(open.Member).Generation+1 {
		return
	}
	index, isListed := outcome.Lanes.findIndex(open.Member)
	if !isListed {
		outcome.Lanes = slices.Insert(outcome.Lanes, index, Lane{})
	}
	outcome.Lanes[index] = Lane{
		Member: open.Member, Generation: open.Generation, OpenBatch: outcome.Batch, IsOpen: true, ID: open.ComputeDigest(),
		Keys: Keys{IdentityKey: member.IdentityKey, ChunkKey: open.ChunkKey, StorageKey: open.StorageKey},
	}
}
