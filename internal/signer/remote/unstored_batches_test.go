package remote_test

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/overflowlog"
)

// runWithWriteError stops a node with a remote signer after its archive writes have failed with writeErr for 10 batches.
func runWithWriteError(t *testing.T, writeErr error) (storedBatch, deliveredBatch uint64) {
	f := createFixture(t, nodetest.GetParameters())
	var isFailing atomic.Bool
	f.createSigner(0).startProcess()
	f.Members[0].SetArchiveHook(func(operation diskfault.Operation, path string) error {
		if isFailing.Load() && operation == diskfault.OperationWrite && filepath.Base(filepath.Dir(path)) == "batches" {
			return writeErr
		}
		return nil
	})
	f.StartAll()
	isFailing.Store(true)
	deliveredBatch = f.WaitForProgress(0, 10).Batch
	f.StopMember(0)
	stored, err := archive.Open(filepath.Join(f.Members[0].DataDirectory, archive.DirectoryName), archive.Options{ReadOnly: true})
	require.NoError(t, err)
	defer func() { _ = stored.Close() }()
	overflow, err := overflowlog.ReadRecords(f.Members[0].DataDirectory, stored.GetNetworkID())
	require.NoError(t, err)
	storedBatch = stored.GetLatestBatch()
	require.Less(t, storedBatch, deliveredBatch)
	for _, certificate := range overflow.Certificates {
		if certificate.Header.Batch == storedBatch+1 {
			storedBatch++
		}
	}
	return storedBatch, deliveredBatch
}

func TestFullDiskNodeStoresEachDeliveredBatch(t *testing.T) {
	t.Parallel()
	storedBatch, deliveredBatch := runWithWriteError(t, syscall.ENOSPC)
	require.GreaterOrEqual(t, storedBatch, deliveredBatch)
}

func TestFailingDiskNodeStoresEachDeliveredBatch(t *testing.T) {
	t.Parallel()
	storedBatch, deliveredBatch := runWithWriteError(t, syscall.EIO)
	require.GreaterOrEqual(t, storedBatch, deliveredBatch)
}
