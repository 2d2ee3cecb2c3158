package node_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// Expected failure: the next header records the seal of a batch whose certificate is lost everywhere.
func TestKnownIssueLostOpenBatchBlocksRestore(t *testing.T) {
	t.Parallel()
	const lastBatch = 20
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	chain := seedHistory(t, cluster, lastBatch, lastBatch)
	for index, member := range cluster.Members {
		require.NoError(t, os.RemoveAll(getArchiveDirectory(member)))
		stored, err := archive.Open(getArchiveDirectory(member), archive.Options{NetworkID: cluster.Trust.GetLatestVerifier().NetworkID})
		require.NoError(t, err)
		for _, certificate := range chain {
			if certificate.Header.Batch != lastBatch-1 {
				require.NoError(t, stored.PutCertificate(&certificate))
			}
		}
		require.NoError(t, stored.Close())
		cluster.StartMember(index)
	}
	deadline := time.Now().Add(4 * time.Second)
	status := cluster.WaitForStatus(0, func(status *document.Status) bool { return status.Batch > lastBatch || time.Now().After(deadline) })
	knownissue.RequireReproduced(t, status.Batch <= lastBatch)
}
