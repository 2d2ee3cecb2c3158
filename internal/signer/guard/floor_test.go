package guard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

// The guard records a floor in a forged member set 1, loses its handovers, and then follows the real one, whose members hold its earlier nonce.
func TestFloorOfForgedSetDoesNotConfirmLog(t *testing.T) {
	f := startFixture(t)
	f.addReports(1, 2, 3)
	f.takeSnapshot()()
	f.followHandover()
	require.NoError(t, f.log.RecordHorizon(signer.Position{SetNumber: 1}))
	f.network = startFixture(t).network
	f.restartGuard(nil)
	f.addHandover(f.network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{2}}, nil))
	require.NoError(t, f.setHorizon(0))
	require.False(t, f.addReports(1, 2))
	f.requireResult(ErrNoHorizon, f.buildAsked(protocol.TypeSkip, nil))
	require.True(t, f.addReports(3))
}
