package document_test

import (
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// A leading space sends a text to the strict parser. The verifier is shared, so a result that aliases a pooled buffer would corrupt its cache.
func FuzzCompactParsersAgreeWithStrictParser(f *testing.F) {
	digest, nonce := buildReceipt(f, protocol.NewDigestLeaf(sampleDigest)), buildReceipt(f, protocol.NewNonceLeaf([]byte{1, 2}))
	for _, seed := range []any{
		digest, nonce, &document.StampRequest{Digests: []protocol.Hash{sampleDigest, {1}}},
		&document.ReceiptList{Type: document.TypeReceiptList, Receipts: []*document.Receipt{digest, digest}},
		&document.ReceiptList{Type: document.TypeReceiptList, Receipts: []*document.Receipt{digest, nonce}},
		&document.ReceiptList{Type: document.TypeReceiptList, Receipts: []*document.Receipt{nonce}},
	} {
		f.Add(document.Encode(seed))
	}
	verifier := document.NewReceiptVerifier(network.Trust)
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) < 2 || data[0] >= utf8.RuneSelf || data[0] == 0 || data[1] == 0 {
			t.Skip("a leading space would change the detected text encoding")
		}
		for _, parse := range []func([]byte) (any, error){
			func(data []byte) (any, error) { return verifier.VerifyReceipt(data) },
			func(data []byte) (any, error) { return verifier.VerifyReceiptList(data) },
			func(data []byte) (any, error) { return document.ParseStampRequest(data) },
		} {
			actual, actualErr := parse(data)
			expected, expectedErr := parse(slices.Concat([]byte(" "), data))
			require.Equal(t, expectedErr == nil, actualErr == nil, "expectedErr=%v actualErr=%v", expectedErr, actualErr)
			require.Equal(t, document.Encode(expected), document.Encode(actual))
		}
	})
}
