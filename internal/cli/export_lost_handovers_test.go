//go:build cgo && unix

package cli

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/replica/archive"
	"laketon.example/laketon/internal/replica/handoverlog"
)

func TestExportRefusesDirectoryThatLostValidatedHandovers(t *testing.T) {
	directory, network := t.TempDir(), testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	history, err := archive.Open(filepath.Join(directory, archive.DirectoryName), archive.Options{NetworkID: network.Verifier.NetworkID})
	require.NoError(t, err)
	require.NoError(t, history.PutCertificate(next.BuildChain(1, nil)[0]))
	require.NoError(t, history.Close())
	require.NoError(t, handoverlog.RecordValidatedGenesis(directory, nil, apitest.BuildGenesis(network), network.Trust.ListHandovers()...))
	err = streamStoredBundle(t.Context(), directory, document.ExportRequest{FromBatch: 5}, func(io.Reader) error { return nil })
	require.ErrorContains(t, err, "has lost every handover")
}
