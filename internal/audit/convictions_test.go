package audit_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// Member 4 is convicted in batch 2, reinstated after batch 4, convicted again in batch 6 and removed after batch 8.
func TestEachConvictionHasItsOwnProof(t *testing.T) {
	const convicted = 4
	first := testnet.New(5, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	convictInSecondBatch := func(header *protocol.Header) {
		if header.Batch == header.EpochStart+1 {
			header.Convicted.Add(convicted)
		}
	}
	firstEpoch, second := first.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{convicted}}, convictInSecondBatch)
	secondEpoch, third := second.HandOver(testnet.Edit{Leaving: []protocol.MemberID{convicted}}, convictInSecondBatch)
	source := audit.BuildSource(t, first.Trust, slices.Concat(firstEpoch, secondEpoch, third.BuildChain(3, nil)),
		samples.BuildEquivocation(first, convicted), samples.BuildEquivocation(second, convicted))
	describeConvictions := func(fromBatch uint64) (descriptions []string) {
		report, err := audit.VerifyFromGenesis(t, first.Trust, audit.ExportBundle(t, source, document.ExportRequest{FromBatch: fromBatch}), audit.Options{})
		require.NoError(t, err)
		for _, conviction := range report.Convictions {
			proof := "no proof"
			if conviction.Evidence != nil {
				proof = fmt.Sprint("set ", conviction.Evidence.MemberSetNumber)
			}
			descriptions = append(descriptions, fmt.Sprintf("batch %d, %s", conviction.Batch, proof))
		}
		assert.Empty(t, report.Accusations)
		return descriptions
	}
	for range 2 {
		assert.Equal(t, []string{"batch 2, set 0", "batch 6, set 1"}, describeConvictions(1))
		assert.Equal(t, []string{"batch 4, set 0", "batch 6, set 1"}, describeConvictions(5))
		assert.Equal(t, []string{"batch 4, set 0", "batch 8, set 1"}, describeConvictions(10))
		slices.Reverse(source.Evidence)
	}
	source.Evidence = source.Evidence[:1]
	assert.Equal(t, []string{"batch 2, set 0", "batch 6, no proof"}, describeConvictions(1))
}

// Member 0 leaves and member 6 joins, so ids differ from indexes. Member 6 is convicted in set 1, reinstated, convicted in set 2 and removed.
func TestExtentListsEachConvictionWithoutProof(t *testing.T) {
	const convictedID, convictedIndex = 6, 5
	convictJoiner := func(header *protocol.Header) { header.Convicted.Add(convictedIndex) }
	genesis := testnet.New(6, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2})
	genesisEpoch, first := genesis.HandOver(testnet.Edit{Leaving: []protocol.MemberID{0}, JoinCount: 1}, nil)
	firstEpoch, second := first.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{convictedID}}, convictJoiner)
	secondEpoch, third := second.HandOver(testnet.Edit{Leaving: []protocol.MemberID{convictedID}}, convictJoiner)
	chain := slices.Concat(genesisEpoch, firstEpoch, secondEpoch, third.BuildChain(2, nil))
	firstProof, secondProof := samples.BuildEquivocation(first, convictedIndex), samples.BuildEquivocation(second, convictedIndex)
	for name, test := range map[string]struct {
		batchCount         int
		proofs             []*protocol.Evidence
		expectedSetNumbers []uint32
	}{
		"before any conviction":     {4, nil, nil},
		"in the last header":        {6, nil, []uint32{1}},
		"ending with reinstatement": {8, nil, []uint32{1}},
		"all proofs":                {14, []*protocol.Evidence{firstProof, secondProof}, nil},
		"only the earlier proof":    {14, []*protocol.Evidence{firstProof}, []uint32{2}},
		"only the later proof":      {14, []*protocol.Evidence{secondProof}, []uint32{1}},
		"another member's proof":    {14, []*protocol.Evidence{samples.BuildEquivocation(first, 0)}, []uint32{1, 2}},
	} {
		var expected []audit.MissingProof
		for _, number := range test.expectedSetNumbers {
			expected = append(expected, audit.MissingProof{MemberID: convictedID, MemberSetNumber: number})
		}
		source := audit.BuildSource(t, genesis.Trust, chain[:test.batchCount], test.proofs...)
		for _, fromBatch := range []uint64{1, uint64(test.batchCount)} {
			bundle := audit.ExportBundle(t, source, document.ExportRequest{FromBatch: fromBatch})
			extent, err := audit.ReadExtent(bytes.NewReader(bundle))
			require.NoError(t, err, name)
			assert.Equal(t, expected, extent.MissingProofs, name)
			report, err := audit.VerifyFromGenesis(t, genesis.Trust, bundle, audit.Options{})
			require.NoError(t, err, name)
			unproved := slices.DeleteFunc(report.Convictions, func(conviction *audit.Conviction) bool { return conviction.Evidence != nil })
			assert.Len(t, unproved, len(expected), name)
		}
	}
}

func TestReportStatesWhenEachSealWasRecorded(t *testing.T) {
	for _, sealLag := range []uint32{1, protocol.MaxSealLag} {
		network := testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 16, SealLag: sealLag})
		chain := network.BuildChain(12, func(header *protocol.Header) {
			header.SealDigest = &protocol.Hash{1}
			apitest.FailRoundsBefore(network, 2+uint64(sealLag), 30)(header)
		})
		bundle := audit.ExportBundle(t, audit.BuildSource(t, network.Trust, chain), document.ExportRequest{ToBatch: 2})
		report, err := audit.VerifyFromGenesis(t, network.Trust, bundle, audit.Options{})
		require.NoError(t, err)
		var text, json, csv strings.Builder
		require.NoError(t, report.WriteText(&text, newLister(t, report, bundle)))
		require.NoError(t, report.WriteJSON(&json, newLister(t, report, bundle)))
		require.NoError(t, report.WriteCSV(&csv, newLister(t, report, bundle)))
		for _, output := range []string{text.String(), json.String(), csv.String()} {
			assert.Contains(t, output, document.FormatTime(chain[1+sealLag].Header.TimeUnixMillis))
		}
		assert.Contains(t, text.String(), fmt.Sprintf("longest seal delay %d ms, for batch 2", 15_000+500*sealLag))
	}
}

func TestReportListsParameterChanges(t *testing.T) {
	report, err := verifyHistory(t, exportHistory(t, document.ExportRequest{}), pinBatch(batchCount))
	require.NoError(t, err)
	var output strings.Builder
	require.NoError(t, report.WriteText(&output, nil))
	require.NoError(t, report.WriteJSON(&output, nil))
	assert.Contains(t, output.String(), "period_ms from 500 to 300, max_time_error_ms from 250 to 150\n")
	assert.Contains(t, output.String(), `"parameter_changes":[{"last_batch":24,"name":"period_ms","old_value":500,"new_value":300},`)
}
