package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/slowtest"
)

const clusterTimeout = 2 * time.Minute

// testDevnet is a running "laketon devnet" process of four members.
type testDevnet struct {
	t        *testing.T
	process  *devnet.Process
	manifest *devnet.Manifest
	logFile  string
}

func startDevnet(t *testing.T, directory string, flags ...string) *testDevnet {
	require.NoError(t, os.RemoveAll(filepath.Join(directory, devnet.ManifestFileName)))
	cluster := &testDevnet{t: t, logFile: filepath.Join(t.TempDir(), "devnet.log")}
	var err error
	cluster.process, err = devnet.StartProcess(append([]string{"laketon", "devnet", "--members", "4", "--base-port", "0", "--dir", directory}, flags...), nil, cluster.logFile)
	require.NoError(t, err)
	t.Cleanup(func() { cluster.process.Terminate(clusterTimeout) })
	cluster.waitForOutput("ready after")
	cluster.manifest, err = devnet.LoadManifest(filepath.Join(directory, devnet.ManifestFileName))
	require.NoError(t, err)
	return cluster
}

// waitForOutput returns the submatches of pattern once the devnet's output matches it.
func (cluster *testDevnet) waitForOutput(pattern string) (submatches []string) {
	cluster.t.Helper()
	ctx, cancel := context.WithTimeout(cluster.t.Context(), clusterTimeout)
	defer cancel()
	expression := regexp.MustCompile(pattern)
	var output []byte
	err := devnet.PollUntil(ctx, func() bool {
		select {
		case <-cluster.process.GetExitChannel():
			cancel()
		default:
		}
		output, _ = os.ReadFile(cluster.logFile)
		submatches = expression.FindStringSubmatch(string(output))
		return submatches != nil
	})
	require.NoError(cluster.t, err, "expected output that matches %q, actual:\n%s", pattern, output)
	return submatches
}

func (cluster *testDevnet) waitUntilPortsFree() {
	require.Eventually(cluster.t, func() bool { return devnet.CheckAddressesFree(cluster.manifest.ListAddresses()) == nil }, clusterTimeout, 20*time.Millisecond)
}

// runLaketon returns the combined output and the exit status of the command.
func runLaketon(t *testing.T, arguments ...string) (string, int) {
	command := exec.CommandContext(t.Context(), "laketon", arguments...)
	output, err := command.CombinedOutput()
	if !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err)
	}
	return string(output), command.ProcessState.ExitCode()
}

func saveResponse(t *testing.T, url string) (path string) {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, string(body))
	path = filepath.Join(t.TempDir(), "response.json")
	require.NoError(t, os.WriteFile(path, body, 0o600))
	return path
}

const verifiedBatchPattern = `batch (\d+) .* leader \d "member-00\d" .* verified`

func TestSavedCertificateVerifiesAfterDevnetStops(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	directory := t.TempDir()
	cluster := startDevnet(t, directory)
	batch := cluster.waitForOutput(verifiedBatchPattern)[1]
	certificateFile := saveResponse(t, cluster.manifest.Members[0].APIURL+"/v1/batches/"+batch+"?wait=30s")

	output, status := runLaketon(t, "devnet", "--dir", directory)
	assert.Equal(t, exitFailure, status)
	assert.Contains(t, output, "another devnet is running")

	cluster.process.Terminate(clusterTimeout)
	assert.Equal(t, "exit status 0", cluster.process.DescribeExit())
	for _, member := range cluster.manifest.Members {
		assert.ErrorIs(t, member.SendSignal(0), syscall.ESRCH, "%s outlived the devnet", member.Name)
	}
	output, status = runLaketon(t, "verify", "--genesis", cluster.manifest.GenesisFile, certificateFile)
	assert.Equal(t, exitSuccess, status, output)
	assert.Contains(t, output, "batch "+batch)

	output, status = runLaketon(t, "devnet", "--dir", directory, "--members", "5")
	assert.Equal(t, exitFailure, status)
	assert.Contains(t, output, fmt.Sprintf("--members=5, but the cluster in %s has 4", directory))

	// A reused directory continues the same history.
	cluster = startDevnet(t, directory)
	assert.Greater(t, parseBatch(t, cluster.waitForOutput(verifiedBatchPattern)[1]), parseBatch(t, batch))
}

func parseBatch(t *testing.T, text string) (batch uint64) {
	_, err := fmt.Sscan(text, &batch)
	require.NoError(t, err)
	return batch
}

func TestDevnetFailsOverAndReportsLeaderlessRounds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	cluster := startDevnet(t, t.TempDir())
	cluster.waitForOutput(verifiedBatchPattern)
	require.NoError(t, cluster.manifest.Members[0].SendSignal(syscall.SIGKILL))
	cluster.waitForOutput(`(?s)member-000 exited and is not restarted: signal: killed(.*? signers \d  verified){3}`)
	require.NoError(t, cluster.manifest.Members[1].SendSignal(syscall.SIGKILL))
	cluster.waitForOutput(`(?s)member-001 exited.*leaderless so far`)
}

func TestNodesStopWhenDevnetIsKilled(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the parent-death signal exists on Linux only")
	}
	cluster := startDevnet(t, t.TempDir())
	require.Error(t, devnet.CheckAddressesFree(cluster.manifest.ListAddresses()))
	cluster.process.SendSignal(os.Kill)
	cluster.waitUntilPortsFree()
}
