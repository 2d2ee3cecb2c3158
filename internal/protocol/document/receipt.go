package document

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// The types of a [Receipt] and a [ReceiptList].
const (
	TypeReceipt     Type = "receipt"
	TypeReceiptList Type = "receipts"
)

// MaxDigestCount limits the digests of a [StampRequest] and the receipts of a [ReceiptList].
const MaxDigestCount = 1024

// cachedCertificateCount is the number of certificates that a ReceiptVerifier remembers.
const cachedCertificateCount = 16

func init() {
	registerType(TypeReceipt, VerifyReceipt)
	registerType(TypeReceiptList, VerifyReceiptList)
}

// DigestProof is a document that can be checked against an original file.
type DigestProof interface {
	Proof
	// CoversDigest reports whether the document is about digest.
	CoversDigest(digest protocol.Hash) bool
}

// Receipt proves that a digest or nonce existed no later than Time plus the
// maximum time error. Whoever made the nonce also knows that it was made no
// later than that, and that Time minus the error has passed.
type Receipt struct {
	Type Type `json:"type"`
	// Exactly one of Digest and Nonce is set.
	Digest             *protocol.Hash `json:"digest,omitempty"`
	Nonce              HexBytes       `json:"nonce,omitempty"`
	Batch              uint64         `json:"batch"`
	Time               string         `json:"time"`
	TimeUnixMillis     int64          `json:"time_unix_ms"`
	MaxTimeErrorMillis uint32         `json:"max_time_error_ms"`
	HeaderHash         protocol.Hash  `json:"header_hash"`
	// Encoded is the canonical encoding of a protocol.Receipt.
	Encoded HexBytes `json:"encoded"`

	certificate *Certificate
}

// NewReceipt returns the document for leaf, which paths link to the header of certificate.
func NewReceipt(certificate *Certificate, leaf protocol.StampLeaf, paths protocol.PathChain) *Receipt {
	receipt := &Receipt{
		Type:               TypeReceipt,
		Batch:              certificate.Batch,
		Time:               certificate.Time,
		TimeUnixMillis:     certificate.TimeUnixMillis,
		MaxTimeErrorMillis: certificate.MaxTimeErrorMillis,
		HeaderHash:         certificate.HeaderHash,
		Encoded:            codec.Encode(&protocol.Receipt{Leaf: leaf, Paths: paths, Certificate: *certificate.decoded}),
		certificate:        certificate,
	}
	if leaf.Kind == protocol.LeafDigest {
		receipt.Digest = new(protocol.Hash([]byte(leaf.Value)))
	} else {
		receipt.Nonce = HexBytes(leaf.Value)
	}
	return receipt
}

// GetCertificate returns the certificate of the batch that covers the receipt.
func (receipt *Receipt) GetCertificate() *Certificate { return receipt.certificate }

// CoversDigest implements [DigestProof].
func (receipt *Receipt) CoversDigest(digest protocol.Hash) bool {
	return receipt.Digest != nil && *receipt.Digest == digest
}

// FormatSummary implements [Proof].
func (receipt *Receipt) FormatSummary() string {
	subject := fmt.Sprintf("nonce %x", receipt.Nonce)
	if receipt.Digest != nil {
		subject = fmt.Sprintf("digest %s", receipt.Digest)
	}
	return fmt.Sprintf("%s existed at %s (within %d ms), certified in batch %d", subject, receipt.Time, receipt.MaxTimeErrorMillis, receipt.Batch)
}

// ReceiptList is the answer to a [StampRequest], in the order of its digests.
type ReceiptList struct {
	Type     Type       `json:"type"`
	Receipts []*Receipt `json:"receipts"`
}

// CoversDigest implements [DigestProof].
func (list *ReceiptList) CoversDigest(digest protocol.Hash) bool {
	return slices.ContainsFunc(list.Receipts, func(receipt *Receipt) bool { return receipt.CoversDigest(digest) })
}

// FormatSummary implements [Proof].
func (list *ReceiptList) FormatSummary() string {
	if len(list.Receipts) == 1 {
		return list.Receipts[0].FormatSummary()
	}
	latest := slices.MaxFunc(list.Receipts, func(a, b *Receipt) int { return cmp.Compare(a.TimeUnixMillis, b.TimeUnixMillis) })
	return fmt.Sprintf("%d values existed at %s (within %d ms), certified in batch %d", len(list.Receipts), latest.Time, latest.MaxTimeErrorMillis, latest.Batch)
}

// VerifyReceipt decodes data and returns the receipt if its certificate is
// valid, its paths lead to that header, and every readable field agrees.
func VerifyReceipt(trust *protocol.TrustStore, data []byte) (*Receipt, error) {
	return NewReceiptVerifier(trust).VerifyReceipt(data)
}

