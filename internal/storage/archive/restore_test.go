package archive

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/diskfault"
)

func TestExtendFrontierNeedsOnlyLaterBatches(t *testing.T) {
	const batchCount, firstStored = 150, 21
	c, a := buildChain(1, batchCount), openArchive(t, t.TempDir(), getTestOptions())
	c.putRange(t, a, 1, batchCount)
	run, err := a.ReadLatestRun(MaxBatch, batchCount)
	require.NoError(t, err)
	require.Len(t, run, batchCount)
	frontiers := []protocol.Frontier{{}}
	for index := range run {
		frontiers = append(frontiers, frontiers[index].AppendHeader(run[index].Header.ComputeHash()))
	}
	a = openArchive(t, t.TempDir(), getTestOptions())
	c.putRange(t, a, firstStored, batchCount)
	for from := range batchCount {
		for size := from + 1; size <= batchCount; size += 7 {
			extended, isComplete, err := a.ExtendFrontier(frontiers[from], uint64(size))
			require.NoError(t, err)
			// The first stored header has the hash of its parent.
			if require.Equal(t, from+1 >= firstStored-1, isComplete); isComplete {
				require.Equal(t, frontiers[size], extended, "from=%d size=%d", from, size)
			}
		}
	}
}

func TestSyncBatchesReportsFailureThatCheckpointSaw(t *testing.T) {
	options, isFailing := getTestOptions(), true
	options.FaultHook = func(operation diskfault.Operation, path string) error {
		if isFailing && operation == diskfault.OperationSync && strings.Contains(path, ".leader.") {
			return syscall.EIO
		}
		return nil
	}
	a := openArchive(t, t.TempDir(), options)
	buildChain(1, 3).putRange(t, a, 1, 3)
	require.ErrorIs(t, a.SaveCheckpoint(nil), syscall.EIO)
	isFailing = false
	require.ErrorIs(t, a.SyncBatches(), syscall.EIO)
	require.NoError(t, a.SyncBatches())
}

func TestCheckpointListsNoRecordThatFailedSyncLost(t *testing.T) {
	directory, options := t.TempDir(), getTestOptions()
	syncedContent := map[string][]byte{}
	var isFailing bool
	options.FaultHook = func(operation diskfault.Operation, path string) (err error) {
		if operation != diskfault.OperationSync || !strings.Contains(path, ".leader.") {
			return nil
		} else if isFailing {
			return errors.Join(syscall.EIO, os.WriteFile(path, syncedContent[path], 0o600))
		}
		syncedContent[path], err = os.ReadFile(path)
		return err
	}
	// Below a stored node of the history tree, a checkpoint has no other reason to read a record.
	const batchCount = 2 << minStoredLevel
	a, certificates := openArchive(t, directory, options), buildChain(1, batchCount)
	certificates.putRange(t, a, 4, batchCount)
	require.NoError(t, a.SyncBatches())
	certificates.putRange(t, a, 1, 3)
	isFailing = true
	require.ErrorIs(t, a.SyncBatches(), syscall.EIO)
	isFailing = false
	require.NoError(t, a.SaveCheckpoint(nil))
	require.Zero(t, a.FindStoredBatch(3))
	abandonArchive(t, a)
	a = openArchive(t, directory, options)
	require.Zero(t, a.FindStoredBatch(3))
	require.NoError(t, a.CheckRange(4, batchCount))
}
