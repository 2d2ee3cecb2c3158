package protocol

import (
	"encoding/hex"
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol/codec"
)

// ErrNoAvailability reports a missing or invalid [Availability].
var ErrNoAvailability = errors.New("no valid availability certificate")

// ComputeShardLossLimit returns m = ceil((n-2f)/6), the number of honest storers that may lose a shard of an unread batch.
func ComputeShardLossLimit(memberCount int) int {
	return (memberCount - 2*ComputeFaultLimit(memberCount) + 5) / 6
}

// ComputeDataShardCount returns k = max(1, n-2f-2m), the number of shards that rebuild a batch.
func ComputeDataShardCount(memberCount int) int {
	return max(1, memberCount-2*ComputeFaultLimit(memberCount)-2*ComputeShardLossLimit(memberCount))
}

// ComputeStorerThreshold returns t = f+k+m, the number of signers of an [Availability].
// Without the f faulty signers and the m that lose their shards, k shards remain.
func ComputeStorerThreshold(memberCount int) int {
	return ComputeFaultLimit(memberCount) + ComputeDataShardCount(memberCount) + ComputeShardLossLimit(memberCount)
}

// Availability is the aggregate of the [GatewayStorage] signatures of one batch and digest, not yet verified.
// It accompanies a [SealClaim] outside all signed bytes.
type Availability struct {
	Signers   Bitmap
	Signature VoteSignature
}

// Transcode implements [codec.Value].
func (availability *Availability) Transcode(c *codec.Codec) {
	availability.Signers.Transcode(c)
	availability.Signature.Transcode(c)
}

// MarshalText returns the encoding in lower-case hex.
func (availability Availability) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, codec.Encode(&availability)), nil
}

// UnmarshalText accepts the encoding in hex of either case.
func (availability *Availability) UnmarshalText(text []byte) error {
	encoded := make([]byte, len(text)/2)
	if err := decodeHex(encoded, text); err != nil {
		return err
	}
	return codec.Decode(encoded, availability)
}

// Equal reports whether availability and other, either of which may be nil, have the same content.
func (availability *Availability) Equal(other *Availability) bool {
	if availability == nil || other == nil {
		return availability == other
	}
	return availability.Signature == other.Signature && availability.Signers.Equal(other.Signers)
}

// VerifyAvailability returns nil if availability, which may be nil, holds the storage signatures of batch and
// digest by at least [ComputeStorerThreshold] members. v must be the verifier of the member set of batch.
func (v *Verifier) VerifyAvailability(batch uint64, digest Hash, availability *Availability) error {
	if availability == nil {
		return fmt.Errorf("%w: batch=%d has none", ErrNoAvailability, batch)
	}
	memberCount, signers := v.GetMemberCount(), availability.Signers
	switch threshold := ComputeStorerThreshold(memberCount); {
	case signers.GetSize() != memberCount:
		return fmt.Errorf("%w: bitmapSize=%d, expected %d", ErrNoAvailability, signers.GetSize(), memberCount)
	case signers.CountMembers() < threshold:
		return fmt.Errorf("%w: signerCount=%d, expected at least %d", ErrNoAvailability, signers.CountMembers(), threshold)
	case !v.Scheme.VerifyAggregate(GatewayStorage.BuildMessage(v.NetworkID, batch, digest), signers, availability.Signature):
		return fmt.Errorf("%w: %w for batch=%d and digest=%s", ErrNoAvailability, ErrInvalidSignature, batch, digest)
	}
	return nil
}

// AggregateAvailability is AggregateShares for the storage signatures of batch and digest. It does not check their number.
func (v *Verifier) AggregateAvailability(batch uint64, digest Hash, shares []MemberShare) (*Availability, bool) {
	signers, sum, isValid := v.AggregateShares(GatewayStorage.BuildMessage(v.NetworkID, batch, digest), shares)
	return &Availability{Signers: signers, Signature: sum}, isValid
}
