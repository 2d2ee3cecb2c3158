// Package lane defines the formats of the entry stream on lanes, and what a cut delivers. It performs no I/O.
//
// Each member appends its entries, in chunks, to a hash chain of its own: its lane. An [Open] starts a generation of a lane,
// a [Certified] tip proves that enough gateways hold a chain, and a batch's content is a [Cut] of such tips.
// docs/reference/formats.md gives the byte layouts, and docs/internals/lanes.md the invariants.
package lane

import (
	"cmp"
	"sort"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	domainChunk      protocol.Domain = "laketon/chunk"
	domainHeartbeat  protocol.Domain = "laketon/lane-heartbeat"
	domainOpen       protocol.Domain = "laketon/lane-open"
	domainPossession protocol.Domain = "laketon/lane-possession"
	domainStorage    protocol.Domain = "laketon/lane-storage"
)

// ExpiryBatchCount is the greatest distance from the Batch of a [Tip] or an [Open] to a cut that holds it.
const ExpiryBatchCount = 32

// Keys holds the public keys of one generation.
type Keys struct {
	// IdentityKey is the member's key that signed the generation's Open. Its replacement closes the lane.
	IdentityKey protocol.PublicKey
	ChunkKey    protocol.PublicKey
	StorageKey  protocol.VoteKey
}

// Lane is the delivered part of a member's current generation.
type Lane struct {
	Member protocol.MemberID
	// Generation is the number of applied Opens of Member, the last of which was in the cut of OpenBatch.
	Generation, OpenBatch uint64
	// IsOpen is false once a fork or a replaced identity key has ended the generation.
	IsOpen bool
	// Height, EndOffset and ID are those of the last delivered chunk. At height 0, ID is the digest of the Open.
	Height, EndOffset uint64
	ID                protocol.Hash
	Keys
}

// Transcode implements [codec.Value].
func (lane *Lane) Transcode(c *codec.Codec) {
	lane.Member.Transcode(c)
	c.Uint64(&lane.Generation)
	c.Uint64(&lane.OpenBatch)
	c.Bool(&lane.IsOpen)
	c.Uint64(&lane.Height)
	c.Uint64(&lane.EndOffset)
	lane.ID.Transcode(c)
	lane.IdentityKey.Transcode(c)
	lane.ChunkKey.Transcode(c)
	lane.StorageKey.Transcode(c)
}

// IsObsolete reports whether no state after lane can deliver a chunk of generation at height.
func (lane *Lane) IsObsolete(generation, height uint64) bool {
	return generation < lane.Generation || generation == lane.Generation && (!lane.IsOpen || height <= lane.Height)
}

// ComputeExcess returns the weight by which tip is ahead of lane.
func (lane *Lane) ComputeExcess(tip *Tip) uint64 {
	switch {
	case tip.Generation > lane.Generation:
		return tip.EndOffset
	case tip.Generation == lane.Generation && tip.EndOffset > lane.EndOffset:
		return tip.EndOffset - lane.EndOffset
	}
	return 0
}

// Lanes lists the members that have opened a lane, in ascending order of their ids. It is immutable.
type Lanes []Lane

// Transcode implements [codec.Value].
func (lanes *Lanes) Transcode(c *codec.Codec) {
	codec.Slice(c, (*[]Lane)(lanes), protocol.MaxMemberCount)
	requireAscending(c, *lanes, func(lane *Lane) protocol.MemberID { return lane.Member })
}

func (lanes Lanes) findIndex(member protocol.MemberID) (index int, isListed bool) {
	return sort.Find(len(lanes), func(index int) int { return cmp.Compare(member, lanes[index].Member) })
}

// GetLane returns the lane of member, which the caller must not modify. It is closed and of generation 0 if member is not listed.
func (lanes Lanes) GetLane(member protocol.MemberID) *Lane {
	index, isListed := lanes.findIndex(member)
	if !isListed {
		return &Lane{Member: member}
	}
	return &lanes[index]
}

// requireAscending fails c unless the members of elements ascend strictly.
func requireAscending[T any](c *codec.Codec, elements []T, getMember func(*T) protocol.MemberID) {
	for index := 1; index < len(elements); index++ {
		if previous, member := getMember(&elements[index-1]), getMember(&elements[index]); member <= previous {
			c.Fail("element %d has member=%d, expected more than %d", index, member, previous)
		}
	}
}
