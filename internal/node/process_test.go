package node_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/cli"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer/signertest"
)

// The tests of this file run each node as a process of `laketon run`.

func TestMain(m *testing.M) {
	testscript.Main(signertest.PrivateMarkers{Tests: m}, map[string]func(){"laketon": func() { os.Exit(cli.ExecuteCommand(cli.NewRootCommand())) }})
}

// startProcesses returns once every member of cluster votes. They all log to log.
func startProcesses(t *testing.T, cluster *nodetest.Cluster, log io.Writer) (commands []*exec.Cmd) {
	for _, member := range cluster.Members {
		command := exec.CommandContext(t.Context(), "laketon", "run", "--config", member.ConfigFile)
		command.Stderr = log
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		commands = append(commands, command)
	}
	for index := range cluster.Members {
		cluster.WaitForStatus(index, isVoting)
	}
	return commands
}

func sendSignal(t *testing.T, signal os.Signal, commands ...*exec.Cmd) {
	for _, command := range commands {
		require.NoError(t, command.Process.Signal(signal))
	}
}

func TestQuorumMarginOmitsFrozenMembers(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 7, nodetest.GetParameters())
	commands, observer := startProcesses(t, cluster, t.Output()), cluster.Members[0]
	waitForSample(t, observer, "laketon_quorum_margin", 2, 2)
	for _, frozenCount := range []int{1, 3} {
		sendSignal(t, syscall.SIGSTOP, commands[7-frozenCount:]...)
		// A scrape reuses the answers of the last second. The very next one must be right, however long the links last.
		time.Sleep(1100 * time.Millisecond)
		require.LessOrEqual(t, scrapeMetrics(t, observer)["laketon_quorum_margin"], float64(2-frozenCount))
		require.GreaterOrEqual(t, bytes.Count(fetchBody(t, observer.APIURL+"/v1/overview"), []byte(`"can_vote":false`)), frozenCount)
	}
	sendSignal(t, syscall.SIGCONT, commands...)
	waitForSample(t, observer, "laketon_quorum_margin", 2, 2)
}

func TestNodesVoteWhileTheirLogPipeIsFullOrClosed(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func() { require.NoError(t, writer.Close()) }()
	for _, chunkSize := range []int{1 << 20, 1} {
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		for err = nil; err == nil; {
			_, err = writer.Write(make([]byte, chunkSize))
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	commands := startProcesses(t, cluster, writer)
	sendSignal(t, syscall.SIGTERM, commands[3])
	require.NoError(t, commands[3].Wait())

	require.NoError(t, reader.Close())
	cluster.WaitForProgress(0, 5)
}

func TestHangupSignalReloadsToken(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	commands, previous := startProcesses(t, cluster, t.Output()), cluster.NewSealingClient(0)
	isAuthorized := func(sealing *client.Client) bool {
		_, err := sealing.SealBatch(t.Context(), 1, protocol.Hash{1})
		problem, isProblem := errors.AsType[*document.Problem](err)
		return err == nil || isProblem && problem.Status != http.StatusUnauthorized
	}
	cluster.WaitForBatch(0, 1)
	require.NoError(t, os.WriteFile(cluster.Members[0].Config.TokenFile, []byte(strings.Repeat("ab", 32)), 0o600))
	renewed := cluster.NewSealingClient(0)
	sendSignal(t, syscall.SIGHUP, commands[0])
	require.Eventually(t, func() bool { return isAuthorized(renewed) }, nodetest.Timeout/2, 20*time.Millisecond)
	require.False(t, isAuthorized(previous))
}

// sendTimeRequests keeps several requests waiting at each member until the test ends.
func sendTimeRequests(t *testing.T, cluster *nodetest.Cluster) {
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for _, member := range slices.Repeat(cluster.Members, 8) {
		clients.Go(func() {
			_ = devnet.PollUntil(t.Context(), func() bool {
				_, _ = member.Client.GetTime(t.Context()) // Stopped nodes refuse it.
				return false
			})
		})
	}
}

func TestRestartOfAllNodesVoidsNoSealThatTheyHeld(t *testing.T) {
	t.Parallel()
	for _, stopSignal := range []os.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(stopSignal.String(), func(t *testing.T) {
			t.Parallel()
			parameters := nodetest.GetParameters()
			parameters.PeriodMillis, parameters.SealLag = 500, protocol.MaxSealLag
			cluster := nodetest.CreateCluster(t, 4, parameters)
			commands := startProcesses(t, cluster, t.Output())
			sendTimeRequests(t, cluster)
			var batches []uint64
			for cluster.WaitForProgress(0, 2); len(batches) < 3; {
				batch := cluster.SealNextBatch(protocol.Hash{1, byte(len(batches))}).Batch
				batches = append(batches, batch)
				for _, member := range cluster.Members {
					require.Eventually(t, func() bool {
						seal, err := member.Client.GetSeal(t.Context(), batch)
						return err == nil && seal.Digest != nil
					}, nodetest.Timeout, time.Millisecond)
				}
			}
			sendSignal(t, stopSignal, commands...)
			for _, command := range commands {
				_ = command.Wait()
			}
			startProcesses(t, cluster, t.Output())
			for index, batch := range batches {
				recording := cluster.WaitForBatch(0, batch+protocol.MaxSealLag).GetDecoded()
				assert.Equal(t, &protocol.Hash{1, byte(index)}, recording.Header.SealDigest, "batch=%d", batch)
			}
		})
	}
}
