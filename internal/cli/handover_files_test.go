package cli

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// FuzzHandoverFile checks that no bundle, log or list of documents adds a false member set.
func FuzzHandoverFile(f *testing.F) {
	const samplesDirectory = "../../testdata/version-1/"
	_, expected, err := config.LoadTrustStore(samplesDirectory + "documents/genesis.json")
	require.NoError(f, err)
	logDirectory := f.TempDir()
	log, err := handoverlog.Open(logDirectory, expected)
	require.NoError(f, err)
	paths := []string{samplesDirectory + "documents/handovers.json", samplesDirectory + "instant.bundle", filepath.Join(logDirectory, handoverlog.FileName)}
	require.NoError(f, addHandoverFiles(expected, nil, paths[:1]))
	require.NoError(f, log.Sync())
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		trust := protocol.NewTrustStoreWithVerifier(expected.GetGenesis(), expected.GetVerifier(0))
		_ = addHandoverFile(trust, bufio.NewReader(audit.LimitToHandovers(bufio.NewReader(bytes.NewReader(content))))) // A valid prefix is kept.
		actual := trust.GetLatestVerifier()
		require.Equal(t, expected.GetVerifier(actual.MemberSet.Number).MemberSetHash, actual.MemberSetHash)
	})
}
