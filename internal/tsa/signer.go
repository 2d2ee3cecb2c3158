package tsa

import (
	"crypto"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/digitorus/pkcs7"
)

var (
	extendedKeyUsageOID     = asn1.ObjectIdentifier{2, 5, 29, 37}
	tokenInfoOID            = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 9, 16, 1, 4}
	signingCertificateV2OID = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 9, 16, 2, 47}
)

const timeLayout = "20060102150405.999Z"

// contentInfo is from RFC 5652, section 3.
type contentInfo struct {
	Type    asn1.ObjectIdentifier
	Content asn1.RawValue
}

// tokenInfo is TSTInfo of RFC 3161, section 2.4.2. Package timestamp would truncate its time to a second, which is four times the default accuracy.
type tokenInfo struct {
	Version      int
	Policy       asn1.ObjectIdentifier
	Imprint      messageImprint
	SerialNumber *big.Int
	Time         asn1.RawValue
	Accuracy     accuracy
	Nonce        *big.Int         `asn1:"optional"`
	Extensions   []pkix.Extension `asn1:"tag:1"`
}

type messageImprint struct {
	Algorithm pkix.AlgorithmIdentifier
	Digest    []byte
}

type accuracy struct {
	Seconds int64 `asn1:"optional"`
	Millis  int64 `asn1:"optional,tag:0"`
}

// signingCertificateV2 is from RFC 5035, section 3. Its default algorithm is SHA-256.
type signingCertificateV2 struct{ Certificates []certificateID }

type certificateID struct{ Digest []byte }

// Signer signs tokens with a firm's time-stamping key.
type Signer struct {
	// chain begins with the certificate of key.
	chain []*x509.Certificate
	key   crypto.PrivateKey
}

// NewSigner returns an error if clients would reject the tokens that pair signs at the instant now.
func NewSigner(pair tls.Certificate, now time.Time) (*Signer, error) {
	chain, err := x509.ParseCertificates(slices.Concat(pair.Certificate...))
	if err != nil {
		return nil, err
	}
	leaf := chain[0]
	isCritical := slices.ContainsFunc(leaf.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(extendedKeyUsageOID) && e.Critical })
	switch {
	case !isCritical || len(leaf.UnknownExtKeyUsage) > 0 || !slices.Equal(leaf.ExtKeyUsage, []x509.ExtKeyUsage{x509.ExtKeyUsageTimeStamping}):
		return nil, errors.New("expected extendedKeyUsage=critical,timeStamping and no other purpose")
	case leaf.KeyUsage&^(x509.KeyUsageDigitalSignature|x509.KeyUsageContentCommitment) != 0:
		return nil, errors.New("expected no keyUsage but digitalSignature and nonRepudiation")
	case leaf.PublicKeyAlgorithm != x509.RSA && leaf.PublicKeyAlgorithm != x509.ECDSA:
		return nil, fmt.Errorf("the key is %s, expected RSA or ECDSA", leaf.PublicKeyAlgorithm)
	}
	signer := &Signer{chain, pair.PrivateKey}
	_, err = signer.signToken(&Token{Subject: Subject{Algorithm: crypto.SHA256}, Time: now}, &request{Imprint: messageImprint{Algorithm: pkix.AlgorithmIdentifier{Algorithm: algorithmOIDs[crypto.SHA256]}}})
	return signer, err
}

// GetExpiry returns the last time that a token can have.
func (signer *Signer) GetExpiry() time.Time {
	return slices.MinFunc(signer.chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// signToken returns the TimeStampToken for token.
func (signer *Signer) signToken(token *Token, request *request) ([]byte, error) {
	for _, certificate := range signer.chain {
		if token.Time.Before(certificate.NotBefore) || token.Time.After(certificate.NotAfter) {
			return nil, fmt.Errorf("the certificate of %q is valid only from %s to %s", certificate.Subject,
				certificate.NotBefore.Format(time.RFC3339), certificate.NotAfter.Format(time.RFC3339))
		}
	}
	content, err := encodeTokenInfo(token, request.Imprint, request.Nonce)
	if err != nil {
		return nil, err
	}
	signed, err := pkcs7.NewSignedData(content)
	if err != nil {
		return nil, err
	}
	signed.SetDigestAlgorithm(algorithmOIDs[token.Algorithm])
	signed.SetContentType(tokenInfoOID)
	signed.GetSignedData().Version = 3 // RFC 5652, section 5.1
	leafDigest := sha256.Sum256(signer.chain[0].Raw)
	attribute := pkcs7.Attribute{Type: signingCertificateV2OID, Value: signingCertificateV2{[]certificateID{{leafDigest[:]}}}}
	options := pkcs7.SignerInfoConfig{ExtraSignedAttributes: []pkcs7.Attribute{attribute}, SkipCertificates: !request.NeedsCertificates}
	if !request.NeedsCertificates {
		options.ExtraSignedAttributes = append(options.ExtraSignedAttributes, pkcs7.Attribute{Type: certificateOID, Value: signer.chain[0].Raw})
	}
	if err := signed.AddSignerChain(signer.chain[0], signer.key, signer.chain[1:], options); err != nil {
		return nil, err
	}
	if request.NeedsCertificates {
		return signed.Finish()
	}
	// Finish would add an empty field of certificates, which RFC 3161 forbids.
	encoded, err := asn1.Marshal(*signed.GetSignedData())
	if err != nil {
		return nil, err
	}
	return asn1.Marshal(contentInfo{pkcs7.OIDSignedData, asn1.RawValue{Class: asn1.ClassContextSpecific, IsCompound: true, Bytes: encoded}})
}

// encodeTokenInfo takes imprint, that of token, as the request encoded it.
func encodeTokenInfo(token *Token, imprint messageImprint, nonce *big.Int) ([]byte, error) {
	receipt, err := asn1.MarshalWithParams(string(token.Receipt), "utf8")
	if err != nil {
		return nil, err
	}
	return asn1.Marshal(tokenInfo{
		Version:      1,
		Policy:       policyOID,
		Imprint:      imprint,
		SerialNumber: new(big.Int).SetBytes(token.SerialNumber[:]),
		Time:         asn1.RawValue{Tag: asn1.TagGeneralizedTime, Bytes: token.Time.UTC().AppendFormat(nil, timeLayout)},
		Accuracy:     accuracy{token.Accuracy.Milliseconds() / 1000, token.Accuracy.Milliseconds() % 1000},
		Nonce:        nonce,
		Extensions:   []pkix.Extension{{Id: receiptOID, Value: receipt}},
	})
}
