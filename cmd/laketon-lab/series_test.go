package main

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/slowtest"
)

func runSeries(t *testing.T, arguments ...string) (output string, exitCode int) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("scripts/run-series needs python3")
	}
	command := exec.CommandContext(t.Context(), "../../scripts/run-series", arguments...)
	content, err := command.CombinedOutput()
	require.NotNil(t, command.ProcessState, err)
	return string(content), command.ProcessState.ExitCode()
}

func TestSeriesComparesVariantsAndReportsMissingMachine(t *testing.T) {
	slowtest.SkipIfShort(t)
	path := writeScenario(t, `{"members": 4, "duration": "1m"}`)
	directory := filepath.Dir(path)
	addresses, err := devnet.AssignLoopbackAddresses(4, 0)
	require.NoError(t, err)
	_, basePort, err := net.SplitHostPort(addresses[0].Peer)
	require.NoError(t, err)
	// The remote shell ignores its host, and runs the command line on this machine.
	output, exitCode := runSeries(t, "remote", "--remote-shell", `sh -c 'sh -c "$1"'`, "--hosts", "127.0.0.1,127.0.0.1", "--lab", os.Args[0],
		"--data", directory+"/data", "--out", directory+"/out", "--collect", directory+"/collected", "--variant", "a=", "--variant", "b=--seed 2",
		"--flags=--promises-only --base-port "+basePort, "--repeats=1", "--duration=3", "--delay=1", "--setup=6", "--cleanup=12", path)
	require.Zero(t, exitCode, output)
	require.Regexp(t, `(?m)^a 1 +\d+\.\d{3} .* -\nb 1 +\d+\.\d{3} .* -\na median of 1 .*\nb median of 1 .*\nb / a `, output)
	report, err := os.ReadFile(directory + "/collected/reports/test.b.1.txt")
	require.NoError(t, err)
	require.Contains(t, string(report), "seed 2")
	require.FileExists(t, directory+"/collected/reports/test.b.1.svg")

	output, exitCode = runSeries(t, "compare", "--lab", os.Args[0], "--reports", directory+"/partial", directory+"/collected/machine-0")
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, "1_machines_missing")
}

func TestSeriesRefusesBadArguments(t *testing.T) {
	path := writeScenario(t, `{"members": 4, "duration": "1m"}`)
	directory := filepath.Dir(path)
	machine := []string{"machine", "--lab", os.Args[0], "--hosts=127.0.0.1", "--data", directory, "--out", directory, path}
	for expected, arguments := range map[string][]string{
		"has passed":          {"--index=0", "--start-at=1"},
		"expected 0 to 0":     {"--index=1", "--start-at=9999999999"},
		"expected NAME=FLAGS": {"--index=0", "--start-at=9999999999", "--variant=../a="},
		"the same name":       {"--index=0", "--start-at=9999999999", "--variant=a=", "--variant=a=--seed 2"},
	} {
		output, exitCode := runSeries(t, slices.Concat(machine, arguments)...)
		require.Equal(t, 2, exitCode, output)
		require.Contains(t, output, expected)
	}
}
