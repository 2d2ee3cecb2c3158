package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func BenchmarkVerifyEvidence(b *testing.B) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	signVote := func(variant byte, index int) *protocol.SignedStatement {
		return network.SignStatement(protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: network.Verifier.MemberSetHash, HeaderHash: protocol.Hash{variant}}, index)
	}
	// The signers alternate, as in a storm, so that no precomputed key applies.
	proofs := []*protocol.Evidence{protocol.NewEvidence(signVote(1, 0), signVote(2, 0)), protocol.NewEvidence(signVote(3, 1), signVote(4, 1))}
	for index := 0; b.Loop(); index++ {
		_, err := network.Verifier.VerifyEvidence(proofs[index%2])
		require.NoError(b, err)
	}
}
