package document

import (
	"crypto/sha256"
	"fmt"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// TypeEntryProof is the type of an [EntryProof].
const TypeEntryProof Type = "entry_proof"

func init() { registerType(TypeEntryProof, VerifyEntryProof) }

// EntryProof proves that the stream delivered a member's entry at Index of Batch.
type EntryProof struct {
	Type  Type   `json:"type"`
	Batch uint64 `json:"batch"`
	Index uint32 `json:"index"`
	// Time is the certified time of Batch.
	Time     string            `json:"time"`
	Member   protocol.MemberID `json:"member"`
	Sequence uint64            `json:"sequence"`
	Key      string            `json:"key"`
	Data     HexBytes          `json:"data"`
	// Encoded is the canonical encoding of an entry.Proof.
	Encoded HexBytes `json:"encoded"`

	certificate *Certificate
}

// NewEntryProof returns the document of proof, which has at least one link. It verifies nothing.
func NewEntryProof(proof *entry.Proof) *EntryProof {
	return &EntryProof{
		Type: TypeEntryProof, Batch: proof.Links[0].Batch, Index: uint32(proof.Path.LeafIndex), Time: FormatTime(proof.Links[0].TimeUnixMillis),
		Member: proof.Member, Sequence: proof.Sequence, Key: string(proof.Entry.GetKey()), Data: proof.Entry.GetData(), Encoded: codec.Encode(proof),
	}
}

// VerifyEntryProof decodes data and verifies it against trust.
func VerifyEntryProof(trust *protocol.TrustStore, data []byte) (*EntryProof, error) {
	var actual EntryProof
	if err := decodeStrictly(data, TypeEntryProof, &actual); err != nil {
		return nil, err
	}
	expected, err := deriveEntryProof(trust, actual.Encoded)
	if err == nil {
		err = compareFields(&actual, expected)
	}
	if err != nil {
		return nil, fmt.Errorf("verify entry %d of batch %d: %w", actual.Index, actual.Batch, err)
	}
	return expected, nil
}

func deriveEntryProof(trust *protocol.TrustStore, encoded []byte) (*EntryProof, error) {
	var proof entry.Proof
	if err := codec.Decode(encoded, &proof); err != nil {
		return nil, fmt.Errorf("decode field \"encoded\": %w", err)
	}
	seal, err := deriveSeal(trust, codec.Encode(&proof.Seal))
	if err != nil {
		return nil, err
	}
	if seal.Status != SealSealed {
		return nil, fmt.Errorf("%w: batch %d has status=%s, expected %s", ErrNoProof, seal.Batch, seal.Status, SealSealed)
	}
	if err := proof.VerifyInclusion(trust, seal.Batch, *seal.Digest); err != nil {
		return nil, err
	}
	derived := NewEntryProof(&proof)
	derived.certificate = seal.GetCertificate()
	return derived, nil
}

// GetCertificate returns the certificate that records the seal of a verified proof.
func (proof *EntryProof) GetCertificate() *Certificate { return proof.certificate }

// CoversDigest implements [DigestProof]. It reports whether digest is the SHA-256 of Data.
func (proof *EntryProof) CoversDigest(digest protocol.Hash) bool {
	return sha256.Sum256(proof.Data) == digest
}

// FormatSummary implements [Proof].
func (proof *EntryProof) FormatSummary() string {
	return fmt.Sprintf("entry %q of member %d, with sequence %d, is final at index %d of batch %d, certified at %s",
		proof.Key, proof.Member, proof.Sequence, proof.Index, proof.Batch, proof.Time)
}
