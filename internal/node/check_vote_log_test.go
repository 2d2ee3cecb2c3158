package node_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
)

func TestCheckRefusesVoteLogOfAnotherKind(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	isFailure := func(result node.CheckResult) bool {
		return result.Subject == "vote log" && result.Verdict == node.VerdictFailed
	}
	require.False(t, slices.ContainsFunc(node.CheckSetup(member.Config), isFailure))
	member.Config.VoteLogFile = cluster.GenesisFile
	require.True(t, slices.ContainsFunc(node.CheckSetup(member.Config), isFailure))
}
