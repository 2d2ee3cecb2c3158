package main

import (
	"flag"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/knownissue"
)

var knownIssueMemberCount = flag.Int("known-issue-members", 0, "run the expected-failure scenarios with this many members; their bugs need 300 on one host")

// scenarioRunner runs the scenario at path with the output in directory, and returns the directories that hold its history.
type scenarioRunner func(t *testing.T, path, directory string) (historyDirectories []string, runErr error)

func runOnOneHost(t *testing.T, path, directory string) ([]string, error) {
	root := newRootCommand()
	root.SetOut(t.Output())
	root.SetErr(io.Discard)
	root.SetArgs([]string{"run", path, "--members", strconv.Itoa(*knownIssueMemberCount), "--out", directory})
	return []string{directory}, root.ExecuteContext(t.Context())
}

func runOnVirtualHosts(t *testing.T, path, directory string) ([]string, error) {
	command := exec.CommandContext(t.Context(), "../../scripts/run-hosts-scenario", path, directory, "--members", strconv.Itoa(*knownIssueMemberCount))
	command.Stdout, command.Stderr = t.Output(), t.Output()
	runErr := command.Run()
	historyDirectories, err := filepath.Glob(filepath.Join(directory, "host-*"))
	require.NoError(t, err)
	return historyDirectories, runErr
}

// requireMissedLimit runs the scenario at path up to three times, until it misses a limit with one of limitNames.
func requireMissedLimit(t *testing.T, runScenario scenarioRunner, path string, limitNames ...string) {
	if *knownIssueMemberCount == 0 {
		t.Skip("needs -known-issue-members")
	}
	const maxRunCount = 3
	isMissed := false
	for runCount := 0; runCount < maxRunCount && !isMissed; runCount++ {
		historyDirectories, runErr := runScenario(t, path, filepath.Join(t.TempDir(), "out"))
		report, err := check.CheckDirectories(historyDirectories...)
		require.NoError(t, err, "runErr=%v", runErr)
		require.Equal(t, report.HasViolation(), runErr != nil, "runErr=%v", runErr)
		for _, promise := range report.Promises {
			require.NotEqual(t, check.StatusFailed, promise.Status, promise.Name)
		}
		isMissed = slices.ContainsFunc(report.Expectations, func(result *check.Result) bool {
			return slices.Contains(limitNames, result.Name) && result.Status == check.StatusFailed
		})
	}
	knownissue.RequireReproduced(t, isMissed)
}

func TestKnownIssueManyStandbysResumeLate(t *testing.T) {
	requireMissedLimit(t, runOnOneHost, "../../scenarios/standbys-take-over.json", "max_gap")
}

func TestKnownIssueReturnOfManyMembersCostsSlots(t *testing.T) {
	requireMissedLimit(t, runOnVirtualHosts, "../../scenarios/hosts-quarter-returns.json", "max_missed_slots")
}

func TestKnownIssueHealOfHalvesCatchesUpLate(t *testing.T) {
	requireMissedLimit(t, runOnOneHost, "../../scenarios/split-partition.json", "max_catch_up")
}

func TestKnownIssueEvidenceStormAtSitesCostsSlots(t *testing.T) {
	requireMissedLimit(t, runOnOneHost, "../../scenarios/evidence-storm-sites.json", "default_served_share")
}

func TestKnownIssueRequestOverloadCostsSlots(t *testing.T) {
	requireMissedLimit(t, runOnOneHost, "../../scenarios/time-requests-load.json", "max_overload_p99", "max_missed_slots")
}

func TestKnownIssueEvidenceFloodDoublesWait(t *testing.T) {
	requireMissedLimit(t, runOnOneHost, "../../scenarios/evidence-flood.json", "max_wait_p99_ratio")
}

func TestKnownIssueGatewaysOnOneDiskCostSlots(t *testing.T) {
	requireMissedLimit(t, runOnOneHost, "../../scenarios/gateway-one-disk.json", "max_missed_slots")
}
