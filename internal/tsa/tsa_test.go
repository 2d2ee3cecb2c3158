package tsa

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"log/slog"
	"math/big"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/digitorus/timestamp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

var certifiedTime = time.Date(2027, 1, 2, 3, 4, 5, 970e6, time.UTC)

func createKeyPair(t testing.TB, editTemplate func(*x509.Certificate)) tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	usage, err := asn1.Marshal([]asn1.ObjectIdentifier{{1, 3, 6, 1, 5, 5, 7, 3, 8}})
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: certifiedTime.AddDate(100, 0, 0), ExtraExtensions: []pkix.Extension{{Id: extendedKeyUsageOID, Critical: true, Value: usage}}}
	editTemplate(template)
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
}

func buildReceipts(_ context.Context, digests ...protocol.Hash) (receipts []*document.Receipt, _ error) {
	for _, digest := range digests {
		receipts = append(receipts, &document.Receipt{Digest: &digest, TimeUnixMillis: certifiedTime.UnixMilli(), MaxTimeErrorMillis: 1250})
	}
	return receipts, nil
}

func newTestAuthority(t testing.TB, stampDigests StampFunction, editTemplate func(*x509.Certificate)) *authority {
	signer, err := NewSigner(createKeyPair(t, editTemplate), certifiedTime.Add(-time.Hour))
	require.NoError(t, err)
	return &authority{signer: signer, batcher: newBatcher(context.Background(), stampDigests), logger: slog.New(slog.DiscardHandler)}
}

func (server *authority) exchangeRequest(t testing.TB, request timestamp.Request) []byte {
	body, err := request.Marshal()
	require.NoError(t, err)
	encoded, err := asn1.Marshal(server.buildResponse(t.Context(), body))
	require.NoError(t, err)
	return encoded
}

func buildRequest(algorithm crypto.Hash) timestamp.Request {
	return timestamp.Request{HashAlgorithm: algorithm, HashedMessage: bytes.Repeat([]byte{7}, algorithm.Size()), Certificates: true, Nonce: big.NewInt(0)}
}

func keepTemplate(*x509.Certificate) {}

func TestTokenHasCertifiedMillisecondsAndBindsEachField(t *testing.T) {
	server := newTestAuthority(t, buildReceipts, keepTemplate)
	for algorithm := range algorithmOIDs {
		encoded := server.exchangeRequest(t, buildRequest(algorithm))
		parsed, err := timestamp.ParseResponse(encoded)
		require.NoError(t, err)
		assert.Equal(t, certifiedTime, parsed.Time)
		assert.Equal(t, 1250*time.Millisecond, parsed.Accuracy)
		assert.Equal(t, "0", parsed.Nonce.String())

		token, err := ParseToken(encoded, SignatureCheck{})
		require.NoError(t, err)
		bare, err := ParseToken(parsed.RawToken, SignatureCheck{})
		require.NoError(t, err)
		assert.Equal(t, token, bare)
		receipts, _ := buildReceipts(t.Context(), token.computeDigest())
		assert.Equal(t, document.Encode(receipts[0]), token.Receipt)
		require.NoError(t, token.CheckReceipt(receipts[0]))

		repeated, err := ParseToken(server.exchangeRequest(t, buildRequest(algorithm)), SignatureCheck{})
		require.NoError(t, err)
		require.ErrorContains(t, repeated.CheckReceipt(receipts[0]), "not for", "a replayed receipt of the same imprint")
		for expected, editToken := range map[string]func(*Token){
			"not for":   func(token *Token) { token.Imprint = make([]byte, algorithm.Size()) },
			"time=":     func(token *Token) { token.Time = token.Time.Add(-time.Millisecond) },
			"accuracy=": func(token *Token) { token.Accuracy -= time.Millisecond },
		} {
			forged := *token
			editToken(&forged)
			assert.ErrorContains(t, forged.CheckReceipt(receipts[0]), expected)
		}
	}
}

func TestRefusalsNameTheirFailure(t *testing.T) {
	requireRefusal := func(server *authority, request timestamp.Request, expected timestamp.FailureInfo) {
		_, err := timestamp.ParseResponse(server.exchangeRequest(t, request))
		require.ErrorContains(t, err, expected.String())
		assert.NotContains(t, err.Error(), "internal-host")
	}
	server, valid := newTestAuthority(t, buildReceipts, keepTemplate), buildRequest(crypto.SHA256)
	truncated, otherPolicy, extended := valid, valid, valid
	truncated.HashedMessage, otherPolicy.TSAPolicyOID, extended.ExtraExtensions = []byte{1}, receiptOID, []pkix.Extension{{Id: receiptOID}}
	requireRefusal(server, buildRequest(crypto.SHA1), timestamp.BadAlgorithm)
	requireRefusal(server, truncated, timestamp.BadAlgorithm)
	requireRefusal(server, timestamp.Request{HashAlgorithm: crypto.SHA256}, timestamp.BadDataFormat)
	requireRefusal(server, otherPolicy, timestamp.UnacceptedPolicy)
	requireRefusal(server, extended, timestamp.UnacceptedExtension)
	requireRefusal(newTestAuthority(t, func(context.Context, ...protocol.Hash) ([]*document.Receipt, error) {
		return nil, errors.New("internal-host has no quorum")
	}, keepTemplate), valid, timestamp.TimeNotAvailable)
	requireRefusal(newTestAuthority(t, buildReceipts, func(c *x509.Certificate) { c.NotAfter = certifiedTime.Add(-time.Second) }), valid, timestamp.SystemFailure)
}

