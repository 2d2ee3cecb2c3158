package handoverlog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

func TestReadIntactHandoversEndsBeforeAnyDamagedByte(t *testing.T) {
	directory := t.TempDir()
	network := writeLog(t, directory, 4, 2)
	path, expected := filepath.Join(directory, FileName), network.Trust.ListHandovers()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	firstRecordSize := len(appendRecord(nil, expected[0]))
	for offset := range content {
		content[offset] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		content[offset] ^= 1
		actual, err := ReadIntactHandovers(directory)
		require.NoError(t, err)
		require.Len(t, actual, min(1, offset/firstRecordSize), "offset=%d", offset)
	}
}

func TestStartKeepsChecksumOfDamagedRecord(t *testing.T) {
	directory := t.TempDir()
	network := writeLog(t, directory, 4, 2)
	path := filepath.Join(directory, FileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)-100] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	decoded, err := ReadHandovers(directory)
	require.NoError(t, err)
	require.Len(t, decoded, 2)
	log, err := Open(directory, protocol.NewTrustStoreWithVerifier(network.Genesis, network.Verifier))
	require.NoError(t, err)
	require.NoError(t, log.Sync())
	actual, err := ReadIntactHandovers(directory)
	require.NoError(t, err)
	require.Len(t, actual, 1)
}

// FuzzReadChecksums requires that no content of the file changes a handover, and that a damaged file hides none.
func FuzzReadChecksums(f *testing.F) {
	directory := f.TempDir()
	expected := writeLog(f, directory, 4, 2).Trust.ListHandovers()
	path := filepath.Join(directory, ChecksumFileName)
	intact, err := os.ReadFile(path)
	require.NoError(f, err)
	for size := range len(intact) + 1 {
		f.Add(intact[:size])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		actual, err := ReadIntactHandovers(directory)
		require.NoError(t, err)
		if len(content) < len(intact) && string(content) == string(intact[:len(content)]) {
			require.Len(t, actual, len(expected))
		}
		for index, handover := range actual {
			require.Equal(t, codec.Encode(expected[index]), codec.Encode(handover))
		}
	})
}
