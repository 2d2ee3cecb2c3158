package node_test

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/wire"
)

func hasReason(expected string) func(*document.Status) bool {
	return func(status *document.Status) bool { return status.Reason == expected }
}

func requireSameHistory(t *testing.T, cluster *nodetest.Cluster, lastBatch uint64) {
	t.Helper()
	for batch := uint64(1); batch <= lastBatch; batch++ {
		expected := cluster.WaitForBatch(0, batch).HeaderHash
		for index := range cluster.Members {
			require.Equal(t, expected, cluster.WaitForBatch(index, batch).HeaderHash, "member %d, batch %d", index, batch)
		}
	}
}

func TestContinueWithoutCoordinatorAndStallWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	coordinator := int(cluster.WaitForProgress(0, 1).GetDecoded().Header.Coordinator)
	observer := (coordinator + 1) % 4
	cluster.StopMember(coordinator)
	cluster.WaitForProgress(observer, 3)

	cluster.StopMember((coordinator + 2) % 4)
	var round *document.Round
	stalled := cluster.WaitForStatus(observer, func(status *document.Status) bool {
		var err error
		round, err = cluster.Members[observer].Client.GetRound(t.Context(), status.Round)
		return err == nil && round.Status == document.RoundLeaderless && status.Reason == "no_quorum"
	})
	require.Nil(t, round.Leader)
	require.False(t, round.IsFinal)

	cluster.StartAll()
	requireSameHistory(t, cluster, stalled.Batch+2)
}

func TestRefillEmptyDiskAndVoteAgain(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForBatch(0, 20)
	cluster.StopMember(3)
	require.NoError(t, os.RemoveAll(cluster.Members[3].DataDirectory))
	cluster.StartAll()
	requireSameHistory(t, cluster, 22)

	cluster.StopMember(1)
	cluster.WaitForProgress(3, 3)
}

func TestResumeAfterRestartOfAllMembers(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	expected := cluster.WaitForBatch(0, 5)
	for index := range cluster.Members {
		cluster.StopMember(index)
	}
	cluster.StartAll()
	require.Equal(t, expected.HeaderHash, cluster.WaitForBatch(1, 5).HeaderHash)
	requireSameHistory(t, cluster, cluster.WaitForProgress(0, 2).Batch)
}

func TestLostLogInStalledClusterNeedsAcceptRisk(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForBatch(0, 2)
	cluster.StopMember(2)
	cluster.StopMember(3)
	require.NoError(t, os.RemoveAll(cluster.Members[3].DataDirectory))
	cluster.StartMember(3)
	cluster.WaitForStatus(3, hasReason("vote_log_lost"))
	require.ErrorContains(t, node.AcceptRisk(cluster.Members[3].Config, new(signer.RiskDelivery)), "another laketon process")

	cluster.StopMember(3)
	require.NoError(t, node.AcceptRisk(cluster.Members[3].Config, new(signer.RiskDelivery)))
	cluster.StartMember(3)
	cluster.WaitForProgress(0, 3)
}

func TestRefuseSecondProcessOnSameDirectory(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	cluster.StartMember(0)
	cluster.WaitForStatus(0, hasReason("catching_up"))
	require.ErrorContains(t, node.Run(t.Context(), cluster.Members[0].Config, node.Environment{}), "another laketon process")
}

type failingFile struct {
	signer.File
	isFailing *atomic.Bool
}

func (file failingFile) Sync() error {
	if file.isFailing.Load() {
		return errors.New("injected sync failure")
	}
	return file.File.Sync()
}

func TestHaltSigningAfterFailedSyncAndKeepServing(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	var isFailing atomic.Bool
	cluster.Members[3].Environment.OpenVoteLog = func(path string) (signer.File, error) {
		file, err := signer.OpenLogFile(path)
		return failingFile{file, &isFailing}, err
	}
	cluster.StartAll()
	isFailing.Store(true)
	// Without member 1, every quorum needs a vote of member 3.
	cluster.StopMember(1)
	cluster.WaitForStatus(3, hasReason("disk_failure"))
	cluster.StartMember(1)
	cluster.WaitForProgress(3, 3)
}

// injectFullDisk makes the archive writes of member fail while isFull is set.
func injectFullDisk(member *nodetest.Member) (isFull *atomic.Bool) {
	isFull = new(atomic.Bool)
	member.InjectFullDisk(isFull)
	return isFull
}

func TestFetchMissedBatchesDuringSlowCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.StopMember(3)
	lastMissedBatch := cluster.WaitForProgress(0, wire.MaxChainCommitCount+4).Batch
	member := cluster.Members[3]
	member.Environment.OpenArchive = func(directory string, options archive.Options) (*archive.Archive, error) {
		options.FaultHook = func(operation diskfault.Operation, _ string) error {
			if operation == diskfault.OperationSync {
				<-t.Context().Done()
			}
			return nil
		}
		return archive.Open(directory, options)
	}
	cluster.StartMember(3)
	for batch := range lastMissedBatch {
		cluster.WaitForBatch(3, batch+1)
	}
}

func TestCompleteArchiveAfterFullDisk(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	isFull := injectFullDisk(cluster.Members[3])
	cluster.StartAll()
	isFull.Store(true)
	lastBatch := cluster.WaitForProgress(3, 10).Batch
	isFull.Store(false)
	cluster.StopMember(3)
	cluster.StartAll()
	requireSameHistory(t, cluster, lastBatch)
}
