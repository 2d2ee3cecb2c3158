package node_test

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/evidencelog"
)

// forkLogWriter notes whether the fork is on disk at the moment the node logs it, which precedes every other report.
type forkLogWriter struct {
	dataDirectory string
	wasStored     atomic.Bool
}

func (writer *forkLogWriter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("contradict each other")) {
		findings, err := evidencelog.LoadFindings(nil, writer.dataDirectory)
		writer.wasStored.Store(err == nil && findings.Fork != nil)
	}
	return len(line), nil
}

func TestForkIsDurableBeforeItIsReported(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	witness := cluster.Members[0]
	log := &forkLogWriter{dataDirectory: witness.Config.DataDirectory}
	var sender nodetest.ForkSender
	witness.Environment.Logger = slog.New(slog.NewTextHandler(log, nil))
	witness.Environment.OpenNetwork = sender.OpenNetwork
	cluster.StartAll()
	cluster.WaitForProgress(0, 1)
	// Without peers nobody can tell the restarted node of the fork.
	for index := 1; index < 4; index++ {
		cluster.StopMember(index)
	}
	held := cluster.WaitForProgress(0, 0).GetDecoded()
	sibling := held.Header
	sibling.TimeUnixMillis++
	fork := &evidence.Fork{First: *held, Second: *cluster.CertifyHeader(&sibling)}
	sender.SendFork(fork)
	cluster.WaitForStatus(0, hasReason("fork"))
	require.True(t, log.wasStored.Load())

	cluster.StopMember(0)
	cluster.StartMember(0)
	require.Equal(t, "fork", cluster.WaitForStatus(0, func(*document.Status) bool { return true }).Reason)
}
