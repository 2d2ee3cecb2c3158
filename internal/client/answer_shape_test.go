package client_test

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestStampAnswerNeedsTheRequestedCountAndOneCertificate(t *testing.T) {
	digest := protocol.Hash{1}
	leaf := protocol.NewDigestLeaf(digest)
	tree := protocol.NewTree([]protocol.Hash{leaf.ComputeHash()})
	header := network.BuildChain(1, func(header *protocol.Header) { header.StampsRoot = tree.GetRoot() })[0].Header
	buildReceipt := func(signerIndexes ...int) *document.Receipt {
		certificate, err := document.NewCertificate(network.Trust, network.CertifyHeader(&header, signerIndexes...))
		require.NoError(t, err)
		return document.NewReceipt(certificate, leaf, protocol.PathChain{tree.BuildPath(0)})
	}
	stampDigests := func(receipts ...*document.Receipt) error {
		body := document.Encode(&document.ReceiptList{Type: document.TypeReceiptList, Receipts: receipts})
		_, err := newClient(t, startConstantNode(t, string(body), false)).StampDigests(t.Context(), digest, digest)
		return err
	}
	receipt := buildReceipt(0, 1, 2)
	require.NoError(t, stampDigests(receipt, receipt))
	err := stampDigests(receipt, buildReceipt(1, 2, 3))
	require.ErrorIs(t, err, client.ErrInvalidAnswer)
	require.ErrorContains(t, err, "receipts[1]: the certificate differs")
	encodedReceipt, encodedVariant := document.Encode(receipt), document.Encode(buildReceipt(1, 2, 3))
	duplicateKeyBody := fmt.Sprintf(`{"type":"receipts","receipts":[%[1]s,%[2]s],"receipts":[%[1]s,%[1]s]}`, encodedReceipt, encodedVariant)
	_, err = newClient(t, startConstantNode(t, duplicateKeyBody, false)).StampDigests(t.Context(), digest, digest)
	require.ErrorContains(t, err, "receipts[1]: the certificate differs")
	require.ErrorContains(t, stampDigests(), "receiptCount=0, expected 2")
	// Verification would report the missing quorum instead.
	require.ErrorContains(t, stampDigests(slices.Repeat([]*document.Receipt{buildReceipt(0)}, 3)...), "receiptCount=3, expected 2")
}

func TestEvidenceListHasAtMostOneProofForEachMember(t *testing.T) {
	proof := renderEquivocation(t, network)
	honestURL, err := url.Parse(startHonestNode(t, chain...).URL)
	require.NoError(t, err)
	listEvidence := func(proofCount int) error {
		_, err := newClient(t, startFaultyNode(t, func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/evidence" {
				httputil.NewSingleHostReverseProxy(honestURL).ServeHTTP(response, request)
				return
			}
			_, _ = response.Write(document.Encode(&document.EvidenceList{Type: document.TypeEvidenceList, Accused: proof.Accused, Proofs: slices.Repeat([]*document.Evidence{proof}, proofCount)}))
		})).ListEvidence(t.Context())
		return err
	}
	require.NoError(t, listEvidence(4))
	err = listEvidence(5)
	require.ErrorIs(t, err, client.ErrInvalidAnswer)
	require.ErrorContains(t, err, "proofCount=5, expected at most 4")
}
