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
