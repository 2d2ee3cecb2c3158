package main

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/check"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/wan"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// TestMain lets the test binary stand in for laketon-lab in the processes that a run starts.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		main()
	}
	os.Exit(m.Run())
}

func writeScenario(t *testing.T, content string) (path string) {
	if runtime.GOOS != "linux" {
		t.Skip("the fault lab needs Linux")
	}
	t.Parallel()
	path = filepath.Join(t.TempDir(), "test.json")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func runScenario(t *testing.T, path string) (directory string, err error) {
	directory = filepath.Join(filepath.Dir(path), "out")
	root := newRootCommand()
	root.SetOut(t.Output())
	root.SetErr(io.Discard)
	root.SetArgs([]string{"run", path, "--promises-only", "--out", directory})
	return directory, root.ExecuteContext(t.Context())
}

func countRecords(t *testing.T, directory string, isMatch func(history.Record) bool) (count int) {
	recorded, err := history.Load(directory)
	require.NoError(t, err)
	for _, record := range recorded.Records {
		if isMatch(record) {
			count++
		}
	}
	return count
}

func isLogCheck(record history.Record) bool { return record.LogCheck != nil }

func TestRunKeepsPromisesUnderLiesAndFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	path := writeScenario(t, `{"members": 7, "seed": 1, "duration": "16s", "parameters": {"epoch_length": 4},
		"liars": {"count": 1, "behaviours": ["skewed_anchors"]},
		"groups": [{"name": "faulty", "from": "honest", "count": 1}],
		"load": {"phases": [{"reads_per_second": 20}]},
		"faults": [
			{"at": "1s", "action": "second_process", "target": "faulty", "duration": "1s"},
			{"at": "2s", "action": "old_disk", "target": "faulty", "backup_at": "1s"},
			{"at": "3s", "action": "partition", "sides": ["faulty", "all"], "duration": "1s"},
			{"at": "4s", "action": "set_behaviours", "target": "liars", "behaviours": ["selective_tickets"]},
			{"at": "5s", "action": "power_loss", "target": "all"}
		]}`)
	directory, err := runScenario(t, path)
	require.NoError(t, err)
	require.FileExists(t, filepath.Join(directory, "report.json"))
	manifest, err := devnet.LoadManifest(filepath.Join(directory, devnet.ManifestFileName))
	require.NoError(t, err)
	require.Len(t, manifest.Members, 7)
	require.GreaterOrEqual(t, countRecords(t, directory, isLogCheck), 6)

	_, err = runScenario(t, path)
	require.ErrorContains(t, err, "holds another run")
	requireCheckReplacesOnlyReport(t, directory)
}

// requireCheckReplacesOnlyReport runs check --out on the history in directory, with a report and with a file of another kind.
func requireCheckReplacesOnlyReport(t *testing.T, directory string) {
	runCheck := func(outputPath string) error {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs([]string{"check", directory, "--out", outputPath})
		return root.ExecuteContext(t.Context())
	}
	require.NoError(t, runCheck(filepath.Join(directory, reportFileName)))
	manifestPath := filepath.Join(directory, devnet.ManifestFileName)
	expected, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	require.ErrorContains(t, runCheck(manifestPath), manifestPath)
	actual, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRunWithoutFsyncLosesSentVotes(t *testing.T) {
	slowtest.SkipIfShort(t)
	directory, err := runScenario(t, writeScenario(t, `{"members": 4, "duration": "5s", "no_fsync": "all",
		"faults": [{"at": "1s", "action": "power_loss", "target": "all"}]}`))
	require.ErrorContains(t, err, "the run has violations")
	require.Positive(t, countRecords(t, directory, func(record history.Record) bool { return record.Missing != nil }))
}

func TestKilledHostResumesItsRun(t *testing.T) {
	slowtest.SkipIfShort(t)
	path := writeScenario(t, `{"members": 4, "hosts": 2, "duration": "20s"}`)
	directory, startAt := filepath.Dir(path), time.Now().Add(5*time.Second).Format(time.RFC3339)
	addresses, err := devnet.AssignLoopbackAddresses(4, 0)
	require.NoError(t, err)
	_, basePort, err := net.SplitHostPort(addresses[0].Peer)
	require.NoError(t, err)
	startHost := func(index int) *devnet.Process {
		prefix := filepath.Join(directory, "host-"+strconv.Itoa(index))
		process, err := devnet.StartProcess([]string{
			os.Args[0], "host", path, "--promises-only", "--hosts", "127.0.0.1,127.0.0.1", "--index", strconv.Itoa(index), "--start-at", startAt,
			"--base-port", basePort, "--data", prefix + "-data", "--out", prefix + "-out",
		}, nil, prefix+".log")
		require.NoError(t, err)
		t.Cleanup(func() {
			if process.Terminate(time.Minute); t.Failed() {
				t.Logf("host %d: %s", index, process.DescribeExit())
			}
		})
		return process
	}
	killed, survivor := startHost(0), startHost(1)
	manifest, err := devnet.WaitForManifest(t.Context(), filepath.Join(directory, "host-0-out"))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		// One of the two members may be the reserve, which sends no votes.
		recorded, err := history.Load(filepath.Join(directory, "host-0-out", "history", "members"))
		return err == nil && len(recorded.Records) > 10
	}, time.Minute, 50*time.Millisecond)
	killed.SendSignal(os.Kill)
	var ownAddresses []devnet.Addresses
	for _, member := range manifest.Members {
		ownAddresses = append(ownAddresses, addresses[member.ID])
	}
	require.Eventually(t, func() bool { return devnet.CheckAddressesFree(ownAddresses) == nil }, time.Minute, 50*time.Millisecond)

	require.Equal(t, "exit status 0", startHost(0).DescribeExit())
	require.Equal(t, "exit status 0", survivor.DescribeExit())
	report, err := check.CheckDirectories(directory)
	require.NoError(t, err)
	require.False(t, report.HasViolation(), report.FormatText())
	require.Positive(t, countRecords(t, directory, isLogCheck))
	require.Positive(t, countRecords(t, directory, func(record history.Record) bool {
		return record.Probe != nil && record.Probe.TripMicros[1-record.Probe.Index] != history.LostTrip
	}))
	require.Equal(t, 2, report.Figures.MachineTime.MachineCount)
}

