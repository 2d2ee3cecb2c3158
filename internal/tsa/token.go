// Package tsa is an RFC 3161 time-stamping authority whose tokens carry a quorum's receipt.
package tsa

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"crypto/x509"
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
	// certificateOID is the signed attribute that holds the signer's certificate if the request excludes the field of certificates.
	certificateOID = slices.Concat(rootOID, []int{3})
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

// ErrNoCertificate reports a token whose signature cannot be checked, because it has no certificate.
var ErrNoCertificate = errors.New("the RFC 3161 token has no certificate, so its signature cannot be checked")

// SignatureCheck selects how [ParseToken] checks a signature. The zero value uses the token's own certificate, which need not be trusted or current.
type SignatureCheck struct {
	// Certificates, unless it is empty, must include the signer's.
	Certificates []*x509.Certificate
	// IsOptional admits a token that has no certificate.
	IsOptional bool
}

// ParseToken decodes a TimeStampResp, or the bare TimeStampToken that a signed file embeds.
func ParseToken(data []byte, check SignatureCheck) (*Token, error) {
	if len(data) > MaxTokenSize {
		return nil, fmt.Errorf("the token is larger than %d bytes", MaxTokenSize)
	}
	var outer struct{ First asn1.RawValue }
	if _, err := asn1.Unmarshal(data, &outer); err != nil {
		return nil, fmt.Errorf("expected a JSON document or a complete RFC 3161 token: %w", err)
	}
	if outer.First.Tag == asn1.TagInteger {
		return nil, errors.New("the file begins like a time-stamp request, expected the authority's response")
	}
	content, err := readSignedContent(data, outer.First.Tag == asn1.TagOID, check)
	if errors.Is(err, ErrNoCertificate) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("expected an RFC 3161 token: %.200q", err.Error())
	}
	return decodeTokenInfo(content)
}

func unmarshalExactly(data []byte, value any) error {
	rest, err := asn1.Unmarshal(data, value)
	if err == nil && len(rest) > 0 {
		return fmt.Errorf("%d bytes follow the value, expected none", len(rest))
	}
	return err
}

// readSignedContent returns the TSTInfo in a response, or in a token if isBare is set.
func readSignedContent(data []byte, isBare bool, check SignatureCheck) ([]byte, error) {
	if !isBare {
		var parsed response
		if err := unmarshalExactly(data, &parsed); err != nil {
			return nil, err
		}
		if status := parsed.Status; status.Status != timestamp.Granted {
			var text []byte
			for _, line := range status.Text {
				text = append(text, line.Bytes...)
			}
			return nil, fmt.Errorf("status=%d, expected 0: the authority refused the request: %s", int(status.Status), text)
		}
		data = parsed.Token.FullBytes
	}
	signed, err := pkcs7.Parse(data)
	if err != nil {
		return nil, err
	}
	var embedded []byte
	switch {
	case len(check.Certificates) > 0:
		signed.Certificates = check.Certificates
	case len(signed.Certificates) > 0:
	case signed.UnmarshalSignedAttribute(certificateOID, &embedded) == nil:
		if signed.Certificates, err = x509.ParseCertificates(embedded); err != nil {
			return nil, err
		}
	case check.IsOptional:
		return signed.Content, checkContentDigest(signed)
	default:
		return nil, ErrNoCertificate
	}
	// Package pkcs7 compares the validity with signingTime, the clock of the authority's host. Only the receipt's time counts.
	signed.Certificates = slices.Clone(signed.Certificates)
	for index, certificate := range signed.Certificates {
		copied := *certificate
		copied.NotBefore, copied.NotAfter = time.Time{}, time.Unix(1<<40, 0)
		signed.Certificates[index] = &copied
	}
	return signed.Content, signed.Verify()
}

// checkContentDigest is the part of the signature's check that needs no certificate.
func checkContentDigest(signed *pkcs7.PKCS7) error {
	var expected []byte
	if err := signed.UnmarshalSignedAttribute(pkcs7.OIDAttributeMessageDigest, &expected); err != nil {
		return err
	}
	algorithm, err := findAlgorithm(signed.Signers[0].DigestAlgorithm)
	if err != nil {
		return err
	}
	hasher := algorithm.New()
	if hasher.Write(signed.Content); !bytes.Equal(hasher.Sum(nil), expected) {
		return errors.New("the content does not have the signed digest")
	}
	return nil
}

// decodeTokenInfo accepts only what encodeTokenInfo writes.
func decodeTokenInfo(content []byte) (*Token, error) {
	var info tokenInfo
	err := unmarshalExactly(content, &info)
	index := slices.IndexFunc(info.Extensions, func(extension pkix.Extension) bool { return extension.Id.Equal(receiptOID) })
	if err != nil || index < 0 {
		return nil, errors.New("the RFC 3161 token is altered or has no Laketon receipt, so only its authority's certificate can verify it")
	}
	var receipt string
	if err := unmarshalExactly(info.Extensions[index].Value, &receipt); err != nil {
		return nil, fmt.Errorf("decode the token's receipt: %w", err)
	}
	if info.SerialNumber.Sign() < 0 || info.SerialNumber.BitLen() > 8*serialNumberSize {
		return nil, fmt.Errorf("the token's serial number is negative or longer than %d bytes", serialNumberSize)
	}
	token := &Token{Accuracy: time.Duration(info.Accuracy.Seconds)*time.Second + time.Duration(info.Accuracy.Millis)*time.Millisecond, Receipt: []byte(receipt)}
	if token.Subject, err = newSubject(info.Imprint); err != nil {
		return nil, err
	}
	info.SerialNumber.FillBytes(token.SerialNumber[:])
	if token.Time, err = time.Parse(timeLayout, string(info.Time.Bytes)); err != nil {
		return nil, fmt.Errorf("genTime=%.40q, expected a time in UTC", info.Time.Bytes)
	}
	if expected, err := encodeTokenInfo(token, info.Imprint, info.Nonce); err != nil || !bytes.Equal(content, expected) {
		return nil, errors.New("the token's version, policy, accuracy or further fields are altered")
	}
	return token, nil
}

// findAlgorithm accepts absent and NULL parameters, as RFC 5754 requires.
func findAlgorithm(identifier pkix.AlgorithmIdentifier) (crypto.Hash, error) {
	for algorithm, oid := range algorithmOIDs {
		if parameters := identifier.Parameters.FullBytes; oid.Equal(identifier.Algorithm) && (len(parameters) == 0 || bytes.Equal(parameters, asn1.NullBytes)) {
			return algorithm, nil
		}
	}
	return 0, fmt.Errorf("hashAlgorithm=%s, expected SHA-256, SHA-384 or SHA-512 without parameters", identifier.Algorithm)
}

// newSubject leaves the serial number zero.
func newSubject(imprint messageImprint) (Subject, error) {
	algorithm, err := findAlgorithm(imprint.Algorithm)
	if err == nil && len(imprint.Digest) != algorithm.Size() {
		err = fmt.Errorf("the %s imprint has %d bytes, expected %d", algorithm, len(imprint.Digest), algorithm.Size())
	}
	return Subject{Algorithm: algorithm, Imprint: imprint.Digest}, err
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
