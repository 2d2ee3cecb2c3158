package node_test

import (
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

// Every archive has stored 30 batches, and then lost its checkpoint's snapshot and the batches from firstLostBatch to 29.
func TestRestoreResumesWithoutLostOpenBatches(t *testing.T) {
	t.Parallel()
	const firstLostBatch, lastBatch = 27, 30
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	recordSize := len(codec.Encode(&seedHistory(t, cluster, lastBatch, lastBatch)[0])) + crc32.Size
	for index, member := range cluster.Members {
		stored, err := archive.Open(getArchiveDirectory(member), archive.Options{NetworkID: cluster.Trust.GetLatestVerifier().NetworkID})
		require.NoError(t, err)
		require.NoError(t, errors.Join(stored.SaveCheckpoint(nil), stored.Close()))
		segmentPaths, err := filepath.Glob(filepath.Join(getArchiveDirectory(member), "batches", "*"))
		require.NoError(t, err)
		segment, err := os.ReadFile(segmentPaths[0])
		require.NoError(t, err)
		clear(segment[(firstLostBatch-1)*recordSize : (lastBatch-1)*recordSize])
		require.NoError(t, os.WriteFile(segmentPaths[0], segment, 0o600))
		cluster.StartMember(index)
	}
	for index := range cluster.Members {
		cluster.WaitForBatch(index, lastBatch+4)
		cluster.WaitForStatus(index, func(status *document.Status) bool { return status.MissingBatchCount > 0 })
	}
}
