package lane

import (
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

const (
	// MaxOpenCount bounds the Opens of a cut, each of which costs every storer a pairing.
	MaxOpenCount = 64

	tipSize  = 4 + 4*8 + 32
	openSize = 4 + 8 + 8 + 32 + 96 + 48 + 64
)

// Tip names a chunk with its ancestors.
type Tip struct {
	Member             protocol.MemberID
	Generation, Height uint64
	// Batch selects the member set and the storage keys of the tip's certificate: those in the state of that batch's descriptor.
	Batch     uint64
	EndOffset uint64
	ID        protocol.Hash
}

// Transcode implements [codec.Value].
func (tip *Tip) Transcode(c *codec.Codec) {
	tip.Member.Transcode(c)
	c.Uint64(&tip.Generation)
	c.Uint64(&tip.Height)
	c.Uint64(&tip.Batch)
	c.Uint64(&tip.EndOffset)
	tip.ID.Transcode(c)
}

// BuildMessage returns the bytes with which a storage key states that its gateway has synced the chain of tip.
func (tip *Tip) BuildMessage(networkID protocol.Hash) []byte {
	return domainStorage.BuildMessage(&networkID, tip)
}

// MatchesHeader reports whether all fields of tip, except Batch, are those of header.
func (tip *Tip) MatchesHeader(header *Header) bool { return *tip == header.BuildTip(tip.Batch) }

// Certified is a tip with the aggregate of its acknowledgements, not yet verified.
type Certified struct {
	Tip
	// Signers holds indexes in the member set of Batch.
	Signers   protocol.Bitmap
	Signature protocol.VoteSignature
}

// Transcode implements [codec.Value].
func (certified *Certified) Transcode(c *codec.Codec) {
	certified.Tip.Transcode(c)
	certified.Signers.Transcode(c)
	certified.Signature.Transcode(c)
}

// Open starts Generation of the lane of Member, if the lane has the generation before that.
type Open struct {
	Member            protocol.MemberID
	Generation, Batch uint64
	// ChunkKey exists only in the memory of one process.
	ChunkKey   protocol.PublicKey
	StorageKey protocol.VoteKey
	// Possession is the signature of BuildPossessionMessage by StorageKey.
	Possession protocol.VoteSignature
	// Signature is the member's [protocol.GatewayOpen] statement of Batch and ComputeDigest.
	Signature protocol.Signature
}

type unsignedOpen Open

// Transcode implements [codec.Value].
func (open *unsignedOpen) Transcode(c *codec.Codec) {
	open.Member.Transcode(c)
	c.Uint64(&open.Generation)
	c.Uint64(&open.Batch)
	open.ChunkKey.Transcode(c)
	open.StorageKey.Transcode(c)
	open.Possession.Transcode(c)
}

// Transcode implements [codec.Value].
func (open *Open) Transcode(c *codec.Codec) {
	(*unsignedOpen)(open).Transcode(c)
	open.Signature.Transcode(c)
}

// ComputeDigest returns the hash of all fields except Signature.
func (open *Open) ComputeDigest() protocol.Hash { return domainOpen.ComputeHash((*unsignedOpen)(open)) }

// BuildMessage returns the bytes that the member's identity key signs.
func (open *Open) BuildMessage(networkID protocol.Hash) []byte {
	return protocol.GatewayOpen.BuildMessage(networkID, open.Batch, open.ComputeDigest())
}

// BuildPossessionMessage returns the bytes that StorageKey signs, under the ciphersuite of possession proofs.
func (open *Open) BuildPossessionMessage(networkID protocol.Hash) []byte {
	return domainPossession.BuildMessage(&networkID, &open.Member, &open.StorageKey)
}

// Cut is the content of a batch whose descriptor has IsCut. The members of each list ascend strictly. It is immutable.
type Cut struct {
	Tips  []Certified
	Opens []Open
}

// Transcode implements [codec.Value].
func (cut *Cut) Transcode(c *codec.Codec) {
	codec.Slice(c, &cut.Tips, protocol.MaxMemberCount)
	requireAscending(c, cut.Tips, func(tip *Certified) protocol.MemberID { return tip.Member })
	codec.Slice(c, &cut.Opens, MaxOpenCount)
	requireAscending(c, cut.Opens, func(open *Open) protocol.MemberID { return open.Member })
}

// ComputeMaxCutSize returns the greatest size of an encoded cut of memberCount members.
func ComputeMaxCutSize(memberCount int) int {
	certifiedSize := tipSize + 2 + (memberCount+7)/8 + len(protocol.VoteSignature{})
	return 2 + memberCount*certifiedSize + 2 + min(memberCount, MaxOpenCount)*openSize
}

// ComputeCutBound returns the greatest sum of [Lane.ComputeExcess] over a cut's tips, against the state in its descriptor.
// It bounds the weight that one batch delivers, and lets each batch since that state deliver max_batch_mib.
func ComputeCutBound(parameters protocol.Parameters) uint64 {
	return entry.ComputeStateLag(parameters) * uint64(parameters.GetMaxBatchBytes())
}
