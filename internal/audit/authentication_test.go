package audit_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

var shortEpochParameters = protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}

// renderReports returns the report on bundle in all three formats.
func renderReports(t *testing.T, trust *protocol.TrustStore, bundle []byte, options audit.Options) string {
	report, err := audit.VerifyFromGenesis(t, trust, bundle, options)
	require.NoError(t, err)
	var output strings.Builder
	require.NoError(t, report.WriteText(&output, newLister(t, report, bundle)))
	require.NoError(t, report.WriteJSON(&output, newLister(t, report, bundle)))
	require.NoError(t, report.WriteCSV(&output, newLister(t, report, bundle)))
	return output.String()
}

// Member 3 is convicted in batch 6 and reinstated after batch 8.
func TestEveryFormatMarksFactsThatCheckpointDoesNotAuthenticate(t *testing.T) {
	first := testnet.New(4, 1, shortEpochParameters)
	firstEpoch, second := first.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	secondEpoch, third := second.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{3}}, func(header *protocol.Header) {
		if header.Batch == 6 {
			header.Convicted.Add(3)
		}
	})
	chain := slices.Concat(firstEpoch, secondEpoch, third.BuildChain(4, nil))
	source := audit.BuildSource(t, first.Trust, chain)
	for name, test := range map[string]struct {
		request          document.ExportRequest
		checkpointBatch  int
		expectedPatterns []string
	}{
		"conviction after the checkpoint": {document.ExportRequest{ToBatch: 1}, 3, []string{
			`^authenticated by   the checkpoint at batch 3, except`, `^latest header .*\[signatures alone]$`, `is convicted in batch 6 .*\[signatures alone]$`,
			`^conviction,6,.*,signatures$`, `"evidence":null,"authenticated_by":"signatures"`, `"batches_authenticated_by":"checkpoint"`,
		}},
		"reinstatement after the checkpoint": {document.ExportRequest{ToBatch: 1}, 7, []string{
			`reinstated by member set 2, which follows the checkpoint;.*\[signatures alone]$`, `^conviction,6,.*,signatures$`,
		}},
		"reinstatement at the checkpoint": {document.ExportRequest{ToBatch: 1}, 8, []string{
			`the checkpoint at batch 8$`, `reinstated by member set 2; the bundle has no proof$`, `^conviction,6,.*,checkpoint$`,
		}},
		"batches after the checkpoint": {document.ExportRequest{}, 5, []string{
			`^batch,3,.*,checkpoint$`, `^batch,4,.*,signatures$`, `^batch,12,.*,signatures$`, `^member_change,4,.*,checkpoint$`, `^member_change,8,.*,signatures$`,
			`^  batch 3 .*Z$`, `^  batch 4 .*\[signatures alone]$`, `^  member set 2 .*\[signatures alone]$`,
			`"authenticated_by":"checkpoint"},\{"batch":4,[^}]*"authenticated_by":"signatures"`, `"batches_authenticated_by":"signatures"`,
		}},
		"instant that needs the next header": {document.ExportRequest{InstantUnixMillis: new(chain[2].Header.TimeUnixMillis - 1)}, 2, []string{
			`^instant .*\[signatures alone]$`, `^instant,.*,signatures$`,
		}},
		"handover that could hide a conviction": {document.ExportRequest{FromBatch: 10, ToBatch: 10}, 12, []string{
			`^  whether members \[3] were convicted before member set 2 .*\[signatures alone]$`, `^unlinked_handover,8,.*,signatures$`,
			`"unlinked_handovers":\[\{"member_set_number":2,"last_batch":8,"members":\[3]}]`, `^conviction,8,.*,signatures$`,
		}},
	} {
		output := renderReports(t, first.Trust, audit.ExportBundle(t, source, test.request), audit.PinCheckpoint(chain[test.checkpointBatch-1]))
		for _, pattern := range test.expectedPatterns {
			assert.Regexp(t, "(?m)"+pattern, output, name)
		}
	}
}
