package handoverlog

import (
	"os"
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
