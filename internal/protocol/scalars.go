package protocol

import (
	"bytes"
	"encoding/hex"
	"fmt"

	"laketon.example/laketon/internal/protocol/codec"
)

// MemberID is a member's permanent number. It is never reused.
type MemberID uint32

// Transcode implements [codec.Value].
func (id *MemberID) Transcode(c *codec.Codec) { c.Uint32((*uint32)(id)) }

// Ticket is a VRF output. The lowest ticket wins a batch.
type Ticket [64]byte

// Transcode implements [codec.Value].
func (ticket *Ticket) Transcode(c *codec.Codec) { c.Fixed(ticket[:]) }

// IsLower reports whether ticket precedes other as a big-endian integer.
func (ticket *Ticket) IsLower(other *Ticket) bool { return bytes.Compare(ticket[:], other[:]) < 0 }

// VoteShare is one member's BLS12-381 signature as an uncompressed G1 point,
// which a collector decodes without a square root.
type VoteShare [96]byte

func decodeHex(destination, text []byte) error {
	if len(text) != hex.EncodedLen(len(destination)) {
		return fmt.Errorf("%w: hexDigitCount=%d, expected %d", ErrMalformed, len(text), hex.EncodedLen(len(destination)))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// Hash is a SHA-256 hash.
type Hash [32]byte

// Transcode implements [codec.Value].
func (value *Hash) Transcode(c *codec.Codec) { c.Fixed(value[:]) }

// MarshalText returns lower-case hex.
func (value Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, value[:]), nil }

// UnmarshalText accepts hex in either case.
func (value *Hash) UnmarshalText(text []byte) error { return decodeHex(value[:], text) }

// String returns lower-case hex.
func (value Hash) String() string { return hex.EncodeToString(value[:]) }

// IsZero reports whether every byte is zero, which stands for an absent hash.
func (value Hash) IsZero() bool { return value == Hash{} }

// IsLower reports whether value precedes other as a big-endian integer.
func (value Hash) IsLower(other Hash) bool { return bytes.Compare(value[:], other[:]) < 0 }

// PublicKey is an Ed25519 or ECVRF public key.
type PublicKey [32]byte

// Transcode implements [codec.Value].
func (value *PublicKey) Transcode(c *codec.Codec) { c.Fixed(value[:]) }

// MarshalText returns lower-case hex.
func (value PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, value[:]), nil }

// UnmarshalText accepts hex in either case.
func (value *PublicKey) UnmarshalText(text []byte) error { return decodeHex(value[:], text) }

// Signature is an Ed25519 signature.
type Signature [64]byte

// Transcode implements [codec.Value].
func (value *Signature) Transcode(c *codec.Codec) { c.Fixed(value[:]) }

// MarshalText returns lower-case hex.
func (value Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, value[:]), nil }

// UnmarshalText accepts hex in either case.
func (value *Signature) UnmarshalText(text []byte) error { return decodeHex(value[:], text) }

// VoteKey is a BLS12-381 public key: a compressed G2 point.
type VoteKey [96]byte

// Transcode implements [codec.Value].
func (value *VoteKey) Transcode(c *codec.Codec) { c.Fixed(value[:]) }

// MarshalText returns lower-case hex.
func (value VoteKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, value[:]), nil }

// UnmarshalText accepts hex in either case.
func (value *VoteKey) UnmarshalText(text []byte) error { return decodeHex(value[:], text) }

// VoteSignature is a single or aggregate BLS12-381 signature: a compressed G1 point.
type VoteSignature [48]byte

// Transcode implements [codec.Value].
func (value *VoteSignature) Transcode(c *codec.Codec) { c.Fixed(value[:]) }

// MarshalText returns lower-case hex.
func (value VoteSignature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, value[:]), nil }

// UnmarshalText accepts hex in either case.
func (value *VoteSignature) UnmarshalText(text []byte) error { return decodeHex(value[:], text) }

// TicketProof is an ECVRF-EDWARDS25519-SHA512-ELL2 proof (RFC 9381, section 5.1).
type TicketProof [80]byte

// Transcode implements [codec.Value].
func (value *TicketProof) Transcode(c *codec.Codec) { c.Fixed(value[:]) }

// MarshalText returns lower-case hex.
func (value TicketProof) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, value[:]), nil }

// UnmarshalText accepts hex in either case.
func (value *TicketProof) UnmarshalText(text []byte) error { return decodeHex(value[:], text) }
