package document_test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// The TypeScript verifier loads the same files.
func TestStoredCheckpointsMatchSampleHistory(t *testing.T) {
	readFile := func(name string) []byte {
		content, err := os.ReadFile("../../../testdata/" + name)
		require.NoError(t, err)
		return content
	}
	genesis, err := document.ParseGenesis(readFile("version-1/documents/genesis.json"))
	require.NoError(t, err)
	full, err := genesis.NewTrustStore()
	require.NoError(t, err)
	_, err = document.VerifyHandovers(full, readFile("version-1/documents/handovers.json"))
	require.NoError(t, err)
	for number := range 2 {
		trust, err := protocol.RestoreTrustStore(genesis.GetDecoded(), full.ListHandovers()[:number])
		require.NoError(t, err)
		expected := readFile(fmt.Sprintf("checkpoints/set-%d.json", number))
		require.Equal(t, expected, document.EncodeIndented(document.NewCheckpoint(trust)))
		loaded, err := genesis.LoadCheckpoint(expected)
		require.NoError(t, err)
		require.Equal(t, trust.GetLatestVerifier().MemberSetHash, loaded.GetLatestVerifier().MemberSetHash)
		_, err = genesis.LoadCheckpoint(bytes.Replace(expected, fmt.Append(nil, `"member_set_number": `, number), []byte(`"member_set_number": 7`), 1))
		require.ErrorIs(t, err, document.ErrFieldMismatch)
	}
	loaded, err := genesis.LoadCheckpoint(readFile("checkpoints/set-1-without-genesis-set.json"))
	require.NoError(t, err)
	require.Equal(t, readFile("checkpoints/set-1.json"), document.EncodeIndented(document.NewCheckpoint(loaded)))
}
