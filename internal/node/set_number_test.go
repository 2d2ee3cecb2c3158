package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// The recovery reads this limit from the signer. It applies between a new handover in the trust store and the engine's next SetCandidates.
func TestSignerHasStoredSetNumber(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	addresses, err := devnet.AssignLoopbackAddresses(4, 0)
	require.NoError(t, err)
	require.NoError(t, devnet.CreateDirectory(t.Context(), directory, addresses, protocol.GetDefaultParameters()))
	defer func() { require.NoError(t, devnet.RemoveMarkers(directory)) }()
	memberDirectory := filepath.Join(directory, devnet.FormatMemberName(0, 4))
	configuration, err := config.Load(filepath.Join(memberDirectory, config.ConfigFileName))
	require.NoError(t, err)
	n := newNode(configuration, Environment{})
	writeSetNumber := func() error {
		return os.WriteFile(filepath.Join(memberDirectory, handoverlog.SetNumberFileName), handoverlog.EncodeSetNumber(n.getVerifier().NetworkID, 2, protocol.Hash{1}), 0o600)
	}
	require.NoError(t, n.runSteps(n.loadTrustStore, writeSetNumber, n.trackSetNumber, func() error { return n.identity.FindMember() }, n.openSigner))
	require.EqualValues(t, 2, n.signer.GetMinSetNumber())
}
