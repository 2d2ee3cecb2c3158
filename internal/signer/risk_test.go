package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

func TestAcceptedRiskAllowsOnlySkipVotesUpToFloor(t *testing.T) {
	f, floor := newFixture(t), Position{Round: 7}
	f.requireSigned(buildRequest(protocol.TypeCommit, 5, 1))
	require.NoError(t, f.RecordHorizon(floor))
	f.requireRefused(buildRequest(protocol.TypeSkip, 6, 0), ErrStale)

	require.NoError(t, AcceptRisk(f.getCopies(), testOptions))
	require.Equal(t, floor, f.restartSigner().GetFloor())
	f.requireRefused(buildRequest(protocol.TypeSkip, 5, 0), ErrConflict)
	for _, refusedType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit, protocol.TypeProposal, protocol.TypeSeal} {
		f.requireRefused(buildRequest(refusedType, 6, 1), ErrStale)
	}
	f.requireSigned(buildRequest(protocol.TypeSkip, 6, 0))
	f.restartSigner().requireSigned(buildRequest(protocol.TypeSkip, 7, 0))

	f.requireSigned(buildPrepare(8))
	require.NoError(t, f.RecordHorizon(Position{Round: 10}))
	f.requireRefused(buildRequest(protocol.TypeSkip, 9, 0), ErrStale)
}

func TestRecoveredLogAccountsForVotesThatItLost(t *testing.T) {
	f := loadFixture(t, [2][]byte{})
	require.NoError(t, AcceptRisk(f.getCopies(), testOptions))
	f.restartSigner().signRounds(8, 9).restartSigner()
	summary := f.BuildSummary()
	for round, expected := range map[uint64]bool{5: true, 7: true, 8: false, 10: false} {
		unlogged := buildRequest(protocol.TypeSkip, round, 0)
		require.Equal(t, expected, f.Contains(unlogged.Position, unlogged.Statement), "round=%d", round)
		require.Equal(t, expected, summary.Contains(unlogged.Position, unlogged.Statement), "round=%d", round)
	}
}
