package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

func TestGatewayStatementNeedsOpenBatchAndOneDigest(t *testing.T) {
	parameters := protocol.GetDefaultParameters().UpgradeFormat(protocol.DefaultMaxRoundTripMillis)
	parameters.MaxBatchMiB = 8
	f := startFixtureWithParameters(t, parameters)
	signDigest := func(kind protocol.GatewayKind, digest byte) error {
		_, err := f.SignUnlogged(signer.UnloggedRequest{Gateway: &protocol.GatewayStatement{Kind: kind, Batch: 1, Digest: protocol.Hash{digest}}})
		return err
	}
	commitBatch := func() {
		f.endRound(protocol.TypeCommit, f.buildHeader(1))
		f.advanceClocks(time.Second)
	}
	require.ErrorIs(t, signDigest(protocol.GatewayStorage, 1), signer.ErrStale)
	for range parameters.SealLag {
		commitBatch()
		require.NoError(t, signDigest(protocol.GatewayStorage, 1))
		require.ErrorIs(t, signDigest(protocol.GatewayStorage, 2), signer.ErrConflict)
		require.NoError(t, signDigest(protocol.GatewayRun, 2))
	}
	commitBatch()
	require.ErrorIs(t, signDigest(protocol.GatewayRecord, 1), signer.ErrStale)

	f = startFixture(t)
	commitBatch()
	require.ErrorIs(t, signDigest(protocol.GatewayStorage, 1), ErrRefused)
}
