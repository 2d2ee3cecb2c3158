//go:build cgo && unix

package cli

import (
	"io"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/replica/archive"
	"laketon.example/laketon/internal/replica/overflowlog"
)

// exportArchivedAndLogged exports from a new data directory that has archived in its archive and logged in its overflow log.
func exportArchivedAndLogged(t *testing.T, networkID protocol.Hash, archived, logged []*protocol.LeaderCertificate, request document.ExportRequest) error {
	directory := t.TempDir()
	log, err := overflowlog.Open(directory, networkID)
	require.NoError(t, err)
	require.NoError(t, log.PutRecords(overflowlog.Records{Certificates: logged}))
	require.NoError(t, log.Close())
	history, err := archive.Open(filepath.Join(directory, archive.DirectoryName), archive.Options{NetworkID: networkID})
	require.NoError(t, err)
	for _, certificate := range archived {
		require.NoError(t, history.PutCertificate(certificate))
	}
	require.NoError(t, history.Close())
	return streamStoredBundle(t.Context(), directory, request, func(bundle io.Reader) error {
		_, err := audit.ReadExtent(bundle)
		return err
	})
}

// Expected failure: the logs have no time index and no history tree, and back-fill cannot close their gaps on a full disk.
func TestKnownIssueExportRefusesLoggedBatches(t *testing.T) {
	t.Parallel()
	const archivedCount, lastBatch = 10, 80
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain, networkID := network.BuildChain(lastBatch, nil), network.Verifier.NetworkID
	for name, test := range map[string]struct {
		logged  []*protocol.LeaderCertificate
		request document.ExportRequest
	}{
		"instant":            {chain[archivedCount:], document.ExportRequest{InstantUnixMillis: &chain[70].Header.TimeUnixMillis}},
		"distant_checkpoint": {chain[archivedCount:], document.ExportRequest{ToBatch: 5, CheckpointBatch: lastBatch}},
		"gap":                {slices.Concat(chain[archivedCount:20], chain[30:]), document.ExportRequest{}},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, exportArchivedAndLogged(t, networkID, chain, test.logged, test.request), "control: the archive has every batch")
			err := exportArchivedAndLogged(t, networkID, chain[:archivedCount], test.logged, test.request)
			t.Log(err)
			knownissue.RequireReproduced(t, err != nil)
		})
	}
	require.NoError(t, exportArchivedAndLogged(t, networkID, chain[:archivedCount], chain[archivedCount:], document.ExportRequest{}), "control: the default range without a gap")
}
