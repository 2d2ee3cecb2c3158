package document_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestSequenceHasVerdictsOfSingleDocuments(t *testing.T) {
	const directory = "../../../testdata/version-1/documents/"
	readFiles := func(pattern string) (contents [][]byte) {
		paths, _ := filepath.Glob(directory + pattern)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents = append(contents, content)
		}
		return contents
	}
	loadTrust := func() *protocol.TrustStore {
		_, trust, err := config.LoadTrustStore(directory + "genesis.json")
		require.NoError(t, err)
		return trust
	}
	// They fill more than a chunk, and some are valid only after the handovers.
	others := slices.Repeat(append(readFiles("[^h]*.json"), []byte("{")), 4)
	documents := slices.Concat(others, readFiles("handover*.json"), others)
	results, failures := document.VerifySequence(loadTrust(), documents)
	trust := loadTrust()
	for index, data := range documents {
		expected, err := document.Verify(trust, data)
		require.Equal(t, fmt.Sprint(err), fmt.Sprint(failures[index]))
		if err == nil {
			require.Equal(t, expected.Summary, results[index].Summary)
		}
	}
	require.NotEqual(t, fmt.Sprint(failures[:len(others)]), fmt.Sprint(failures[len(documents)-len(others):]))
}
