package remote_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/archive"
)

func TestNodesWithFullDisksStopVotingBeforeSignersDropBatches(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	var isFull atomic.Bool
	var signers []*signerProcess
	for index, member := range f.Members {
		signers = append(signers, f.createSigner(index).startProcess())
		member.InjectFullDisk(&isFull)
	}
	f.StartAll()
	isFull.Store(true)
	// A signer's checkpoint follows every 16 batches.
	maxBatch := f.WaitForStatus(0, func(*document.Status) bool { return true }).Batch + 20
	checkBatchBound := func() (fullCount int) {
		for index := range f.Members {
			status := f.WaitForStatus(index, func(*document.Status) bool { return true })
			require.Less(t, status.Batch, maxBatch, "member=%d", index)
			if status.Reason == "vote_log_full" {
				fullCount++
			}
		}
		return fullCount
	}
	// Two members that stop voting end the quorum. A member that synced one batch more than they did never reaches its limit.
	f.WaitForStatus(0, func(*document.Status) bool { return checkBatchBound() >= 2 })
	// Members that report vote_log_full but still vote exceed maxBatch within 40 periods. A busy machine only lowers their batch.
	for range 40 {
		time.Sleep(time.Duration(nodetest.GetParameters().PeriodMillis) * time.Millisecond)
		checkBatchBound()
	}

	// Each node restarts with its archive of this instant, as after a kill.
	crashImages := make([]string, len(signers))
	for index, process := range signers {
		process.stopProcess()
		crashImages[index] = t.TempDir()
		require.NoError(t, os.CopyFS(crashImages[index], os.DirFS(filepath.Join(f.Members[index].DataDirectory, archive.DirectoryName))))
	}
	isFull.Store(false)
	for index, member := range f.Members {
		f.StopMember(index)
		directory := filepath.Join(member.DataDirectory, archive.DirectoryName)
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(crashImages[index], directory))
	}
	for _, process := range signers {
		process.startProcess()
	}
	f.StartAll()
	for batch := range maxBatch {
		f.WaitForBatch(0, batch+1)
	}
}

func TestPeersOfNodesWithFullDisksReportNoQuorum(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	var isFull atomic.Bool
	for index, member := range f.Members[:2] {
		f.createSigner(index).startProcess()
		member.InjectFullDisk(&isFull)
	}
	f.StartAll()
	isFull.Store(true)
	f.waitForReason(3, "no_quorum")
	isFull.Store(false)
	f.WaitForProgress(0, 5)
}
