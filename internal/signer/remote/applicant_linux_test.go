package remote_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
)

func TestJoiningSignerSignsReadinessOnlyIfItCanVote(t *testing.T) {
	t.Parallel()
	f, joined := createFixture(t, nodetest.GetParameters()), createFixture(t, nodetest.GetParameters())
	process, member := f.createSigner(0), f.Members[0]
	member.Config.IsJoining, member.Config.GenesisFile, process.config.GenesisFile = true, joined.GenesisFile, joined.GenesisFile
	var err error
	member.Client, err = client.New(joined.Trust, member.APIURL)
	require.NoError(t, err)
	process.startProcess()
	f.StartMember(0)
	f.waitForReason(0, "not_a_member")
	members := f.Trust.GetVerifier(0).MemberSet.Members
	isReady := func() bool { return joined.QueryReadiness(member, &members[0].MemberRecord) }
	require.Eventually(t, isReady, nodetest.Timeout, 250*time.Millisecond)
	require.False(t, joined.QueryReadiness(member, &members[1].MemberRecord))
	require.NoError(t, os.WriteFile(process.config.VoteLogFile, make([]byte, signer.LogFileSize), 0o600))
	require.False(t, isReady(), "the vote log is lost")

	var copies [2]signer.File
	for index, path := range process.config.GetVoteLogPaths() {
		copies[index], err = signer.OpenLogFile(path)
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(signer.AcceptRisk(copies, signer.Options{}), copies[0].Close(), copies[1].Close()))
	require.False(t, isReady(), "the vote log was recreated without a horizon")
}

func TestJoiningSignerRefusesVoteLogOfAnotherOwner(t *testing.T) {
	t.Parallel()
	f, other := createFixture(t, nodetest.GetParameters()), createFixture(t, nodetest.GetParameters())
	process := f.createSigner(0)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, remote.Run(ctx, process.config, process.environment))
	process.config.KeyFile, f.Members[0].Config.IsJoining = other.Members[0].Config.KeyFile, true
	require.ErrorIs(t, remote.Run(ctx, process.config, process.environment), signer.ErrLogIncompatible)

	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(process.config.KeyFile), config.MemberFileName)))
	process.startProcess()
	f.StartMember(0)
	f.waitForReason(0, "not_a_member")
	record := other.Trust.GetVerifier(0).MemberSet.Members[0].MemberRecord
	rejoining := record
	rejoining.OwnerKey = f.Trust.GetVerifier(0).MemberSet.Members[0].OwnerKey
	require.Eventually(t, func() bool { return f.QueryReadiness(f.Members[0], &rejoining) }, nodetest.Timeout, 250*time.Millisecond)
	require.False(t, f.QueryReadiness(f.Members[0], &record))
}
