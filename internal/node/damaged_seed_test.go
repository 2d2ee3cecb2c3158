package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func TestKnownIssueJoinerWithDamagedVoteSeedSignsReadiness(t *testing.T) {
	t.Parallel()
	cluster, other := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	member.Config.IsJoining, member.Config.KeyFile, member.Config.VoteLogFile = true, other.Members[0].Config.KeyFile, other.Members[0].Config.VoteLogFile
	member.Config.DataDirectory = other.Members[0].Config.DataDirectory
	generations, err := member.Config.Unlocker.LoadOnlineKeys(member.Config.KeyFile)
	require.NoError(t, err)
	generations[0].Seeds.Vote[0] ^= 1
	require.NoError(t, os.WriteFile(member.Config.KeyFile, config.EncodeOnlineKeys(generations), 0o600))
	genesis, err := config.LoadGenesis(cluster.GenesisFile)
	require.NoError(t, err)
	knownissue.RequireReproduced(t, !hasFailedCheck(member))

	cluster.StartMember(0)
	cluster.WaitForStatus(0, hasReason("not_a_member"))
	encoded, err := transport.SendQuery(t.Context(), member.Config.PeerListenAddress, genesis.NetworkID, codec.Encode(new(wire.ReadinessRequest)))
	require.NoError(t, err)
	var readiness wire.SetReadiness
	knownissue.RequireReproduced(t, codec.Decode(encoded, &readiness) == nil && len(readiness.Signatures) == 1)
}