func TestRunDelaysAndDropsRealPackets(t *testing.T) {
	slowtest.SkipIfShort(t)
	// A round crosses between regions at least three times, and once after its slot has started.
	t.Run("no lead", func(t *testing.T) { requireDelayedRound(t, `{"round_lead_ms": 0}`, 60) })
	t.Run("default lead", func(t *testing.T) { requireDelayedRound(t, `{}`, 20) })
}

func requireDelayedRound(t *testing.T, parameters string, minWaitMillis float64) {
	path := writeScenario(t, `{"members": 4, "duration": "8s", "parameters": `+parameters+`, "network": {"round_trips": ["40ms", "40ms", "40ms"], "loss_share": 0.01, "burst_share": 0.005}}`)
	requireNamespaces(t)
	directory, err := runScenario(t, path)
	require.NoError(t, err)
	report, err := check.CheckDirectories(directory)
	require.NoError(t, err)
	require.Positive(t, report.Figures.BatchCount)
	require.Greater(t, report.Figures.WaitP50Millis, minWaitMillis)
	require.Equal(t, 4, report.Figures.Usage.MemberCount)
	require.Positive(t, report.Figures.SentFrames["Vote"].Mean)
	require.Greater(t, report.Figures.Floor.P50Millis, 20.0, "a quorum needs a datagram from another region")
	require.True(t, slices.ContainsFunc(report.Figures.Phases.Steps, func(phase check.Phase) bool { return phase.Step == "anchor" }))
	require.Positive(t, report.Figures.MemberTime.User.Max)
	require.Positive(t, report.Figures.MemberTime.VoteLogSync.P50)
	require.Equal(t, 1, report.Figures.MachineTime.MachineCount)
	require.FileExists(t, filepath.Join(directory, chartFileName))
}

func requireNamespaces(t *testing.T) {
	probe := []string{"sh", "-c", "command -v nsenter && ip tuntap add mode tun && ip link add type veth"}
	if err := wan.RunInPrivateNetwork(t.Context(), probe, io.Discard, t.Output()); err != nil {
		t.Skipf("this machine allows no network namespace with a tunnel: %v", err)
	}
}

func TestRunAppliesStallRebootAndBrokenRoute(t *testing.T) {
	slowtest.SkipIfShort(t)
	path := writeScenario(t, `{"members": 7, "duration": "22s", "faults": [
		{"at": "1s", "action": "reboot", "target": [0], "duration": "1s"},
		{"at": "15s", "action": "stall", "target": [1], "mean_interval": "10ms", "min_stall": "1s", "max_stall": "1s", "duration": "2s"},
		{"at": "18s", "action": "broken_route", "sides": [[2], "all"], "duration": "2s"}]}`)
	requireNamespaces(t)
	directory, err := runScenario(t, path)
	require.NoError(t, err)
	recorded, err := history.Load(directory)
	require.NoError(t, err)
	for index := range recorded.Records {
		if run := recorded.Records[index].Run; run != nil {
			for _, id := range []protocol.MemberID{1, 2} {
				limit := history.Expectation{From: history.Duration(14 * time.Second), MaxWait: history.Duration(time.Second)}
				limit.Members = []protocol.MemberID{id}
				run.Expectations = append(run.Expectations, limit)
			}
		}
	}
	report, err := check.CheckHistory(recorded)
	require.NoError(t, err)
	require.Equal(t, []string{"max_wait", "max_wait"}, report.ListViolations(), "both victims wait, and stay in the figures")
	require.Equal(t, 1, report.Figures.TimeToVote.SampleCount+report.Figures.TimeToVote.UnfinishedCount)
}
