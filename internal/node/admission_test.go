package node_test

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
)

func TestJoinedMemberRefusesGenesisOfAnotherNetwork(t *testing.T) {
	t.Parallel()
	cluster, other := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	cluster.StartMember(0)
	cluster.WaitForStatus(0, hasReason("catching_up"))
	cluster.StopMember(0)
	member := cluster.Members[0]
	member.Config.IsJoining, member.Config.GenesisFile = true, other.GenesisFile
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, node.Run(ctx, member.Config, member.Environment), signer.ErrLogIncompatible)
	require.True(t, slices.ContainsFunc(node.CheckSetup(member.Config), func(result node.CheckResult) bool {
		return result.Subject == "vote log" && result.Verdict == node.VerdictFailed
	}))

	// A node with a remote signer has only its archive too.
	for _, path := range member.Config.GetVoteLogPaths() {
		require.NoError(t, os.Remove(path))
	}
	require.ErrorIs(t, node.Run(ctx, member.Config, member.Environment), archive.ErrWrongNetwork)
}

func TestWaitingNodeReloadsCredentials(t *testing.T) {
	t.Parallel()
	cluster, other := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member, requests, reloaded := cluster.Members[0], make(chan os.Signal, 1), make(chan struct{})
	member.Config.IsJoining, member.Config.KeyFile, member.Environment.ReloadRequests = true, other.Members[0].Config.KeyFile, requests
	member.Environment.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Value.String() == "credentials reloaded" {
			close(reloaded)
		}
		return attribute
	}}))
	cluster.StartMember(0)
	cluster.WaitForStatus(0, hasReason("not_a_member"))
	requests <- syscall.SIGHUP
	select {
	case <-reloaded:
	case <-time.After(nodetest.Timeout / 2):
		t.Fatal("the node logged no reload")
	}
}

func TestHangupSignalDuringStartEndsNoProcess(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"run", "signer"} {
		path := filepath.Join(t.TempDir(), "config.toml")
		require.NoError(t, syscall.Mkfifo(path, 0o600))
		command := exec.CommandContext(t.Context(), "laketon", name, "--config", path)
		require.NoError(t, command.Start())
		// The call returns once the process reads its configuration, which precedes its keys.
		pipe, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		sendSignal(t, syscall.SIGHUP, command)
		require.NoError(t, pipe.Close())
		require.EqualError(t, command.Wait(), "exit status 2", "command=%s, expected a refusal of the empty configuration", name)
	}
}

func TestJoinerWithUnusableVoteLogDoesNotWait(t *testing.T) {
	t.Parallel()
	cluster, other := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	member.Config.IsJoining, member.Config.GenesisFile = true, other.GenesisFile
	member.Environment.OpenVoteLog = func(string) (signer.File, error) { return nil, syscall.ENOSPC }
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, node.Run(ctx, member.Config, member.Environment), syscall.ENOSPC)
}

// createJoinerWithFormerLog returns a member with new keys, whose vote log is bound to its former owner key.
func createJoinerWithFormerLog(t *testing.T) (*nodetest.Cluster, *nodetest.Member, protocol.MemberRecord) {
	cluster, other := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	cluster.StartMember(0)
	cluster.WaitForStatus(0, hasReason("catching_up"))
	cluster.StopMember(0)
	member := cluster.Members[0]
	member.Config.IsJoining, member.Config.KeyFile = true, other.Members[0].Config.KeyFile
	return cluster, member, other.Trust.GetVerifier(0).MemberSet.Members[0].MemberRecord
}

func hasFailedCheck(member *nodetest.Member) bool {
	return slices.ContainsFunc(node.CheckSetup(member.Config), func(result node.CheckResult) bool {
		return result.Verdict == node.VerdictFailed && (result.Subject == "keys" || result.Subject == "vote log")
	})
}

func TestJoinerRefusesVoteLogOfAnotherOwner(t *testing.T) {
	t.Parallel()
	_, member, _ := createJoinerWithFormerLog(t)
	require.True(t, hasFailedCheck(member))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, node.Run(ctx, member.Config, member.Environment), signer.ErrLogIncompatible)
}

func TestJoinerWithoutMemberFileRefusesVoteLogOfAnotherOwner(t *testing.T) {
	t.Parallel()
	cluster, member, record := createJoinerWithFormerLog(t)
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(member.Config.KeyFile), "member.json")))
	cluster.StartMember(0)
	cluster.WaitForStatus(0, hasReason("not_a_member"))
	require.False(t, cluster.QueryReadiness(member, &record))
	record.OwnerKey = cluster.Trust.GetVerifier(0).MemberSet.Members[0].OwnerKey
	require.True(t, cluster.QueryReadiness(member, &record), "a firm may rejoin with its owner key")
}
