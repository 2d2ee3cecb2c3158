package node_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/replica/archive"
)

func TestKnownIssueRestartedNodeServesLastBatchBeforeSync(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForProgress(0, 2)
	for index := 1; index < 4; index++ {
		cluster.StopMember(index)
	}
	member, batch := cluster.Members[0], cluster.WaitForStatus(0, hasReason("no_quorum")).Batch
	cluster.StopMember(0)
	// As after a kill, no checkpoint covers the last batches.
	paths, err := filepath.Glob(filepath.Join(getArchiveDirectory(member), "checkpoint-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	var isSynced atomic.Bool
	member.SetArchiveHook(func(operation archive.Operation, path string) error {
		if operation == archive.OperationSync && filepath.Base(filepath.Dir(path)) == "batches" && !isSynced.Load() {
			channels.WaitForDelay(t.Context(), nodetest.Timeout/2)
			isSynced.Store(true)
		}
		return nil
	})
	cluster.StartMember(0)
	cluster.WaitForBatch(0, batch)
	knownissue.RequireReproduced(t, !isSynced.Load())
}
