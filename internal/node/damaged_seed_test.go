package node_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
)

func TestJoinerWithDamagedVoteSeedSignsNoReadiness(t *testing.T) {
	t.Parallel()
	cluster, other := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	member.Config.IsJoining, member.Config.KeyFile, member.Config.VoteLogFile = true, other.Members[0].Config.KeyFile, other.Members[0].Config.VoteLogFile
	member.Config.DataDirectory = other.Members[0].Config.DataDirectory
	requireReadiness := func(expected bool) {
		cluster.StartMember(0)
		defer cluster.StopMember(0)
		cluster.WaitForStatus(0, hasReason("not_a_member"))
		require.Equal(t, expected, cluster.QueryReadiness(member, &other.Trust.GetVerifier(0).MemberSet.Members[0].MemberRecord))
		require.Equal(t, expected, !hasFailedCheck(member))
	}
	requireReadiness(true)
	generations, err := member.Config.Unlocker.LoadOnlineKeys(member.Config.KeyFile)
	require.NoError(t, err)
	generations[0].Seeds.Vote[0] ^= 1
	require.NoError(t, os.WriteFile(member.Config.KeyFile, config.EncodeOnlineKeys(generations), 0o600))
	requireReadiness(false)
}
