package document_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func FuzzRootInclusionCoversOnlyItsRoot(f *testing.F) {
	root, otherRoot := protocol.Hash{1}, protocol.Hash{2}
	tree := protocol.NewStampsTree([]protocol.Hash{root, {3}})
	certificate := network.BuildChain(1, func(header *protocol.Header) { header.StampsRoot = tree.GetRoot() })[0]
	valid := document.Encode(document.NewRootInclusion(certificate, protocol.PathChain{tree.BuildPath(0)}))
	verifier := document.NewReceiptVerifier(network.Trust)
	_, err := verifier.VerifyRootInclusion(root, valid)
	require.NoError(f, err)
	f.Add(valid)
	f.Add(document.Encode(&document.RootRequest{Type: document.TypeRootRequest, Root: &root}))
	f.Add(document.Encode(&document.RootRequest{Type: document.TypeRootRequest}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := document.ParseRootRequest(data); err == nil {
			require.NotNil(t, request.Root)
		}
		if actual, err := verifier.VerifyRootInclusion(root, data); err == nil {
			require.Equal(t, certificate.Header.ComputeHash(), actual.Certificate.Header.ComputeHash())
		}
		_, err := verifier.VerifyRootInclusion(otherRoot, data)
		require.Error(t, err)
	})
}