// VerifyReceiptList is like [VerifyReceipt] for each receipt of a list.
func VerifyReceiptList(trust *protocol.TrustStore, data []byte) (*ReceiptList, error) {
	return NewReceiptVerifier(trust).VerifyReceiptList(data)
}

// ReceiptVerifier checks the signature of a certificate once for all the
// receipts that contain it. It is safe for concurrent use.
type ReceiptVerifier struct {
	trust *protocol.TrustStore

	// mutex is held during a signature check, so concurrent callers do not repeat it.
	mutex sync.Mutex
	// recent holds the newest first.
	recent []*cachedCertificate
}

type cachedCertificate struct {
	*Certificate
	// sharedFields is the result of encodeSharedFields.
	sharedFields []byte
}

// NewReceiptVerifier returns a verifier for the network of trust.
func NewReceiptVerifier(trust *protocol.TrustStore) *ReceiptVerifier {
	return &ReceiptVerifier{trust: trust}
}

// VerifyReceipt is like the function [VerifyReceipt].
func (v *ReceiptVerifier) VerifyReceipt(data []byte) (*Receipt, error) {
	if receipt, rest := v.verifyCompact(data); receipt != nil && isLineEnd(rest, "") {
		return receipt, nil
	}
	actual := new(Receipt)
	if err := decodeStrictly(data, TypeReceipt, actual); err != nil {
		return nil, err
	}
	return v.verifyDecoded(actual)
}

// VerifyReceiptList is like the function [VerifyReceiptList].
func (v *ReceiptVerifier) VerifyReceiptList(data []byte) (*ReceiptList, error) {
	if list := v.verifyCompactList(data); list != nil {
		return list, nil
	}
	list := new(ReceiptList)
	err := decodeStrictly(data, TypeReceiptList, list)
	if err != nil {
		return nil, err
	}
	if count := len(list.Receipts); count == 0 || count > MaxDigestCount || slices.Contains(list.Receipts, nil) {
		return nil, fmt.Errorf("%w: receiptCount=%d, expected 1 to %d objects", ErrInvalidDocument, count, MaxDigestCount)
	}
	for index, actual := range list.Receipts {
		if list.Receipts[index], err = v.verifyDecoded(actual); err != nil {
			return nil, fmt.Errorf("receipts[%d]: %w", index, err)
		}
	}
	return list, nil
}

func (v *ReceiptVerifier) verifyDecoded(actual *Receipt) (*Receipt, error) {
	expected, err := v.VerifyEncoded(actual.Encoded)
	if err == nil {
		err = compareFields(actual, expected)
	}
	if err != nil {
		return nil, fmt.Errorf("verify receipt: %w", err)
	}
	return expected, nil
}

// VerifyEncoded returns the document for encoded, the canonical bytes of a valid receipt.
func (v *ReceiptVerifier) VerifyEncoded(encoded []byte) (*Receipt, error) {
	decoded, certificate, err := v.decodeAndVerify(encoded)
	if err != nil {
		return nil, err
	}
	return NewReceipt(certificate.Certificate, decoded.Leaf, decoded.Paths), nil
}

func (v *ReceiptVerifier) decodeAndVerify(encoded []byte) (*protocol.Receipt, *cachedCertificate, error) {
	decoded := new(protocol.Receipt)
	if err := codec.Decode(encoded, decoded); err != nil {
		return nil, nil, fmt.Errorf("decode field \"encoded\": %w", err)
	}
	if err := decoded.VerifyInclusion(); err != nil {
		return nil, nil, err
	}
	certificate, err := v.verifyCertificate(&decoded.Certificate)
	return decoded, certificate, err
}

func (v *ReceiptVerifier) verifyCertificate(decoded *protocol.LeaderCertificate) (*cachedCertificate, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	index := -1
	codec.UseEncoding(func(encoded []byte) {
		index = slices.IndexFunc(v.recent, func(cached *cachedCertificate) bool { return bytes.Equal(cached.Encoded, encoded) })
	}, decoded)
	if index >= 0 {
		// A handover that was added since may have retired its keys.
		_, err := v.trust.CheckHeader(&decoded.Header)
		return v.recent[index], err
	}
	certificate, err := verifyLeaderCertificate(v.trust, decoded)
	if err != nil {
		return nil, err
	}
	v.recent = slices.Insert(v.recent[:min(len(v.recent), cachedCertificateCount-1)], 0, &cachedCertificate{certificate, encodeSharedFields(certificate)})
	return v.recent[0], nil
}
