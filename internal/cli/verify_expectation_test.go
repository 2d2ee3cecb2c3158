package cli

import (
	"crypto"
	"crypto/sha256"
	"hash"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// digestProof is a verified document about one digest.
type digestProof struct {
	document.DigestProof
	digest protocol.Hash
}

func (proof digestProof) CoversDigest(digest protocol.Hash) bool { return proof.digest == digest }

func TestOriginalMatchesSealOrEntryProofInEitherOrder(t *testing.T) {
	original := &originalFile{path: "empty", hashers: map[crypto.Hash]hash.Hash{crypto.SHA256: sha256.New()}}
	for _, types := range [][2]document.Type{{document.TypeSeal, document.TypeEntryProof}, {document.TypeEntryProof, document.TypeSeal}, {document.TypeSeal, document.TypeReceipt}} {
		results := []*verifyResult{{IsValid: true, Type: types[0], Document: digestProof{}}, {IsValid: true, Type: types[1], Document: digestProof{digest: original.getDigest()}}}
		expectation{original: original}.checkResults(results)
		require.Equal(t, types[1] != document.TypeReceipt, results[1].IsValid, "%s: %s", types, results[1].Error)
	}
}
