package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/replica/handoverlog"
	"laketon.example/laketon/internal/signer"
)

func TestRebootInBareQuorumNeedsAcceptRisk(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	cluster.WaitForBatch(0, 2)
	cluster.StopMember(2)
	cluster.StopMember(3)
	cluster.StartMember(3)
	cluster.WaitForProgress(0, 3)

	cluster.StopMember(3)
	require.NoError(t, os.Remove(signer.GetMarkerPath(cluster.Trust.GetVerifier(0).MemberSet.Members[3].OwnerKey)))
	cluster.StartMember(3)
	cluster.WaitForStatus(3, hasReason("vote_log_unconfirmed"))
	cluster.StopMember(3)
	require.NoError(t, node.AcceptRisk(cluster.Members[3].Config, new(signer.RiskDelivery)))
	cluster.StartMember(3)
	cluster.WaitForProgress(0, 3)
}

func TestNodeDoesNotVoteBelowStoredSetNumber(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	path := filepath.Join(filepath.Dir(cluster.Members[3].Config.VoteLogFile), handoverlog.SetNumberFileName)
	require.NoError(t, os.WriteFile(path, handoverlog.EncodeSetNumber(cluster.Trust.GetVerifier(0).NetworkID, 1), 0o600))
	for index := range cluster.Members {
		cluster.StartMember(index)
	}
	status := cluster.WaitForStatus(3, func(status *document.Status) bool { return status.Batch >= 10 })
	require.Equal(t, "catching_up", status.Reason)
}
