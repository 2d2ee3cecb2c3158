package audit_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/replica/archive"
)

// exportAndReadExtent does what the command export does.
func exportAndReadExtent(t *testing.T, source audit.Source, request document.ExportRequest) (*audit.Extent, error) {
	export, err := audit.PrepareExport(t.Context(), source, request)
	if err != nil {
		return nil, err
	}
	var bundle bytes.Buffer
	require.NoError(t, export.WriteBundle(&bundle))
	return audit.ReadExtent(&bundle)
}

// The history hands over after batches 8, 16 and 24.
func TestExportRefusesSourceThatLacksHandover(t *testing.T) {
	for _, test := range []struct {
		batchCount, handoverCount int
		fromBatch                 uint64
		expected                  error
	}{
		{30, 0, 1, audit.ErrInvalidBundle}, {30, 0, 30, archive.ErrIncomplete},
		{30, 2, 1, audit.ErrInvalidBundle}, {30, 2, 30, audit.ErrInvalidBundle}, {24, 2, 24, audit.ErrInvalidBundle},
		{23, 2, 1, nil}, {7, 0, 1, nil}, {24, 3, 24, nil},
	} {
		source := audit.BuildSource(t, getHistory().Trust, getHistory().Chain[:test.batchCount])
		source.Handovers = source.Handovers[:test.handoverCount]
		_, err := exportAndReadExtent(t, source, document.ExportRequest{FromBatch: test.fromBatch})
		assert.ErrorIs(t, err, test.expected, "%+v", test)
	}

	network := testnet.New(4, 1, shortEpochParameters)
	chain := network.BuildChain(8, func(header *protocol.Header) {
		if header.Batch > 4 {
			header.NextMemberSetHash = protocol.Hash{1}
		}
	})
	_, err := exportAndReadExtent(t, audit.BuildSource(t, network.Trust, chain), document.ExportRequest{})
	assert.ErrorContains(t, err, "lacks its handover")
}

func TestExtentRefusesMissingBatches(t *testing.T) {
	records, _ := audit.SplitRecords(t, exportHistory(t, shortRequest))
	_, err := audit.ReadExtent(bytes.NewReader(audit.JoinRecords(t, slices.Delete(slices.Clone(records), 5, 6))))
	assert.ErrorContains(t, err, "batch 8 is dropped")
	for _, claimed := range [][2]uint64{{1, 9}, {7, 50}, {7, 1000}} {
		records[0].Payload = codec.Encode(&audit.Manifest{FirstBatch: claimed[0], LastBatch: claimed[1]})
		_, err := audit.ReadExtent(bytes.NewReader(audit.JoinRecords(t, records)))
		assert.ErrorIs(t, err, audit.ErrInvalidBundle, claimed)
	}
}

func TestDefaultRangeEndsAtCheckpointBatch(t *testing.T) {
	extent, err := exportAndReadExtent(t, audit.BuildSource(t, getHistory().Trust, getHistory().Chain), document.ExportRequest{CheckpointBatch: 50})
	require.NoError(t, err)
	assert.Equal(t, []uint64{1, 50}, []uint64{extent.FirstBatch, extent.LastBatch})
}
