//go:build cgo

package cli

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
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
	_, err := addKeyGeneration(keyPath, new(passphraseFlag), new(protocol.Member), protocol.Hash{}, nil, false)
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

	unlock, err := signer.LockDirectories(nil, logPaths[0])
	require.NoError(t, err)
	require.NoError(t, unlock())
	require.NoError(t, checkMemberOwner(dataDirectory, logPaths), "a service that runs as root")
}

func TestRootCreatesNothingAfterStartOfAnotherUser(t *testing.T) {
	const serviceID = 65534
	member := nodetest.CreateCluster(t, 4, nodetest.GetParameters()).Members[0]
	logPaths, observerDirectory := member.Config.GetVoteLogPaths(), t.TempDir()
	for _, path := range logPaths {
		require.NoError(t, os.WriteFile(path+signer.LockFileSuffix, nil, 0o600))
	}
	for _, path := range []string{logPaths[0] + signer.LockFileSuffix, logPaths[1] + signer.LockFileSuffix, observerDirectory} {
		if err := os.Chown(path, serviceID, serviceID); err != nil {
			t.Skipf("changing an owner needs root: %v", err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireRefusal := func(command *cobra.Command, arguments ...string) {
		command.SetArgs(arguments)
		command.SetErr(t.Output())
		assert.ErrorContains(t, command.ExecuteContext(ctx), "not as root", command.Name())
	}
	for range 2 {
		requireRefusal(newRunCommand(), "--config", member.ConfigFile)
		requireRefusal(newRecoverCommand(), "--config", member.ConfigFile, "--accept-risk")
		requireRefusal(newImportCommand(), "--config", member.ConfigFile, "--node", member.APIURL)
		require.NoError(t, os.RemoveAll(member.Config.DataDirectory))
	}
	directory := filepath.Join(observerDirectory, "history")
	requireRefusal(newObserveCommand(), "--genesis", member.Config.GenesisFile, "--dir", directory, "--listen", "127.0.0.1:0", "--node", member.APIURL)
	require.NoDirExists(t, directory)
}
