package devnet

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

func TestRemoveMarkersOfCluster(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, RemoveMarkers(directory))
	addresses, err := AssignLoopbackAddresses(4, 0)
	require.NoError(t, err)
	require.NoError(t, CreateDirectory(t.Context(), directory, addresses, protocol.GetDefaultParameters()))
	genesis, err := config.LoadGenesis(filepath.Join(directory, config.GenesisFileName))
	require.NoError(t, err)
	require.FileExists(t, signer.GetMarkerPath(genesis.Members[0].OwnerKey))
	require.NoError(t, RemoveMarkers(directory))
	for _, member := range genesis.Members {
		require.NoFileExists(t, signer.GetMarkerPath(member.OwnerKey))
	}
}
