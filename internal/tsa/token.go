// Package tsa is an RFC 3161 time-stamping authority whose tokens carry a quorum's receipt.
package tsa

import (
	"crypto"
	"crypto/sha256"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/digitorus/pkcs7"
	"github.com/digitorus/timestamp"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// MaxTokenSize limits the input of [ParseToken], in bytes.
const MaxTokenSize = 128 << 10

const serialNumberSize = 16

var (
	// rootOID is the UUID d17546dd-9e96-46ca-bf8b-ef865f9e69c6 in Microsoft's arc for self-assigned identifiers.
	// Under 2.25 it would be one number of 128 bits, which encoding/asn1, and so most clients in Go, cannot parse.
	rootOID = asn1.ObjectIdentifier{1, 2, 840, 113556, 1, 8000, 2554, 53621, 18141, 40598, 18122, 49035, 15697503, 10381766}
	// policyOID is the policy of every token.
	policyOID = slices.Concat(rootOID, []int{1})
	// receiptOID is the extension whose value is a receipt document, as a UTF8String.
	receiptOID = slices.Concat(rootOID, []int{2})
)

var algorithmOIDs = map[crypto.Hash]asn1.ObjectIdentifier{
	crypto.SHA256: pkcs7.OIDDigestAlgorithmSHA256,
	crypto.SHA384: pkcs7.OIDDigestAlgorithmSHA384,
	crypto.SHA512: pkcs7.OIDDigestAlgorithmSHA512,
}

// Subject is what a token's receipt is for.
type Subject struct {
	// SerialNumber is random, so a node can neither learn Imprint nor answer with an earlier receipt for it.
	SerialNumber [serialNumberSize]byte
	Algorithm    crypto.Hash
	Imprint      []byte
}

// computeDigest returns the digest that the quorum certifies. No name of an algorithm is a prefix of another.
func (subject *Subject) computeDigest() protocol.Hash {
	return sha256.Sum256(slices.Concat([]byte("laketon/rfc3161"), subject.SerialNumber[:], []byte(subject.Algorithm.String()), subject.Imprint))
}

// Token is an unverified time-stamp token.
type Token struct {
	Subject
	Time     time.Time
	Accuracy time.Duration
	// Receipt is a receipt document.
	Receipt []byte
}

// ParseToken decodes a TimeStampResp, or the bare TimeStampToken that a signed file embeds. If the token includes its
// signer's certificate, the signature must be intact. That certificate need not be trusted or current.
func ParseToken(data []byte) (*Token, error) {
	if len(data) > MaxTokenSize {
		return nil, fmt.Errorf("the token is larger than %d bytes", MaxTokenSize)
	}
	var outer struct{ First asn1.RawValue }
	if _, err := asn1.Unmarshal(data, &outer); err != nil {
		return nil, fmt.Errorf("expected a JSON document or a complete RFC 3161 token: %w", err)
	}
	parse := timestamp.ParseResponse
	switch outer.First.Tag {
	case asn1.TagOID:
		parse = timestamp.Parse
	case asn1.TagInteger:
		return nil, errors.New("the file begins like a time-stamp request, expected the authority's response")
	}
	parsed, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("expected an RFC 3161 token: %.200q", err.Error())
	}
	index := slices.IndexFunc(parsed.Extensions, func(extension pkix.Extension) bool { return extension.Id.Equal(receiptOID) })
	if index < 0 {
		return nil, errors.New("the RFC 3161 token has no Laketon receipt, so only its authority's certificate can verify it")
	}
	var receipt string
	if _, err := asn1.Unmarshal(parsed.Extensions[index].Value, &receipt); err != nil {
		return nil, fmt.Errorf("decode the token's receipt: %w", err)
	}
	if parsed.SerialNumber.Sign() < 0 || parsed.SerialNumber.BitLen() > 8*serialNumberSize {
		return nil, fmt.Errorf("the token's serial number is negative or longer than %d bytes", serialNumberSize)
	}
	token := &Token{Subject{Algorithm: parsed.HashAlgorithm, Imprint: parsed.HashedMessage}, parsed.Time, parsed.Accuracy, []byte(receipt)}
	parsed.SerialNumber.FillBytes(token.SerialNumber[:])
	return token, token.checkImprint()
}

func (subject *Subject) checkImprint() error {
	if algorithmOIDs[subject.Algorithm] == nil {
		return fmt.Errorf("hashAlgorithm=%s, expected SHA-256, SHA-384 or SHA-512", subject.Algorithm)
	}
	if len(subject.Imprint) != subject.Algorithm.Size() {
		return fmt.Errorf("the %s imprint has %d bytes, expected %d", subject.Algorithm, len(subject.Imprint), subject.Algorithm.Size())
	}
	return nil
}

func getAccuracy(receipt *document.Receipt) time.Duration {
	return time.Duration(receipt.MaxTimeErrorMillis) * time.Millisecond
}

// CheckReceipt returns nil if receipt, the verified token.Receipt, confirms the token's imprint, time and accuracy.
func (token *Token) CheckReceipt(receipt *document.Receipt) error {
	switch {
	case !receipt.CoversDigest(token.computeDigest()):
		return fmt.Errorf("the token's receipt is not for its %s imprint %x", token.Algorithm, token.Imprint)
	case !token.Time.Equal(time.UnixMilli(receipt.TimeUnixMillis)):
		return fmt.Errorf("the token has time=%s, expected the certified time %s", token.Time.Format(time.RFC3339Nano), receipt.Time)
	case token.Accuracy != getAccuracy(receipt):
		return fmt.Errorf("the token has accuracy=%s, expected the network's time bound %s", token.Accuracy, getAccuracy(receipt))
	}
	return nil
}
