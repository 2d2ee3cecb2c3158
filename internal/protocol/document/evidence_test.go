package document_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func buildEvidence(t *testing.T, network *testnet.Network, signers ...int) *document.Evidence {
	skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: network.Verifier.MemberSetHash, Round: 7}
	commit := protocol.Statement{Type: protocol.TypeCommit, MemberSetHash: skip.MemberSetHash, Round: 7, HeaderHash: protocol.Hash{1}}
	built, err := document.NewEvidence(network.Trust, protocol.NewEvidence(network.SignStatement(skip, signers...), network.SignStatement(commit, 0, 1, 2)))
	require.NoError(t, err)
	return built
}

func TestEvidenceSaysWhoSignedWhichStatements(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	result, err := document.Verify(network.Trust, document.Encode(buildEvidence(t, network, 2, 3)))
	require.NoError(t, err)
	expected := `member 2 ("member-0002") signed both a commit vote for header %s in round 7 and a skip vote in round 7, which no honest member does`
	require.Equal(t, fmt.Sprintf(expected, protocol.Hash{1}), result.Summary)
}

func TestAlteredEvidenceIsRefused(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	proof := buildEvidence(t, network, 1, 2)
	list := string(document.Encode(document.EvidenceList{Type: document.TypeEvidenceList, Accused: []protocol.MemberID{1}, Proofs: []*document.Evidence{proof}}))
	_, err := document.Verify(network.Trust, []byte(list))
	require.NoError(t, err)
	for _, edit := range [][2]string{
		{`"accused":[1]`, `"accused":[1,3]`},
		{`"accused":[1]`, `"accused":[1,1]`},
		{`"accused":[1,2]`, `"accused":[1,3]`},
		{`"member-0002"`, `"member-0003"`},
		{`"round":7`, `"round":8`},
		{`"type":"skip"`, `"type":"prepare"`},
		{`"proofs":[`, `"proofs":[null,`},
		{string(document.Encode([]any{proof})), `null`},
	} {
		require.Contains(t, list, edit[0])
		_, err := document.Verify(network.Trust, []byte(strings.Replace(list, edit[0], edit[1], 1)))
		require.Error(t, err, edit[1])
	}
	for index := range proof.Encoded {
		proof.Encoded[index] ^= 1
		_, err := document.Verify(network.Trust, document.Encode(proof))
		require.Error(t, err, "index=%d", index)
		proof.Encoded[index] ^= 1
	}
	_, err = document.Verify(testnet.New(4, 2, protocol.GetDefaultParameters()).Trust, document.Encode(proof))
	require.ErrorIs(t, err, protocol.ErrUnknownMemberSet)
}
