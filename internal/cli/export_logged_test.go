//go:build cgo && unix

package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/overflowlog"
)

// createDataDirectory returns a new data directory that has archived in its archive and logged in its overflow log.
func createDataDirectory(t *testing.T, networkID protocol.Hash, archived, logged []*protocol.LeaderCertificate) string {
	directory := t.TempDir()
	log, err := overflowlog.Open(directory, networkID, nil)
	require.NoError(t, err)
	require.NoError(t, log.PutRecords(overflowlog.Records{Certificates: logged}))
	require.NoError(t, log.Close())
	history, err := archive.Open(filepath.Join(directory, archive.DirectoryName), archive.Options{NetworkID: networkID})
	require.NoError(t, err)
	for _, certificate := range archived {
		require.NoError(t, history.PutCertificate(certificate))
	}
	require.NoError(t, history.Close())
	return directory
}

func readStoredBundle(t *testing.T, directory string, request document.ExportRequest) (content []byte, err error) {
	err = streamStoredBundle(t.Context(), directory, request, func(bundle io.Reader) (err error) {
		content, err = io.ReadAll(bundle)
		return err
	})
	return content, err
}

func TestExportOfLoggedBatchesEqualsThatOfArchivedOnes(t *testing.T) {
	t.Parallel()
	const archivedCount, lastBatch = 10, 80
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain, networkID := network.BuildChain(lastBatch, nil), network.Verifier.NetworkID
	withGap := slices.Concat(chain[archivedCount:20], chain[30:])
	for name, test := range map[string]struct {
		logged, equivalent []*protocol.LeaderCertificate
		request            document.ExportRequest
	}{
		"default":            {chain[archivedCount:], chain, document.ExportRequest{}},
		"instant":            {chain[archivedCount:], chain, document.ExportRequest{InstantUnixMillis: &chain[70].Header.TimeUnixMillis}},
		"distant_checkpoint": {chain[archivedCount:], chain, document.ExportRequest{ToBatch: 5, CheckpointBatch: lastBatch}},
		"after_gap":          {withGap, chain, document.ExportRequest{FromBatch: 31}},
		"before_gap":         {withGap, chain[:20], document.ExportRequest{ToBatch: 18}},
		"instant_before_gap": {chain[12:], chain[:archivedCount], document.ExportRequest{InstantUnixMillis: &chain[7].Header.TimeUnixMillis}},
	} {
		t.Run(name, func(t *testing.T) {
			expected, err := readStoredBundle(t, createDataDirectory(t, networkID, test.equivalent, nil), test.request)
			require.NoError(t, err)
			actual, err := readStoredBundle(t, createDataDirectory(t, networkID, chain[:archivedCount], test.logged), test.request)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
	_, err := readStoredBundle(t, createDataDirectory(t, networkID, chain[:archivedCount], withGap), document.ExportRequest{})
	require.ErrorIs(t, err, archive.ErrNotFound, "no file holds batches 21 to 30")
}

func TestExportAfterDamagedOverflowTailNeedsLastBatch(t *testing.T) {
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(10, nil)
	directory := createDataDirectory(t, network.Verifier.NetworkID, chain[:5], chain[5:])
	path := filepath.Join(directory, overflowlog.FileName)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(bytes.TrimRight(content, "\x00"))-1] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, err = readStoredBundle(t, directory, document.ExportRequest{})
	require.ErrorContains(t, err, "ends with a damaged or torn record")
	_, err = readStoredBundle(t, directory, document.ExportRequest{ToBatch: 9})
	require.NoError(t, err)
}

func TestExportWithoutSettingsAndFirstSegmentNeedsFirstBatch(t *testing.T) {
	t.Parallel()
	const firstBatch = 1<<16 + 1
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(1, nil)
	chain[0].Header.Batch = firstBatch
	directory := createDataDirectory(t, network.Verifier.NetworkID, chain, nil)
	require.NoError(t, os.Remove(filepath.Join(directory, archive.DirectoryName, "settings")))
	_, err := readStoredBundle(t, directory, document.ExportRequest{})
	require.ErrorContains(t, err, "no valid file settings")
	_, err = readStoredBundle(t, directory, document.ExportRequest{FromBatch: firstBatch})
	require.NoError(t, err)
}
