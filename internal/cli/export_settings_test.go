//go:build cgo && unix

package cli

import (
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
)

func TestExportRefusesObserverDirectoryThatLostAllHandovers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	directory, network := t.TempDir(), testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	_, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	source := apitest.StartNode(t, network, api.Limits{})
	source.StoreCertificates(next.BuildChain(3, nil)[1:]...)
	source.SetStatus(api.NodeStatus{State: document.StateVoting, Batch: 7})
	_, err := observer.ImportHistory(t.Context(), observer.Config{
		Genesis: apitest.BuildGenesis(network), Directory: directory, NodeURLs: []string{source.URL}, Transport: new(http.Transport), Logger: slog.New(slog.DiscardHandler),
	})
	require.ErrorIs(t, err, observer.ErrIncomplete)
	exportBundle := func() error {
		return streamStoredBundle(t.Context(), directory, document.ExportRequest{FromBatch: 6}, func(io.Reader) error { return nil })
	}
	require.NoError(t, exportBundle())
	require.NoError(t, os.Remove(filepath.Join(directory, handoverlog.FileName)))
	require.ErrorIs(t, exportBundle(), archive.ErrIncomplete)
}
