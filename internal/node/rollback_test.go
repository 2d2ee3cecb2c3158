package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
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
	require.NoError(t, os.WriteFile(path, handoverlog.EncodeSetNumber(cluster.Trust.GetVerifier(0).NetworkID, 1, protocol.Hash{1}), 0o600))
	for index := range cluster.Members {
		cluster.StartMember(index)
	}
	isLinked := func(status *document.Status) bool { return status.PeerCount == 3 }
	cluster.WaitForStatus(3, isLinked)
	cluster.WaitForProgress(0, 10)
	status := cluster.WaitForStatus(3, isLinked)
	require.Zero(t, status.Batch, "the node has accepted batches of a retired member set")
	require.Equal(t, "catching_up", status.Reason)
}

// Member 0 has no restart marker, and member 1 has one.
func TestNodeTakesRepliesOnlyFromCurrentKeys(t *testing.T) {
	t.Parallel()
	cluster, configurations := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), make(chan transport.Config, 1)
	members := cluster.Trust.GetVerifier(0).MemberSet.Members
	require.NoError(t, signer.RemoveMarkerFile(members[0].OwnerKey))
	for index := range 2 {
		cluster.Members[index].Environment.OpenNetwork = func(configuration transport.Config) (transport.Network, error) {
			configurations <- configuration
			return transport.NewMesh(configuration)
		}
		cluster.StartMember(index)
		admitFrame, reply := (<-configurations).AdmitFrame, codec.Encode(&wire.Message{Body: new(wire.RecoveryReply)})
		require.NotNil(t, admitFrame)
		require.True(t, admitFrame(2, members[2].IdentityKey, reply))
		require.False(t, admitFrame(2, [32]byte{1}, reply))
		require.True(t, admitFrame(2, [32]byte{1}, codec.Encode(&wire.Message{Body: new(wire.RecoveryRequest)})))
	}
}
