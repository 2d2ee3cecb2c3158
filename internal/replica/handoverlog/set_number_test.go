package handoverlog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestSetNumberOutlastsDataDirectory(t *testing.T) {
	keyDirectory, network := t.TempDir(), writeLog(t, t.TempDir(), 4, 2)
	openEmptyLog := func(network *testnet.Network, expected uint32) *Log {
		log, err := Open(t.TempDir(), protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier))
		require.NoError(t, err)
		require.Equal(t, expected, log.TrackSetNumber(keyDirectory))
		return log
	}
	addHandovers := func(log *Log, count int) error {
		for _, handover := range network.Trust.ListHandovers()[:count] {
			_, err := log.trust.AddHandover(handover)
			require.NoError(t, err)
		}
		return log.Sync()
	}
	// A handover that is on no disk may have to be certified again by its own set.
	failing := openEmptyLog(network, 0)
	require.NoError(t, os.Remove(failing.directory))
	require.Error(t, addHandovers(failing, 2))
	require.NoError(t, addHandovers(openEmptyLog(network, 0), 2))
	require.NoError(t, addHandovers(openEmptyLog(network, 2), 1))
	openEmptyLog(network, 2)
	openEmptyLog(writeLog(t, t.TempDir(), 5, 0), 0)
}

func TestDamagedSetNumberIsReplaced(t *testing.T) {
	directory := t.TempDir()
	network, path := writeLog(t, directory, 4, 1), filepath.Join(directory, SetNumberFileName)
	log, err := Open(t.TempDir(), network.Trust)
	require.NoError(t, err)
	require.NoError(t, log.Sync())
	require.Zero(t, log.TrackSetNumber(directory))
	for bit := range 8 {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, EncodeSetNumber(network.Verifier.NetworkID, 1), content)
		content[len(network.Verifier.NetworkID.String())+1] ^= 1 << bit
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.Zero(t, log.TrackSetNumber(directory), "bit=%d", bit)
	}
}
