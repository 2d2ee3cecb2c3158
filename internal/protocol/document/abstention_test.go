package document_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestAbstentionEvidenceNeedsTwoWholeCertificates(t *testing.T) {
	network := testnet.New(7, 1, protocol.GetDefaultParameters())
	signVote := func(voteType protocol.StatementType, round uint64, signers ...int) *protocol.SignedStatement {
		return network.SignStatement(protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: round}, signers...)
	}
	verifyPair := func(first, second *protocol.SignedStatement) (*document.Evidence, error) {
		built, err := document.NewEvidence(network.Trust, protocol.NewEvidence(first, second))
		require.NoError(t, err)
		return document.VerifyEvidence(network.Trust, document.EncodeIndented(built))
	}
	commit, abstentions := signVote(protocol.TypeCommit, 3, 0, 1, 2, 3, 4), signVote(protocol.TypeAbstain, 3, 1, 2, 3, 4, 5, 6)
	verified, err := verifyPair(commit, abstentions)
	require.NoError(t, err)
	require.Equal(t, []protocol.MemberID{1, 2, 3, 4}, verified.Accused)
	require.Equal(t, document.Statement{Type: "abstain", Round: new(uint64(3)), SignerCount: 6}, verified.Second)

	bareQuorum := signVote(protocol.TypeAbstain, 3, 1, 2, 3, 4, 5)
	require.NoError(t, network.Verifier.VerifyQuorum(abstentions))
	require.ErrorIs(t, network.Verifier.VerifyQuorum(bareQuorum), protocol.ErrNoQuorum)
	for name, pair := range map[string][2]*protocol.SignedStatement{
		"one abstention fewer":  {commit, bareQuorum},
		"one commit vote fewer": {signVote(protocol.TypeCommit, 3, 1, 2, 3, 4), abstentions},
		"another round":         {signVote(protocol.TypeCommit, 4, 0, 1, 2, 3, 4), abstentions},
		"prepare certificate":   {signVote(protocol.TypePrepare, 3, 0, 1, 2, 3, 4), abstentions},
		"skip certificate":      {signVote(protocol.TypeSkip, 3, 0, 1, 2, 3, 4), abstentions},
	} {
		_, err := verifyPair(pair[0], pair[1])
		require.ErrorIs(t, err, protocol.ErrNoConflict, name)
	}
}
