package protocol

import (
	"laketon.example/laketon/internal/protocol/codec"
)

// Header names one batch's leader and time. Its hash is the identity of every
// certificate for it.
type Header struct {
	// Format is that of the member set.
	Format Format
	Batch  uint64
	// Round is the round that proposed the header. The rounds strictly between
	// ParentRound and Round are leaderless.
	Round          uint64
	ParentRound    uint64
	ParentHash     Hash
	TimeUnixMillis int64
	Leader         MemberID
	TicketProof    TicketProof
	Coordinator    MemberID
	// EpochStart is the first batch of the header's epoch.
	EpochStart uint64
	// Seed is the epoch's seed.
	Seed Hash
	// SeedMix accumulates the winning tickets of the first half of the epoch.
	SeedMix       Hash
	MemberSetHash Hash
	// NextMemberSetHash names the next epoch's member set.
	NextMemberSetHash Hash
	// HistoryRoot is the RFC 6962 root over the hashes of headers 1 to Batch-1.
	HistoryRoot Hash
	// AnchorsRoot is the RFC 6962 root over the anchors that the time is the median of.
	AnchorsRoot Hash
	// StampsRoot is the RFC 6962 root over the members' stamp roots.
	StampsRoot Hash
	// Convicted holds the members with a proof against them. Their tickets do
	// not count in later batches.
	Convicted Bitmap
	// Excluded holds the members that were convicted before EpochStart. They are
	// not in the epoch's coordinator order.
	Excluded Bitmap
	// SealDigest is the sealed digest of batch Batch-SealLag, or nil if that batch is void.
	SealDigest *Hash
	// ParentSeal is the sealed digest of batch Batch-1, which is then final and is the next
	// header's SealDigest. If it is nil, that header decides. See [Parameters.AllowsParentSeal].
	ParentSeal *Hash
}

// Transcode implements [codec.Value]. The size depends only on the format and the member count.
func (h *Header) Transcode(c *codec.Codec) {
	h.Format.Transcode(c)
	c.Uint64(&h.Batch)
	c.Uint64(&h.Round)
	c.Uint64(&h.ParentRound)
	h.ParentHash.Transcode(c)
	c.Int64(&h.TimeUnixMillis)
	h.Leader.Transcode(c)
	h.TicketProof.Transcode(c)
	h.Coordinator.Transcode(c)
	c.Uint64(&h.EpochStart)
	h.Seed.Transcode(c)
	h.SeedMix.Transcode(c)
	h.MemberSetHash.Transcode(c)
	h.NextMemberSetHash.Transcode(c)
	h.HistoryRoot.Transcode(c)
	h.AnchorsRoot.Transcode(c)
	h.StampsRoot.Transcode(c)
	h.Convicted.Transcode(c)
	h.Excluded.Transcode(c)
	transcodePaddedDigest(c, &h.SealDigest)
	if h.Format != FormatV1 {
		transcodePaddedDigest(c, &h.ParentSeal)
	}
}

// transcodePaddedDigest transcodes a presence byte and a hash, which is zero if *digest is nil.
func transcodePaddedDigest(c *codec.Codec, digest **Hash) {
	codec.Optional(c, digest)
	if *digest == nil {
		var padding Hash
		padding.Transcode(c)
		if !padding.IsZero() {
			c.Fail("void seal has digest=%s, expected zero bytes", padding)
		}
	}
}

// ComputeHash returns the header's identity.
func (h *Header) ComputeHash() Hash { return DomainHeader.ComputeHash(h) }

// LeaderCertificate is a header with a quorum's aggregate commit vote. Copies
// for one header may differ in VoteRound, Signers and Signature.
type LeaderCertificate struct {
	Header    Header
	VoteRound uint64
	Signers   Bitmap
	Signature VoteSignature
}

// Transcode implements [codec.Value].
func (certificate *LeaderCertificate) Transcode(c *codec.Codec) {
	KindCertificate.TranscodePrefix(c)
	certificate.Header.Transcode(c)
	c.Uint64(&certificate.VoteRound)
	certificate.Signers.Transcode(c)
	certificate.Signature.Transcode(c)
}

// BuildCommit returns the aggregate commit vote that certificate contains.
func (certificate *LeaderCertificate) BuildCommit() *SignedStatement {
	return &SignedStatement{
		Statement: Statement{
			Type:          TypeCommit,
			MemberSetHash: certificate.Header.MemberSetHash,
			Round:         certificate.VoteRound,
			HeaderHash:    certificate.Header.ComputeHash(),
		},
		Signers:       certificate.Signers,
		VoteSignature: certificate.Signature,
	}
}
