package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/replica/handoverlog"
	"laketon.example/laketon/internal/replica/overflowlog"
)

func writeOverflowLog(t *testing.T, cluster *nodetest.Cluster, records overflowlog.Records) {
	log, err := overflowlog.Open(cluster.Members[0].Config.DataDirectory, cluster.Trust.GetLatestVerifier().NetworkID)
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

	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(*document.Status) bool {
		restored, err := handoverlog.ReadHandovers(directory)
		return err == nil && len(restored) == 1
	})
}

// startWithOverflowGap runs member 0 alone, with deliveredBatch and its successor in the overflow log after a gap.
func startWithOverflowGap(t *testing.T) (cluster *nodetest.Cluster, deliveredBatch uint64) {
	cluster = nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForBatch(0, 2)
	cluster.StopMember(0)
	deliveredBatch = cluster.WaitForProgress(1, 5).Batch
	certificates := []*protocol.LeaderCertificate{cluster.WaitForBatch(1, deliveredBatch).GetDecoded(), cluster.WaitForBatch(1, deliveredBatch+1).GetDecoded()}
	for index := range cluster.Members {
		cluster.StopMember(index)
	}
	writeOverflowLog(t, cluster, overflowlog.Records{Certificates: certificates})
	cluster.StartMember(0)
	return cluster, deliveredBatch
}

func TestStatusReportsBatchAfterOverflowGap(t *testing.T) {
	t.Parallel()
	cluster, deliveredBatch := startWithOverflowGap(t)
	require.Equal(t, deliveredBatch, cluster.WaitForStatus(0, hasReason("catching_up")).Batch)
}

// Expected failure: the overflow log lacks the history tree's frontier, which the engine needs to pass a gap.
func TestKnownIssueBatchAfterOverflowGapIsNotServed(t *testing.T) {
	t.Parallel()
	cluster, deliveredBatch := startWithOverflowGap(t)
	cluster.WaitForStatus(0, hasReason("catching_up"))
	cluster.WaitForBatch(0, 2)
	_, err := cluster.Members[0].Client.GetBatch(t.Context(), deliveredBatch)
	t.Log(err)
	knownissue.RequireReproduced(t, err != nil)
}
