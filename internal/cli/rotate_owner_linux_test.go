//go:build cgo

package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/atomicfile"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
)

func TestRecreatedKeyFileBelongsToOwnerOfVoteLog(t *testing.T) {
	const serviceID = 65534
	directory := t.TempDir()
	logPath, keyPath := filepath.Join(directory, signer.LogFileName), filepath.Join(directory, config.OnlineKeysFileName)
	require.NoError(t, signer.CreateLog(logPath))
	if err := os.Chown(logPath, serviceID, serviceID); err != nil {
		t.Skipf("changing an owner needs root: %v", err)
	}
	_, err := addKeyGeneration(keyPath, new(passphraseFlag), new(protocol.Member), nil)
	require.NoError(t, err)
	info, err := os.Stat(keyPath)
	require.NoError(t, err)
	require.Equal(t, atomicfile.Owner{UserID: serviceID, GroupID: serviceID}, atomicfile.GetOwner(info))
}

func TestFirstStartAsRootCreatesNothingInDirectoryOfAnotherUser(t *testing.T) {
	const serviceID = 65534
	member := nodetest.CreateCluster(t, 4, nodetest.GetParameters()).Members[0]
	dataDirectory, logPaths := member.Config.DataDirectory, member.Config.GetVoteLogPaths()
	if err := os.Chown(dataDirectory, serviceID, serviceID); err != nil {
		t.Skipf("changing an owner needs root: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	command := newRunCommand()
	command.SetArgs([]string{"--config", member.ConfigFile})
	command.SetErr(t.Output())
	require.ErrorContains(t, command.ExecuteContext(ctx), "not as root")
	for _, path := range logPaths {
		require.NoFileExists(t, path+signer.LockFileSuffix)
	}

	unlock, err := signer.LockDirectories(logPaths[0])
	require.NoError(t, err)
	require.NoError(t, unlock())
	require.NoError(t, checkFirstStartUser(dataDirectory, logPaths), "a later start as root")
}