func TestUnusableCertificateIsRefusedAtStart(t *testing.T) {
	for expected, editTemplate := range map[string]func(*x509.Certificate){
		"extendedKeyUsage": func(c *x509.Certificate) { c.ExtraExtensions[0].Critical = false },
		"no keyUsage":      func(c *x509.Certificate) { c.KeyUsage = x509.KeyUsageKeyEncipherment },
		"valid only from":  func(c *x509.Certificate) { c.NotBefore = certifiedTime.Add(time.Hour) },
	} {
		_, err := NewSigner(createKeyPair(t, editTemplate), certifiedTime)
		assert.ErrorContains(t, err, expected)
	}
}

func TestBatcherCombinesDigestsAndRefusesPastItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		b := newBatcher(t.Context(), func(ctx context.Context, digests ...protocol.Hash) ([]*document.Receipt, error) {
			callCount.Add(1)
			return buildReceipts(ctx, digests...)
		})
		var group sync.WaitGroup
		canSign, ignoreReceipt := make(chan struct{}), func(*document.Receipt) {}
		for index := range maxWaitingCount {
			group.Go(func() {
				digest := protocol.Hash{byte(index), byte(index >> 8)}
				assert.NoError(t, b.stampDigest(t.Context(), digest, func(receipt *document.Receipt) {
					<-canSign
					assert.True(t, receipt.CoversDigest(digest))
				}))
			})
		}
		synctest.Wait()
		require.ErrorIs(t, b.stampDigest(t.Context(), protocol.Hash{}, ignoreReceipt), errOverloaded)
		time.Sleep(time.Second)
		require.ErrorIs(t, b.stampDigest(t.Context(), protocol.Hash{}, ignoreReceipt), errOverloaded, "the requests wait for their signatures")
		close(canSign)
		group.Wait()
		assert.EqualValues(t, maxWaitingCount/document.MaxDigestCount, callCount.Load())
		require.NoError(t, b.stampDigest(t.Context(), protocol.Hash{}, ignoreReceipt))
	})
}

func FuzzParseToken(f *testing.F) {
	server, request := newTestAuthority(f, buildReceipts, keepTemplate), buildRequest(crypto.SHA384)
	f.Add(server.exchangeRequest(f, request))
	request.Certificates = false
	f.Add(server.exchangeRequest(f, request))
	f.Fuzz(func(t *testing.T, data []byte) {
		if token, err := ParseToken(data, SignatureCheck{}); err == nil {
			require.Len(t, token.Imprint, token.Algorithm.New().Size())
		}
	})
}

func TestResponsesFollowRFC3161(t *testing.T) {
	server := newTestAuthority(t, buildReceipts, keepTemplate)
	exchange := func(version int, algorithm asn1.ObjectIdentifier) (imprint []byte, answer response) {
		sent := request{Version: version, Imprint: messageImprint{pkix.AlgorithmIdentifier{Algorithm: algorithm}, make([]byte, 32)}}
		body, err := asn1.Marshal(sent)
		require.NoError(t, err)
		imprint, err = asn1.Marshal(sent.Imprint)
		require.NoError(t, err)
		return imprint, server.buildResponse(t.Context(), body)
	}
	imprint, granted := exchange(1, algorithmOIDs[crypto.SHA256])
	require.True(t, bytes.Contains(granted.Token.FullBytes, imprint), "the imprint must keep its encoding")
	var token struct {
		Type   asn1.ObjectIdentifier
		Fields []asn1.RawValue `asn1:"explicit,tag:0"`
	}
	require.NoError(t, unmarshalExactly(granted.Token.FullBytes, &token))
	require.Len(t, token.Fields, 4, "the certificates must be absent")
	_, err := ParseToken(granted.Token.FullBytes, SignatureCheck{})
	require.NoError(t, err)

	_, refused := exchange(1, asn1.ObjectIdentifier{2, 16, 840, 1, 101, 3, 4, 2, 8})
	require.Equal(t, 1, refused.Status.Failure.At(int(timestamp.BadAlgorithm)))
	_, refused = exchange(2, algorithmOIDs[crypto.SHA256])
	require.Equal(t, 1, refused.Status.Failure.At(int(timestamp.BadDataFormat)))
}

