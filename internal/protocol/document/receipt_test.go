package document_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

var sampleDigest = protocol.Hash(sha256.Sum256([]byte("contract")))

// buildReceiptParts returns a certificate that covers leaf, with the paths to it.
func buildReceiptParts(t testing.TB, leaf protocol.StampLeaf) (*document.Certificate, protocol.PathChain) {
	inner := protocol.NewTree([]protocol.Hash{{1}, leaf.ComputeHash(), {2}})
	outer := protocol.NewStampsTree([]protocol.Hash{inner.GetRoot(), {3}})
	chain := network.BuildChain(1, func(header *protocol.Header) { header.StampsRoot = outer.GetRoot() })
	certificate, err := document.NewCertificate(network.Trust, chain[0])
	require.NoError(t, err)
	return certificate, protocol.PathChain{inner.BuildPath(1), outer.BuildPath(0)}
}

func buildReceipt(t testing.TB, leaf protocol.StampLeaf) *document.Receipt {
	certificate, paths := buildReceiptParts(t, leaf)
	return document.NewReceipt(certificate, leaf, paths)
}

// buildSeals returns an open seal without and with a signature, a sealed one and a void one.
func buildSeals(t testing.TB) (unsigned, signed, sealed, void *document.Seal) {
	var certificates []*document.Certificate
	for _, decoded := range network.BuildChain(4, func(header *protocol.Header) {
		if header.Batch == 3 {
			header.SealDigest = &sampleDigest
		}
	}) {
		certificate, err := document.NewCertificate(network.Trust, decoded)
		require.NoError(t, err)
		certificates = append(certificates, certificate)
	}
	require.Nil(t, document.NewFinalSeal(certificates[1]))
	statement := network.SignStatement(certificates[0].GetDecoded().Header.BuildSealStatement(sampleDigest), 0)
	return document.NewOpenSeal(certificates[0], nil), document.NewOpenSeal(certificates[0], &protocol.SealClaim{Digest: sampleDigest, Signature: statement.Signature}),
		document.NewFinalSeal(certificates[2]), document.NewFinalSeal(certificates[3])
}

func TestReceiptEncoderMatchesEncode(t *testing.T) {
	for _, leaf := range []protocol.StampLeaf{protocol.NewDigestLeaf(sampleDigest), protocol.NewNonceLeaf([]byte{0}), protocol.NewNonceLeaf(make([]byte, protocol.MaxNonceSize))} {
		certificate, paths := buildReceiptParts(t, leaf)
		expected := document.NewReceipt(certificate, leaf, paths)
		actual := document.NewReceiptEncoder(certificate, paths[1:]).AppendReceipt(nil, leaf, paths[0])
		require.Equal(t, string(document.Encode(expected)), string(actual))
		for _, data := range [][]byte{actual, document.EncodeIndented(expected)} {
			verified, err := document.VerifyReceipt(network.Trust, data)
			require.NoError(t, err)
			require.Equal(t, leaf.Kind == protocol.LeafDigest, verified.CoversDigest(sampleDigest))
		}
	}
}

func TestRefuseEveryCorruptedByteOfReceiptAndSeal(t *testing.T) {
	receipt := buildReceipt(t, protocol.NewDigestLeaf(sampleDigest))
	_, signed, sealed, _ := buildSeals(t)
	verifier := document.NewReceiptVerifier(network.Trust)
	_, err := verifier.VerifyEncoded(receipt.Encoded)
	require.NoError(t, err)
	for index := range receipt.Encoded {
		corrupted := slices.Clone(receipt.Encoded)
		corrupted[index] ^= 0x80
		_, err := verifier.VerifyEncoded(corrupted)
		require.Error(t, err, "index=%d", index)
	}
	for _, seal := range []*document.Seal{signed, sealed} {
		for index := range seal.Encoded {
			corrupted := *seal
			corrupted.Encoded = slices.Clone(seal.Encoded)
			corrupted.Encoded[index] ^= 1
			_, err := document.ParseSeal(network.Trust, document.Encode(&corrupted))
			require.Error(t, err, "status=%s index=%d", seal.Status, index)
		}
	}
}

