//go:build cgo && unix

package cli

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/overflowlog"
)

func TestExportIncludesHandoverThatOnlyOverflowLogHolds(t *testing.T) {
	directory, network := t.TempDir(), testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	handovers, certificates := network.Trust.ListHandovers(), next.BuildChain(3, nil)
	log, err := overflowlog.Open(directory, network.Verifier.NetworkID, nil)
	require.NoError(t, err)
	require.NoError(t, log.PutRecords(overflowlog.Records{Certificates: certificates, Handovers: handovers}))
	require.NoError(t, log.Close())
	history, err := archive.Open(filepath.Join(directory, archive.DirectoryName), archive.Options{NetworkID: network.Verifier.NetworkID})
	require.NoError(t, err)
	require.NoError(t, history.PutCertificate(&handovers[0].Certificate))
	// A restart can leave a gap in the archive.
	require.NoError(t, history.PutCertificate(certificates[1]))
	require.NoError(t, history.Close())
	var extent *audit.Extent
	require.NoError(t, streamStoredBundle(t.Context(), directory, document.ExportRequest{FromBatch: 4}, func(bundle io.Reader) (err error) {
		extent, err = audit.ReadExtent(bundle)
		return err
	}))
	require.EqualValues(t, 7, extent.LastBatch)
}