func TestTokenIsValidWhateverTheClockOfItsHost(t *testing.T) {
	server := newTestAuthority(t, buildReceipts, func(c *x509.Certificate) {
		c.NotBefore, c.NotAfter = certifiedTime.Add(-2*time.Hour), certifiedTime.Add(time.Second)
	})
	_, err := ParseToken(server.exchangeRequest(t, buildRequest(crypto.SHA256)), SignatureCheck{})
	require.NoError(t, err)
}

func fetchResponseWithoutCertificate(t *testing.T) []byte {
	request := buildRequest(crypto.SHA256)
	request.Certificates = false
	return newTestAuthority(t, buildReceipts, keepTemplate).exchangeRequest(t, request)
}

func TestAlteredTokenIsRefusedWithoutCertificate(t *testing.T) {
	encoded := fetchResponseWithoutCertificate(t)
	content, err := readSignedContent(encoded, false, SignatureCheck{})
	require.NoError(t, err)
	statusOffset, contentOffset := bytes.Index(encoded, []byte{0x30, 3, 2, 1, 0})+4, bytes.Index(encoded, content)
	for offset := range encoded {
		if offset == statusOffset || offset >= contentOffset && offset < contentOffset+len(content) {
			altered := bytes.Clone(encoded)
			altered[offset] ^= 0xff
			_, err := ParseToken(altered, SignatureCheck{IsOptional: true})
			require.Error(t, err, "offset=%d", offset)
		}
	}
	// A forger can also recompute the signed digest.
	for name, alterInfo := range map[string]func(*tokenInfo){
		"version":  func(info *tokenInfo) { info.Version = 2 },
		"policy":   func(info *tokenInfo) { info.Policy = receiptOID },
		"accuracy": func(info *tokenInfo) { info.Accuracy.Seconds += 1 << 55 },
	} {
		var info tokenInfo
		require.NoError(t, unmarshalExactly(content, &info))
		alterInfo(&info)
		altered, err := asn1.Marshal(info)
		require.NoError(t, err)
		_, err = decodeTokenInfo(altered)
		require.ErrorContains(t, err, "altered", name)
	}
}

func TestSignatureIsCheckedWithoutFieldOfCertificates(t *testing.T) {
	encoded := fetchResponseWithoutCertificate(t)
	encoded[len(encoded)-1] ^= 1
	_, err := ParseToken(encoded, SignatureCheck{IsOptional: true})
	require.Error(t, err)
}

// Commit a5c6ce3f has issued the token.
func TestTokenOfEarlierReleaseNeedsCertificateOrConsent(t *testing.T) {
	encoded, err := os.ReadFile("testdata/without-certificate.tsr")
	require.NoError(t, err)
	certificates, err := config.LoadCertificates("testdata/authority.pem")
	require.NoError(t, err)
	_, err = ParseToken(encoded, SignatureCheck{})
	require.ErrorIs(t, err, ErrNoCertificate)
	for _, check := range []SignatureCheck{{Certificates: certificates}, {IsOptional: true}} {
		_, err = ParseToken(encoded, check)
		require.NoError(t, err)
	}
	_, err = ParseToken(newTestAuthority(t, buildReceipts, keepTemplate).exchangeRequest(t, buildRequest(crypto.SHA256)), SignatureCheck{Certificates: certificates})
	require.Error(t, err, "another authority has signed the token")
	altered := bytes.Clone(encoded)
	altered[len(altered)-1] ^= 1
	_, err = ParseToken(altered, SignatureCheck{Certificates: certificates})
	require.Error(t, err)

	content, err := readSignedContent(encoded, false, SignatureCheck{IsOptional: true})
	require.NoError(t, err)
	altered[bytes.Index(encoded, content)+len(content)-2] ^= 1
	_, err = ParseToken(altered, SignatureCheck{IsOptional: true})
	require.ErrorContains(t, err, "signed digest")
}

func TestPolicyUnderUUIDArcIsUnaccepted(t *testing.T) {
	policy, err := x509.ParseOID("2.25.329800735698586629295641978511506172918")
	require.NoError(t, err)
	encodedPolicy, err := policy.MarshalBinary()
	require.NoError(t, err)
	imprint := messageImprint{pkix.AlgorithmIdentifier{Algorithm: algorithmOIDs[crypto.SHA256]}, make([]byte, crypto.SHA256.Size())}
	body, err := asn1.Marshal([]any{1, imprint, asn1.RawValue{Tag: asn1.TagOID, Bytes: encodedPolicy}, 7})
	require.NoError(t, err)
	refused := newTestAuthority(t, buildReceipts, keepTemplate).buildResponse(t.Context(), body)
	require.Equal(t, 1, refused.Status.Failure.At(int(timestamp.UnacceptedPolicy)))
}
