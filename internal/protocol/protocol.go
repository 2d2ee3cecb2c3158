// Package protocol defines Laketon's signed and hashed structures and verifies
// them from public keys alone. It performs no I/O, and nodes, clients and
// auditors call the same functions.
//
// Of n members, f = (n-1)/3 may be faulty. A quorum is (n+f)/2 + 1 members, so
// two quorums share at least f+1. A [LeaderCertificate] is a [Header] with a
// quorum's aggregate commit vote; [Evidence] is a pair of conflicting signed
// statements. [NewTrustStore] builds the verifier for both from a [Genesis].
package protocol

import (
	"crypto/sha256"
	"errors"
	"slices"

	"laketon.example/laketon/internal/protocol/codec"
)

// Version is the format version of every signed, hashed and stored structure that has no [Format].
const Version = 1

// Limits on the size of a member set.
const (
	MinMemberCount = 4
	MaxMemberCount = 4096
)

// Verification errors that callers can test with [errors.Is].
var (
	ErrMalformed        = codec.ErrMalformed
	ErrInvalidMemberSet = errors.New("invalid member set")
	ErrUnknownMemberSet = errors.New("unknown member set")
	ErrNoQuorum         = errors.New("no quorum")
	ErrInvalidSignature = errors.New("invalid signature")
	ErrInvalidTicket    = errors.New("invalid ticket")
	ErrInvalidPath      = errors.New("invalid Merkle path")
	ErrNoConflict       = errors.New("statements do not conflict")
)

// DocumentKind is the first byte of a portable document's encoding.
type DocumentKind uint8

// The kinds of portable documents.
const (
	KindCertificate DocumentKind = iota + 1
	KindEvidence
	KindReceipt
	KindSeal
	KindHandover
	KindCheckpoint
)

// TranscodePrefix transcodes the kind and format version that start a document.
func (kind DocumentKind) TranscodePrefix(c *codec.Codec) {
	c.Constant("documentKind", uint8(kind))
	c.Constant("version", Version)
}

// Domain separates the signed and hashed byte strings of different purposes.
type Domain string

// The domains. Those of member records, possession proofs, addresses, member
// sets and the genesis are used before a network id exists.
const (
	DomainMember      Domain = "laketon/member"
	DomainPossession  Domain = "laketon/possession"
	DomainAddress     Domain = "laketon/address"
	DomainMemberSet   Domain = "laketon/member-set"
	DomainGenesis     Domain = "laketon/genesis"
	DomainHeader      Domain = "laketon/header"
	DomainStatement   Domain = "laketon/statement"
	DomainAnchor      Domain = "laketon/anchor"
	DomainProbe       Domain = "laketon/probe"
	DomainComplaint   Domain = "laketon/complaint"
	DomainReport      Domain = "laketon/round-report"
	DomainReplacement Domain = "laketon/record-replacement"
	DomainRoundSeed   Domain = "laketon/round-seed"
	DomainSeedMix     Domain = "laketon/seed-mix"
	DomainEpochSeed   Domain = "laketon/epoch-seed"
	DomainOrder       Domain = "laketon/coordinator-order"
)

// BuildMessage returns the domain tag, a zero byte, the format version and the
// encodings of values.
func (domain Domain) BuildMessage(values ...codec.Value) []byte {
	var message []byte
	codec.UseEncoding(func(encoded []byte) { message = slices.Concat([]byte(domain), []byte{0, Version}, encoded) }, values...)
	return message
}

// ComputeHash returns the SHA-256 hash of BuildMessage(values...).
func (domain Domain) ComputeHash(values ...codec.Value) Hash {
	var hash Hash
	codec.UseEncoding(func(encoded []byte) {
		var buffer [1024]byte // A header's message fits, and stays on the stack.
		prefix := append(append(buffer[:0], domain...), 0, Version)
		if len(prefix)+len(encoded) <= len(buffer) {
			hash = sha256.Sum256(append(prefix, encoded...))
			return
		}
		hasher := sha256.New()
		hasher.Write(slices.Clone(prefix))
		hasher.Write(encoded)
		hash = Hash(hasher.Sum(nil))
	}, values...)
	return hash
}

// counter adapts an integer to [codec.Value].
type counter uint64

func (value *counter) Transcode(c *codec.Codec) { c.Uint64((*uint64)(value)) }
