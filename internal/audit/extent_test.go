package audit_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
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

func TestExportOmitsEvidenceOfLostMemberSet(t *testing.T) {
	network := testnet.New(4, 1, shortEpochParameters)
	chain, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	laterEvidence := samples.BuildEquivocation(next, 3)
	source := audit.BuildSource(t, network.Trust, chain[:2], samples.BuildEquivocation(network, 2), laterEvidence)
	expected := audit.ExportBundle(t, source, document.ExportRequest{})
	report, err := audit.VerifyFromGenesis(t, network.Trust, expected, audit.Options{})
	require.NoError(t, err)
	assert.Len(t, report.Accusations, 1)
	source.Handovers = nil
	assert.True(t, bytes.Equal(expected, audit.ExportBundle(t, source, document.ExportRequest{})), "the bundle depends on a later handover")

	// A node of an earlier release sends that evidence.
	records, _ := audit.SplitRecords(t, expected)
	records[len(records)-2].Payload = codec.Encode(laterEvidence)
	_, err = audit.ReadExtent(bytes.NewReader(audit.JoinRecords(t, records)))
	assert.ErrorIs(t, err, audit.ErrInvalidBundle)
}

// buildSourceWithoutHandovers returns a source that retains only batches of member set 1.
func buildSourceWithoutHandovers(t *testing.T) (*testnet.Network, audit.Source) {
	network := testnet.New(4, 1, shortEpochParameters)
	firstEpoch, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	history := audit.BuildSource(t, network.Trust, slices.Concat(firstEpoch, next.BuildChain(2, nil))).History
	return network, audit.Source{History: prunedHistory{history, uint64(len(firstEpoch)) + 1}}
}

func TestExportWithGenesisDetectsLossOfAllHandovers(t *testing.T) {
	network, source := buildSourceWithoutHandovers(t)
	source.GenesisSetHash = network.Verifier.MemberSetHash
	_, err := exportAndReadExtent(t, source, document.ExportRequest{})
	require.ErrorIs(t, err, archive.ErrIncomplete)
}

type prunedHistory struct {
	audit.History
	oldestBatch uint64
}

func (history prunedHistory) GetOldestBatch() uint64 { return history.oldestBatch }

func TestAuditRefusesMissingHandoverBeforeLastCertificate(t *testing.T) {
	source := audit.BuildSource(t, getHistory().Trust, getHistory().Chain[:30])
	source.Handovers = source.Handovers[:2]
	_, err := audit.VerifyBundle(t.Context(), getHistory().Trust.CopyUpTo(3), bytes.NewReader(audit.ExportBundle(t, source, document.ExportRequest{})), audit.Options{})
	require.ErrorContains(t, err, "batch 24 retires its member set")
}
