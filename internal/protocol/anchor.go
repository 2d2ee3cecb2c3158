package protocol

import (
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

// TicketClaim is a member's VRF proof for one batch, not yet verified.
type TicketClaim struct {
	Member MemberID
	Proof  TicketProof
}

// Transcode implements [codec.Value].
func (claim *TicketClaim) Transcode(c *codec.Codec) {
	claim.Member.Transcode(c)
	claim.Proof.Transcode(c)
}

// SealClaim is a leader's signature of its batch's digest, not yet verified.
// The context supplies the rest of the statement.
type SealClaim struct {
	Digest    Hash
	Signature Signature
}

// Transcode implements [codec.Value].
func (claim *SealClaim) Transcode(c *codec.Codec) {
	claim.Digest.Transcode(c)
	claim.Signature.Transcode(c)
}

// BuildSealStatement returns the statement by which the leader of h seals digest.
func (h *Header) BuildSealStatement(digest Hash) Statement {
	return Statement{Type: TypeSeal, MemberSetHash: h.MemberSetHash, Batch: h.Batch, HeaderHash: h.ComputeHash(), Digest: digest}
}

// Anchor is a member's signed clock reading for one round, with the inputs that
// it asks the round's header to reflect.
type Anchor struct {
	Member         MemberID
	Round          uint64
	Batch          uint64
	TimeUnixMillis int64
	// Ticket is the lowest valid ticket that the member knows. It is nil only if
	// the member is convicted and knows no other.
	Ticket *TicketClaim
	// Seal is the lowest seal that the member knows for batch Batch-SealLag.
	Seal *SealClaim
	// StampRoot is the root of the member's tree of client digests, if it has any.
	StampRoot *Hash
	Signature Signature
}

type unsignedAnchor Anchor

func (anchor *unsignedAnchor) Transcode(c *codec.Codec) {
	anchor.Member.Transcode(c)
	c.Uint64(&anchor.Round)
	c.Uint64(&anchor.Batch)
	c.Int64(&anchor.TimeUnixMillis)
	codec.Optional(c, &anchor.Ticket)
	codec.Optional(c, &anchor.Seal)
	codec.Optional(c, &anchor.StampRoot)
}

// Transcode implements [codec.Value].
func (anchor *Anchor) Transcode(c *codec.Codec) {
	(*unsignedAnchor)(anchor).Transcode(c)
	anchor.Signature.Transcode(c)
}

// BuildMessage returns the bytes that the member's identity key signs.
func (anchor *Anchor) BuildMessage(networkID, memberSetHash Hash) []byte {
	return DomainAnchor.BuildMessage(&networkID, &memberSetHash, (*unsignedAnchor)(anchor))
}

// ComputeAnchorsRoot returns the RFC 6962 root over the encodings of anchors.
func ComputeAnchorsRoot(anchors []Anchor) Hash {
	leafHashes := make([]Hash, len(anchors))
	for index := range anchors {
		leafHashes[index] = HashLeaf(codec.Encode(&anchors[index]))
	}
	return NewTree(leafHashes).GetRoot()
}

// ComputeMedianTime returns the lower median of the times of anchors, which must not be empty.
func ComputeMedianTime(anchors []Anchor) int64 {
	times := make([]int64, len(anchors))
	for index := range anchors {
		times[index] = anchors[index].TimeUnixMillis
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}
