//go:build cgo && unix

package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/handoverlog"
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

func TestExportNeverWritesDamagedHandover(t *testing.T) {
	directory, network := t.TempDir(), testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	log, err := handoverlog.Open(directory, network.Trust)
	require.NoError(t, err)
	_, err = log.TrackSetNumber(directory)
	require.NoError(t, err)
	epoch, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	require.NoError(t, log.Sync())
	history, err := archive.Open(filepath.Join(directory, archive.DirectoryName), archive.Options{NetworkID: network.Verifier.NetworkID})
	require.NoError(t, err)
	for _, certificate := range append(epoch, next.BuildChain(2, nil)...) {
		require.NoError(t, history.PutCertificate(certificate))
	}
	require.NoError(t, history.Close())
	exportBundle := func() ([]byte, error) {
		var content bytes.Buffer
		err := streamStoredBundle(t.Context(), directory, document.ExportRequest{}, func(bundle io.Reader) error {
			_, err := audit.ReadExtent(io.TeeReader(bundle, &content))
			return err
		})
		return content.Bytes(), err
	}
	damageRecord := func(name string) {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		content[len(content)-100] ^= 1
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	expected, err := exportBundle()
	require.NoError(t, err)

	damageRecord(handoverlog.FileName)
	actual, err := exportBundle()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the bundle differs from that of the intact log")

	damageRecord(handoverlog.LastRecordFileName)
	_, err = exportBundle()
	require.ErrorContains(t, err, "no handover leads to the member set of batch 5")
}