func TestNonceCannotPoseAsDigest(t *testing.T) {
	certificate, paths := buildReceiptParts(t, protocol.NewNonceLeaf(sampleDigest[:]))
	_, err := document.VerifyReceipt(network.Trust, document.Encode(document.NewReceipt(certificate, protocol.NewDigestLeaf(sampleDigest), paths)))
	require.ErrorIs(t, err, protocol.ErrInvalidPath)
	_, err = document.VerifyReceipt(network.Trust, document.Encode(document.NewReceipt(certificate, protocol.NewDigestLeaf(sampleDigest), nil)))
	require.ErrorIs(t, err, protocol.ErrInvalidPath)
}

func TestRefuseAlteredReceiptAndSealFields(t *testing.T) {
	receipt := document.Encode(buildReceipt(t, protocol.NewDigestLeaf(sampleDigest)))
	list := fmt.Appendf(nil, `{"type":"receipts","receipts":[%s]}`, receipt)
	unsigned, signed, sealed, void := buildSeals(t)
	for _, data := range [][]byte{receipt, list, document.Encode(sealed), document.Encode(void)} {
		_, err := document.Verify(network.Trust, data)
		require.NoError(t, err)
		_, err = document.Verify(network.Trust, replaceOnce(t, data, `"batch":`, `"batch":1`))
		require.ErrorIs(t, err, document.ErrFieldMismatch)
	}
	for expected, documents := range map[error][][]byte{
		document.ErrFieldMismatch: {
			replaceOnce(t, receipt, sampleDigest.String(), protocol.Hash{}.String()), replaceOnce(t, receipt, `"digest"`, `"nonce"`),
			replaceOnce(t, document.Encode(signed), `"batch":`, `"batch":1`),
			replaceOnce(t, document.Encode(signed), `"open"`, `"sealed"`), replaceOnce(t, document.Encode(sealed), `"sealed"`, `"void"`),
		},
		document.ErrInvalidDocument: {[]byte(`{"type":"receipts","receipts":[]}`), []byte(`{"type":"receipts","receipts":[null]}`)},
		document.ErrNoProof:         {document.Encode(unsigned), document.Encode(signed)},
	} {
		for _, data := range documents {
			_, err := document.Verify(network.Trust, data)
			require.ErrorIs(t, err, expected, "%.200s", data)
		}
	}
}

func TestParseStampRequest(t *testing.T) {
	request, err := document.ParseStampRequest([]byte("\uFEFF{ \"digests\": [\r\n\"" + strings.ToUpper(sampleDigest.String()) + "\"] }\r\n"))
	require.NoError(t, err)
	require.Equal(t, []protocol.Hash{sampleDigest}, request.Digests)
	_, err = document.ParseStampRequest(document.Encode(&document.StampRequest{Digests: make([]protocol.Hash, document.MaxDigestCount)}))
	require.NoError(t, err)
	for _, text := range []string{
		``, `{}`, `{"digests":null}`, `{"digests":[]}`, `{"digests":[null]}`, `{"digests":["00"]}`, `{"Digests":["` + sampleDigest.String() + `"]}`,
		string(document.Encode(&document.StampRequest{Digests: make([]protocol.Hash, document.MaxDigestCount+1)})),
	} {
		_, err := document.ParseStampRequest([]byte(text))
		require.ErrorIs(t, err, document.ErrInvalidDocument, "%.100s", text)
	}
}

