package devnet

import (
	"encoding/hex"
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
	var paths []string
	for _, member := range genesis.Members {
		require.NoError(t, signer.CreateMarkerFile(member.OwnerKey))
		markerPath := signer.GetMarkerPath(member.OwnerKey)
		paths = append(paths, markerPath, filepath.Join(filepath.Dir(markerPath), "laketon-unused", hex.EncodeToString(member.OwnerKey[:])))
	}
	for _, path := range paths {
		require.FileExists(t, path)
	}
	require.NoError(t, RemoveMarkers(directory))
	for _, path := range paths {
		require.NoFileExists(t, path)
	}
}
