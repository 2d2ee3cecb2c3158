package main

import (
	"flag"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/knownissue"
)

var knownIssueMemberCount = flag.Int("known-issue-members", 0, "run the expected-failure scenarios with this many members; their bugs need 300 on one host")

// requireMissedLimit runs the scenario at path up to three times, until it misses the limit with limitName.
func requireMissedLimit(t *testing.T, path, limitName string) {
	if *knownIssueMemberCount == 0 {
		t.Skip("needs -known-issue-members")
	}
	const maxRunCount = 3
	isMissed := false
	for runCount := 0; runCount < maxRunCount && !isMissed; runCount++ {
		directory, root := filepath.Join(t.TempDir(), "out"), newRootCommand()
		root.SetOut(t.Output())
		root.SetErr(io.Discard)
		root.SetArgs([]string{"run", path, "--members", strconv.Itoa(*knownIssueMemberCount), "--out", directory})
		runErr := root.ExecuteContext(t.Context())
		report, err := check.CheckDirectories(directory)
		require.NoError(t, err, "runErr=%v", runErr)
		require.Equal(t, report.HasViolation(), runErr != nil, "runErr=%v", runErr)
		for _, promise := range report.Promises {
			require.NotEqual(t, check.StatusFailed, promise.Status, promise.Name)
		}
		isMissed = slices.ContainsFunc(report.Expectations, func(result *check.Result) bool {
			return result.Name == limitName && result.Status == check.StatusFailed
		})
	}
	knownissue.RequireReproduced(t, isMissed)
}

func TestKnownIssueManyStandbysResumeLate(t *testing.T) {
	requireMissedLimit(t, "../../scenarios/standbys-take-over.json", "max_gap")
}

func TestKnownIssueReturnOfManyMembersCostsSlots(t *testing.T) {
	requireMissedLimit(t, "../../scenarios/quarter-returns.json", "max_missed_slots")
}

func TestKnownIssueRequestOverloadCostsSlots(t *testing.T) {
	requireMissedLimit(t, "../../scenarios/time-requests-load.json", "max_missed_slots")
}

func TestKnownIssueEvidenceFloodDoublesWait(t *testing.T) {
	requireMissedLimit(t, "../../scenarios/evidence-flood.json", "max_wait_p99_ratio")
}

func TestKnownIssueGatewaysOnOneDiskCostSlots(t *testing.T) {
	requireMissedLimit(t, "../../scenarios/gateway-one-disk.json", "max_missed_slots")
}
