package node_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/storage/archive"
)

func TestJoinerWithoutFreeSpaceSignsNoReadiness(t *testing.T) {
	t.Parallel()
	cluster, other := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member, links := cluster.Members[0], t.TempDir()
	member.Config.IsJoining, member.Config.KeyFile, member.Config.VoteLogFile = true, other.Members[0].Config.KeyFile, other.Members[0].Config.VoteLogFile
	member.Config.DataDirectory = filepath.Join(links, "data")
	linkDataDirectory := func(target string) {
		require.NoError(t, os.Symlink(target, filepath.Join(links, "next")))
		require.NoError(t, os.Rename(filepath.Join(links, "next"), member.Config.DataDirectory))
	}
	linkDataDirectory(other.Members[0].Config.DataDirectory)
	cluster.StartMember(0)
	defer cluster.StopMember(0)
	cluster.WaitForStatus(0, hasReason("not_a_member"))

	record := &other.Trust.GetVerifier(0).MemberSet.Members[0].MemberRecord
	linkDataDirectory("/proc") // It reports no available block.
	require.False(t, cluster.QueryReadiness(member, record))
	linkDataDirectory(other.Members[0].Config.DataDirectory)
	require.True(t, cluster.QueryReadiness(member, record))
}

func TestJoinerWithLockedArchiveDoesNotStart(t *testing.T) {
	t.Parallel()
	member, other := nodetest.CreateCluster(t, 4, nodetest.GetParameters()).Members[0], nodetest.CreateCluster(t, 4, nodetest.GetParameters()).Members[0]
	member.Config.IsJoining, member.Config.KeyFile = true, other.Config.KeyFile
	unlock, err := archive.LockDirectory(nil, filepath.Join(member.Config.DataDirectory, node.ArchiveDirectoryName))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	require.ErrorIs(t, node.Run(ctx, member.Config, member.Environment), archive.ErrLocked)
	require.NoError(t, unlock())
}
