package node_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/overflowlog"
)

func fetchBatchStatusCode(t *testing.T, member *nodetest.Member, batch any) int {
	response, err := http.Get(fmt.Sprint(member.APIURL, "/v1/batches/", batch))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestRecoveredNodesContinueAfterArchiveWithoutCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForBatch(0, 20)
	for index := 1; index < 4; index++ {
		cluster.StopMember(index)
	}
	expected := cluster.WaitForBatch(0, cluster.WaitForStatus(0, hasReason("no_quorum")).Batch)
	for index, member := range cluster.Members {
		cluster.StopMember(index)
		paths, err := filepath.Glob(filepath.Join(getArchiveDirectory(member), "checkpoint-*"))
		require.NoError(t, err)
		logPaths := member.Config.GetVoteLogPaths()
		for _, path := range append(paths, logPaths[0], logPaths[1], filepath.Join(getArchiveDirectory(member), "rounds")) {
			require.NoError(t, os.RemoveAll(path))
		}
		require.NoError(t, node.AcceptRisk(member.Config, new(signer.RiskDelivery)))
	}
	cluster.StartMember(0)
	// Without a checkpoint, the last batch is withheld until the engine has restored it and the archive has synced it.
	status := cluster.WaitForStatus(0, func(status *document.Status) bool { return status.Round > 1 })
	require.Greater(t, status.Round, expected.Round)
	require.GreaterOrEqual(t, status.Batch, expected.Batch-1, "only the last batch may be withheld")
	require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, fetchBatchStatusCode(t, cluster.Members[0], expected.Batch))
	require.Equal(t, expected.HeaderHash, cluster.WaitForBatch(0, expected.Batch).HeaderHash)
	cluster.WaitForStatus(0, func(status *document.Status) bool { return status.Batch >= expected.Batch })
	cluster.StartAll()
	requireSameHistory(t, cluster, cluster.WaitForProgress(0, 3).Batch)
	require.Equal(t, expected.HeaderHash, cluster.WaitForBatch(1, expected.Batch).HeaderHash)
}

func TestNodeNeitherDeliversNorDeniesUnsyncedLatestBatch(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	var isBlocked atomic.Bool
	unblocked := make(chan struct{})
	unblockSyncs := sync.OnceFunc(func() { close(unblocked) })
	defer unblockSyncs()
	member.SetArchiveHook(func(operation diskfault.Operation, _ string) error {
		if operation == diskfault.OperationSync && isBlocked.Load() {
			<-unblocked
		}
		return nil
	})
	cluster.StartAll()
	isBlocked.Store(true)
	cluster.WaitForProgress(0, 5)
	for index := 1; index < 4; index++ {
		cluster.StopMember(index)
	}
	deliveredBatch := cluster.WaitForStatus(0, hasReason("catching_up")).Batch
	require.Equal(t, http.StatusOK, fetchBatchStatusCode(t, member, deliveredBatch))
	require.Equal(t, http.StatusServiceUnavailable, fetchBatchStatusCode(t, member, deliveredBatch+1))
	require.Equal(t, http.StatusServiceUnavailable, fetchBatchStatusCode(t, member, "latest"))
	unblockSyncs()
	cluster.WaitForBatch(0, deliveredBatch+1)
}

func TestNodeDeliversNoBatchWhileArchiveAndOverflowLogFailToSync(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	var isArchiveFailing, isOverflowFailing atomic.Bool
	member.SetArchiveHook(func(operation diskfault.Operation, _ string) error {
		if operation == diskfault.OperationSync && isArchiveFailing.Load() {
			return syscall.EIO
		}
		return nil
	})
	member.Environment.FaultHook = func(operation diskfault.Operation, path string) error {
		if isOverflowFailing.Load() && operation == diskfault.OperationSync && filepath.Base(path) == overflowlog.FileName {
			return syscall.EIO
		}
		return nil
	}
	cluster.StartAll()
	isOverflowFailing.Store(true)
	isArchiveFailing.Store(true)
	defer isArchiveFailing.Store(false)
	batch := cluster.WaitForProgress(1, 5).Batch + 1
	cluster.WaitForBatch(1, batch+2)
	require.Less(t, cluster.WaitForStatus(0, hasReason("catching_up")).Batch, batch)
	require.Equal(t, http.StatusServiceUnavailable, fetchBatchStatusCode(t, member, batch))
	isOverflowFailing.Store(false)
	cluster.WaitForBatch(0, batch)
}

func TestRestartedNodeDoesNotDeliverUnsyncedBatchFromArchive(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	cluster.WaitForProgress(0, 2)
	cluster.StopMember(0)
	cluster.WaitForProgress(1, 3)
	cluster.StopMember(2)
	cluster.StopMember(3)
	headBatch := cluster.WaitForStatus(1, hasReason("no_quorum")).Batch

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
	// The status has the batch that the durability gate has released.
	for deliveredBatch, deadline := uint64(0), time.Now().Add(nodetest.Timeout); deliveredBatch < headBatch-1; {
		require.True(t, time.Now().Before(deadline), "deliveredBatch=%d, expected %d", deliveredBatch, headBatch-1)
		deliveredBatch = cluster.WaitForStatus(0, func(*document.Status) bool { return true }).Batch
		if fetchBatchStatusCode(t, member, headBatch) == http.StatusOK {
			require.Equal(t, http.StatusOK, fetchBatchStatusCode(t, cluster.Members[1], headBatch+1), "batch=%d is served without a sync or a successor", headBatch)
		}
	}
	unblockSyncs()
	cluster.WaitForBatch(0, headBatch)
}

func TestFullDiskDeletesExpiredSegments(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	seedHistory(t, cluster, 1<<16+20, 40)
	member := cluster.Members[0]
	member.Config.RetainedBatchCount = 10
	hasExpiredSegment := func() bool {
		paths, _ := filepath.Glob(filepath.Join(getArchiveDirectory(member), "batches", "0000000000.*"))
		return len(paths) > 0
	}
	require.True(t, hasExpiredSegment())
	member.SetArchiveHook(func(operation diskfault.Operation, path string) error {
		// The other files have allocated space.
		if operation == diskfault.OperationWrite && filepath.Base(filepath.Dir(path)) == "rounds" && hasExpiredSegment() {
			return syscall.ENOSPC
		}
		return nil
	})
	cluster.StartAll()
	cluster.WaitForStatus(0, func(*document.Status) bool { return !hasExpiredSegment() })
	waitForSample(t, member, "laketon_archive_write_failing", 0, 0)
}
