package document_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestCachedReceiptIsRefusedOnceItsKeysAreKnownAsRetired(t *testing.T) {
	retired := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 2})
	leaf := protocol.NewDigestLeaf(sampleDigest)
	tree := protocol.NewTree([]protocol.Hash{leaf.ComputeHash()})
	forged, err := document.NewCertificate(retired.Trust, retired.BuildChain(9, func(header *protocol.Header) { header.StampsRoot = tree.GetRoot() })[8])
	require.NoError(t, err)
	data := document.Encode(document.NewReceipt(forged, leaf, protocol.PathChain{tree.BuildPath(0)}))

	verifier := document.NewReceiptVerifier(retired.Trust)
	_, err = verifier.VerifyReceipt(data)
	require.NoError(t, err)
	retired.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0, 1, 2, 3}}, nil)
	_, err = verifier.VerifyReceipt(data)
	require.ErrorIs(t, err, protocol.ErrOutsideTerm)
}
