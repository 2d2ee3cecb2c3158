package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// FuzzReceiptListShape covers the receipt count, on which StampDigests relies for its indexes.
func FuzzReceiptListShape(f *testing.F) {
	network, leaf := testnet.New(4, 1, protocol.GetDefaultParameters()), protocol.NewDigestLeaf(protocol.Hash{1})
	tree := protocol.NewTree([]protocol.Hash{leaf.ComputeHash()})
	certificate, err := document.NewCertificate(network.Trust, network.BuildChain(1, func(header *protocol.Header) { header.StampsRoot = tree.GetRoot() })[0])
	require.NoError(f, err)
	receipt := document.NewReceipt(certificate, leaf, protocol.PathChain{tree.BuildPath(0)})
	for _, receipts := range [][]*document.Receipt{{receipt}, {receipt, receipt}, {receipt, receipt, nil, receipt}} {
		f.Add(document.Encode(&document.ReceiptList{Type: document.TypeReceiptList, Receipts: receipts}))
	}
	verifier := document.NewReceiptVerifier(network.Trust)
	f.Fuzz(func(t *testing.T, data []byte) {
		if list, err := verifier.VerifyReceiptList(data); err == nil {
			require.NoError(t, checkReceiptListShape(data, len(list.Receipts)))
			require.Error(t, checkReceiptListShape(data, len(list.Receipts)+1))
		} else {
			_ = checkReceiptListShape(data, 2) // It must not panic.
		}
	})
}
