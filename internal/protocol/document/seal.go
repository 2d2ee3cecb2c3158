package document

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// TypeSeal is the type of a [Seal].
const TypeSeal Type = "seal"

// EventSeal is the name of the server-sent event whose data is a final [Seal].
const EventSeal = "seal"

// EventEarlySeal is like EventSeal for a result of [ListEarlySeals]. The same outcome follows as EventSeal with a later certificate.
const EventEarlySeal = "early_seal"

// PreferOmitSeals is a value of the Prefer header (RFC 7240) that removes the seal events from a
// stream, and so half of its bytes. Each can be derived from the certificate that follows it.
const PreferOmitSeals = "omit-seals"

func init() { registerType(TypeSeal, VerifySeal) }

// SealStatus is the outcome of a batch.
type SealStatus string

// A batch is open until a certified header records it as sealed or void.
const (
	SealOpen   SealStatus = "open"
	SealSealed SealStatus = "sealed"
	SealVoid   SealStatus = "void"
)

// Seal is the state of one batch's seal. Applications settle only on a final one.
type Seal struct {
	Type    Type       `json:"type"`
	Batch   uint64     `json:"batch"`
	Status  SealStatus `json:"status"`
	IsFinal bool       `json:"final"`
	// Digest is nil for a void batch. For an open one it is the digest that the
	// leader signed, or nil if no signature is known.
	Digest *protocol.Hash `json:"digest"`
	// CertificateBatch is the batch of the certificate in Encoded: Batch while it
	// is open, and then the batch whose header records the outcome.
	CertificateBatch uint64 `json:"certificate_batch"`
	// Encoded is the canonical encoding of a protocol.SealProof.
	Encoded HexBytes `json:"encoded"`

	certificate *Certificate
	claim       *protocol.SealClaim
}

// NewOpenSeal returns the seal of the batch of certificate before it is final.
// claim is nil, or the leader's verified signature.
func NewOpenSeal(certificate *Certificate, claim *protocol.SealClaim) *Seal {
	seal := &Seal{
		Type: TypeSeal, Batch: certificate.Batch, Status: SealOpen, CertificateBatch: certificate.Batch,
		Encoded:     codec.Encode(&protocol.SealProof{Certificate: *certificate.decoded, Claim: claim}),
		certificate: certificate, claim: claim,
	}
	if claim != nil {
		seal.Digest = new(claim.Digest)
	}
	return seal
}

// NewFinalSeal returns the outcome that the header of certificate records, or
// nil for the first batches of a network, which record none.
func NewFinalSeal(certificate *Certificate) *Seal {
	header := &certificate.decoded.Header
	batch, exists := certificate.verifier.FindRecordedBatch(header)
	if !exists {
		return nil
	}
	seal := &Seal{
		Type: TypeSeal, Batch: batch, Status: SealVoid, IsFinal: true, CertificateBatch: certificate.Batch,
		Encoded:     codec.Encode(&protocol.SealProof{IsFinal: true, Certificate: *certificate.decoded}),
		certificate: certificate,
	}
	if header.SealDigest != nil {
		seal.Status, seal.Digest = SealSealed, new(*header.SealDigest)
	}
	return seal
}

// NewEarlySeal returns the final seal of batch, or nil if the header of certificate has no early seal for it.
func NewEarlySeal(certificate *Certificate, batch uint64) *Seal {
	digest := certificate.decoded.Header.FindEarlySeal(batch)
	if digest == nil {
		return nil
	}
	return &Seal{
		Type: TypeSeal, Batch: batch, Status: SealSealed, IsFinal: true, Digest: new(*digest), CertificateBatch: certificate.Batch,
		Encoded:     codec.Encode(new(protocol.BuildSealProof(certificate.decoded, batch))),
		certificate: certificate,
	}
}

// FindFinalSeal returns the outcome of batch in either final form, or nil if the header of certificate does not prove one.
func FindFinalSeal(certificate *Certificate, batch uint64) *Seal {
	recordedBatch, exists := certificate.verifier.FindRecordedBatch(&certificate.decoded.Header)
	if exists && batch == recordedBatch {
		return NewFinalSeal(certificate)
	}
	return NewEarlySeal(certificate, batch)
}

// NewDueSeal is [NewFinalSeal], but nil for a header that only repeats its parent's.
// The results for consecutive certificates have each batch exactly once.
func NewDueSeal(certificate *Certificate) *Seal {
	if certificate.decoded.Header.RaisesSealLag {
		return nil
	}
	return NewFinalSeal(certificate)
}

