package observer_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func exportBundle(t *testing.T, source audit.Source, request document.ExportRequest) observer.BundleReader {
	export, err := audit.PrepareExport(t.Context(), source, request)
	require.NoError(t, err)
	var bundle bytes.Buffer
	require.NoError(t, export.WriteBundle(&bundle))
	return func(_ context.Context, consume func(io.Reader) error) error {
		return consume(bytes.NewReader(bundle.Bytes()))
	}
}

func TestBundleImportKeepsEveryAuthenticCertificate(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const recent, old = time.Hour, protocol.RetentionTime + time.Hour
	for name, test := range map[string]struct {
		lastBatch, checkpointBatch uint64
		age                        time.Duration
		hasLaterBackup             bool
		expected                   observer.ImportResult
		expectedErr                error
	}{
		"up to the checkpoint":      {10, 18, old, false, observer.ImportResult{LatestBatch: 18}, nil},
		"after a recent checkpoint": {10, 12, recent, false, observer.ImportResult{LatestBatch: 18}, nil},
		"after an old checkpoint":   {10, 12, old, false, observer.ImportResult{LatestBatch: 12}, observer.ErrIncomplete},
		"across a handover":         {epochLength - 4, epochLength - 2, recent, false, observer.ImportResult{LatestBatch: epochLength + 4}, nil},
		"across a pinned handover":  {epochLength - 4, epochLength - 2, recent, true, observer.ImportResult{LatestBatch: epochLength + 4}, nil},
		"signed by retired keys":    {10, 12, recent, true, observer.ImportResult{LatestBatch: 12}, nil},
		"with a distant checkpoint": {10, 60, recent, false, observer.ImportResult{LatestBatch: 60, MissingBatchCount: 10}, observer.ErrIncomplete},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, setTime := newNetwork(), backdateHeaders(test.age)
			chain, next := network.HandOver(testnet.Edit{Rotating: allMembers}, setTime)
			chain = append(chain, next.BuildChain(4, setTime)...)
			source := audit.Source{History: startSource(t, network, chain).Archive, Handovers: network.Trust.ListHandovers()}
			bundle := exportBundle(t, source, document.ExportRequest{ToBatch: test.lastBatch, CheckpointBatch: test.checkpointBatch})
			configuration := newConfig(t, apitest.BuildGenesis(network))
			if test.hasLaterBackup {
				configuration.SetNumberDirectory = writeSetNumber(t, network, 1)
			}
			result, err := observer.ImportBundle(t.Context(), configuration, bundle, chain[test.checkpointBatch-1].Header.ComputeHash())
			require.Equal(t, test.expected, result)
			require.ErrorIs(t, err, test.expectedErr)
		})
	}
}

// Expected failure: leaked keys could have appended the same batches to an authentic bundle (journal/bugs/bundle-import-drops-certificates.md).
func TestKnownIssueOldBundleImportFailsAfterCheckpoint(t *testing.T) {
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(12, backdateHeaders(protocol.RetentionTime+time.Hour))
	bundle := exportBundle(t, audit.Source{History: startSource(t, network, chain).Archive}, document.ExportRequest{ToBatch: 10, CheckpointBatch: 10})
	configuration := newConfig(t, apitest.BuildGenesis(network))
	_, err := observer.ImportBundle(t.Context(), configuration, bundle, chain[9].Header.ComputeHash())
	knownissue.RequireReproduced(t, errors.Is(err, observer.ErrIncomplete))
	result, err := observer.ImportBundle(t.Context(), configuration, bundle, chain[11].Header.ComputeHash())
	require.NoError(t, err, "control: the checkpoint is the last header")
	require.EqualValues(t, 12, result.LatestBatch)
}

func TestBundleImportKeepsProofOfConvictionBeforeBackup(t *testing.T) {
	t.Parallel()
	network := newNetwork()
	proofs := []*protocol.Evidence{samples.BuildEquivocation(network, 3), samples.BuildEquivocation(network, 2)}
	chain, _ := network.HandOver(testnet.Edit{Rotating: allMembers}, func(header *protocol.Header) { header.Convicted.Add(3) })
	bundle := exportBundle(t, audit.Source{History: startSource(t, network, chain[:4]).Archive, Evidence: proofs}, document.ExportRequest{})
	configuration := newConfig(t, apitest.BuildGenesis(network))
	configuration.SetNumberDirectory = writeSetNumber(t, network, 1)
	result, err := observer.ImportBundle(t.Context(), configuration, bundle, chain[3].Header.ComputeHash())
	require.NoError(t, err)
	require.Equal(t, observer.ImportResult{LatestBatch: 4, ProofCount: 1}, result)
}
