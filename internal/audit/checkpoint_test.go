package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func TestReportWarnsOfSealRecordedAfterCheckpoint(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(8, nil)
	bundle := ExportBundle(t, BuildSource(t, network.Trust, chain), document.ExportRequest{ToBatch: 3})
	// The header of batch 5 records the seal of batch 3.
	for checkpointBatch, expected := range map[int]string{3: "then signatures alone", 4: "then signatures alone", 5: "the checkpoint at batch 5"} {
		report, err := VerifyFromGenesis(t, network.Trust, bundle, PinCheckpoint(chain[checkpointBatch-1]))
		require.NoError(t, err)
		require.Contains(t, report.describeTrust(), expected)
	}
}

func TestBundleOfBatchReachesCertificateOfItsEntryProofs(t *testing.T) {
	const entryBatch, recordingBatch = 3, 30
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB = 1
	network := testnet.New(4, 1, parameters)
	chain := network.BuildChain(100, func(header *protocol.Header) {
		if header.Batch == entryBatch+uint64(parameters.SealLag) || header.Batch >= recordingBatch {
			header.SealDigest = &protocol.Hash{1}
		}
	})
	source := BuildSource(t, network.Trust, chain)
	source.Parameters = parameters
	export, err := PrepareExport(t.Context(), source, document.ExportRequest{FromBatch: entryBatch, ToBatch: entryBatch, CheckpointBatch: 100})
	require.NoError(t, err)
	require.Equal(t, batchRange{entryBatch, recordingBatch}, export.reported)
}
