package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

func TestPrecomputationChangesNoResult(t *testing.T) {
	network, signers := newNetwork(7, 1), listIndexes(0, 5)
	verifier := network.Verifier
	prepare, commit := buildStatement(verifier, protocol.TypePrepare, 1), buildStatement(verifier, protocol.TypeCommit, 1)
	valid, other := network.SignStatement(prepare, signers...), network.SignStatement(buildStatement(verifier, protocol.TypePrepare, 2), signers...)
	for verifiedCount := range 3 {
		verifier.PrecomputeVotes(prepare, commit)
		require.Equal(t, verifiedCount == 2, protocol.IsPrecomputed(verifier, prepare), "verifiedCount=%d", verifiedCount)
		require.NoError(t, verifier.VerifyQuorum(other))
	}
	committed, shifted := network.SignStatement(commit, signers...), network.SignStatement(prepare, listIndexes(1, 6)...)
	for name, signature := range map[string]protocol.VoteSignature{
		"other header":         other.VoteSignature,
		"other type":           committed.VoteSignature,
		"other signers":        shifted.VoteSignature,
		"identity":             {0xc0},
		"not a point":          {},
		"outside the subgroup": addTorsion(t, protocol.VoteShare(decodePoint(valid.VoteSignature).Serialize())).Bytes(),
	} {
		forged := *valid
		forged.VoteSignature = signature
		require.ErrorIs(t, verifier.VerifyQuorum(&forged), protocol.ErrInvalidSignature, name)
	}
	for _, forged := range []protocol.SignedStatement{
		{Statement: prepare, Signers: shifted.Signers, VoteSignature: valid.VoteSignature},
		{Statement: other.Statement, Signers: valid.Signers, VoteSignature: valid.VoteSignature},
	} {
		require.ErrorIs(t, verifier.VerifyQuorum(&forged), protocol.ErrInvalidSignature)
	}
	require.True(t, protocol.IsPrecomputed(verifier, commit))
	for _, certificate := range []*protocol.SignedStatement{valid, committed, valid, shifted, shifted, committed} {
		require.NoError(t, verifier.VerifyQuorum(certificate))
	}
}

func TestHashVoteIgnoresChangesByCaller(t *testing.T) {
	message := []byte("message")
	for range 3 {
		for range 2 {
			actual := protocol.HashVote(message)
			require.Equal(t, protocol.HashToCurve(message, protocol.VoteCiphersuite), new(actual.RawBytes())[:])
			actual.Double(&actual)
		}
		message[0]++
	}
}

func BenchmarkPrecomputeVotes(b *testing.B) {
	network := getLargeNetwork()
	verifier := network.Verifier
	prepare, commit := buildStatement(verifier, protocol.TypePrepare, 7), buildStatement(verifier, protocol.TypeCommit, 7)
	certificate := network.SignStatement(commit, network.ListQuorum()...)
	verify := func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, verifier.VerifyQuorum(certificate))
		}
	}
	b.Run("check without", verify)
	b.Run("two statements", func(b *testing.B) {
		for b.Loop() {
			verifier.PrecomputeVotes(prepare, commit)
		}
	})
	b.Run("check with", verify)
}
