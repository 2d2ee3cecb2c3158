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
	// EarlySeals[i] is the sealed digest of batch Batch-1-i, which is then final and is repeated by each later
	// header up to the one that has it as SealDigest. If it is nil, that batch is open. See [Parameters.CountEarlySeals].
	EarlySeals [MaxEarlySealCount]*Hash

	// The remaining fields are zero before FormatV3.

	// SealLag is that of the member set. It determines the number of encoded EarlySeals.
	SealLag uint8
	// RaisesSealLag marks the first header of a member set with a higher seal lag than its predecessor.
	// SealDigest then belongs to the same batch as the parent's, and equals it.
	RaisesSealLag bool
	// RepeatedSeals has bit i set if the outcome of batch Batch-1-i was already final in the parent.
	RepeatedSeals uint8
	// LeadMillis is the coordinator's choice of how long before their slots the following batches open.
	// Members clamp it to the range from RoundLeadMillis to MaxRoundLeadMillis.
	LeadMillis uint32
}

// Transcode implements [codec.Value]. The size depends only on the member set.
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
	if c.IsDecoding() {
		h.EarlySeals, h.SealLag, h.RaisesSealLag, h.RepeatedSeals, h.LeadMillis = [MaxEarlySealCount]*Hash{}, 0, false, 0, 0
	}
	if h.Format >= FormatV3 {
		c.Uint32(&h.LeadMillis)
		c.Uint8(&h.SealLag)
		if h.SealLag < 1 || h.SealLag > MaxSealLag {
			c.Fail("seal_lag=%d, expected 1 to %d", h.SealLag, MaxSealLag)
		}
		c.Bool(&h.RaisesSealLag)
		c.Uint8(&h.RepeatedSeals)
	}
	for index := range h.CountEarlySealFields() {
		transcodePaddedDigest(c, &h.EarlySeals[index])
	}
}

// CountEarlySealFields returns how many elements of EarlySeals the encoding of h has.
func (h *Header) CountEarlySealFields() int {
	switch h.Format {
	case FormatV1:
		return 0
	case FormatV2:
		return 1
	}
	return min(max(int(h.SealLag)-1, 0), MaxEarlySealCount)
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
