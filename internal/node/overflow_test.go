package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/storage/overflowlog"
)

func writeOverflowLog(t *testing.T, cluster *nodetest.Cluster, records overflowlog.Records) {
	log, err := overflowlog.Open(cluster.Members[0].Config.DataDirectory, cluster.Trust.GetLatestVerifier().NetworkID, nil)
	require.NoError(t, err)
	require.NoError(t, log.PutRecords(records))
	require.NoError(t, log.Close())
}

func TestConflictingOverflowCertificateIsReportedAsFork(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	sibling := cluster.WaitForBatch(0, 2).GetDecoded().Header
	sibling.TimeUnixMillis++
	cluster.StopMember(0)
	writeOverflowLog(t, cluster, overflowlog.Records{Certificates: []*protocol.LeaderCertificate{cluster.CertifyHeader(&sibling)}})
	require.Contains(t, fmt.Sprint(node.CheckSetup(cluster.Members[0].Config)), "in the overflow log, up to batch 2")
	cluster.StartMember(0)
	cluster.WaitForStatus(0, hasReason("fork"))
}

func TestStartRestoresHandoverFromOverflowLog(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	completeHandover(t, cluster)
	for index := range cluster.Members {
		cluster.StopMember(index)
	}
	directory := cluster.Members[0].Config.DataDirectory
	handovers, err := handoverlog.ReadHandovers(directory)
	require.NoError(t, err)
	require.Len(t, handovers, 1)
	writeOverflowLog(t, cluster, overflowlog.Records{Handovers: handovers})
	require.NoError(t, os.Remove(filepath.Join(directory, handoverlog.FileName)))
	require.NoError(t, os.Remove(filepath.Join(directory, handoverlog.LastRecordFileName)))

	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(*document.Status) bool {
		restored, err := handoverlog.ReadHandovers(directory)
		return err == nil && len(restored) == 1
	})
}

func TestBatchesAfterOverflowGapAreServed(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForBatch(0, 2)
	cluster.StopMember(0)
	firstBatch := cluster.WaitForProgress(1, 5).Batch
	certificates := []*protocol.LeaderCertificate{cluster.WaitForBatch(1, firstBatch).GetDecoded(), cluster.WaitForBatch(1, firstBatch+1).GetDecoded()}
	for index := range cluster.Members {
		cluster.StopMember(index)
	}
	writeOverflowLog(t, cluster, overflowlog.Records{Certificates: certificates})
	var isFull atomic.Bool
	cluster.Members[0].InjectFullDisk(&isFull)
	for _, isFullAtStart := range []bool{true, false, false} {
		isFull.Store(isFullAtStart)
		cluster.StartMember(0)
		status := cluster.WaitForStatus(0, hasReason("catching_up"))
		for _, expected := range certificates {
			served, err := cluster.Members[0].Client.GetBatch(t.Context(), expected.Header.Batch)
			require.NoError(t, err)
			require.Equal(t, expected.Header, served.GetDecoded().Header)
		}
		require.Equal(t, firstBatch+1, status.Batch)
		cluster.StopMember(0)
	}
}
