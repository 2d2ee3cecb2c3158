package handoverlog

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// writeLog stores handoverCount rotations of one member, and returns the genesis network.
func writeLog(t testing.TB, directory string, memberCount, handoverCount int) *testnet.Network {
	first := testnet.New(memberCount, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	log, err := Open(directory, first.Trust)
	require.NoError(t, err)
	for network := first; len(first.Trust.ListHandovers()) < handoverCount; {
		_, network = network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
		require.NoError(t, log.Sync())
	}
	return first
}

func TestRepairTornOrDamagedRecord(t *testing.T) {
	directory := t.TempDir()
	network, path := writeLog(t, directory, 4, 3), filepath.Join(directory, FileName)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	for position := 0; position < len(expected); position += 97 {
		damaged := slices.Clone(expected)
		damaged[position] ^= 0x80
		for _, content := range [][]byte{expected[:position], damaged} {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			trust := protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier)
			log, err := Open(directory, trust)
			require.NoError(t, err)
			require.Len(t, trust.ListHandovers(), position/(len(expected)/3))
			for _, handover := range network.Trust.ListHandovers() {
				_, err = trust.AddHandover(handover)
				require.NoError(t, err)
			}
			require.NoError(t, log.Sync())
			actual, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func TestSyncWritesAgainWhatMayBeOnlyInThePageCache(t *testing.T) {
	directory := t.TempDir()
	network, path := writeLog(t, directory, 4, 2), filepath.Join(directory, FileName)
	log, err := Open(directory, protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier))
	require.NoError(t, err)
	// The kernel drops the pages whose sync failed in the earlier process.
	require.NoError(t, os.Truncate(path, 0))
	require.NoError(t, log.Sync())
	handovers, err := ReadHandovers(directory)
	require.NoError(t, err)
	require.Len(t, handovers, 2)
}
