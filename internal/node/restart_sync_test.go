package node_test

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/diskfault"
)

func TestRestartedNodeWithholdsLastBatchUntilSync(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForProgress(0, 2)
	for index := 1; index < 4; index++ {
		cluster.StopMember(index)
	}
	cluster.StopMember(0)
	// A status lacks the batches whose sync has not ended.
	member := cluster.Members[0]
	stored, err := archive.Open(getArchiveDirectory(member), archive.Options{ReadOnly: true})
	require.NoError(t, err)
	batch := stored.GetLatestBatch()
	require.NoError(t, stored.Close())
	// As after a kill, no checkpoint covers the last batches.
	paths, err := filepath.Glob(filepath.Join(getArchiveDirectory(member), "checkpoint-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	unblocked := make(chan struct{})
	unblockSyncs := sync.OnceFunc(func() { close(unblocked) })
	defer unblockSyncs()
	member.SetArchiveHook(func(operation diskfault.Operation, path string) error {
		if operation == diskfault.OperationSync && filepath.Base(filepath.Dir(path)) == "batches" {
			<-unblocked
		}
		return nil
	})
	cluster.StartMember(0)
	cluster.WaitForBatch(0, batch-1)
	require.Equal(t, http.StatusServiceUnavailable, fetchBatchStatusCode(t, member, batch))
	require.Equal(t, batch-1, cluster.WaitForStatus(0, func(status *document.Status) bool { return status.Batch >= batch-1 && status.Round > 0 }).Batch)
	unblockSyncs()
	cluster.WaitForBatch(0, batch)
}
