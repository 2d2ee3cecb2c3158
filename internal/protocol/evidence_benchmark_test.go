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

func buildProofBatch() (*protocol.Verifier, []*protocol.Evidence) {
	network := testnet.New(16, 1, protocol.GetDefaultParameters())
	proofs := make([]*protocol.Evidence, 8)
	for index := range proofs {
		signVote := func(variant byte) *protocol.SignedStatement {
			return network.SignStatement(protocol.Statement{Type: protocol.TypePrepare, MemberSetHash: network.Verifier.MemberSetHash, HeaderHash: protocol.Hash{variant, byte(index)}}, index)
		}
		proofs[index] = protocol.NewEvidence(signVote(1), signVote(2))
	}
	return network.Verifier, proofs
}

func TestEvidenceBatchFailsOnAnyInvalidProof(t *testing.T) {
	verifier, proofs := buildProofBatch()
	require.True(t, verifier.VerifyEvidenceBatch(proofs))
	for name, forgeProof := range map[string]func(*protocol.Evidence){
		"no conflict":         func(proof *protocol.Evidence) { proof.Second = proof.First },
		"unsigned statement":  func(proof *protocol.Evidence) { proof.Second.HeaderHash[31]++ },
		"malformed signature": func(proof *protocol.Evidence) { proof.First.VoteSignature = protocol.VoteSignature{} },
		"errors that cancel": func(proof *protocol.Evidence) {
			proof.First.VoteSignature, proof.Second.VoteSignature = proof.Second.VoteSignature, proof.First.VoteSignature
		},
	} {
		for index, proof := range proofs {
			valid := *proof
			forgeProof(proof)
			require.False(t, verifier.VerifyEvidenceBatch(proofs), "%s at index=%d", name, index)
			*proof = valid
		}
	}
}

func BenchmarkVerifyEvidenceBatch(b *testing.B) {
	verifier, proofs := buildProofBatch()
	for b.Loop() {
		require.True(b, verifier.VerifyEvidenceBatch(proofs))
	}
}
