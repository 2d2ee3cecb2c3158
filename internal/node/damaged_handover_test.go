package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/storage/handoverlog"
)

func TestClusterResumesAfterDamageToEveryLastHandoverRecord(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	completeHandover(t, cluster)
	batch := cluster.WaitForProgress(0, 3).Batch
	for index := range cluster.Members {
		cluster.WaitForBatch(index, batch)
	}
	for index, member := range cluster.Members {
		cluster.StopMember(index)
		path := filepath.Join(member.Config.DataDirectory, handoverlog.FileName)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)-10] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	cluster.StartAll()
	cluster.WaitForProgress(0, 3)
}
