package document

import (
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// TypeCertificate is the type of a [Certificate].
const TypeCertificate Type = "certificate"

func init() { registerType(TypeCertificate, VerifyCertificate) }

// Certificate proves one batch's leader and time.
type Certificate struct {
	Type                Type              `json:"type"`
	Batch               uint64            `json:"batch"`
	Round               uint64            `json:"round"`
	Leader              protocol.MemberID `json:"leader"`
	LeaderName          string            `json:"leader_name"`
	Time                string            `json:"time"`
	TimeUnixMillis      int64             `json:"time_unix_ms"`
	SlotStartUnixMillis int64             `json:"slot_start_unix_ms"`
	MaxTimeErrorMillis  uint32            `json:"max_time_error_ms"`
	HeaderHash          protocol.Hash     `json:"header_hash"`
	SignerCount         int               `json:"signer_count"`
	// Encoded is the canonical encoding of a protocol.LeaderCertificate.
	Encoded HexBytes `json:"encoded"`

	decoded  *protocol.LeaderCertificate
	verifier *protocol.Verifier
	trust    *protocol.TrustStore
}

// NewCertificate returns the document for certificate, which the caller has
// verified. It fails if trust lacks the member set or that set lacks the leader.
func NewCertificate(trust *protocol.TrustStore, certificate *protocol.LeaderCertificate) (*Certificate, error) {
	header := &certificate.Header
	verifier, err := trust.FindVerifier(header.MemberSetHash)
	if err != nil {
		return nil, err
	}
	leaderIndex, isMember := verifier.MemberSet.FindIndex(header.Leader)
	if !isMember {
		return nil, fmt.Errorf("%w: leader=%d of batch=%d is not in the member set", protocol.ErrInvalidTicket, header.Leader, header.Batch)
	}
	return &Certificate{
		Type:                TypeCertificate,
		Batch:               header.Batch,
		Round:               header.Round,
		Leader:              header.Leader,
		LeaderName:          verifier.MemberSet.Members[leaderIndex].Name,
		Time:                FormatTime(header.TimeUnixMillis),
		TimeUnixMillis:      header.TimeUnixMillis,
		SlotStartUnixMillis: verifier.ComputeSlotStart(header.TimeUnixMillis),
		MaxTimeErrorMillis:  verifier.MemberSet.Parameters.MaxTimeErrorMillis,
		HeaderHash:          header.ComputeHash(),
		SignerCount:         certificate.Signers.CountMembers(),
		Encoded:             codec.Encode(certificate),
		decoded:             certificate,
		verifier:            verifier,
		trust:               trust,
	}, nil
}

// VerifyCertificate decodes data and returns the certificate if a quorum of a
// member set in trust signed it and every readable field agrees.
func VerifyCertificate(trust *protocol.TrustStore, data []byte) (*Certificate, error) {
	var unverified Certificate
	if err := decodeStrictly(data, TypeCertificate, &unverified); err != nil {
		return nil, err
	}
	return verifyDecodedCertificate(trust, &unverified)
}

func verifyDecodedCertificate(trust *protocol.TrustStore, unverified *Certificate) (*Certificate, error) {
	var decoded protocol.LeaderCertificate
	if err := codec.Decode(unverified.Encoded, &decoded); err != nil {
		return nil, fmt.Errorf("decode the certificate in field \"encoded\": %w", err)
	}
	verified, err := verifyLeaderCertificate(trust, &decoded)
	if err != nil {
		return nil, err
	}
	if err := compareFields(unverified, verified); err != nil {
		return nil, fmt.Errorf("verify certificate of batch %d: %w", verified.Batch, err)
	}
	return verified, nil
}

func verifyLeaderCertificate(trust *protocol.TrustStore, decoded *protocol.LeaderCertificate) (*Certificate, error) {
	if _, err := trust.VerifyCertificate(decoded); err != nil {
		return nil, err
	}
	return NewCertificate(trust, decoded)
}

// GetDecoded returns the signed structure, which the caller must not modify.
// It is nil unless certificate comes from a function of this package.
func (certificate *Certificate) GetDecoded() *protocol.LeaderCertificate { return certificate.decoded }

// IsLastAt is [protocol.TrustStore.IsLastAt] for documents. getChild returns the next batch.
func (certificate *Certificate) IsLastAt(timeUnixMillis int64, getChild func() (*Certificate, error)) (bool, error) {
	return certificate.trust.IsLastAt(&certificate.decoded.Header, timeUnixMillis, func() (*protocol.Header, error) {
		child, err := getChild()
		if err != nil {
			return nil, err
		}
		return &child.decoded.Header, nil
	})
}

// FormatSummary implements [Proof].
func (certificate *Certificate) FormatSummary() string {
	return fmt.Sprintf("member %d (%q) leads batch %d, elected in round %d at %s (within %d ms), signed by %d of %d members",
		certificate.Leader, certificate.LeaderName, certificate.Batch, certificate.Round, certificate.Time,
		certificate.MaxTimeErrorMillis, certificate.SignerCount, certificate.verifier.GetMemberCount())
}