// A leading space sends a text to the strict parser.
func TestCompactParsersAgreeWithStrictParser(t *testing.T) {
	receipt, verifier := buildReceipt(t, protocol.NewDigestLeaf(sampleDigest)), document.NewReceiptVerifier(network.Trust)
	for _, test := range []struct {
		document any
		parse    func([]byte) (any, error)
	}{
		{receipt, func(data []byte) (any, error) { return verifier.VerifyReceipt(data) }},
		{
			&document.ReceiptList{Type: document.TypeReceiptList, Receipts: []*document.Receipt{receipt, receipt}},
			func(data []byte) (any, error) { return verifier.VerifyReceiptList(data) },
		},
		{&document.StampRequest{Digests: []protocol.Hash{sampleDigest, {1}}}, func(data []byte) (any, error) { return document.ParseStampRequest(data) }},
	} {
		valid := document.Encode(test.document)
		inputs := [][]byte{valid, slices.Concat(valid, []byte("\n")), slices.Concat(valid, []byte("\n}"))}
		for index := range valid {
			// The middle of a receipt's hex is left to TestRefuseEveryCorruptedByteOfReceiptAndSeal.
			if index < 400 || bytes.ContainsAny(valid[index:min(index+4, len(valid))], `"]}`) {
				inputs = append(inputs, valid[:index], slices.Concat(valid[:index], valid[index+1:]), slices.Concat(valid[:index], []byte{valid[index] ^ 1}, valid[index+1:]))
			}
		}
		for _, input := range inputs {
			expected, expectedErr := test.parse(slices.Concat([]byte(" "), input))
			actual, actualErr := test.parse(input)
			require.Equal(t, expectedErr == nil, actualErr == nil, "%s", input)
			require.Equal(t, document.Encode(expected), document.Encode(actual))
		}
	}
}

func FuzzVerifyReceiptAndSeal(f *testing.F) {
	receipt := buildReceipt(f, protocol.NewDigestLeaf(sampleDigest))
	_, signed, sealed, _ := buildSeals(f)
	for _, seed := range []any{receipt, &document.ReceiptList{Type: document.TypeReceiptList, Receipts: []*document.Receipt{receipt}}, signed, sealed} {
		f.Add(document.Encode(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if result, err := document.Verify(network.Trust, data); err == nil {
			require.True(t, bytes.Contains(document.Encode(result.Proof), []byte(sampleDigest.String())))
		}
	})
}

// BenchmarkEncodeReceipt compares the shared encoder with the general one.
func BenchmarkEncodeReceipt(b *testing.B) {
	leaf := protocol.NewDigestLeaf(sampleDigest)
	certificate, paths := buildReceiptParts(b, leaf)
	b.Run("general", func(b *testing.B) {
		for b.Loop() {
			document.Encode(document.NewReceipt(certificate, leaf, paths))
		}
	})
	b.Run("shared", func(b *testing.B) {
		encoder := document.NewReceiptEncoder(certificate, paths[1:])
		for buffer := []byte(nil); b.Loop(); {
			buffer = encoder.AppendReceipt(buffer[:0], leaf, paths[0])
		}
	})
}

func BenchmarkVerifyReceipt(b *testing.B) {
	leaf := protocol.NewDigestLeaf(sampleDigest)
	// The trees are those of a busy member among 300.
	group := protocol.NewTree(append(make([]protocol.Hash, 127), leaf.ComputeHash()))
	cut := protocol.NewStampsTree(slices.Repeat([]protocol.Hash{group.GetRoot()}, 16))
	stamps := protocol.NewStampsTree(slices.Repeat([]protocol.Hash{cut.GetRoot()}, 300))
	certificate, err := document.NewCertificate(network.Trust, network.BuildChain(1, func(header *protocol.Header) { header.StampsRoot = stamps.GetRoot() })[0])
	require.NoError(b, err)
	data := document.Encode(document.NewReceipt(certificate, leaf, protocol.PathChain{group.BuildPath(127), cut.BuildPath(0), stamps.BuildPath(0)}))
	b.ReportAllocs()
	for verifier := document.NewReceiptVerifier(network.Trust); b.Loop(); {
		_, err = verifier.VerifyReceipt(data)
	}
	require.NoError(b, err)
}