// ListEarlySeals returns the seals of [protocol.Header.ListOrderedEarlySeals].
func ListEarlySeals(certificate *Certificate) (seals []*Seal) {
	for _, batch := range certificate.decoded.Header.ListOrderedEarlySeals() {
		seals = append(seals, NewEarlySeal(certificate, batch))
	}
	return seals
}

// NewNextDueSeal returns the early seal of the batch that the child of certificate records, or nil if certificate has none.
func NewNextDueSeal(certificate *Certificate) *Seal {
	return NewEarlySeal(certificate, certificate.Batch+1-uint64(certificate.verifier.MemberSet.Parameters.SealLag))
}

// ParseSeal decodes data and verifies its certificate and signature. That a
// batch is still open is only a node's claim.
func ParseSeal(trust *protocol.TrustStore, data []byte) (*Seal, error) {
	var actual Seal
	if err := decodeStrictly(data, TypeSeal, &actual); err != nil {
		return nil, err
	}
	expected, err := deriveSeal(trust, actual.Encoded)
	if err == nil {
		err = compareFields(&actual, expected)
	}
	if err != nil {
		return nil, fmt.Errorf("verify seal of batch %d: %w", actual.Batch, err)
	}
	return expected, nil
}

func deriveSeal(trust *protocol.TrustStore, encoded []byte) (*Seal, error) {
	var proof protocol.SealProof
	if err := codec.Decode(encoded, &proof); err != nil {
		return nil, fmt.Errorf("decode field \"encoded\": %w", err)
	}
	certificate, err := verifyLeaderCertificate(trust, &proof.Certificate)
	if err != nil {
		return nil, err
	}
	if distance := proof.EarlyDistance; distance > 0 {
		if seal := NewEarlySeal(certificate, certificate.Batch-uint64(distance)); seal != nil {
			return seal, nil
		}
		return nil, fmt.Errorf("%w: the header of batch=%d has no early seal at distance=%d", ErrNoProof, certificate.Batch, distance)
	}
	if proof.IsFinal {
		if seal := NewFinalSeal(certificate); seal != nil {
			return seal, nil
		}
		return nil, fmt.Errorf("%w: the header of batch=%d records no seal", ErrNoProof, certificate.Batch)
	}
	if proof.Claim != nil {
		if err := certificate.verifier.VerifySeal(&proof.Certificate.Header, proof.Claim); err != nil {
			return nil, err
		}
	}
	return NewOpenSeal(certificate, proof.Claim), nil
}

var errOpenSeal = errors.New("the seal is not final")

// VerifySeal is like [ParseSeal], but refuses a seal that is not final, because its batch may have ended void.
func VerifySeal(trust *protocol.TrustStore, data []byte) (*Seal, error) {
	seal, err := ParseSeal(trust, data)
	if err == nil && !seal.IsFinal {
		return nil, fmt.Errorf("%w: %w: batch=%d was open and may have ended void; request its seal again", ErrNoProof, errOpenSeal, seal.Batch)
	}
	return seal, err
}

// GetCertificate returns the certificate of batch CertificateBatch.
func (seal *Seal) GetCertificate() *Certificate { return seal.certificate }

// GetClaim returns the leader's signature in an open seal, or nil.
func (seal *Seal) GetClaim() *protocol.SealClaim { return seal.claim }

// CoversDigest implements [DigestProof].
func (seal *Seal) CoversDigest(digest protocol.Hash) bool {
	return seal.Digest != nil && *seal.Digest == digest
}

// FormatSummary implements [Proof].
func (seal *Seal) FormatSummary() string {
	switch {
	case seal.Status == SealSealed:
		return fmt.Sprintf("batch %d is sealed with digest %s, recorded in batch %d at %s (within %d ms)",
			seal.Batch, seal.Digest, seal.CertificateBatch, seal.certificate.Time, seal.certificate.MaxTimeErrorMillis)
	case seal.Status == SealVoid:
		return fmt.Sprintf("batch %d is void, recorded in batch %d at %s", seal.Batch, seal.CertificateBatch, seal.certificate.Time)
	case seal.Digest != nil:
		return fmt.Sprintf("member %d (%q), the leader of batch %d, signed digest %s; this is not final, and the batch can still become void",
			seal.certificate.Leader, seal.certificate.LeaderName, seal.Batch, seal.Digest)
	}
	return fmt.Sprintf("batch %d is open, according to the node", seal.Batch)
}
