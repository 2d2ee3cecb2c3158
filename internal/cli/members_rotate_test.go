package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
)

func newOfflineOperator(t *testing.T) *memberOperator {
	return newOperatorOfCluster(t, nodetest.CreateCluster(t, 4, nodetest.GetParameters()))
}

// tryRotation runs rotate with the owner key of the member at index, and reports whether it has accepted keyFile.
func (o *memberOperator) tryRotation(index int, keyFile string, flags ...string) bool {
	before, _ := os.ReadFile(keyFile)
	ownerKey := filepath.Join(filepath.Dir(o.Members[index].ConfigFile), config.OwnerKeyFileName)
	output, status := runLaketon(o.t, append([]string{"members", "rotate", "--genesis", o.GenesisFile, "--key-file", keyFile, "--owner-key", ownerKey, "--out", o.newPath()}, flags...)...)
	if status != 0 {
		require.Contains(o.t, output, "expected that member's key file")
		after, err := os.ReadFile(keyFile)
		require.NoError(o.t, err)
		require.Equal(o.t, before, after)
	}
	return status == 0
}

// recreateKeyFile returns a new key file with the key sequences 1 and 2 of the member at index.
func (o *memberOperator) recreateKeyFile(index int) (keyFile string) {
	keyFile = o.newPath()
	for range 2 {
		require.True(o.t, o.tryRotation(index, keyFile))
	}
	return keyFile
}

// removeHolders makes keyFile what commit 4b3e426 writes.
func removeHolders(t *testing.T, keyFile string) string {
	generations, err := config.LoadOnlineKeys(keyFile)
	require.NoError(t, err)
	for index := range generations {
		generations[index].Holder = config.KeyHolder{}
	}
	require.NoError(t, os.WriteFile(keyFile, config.EncodeOnlineKeys(generations), 0o600))
	return keyFile
}

func TestRotateRefusesUnlistedKeysOfAnotherHolder(t *testing.T) {
	t.Parallel()
	o, other := newOfflineOperator(t), newOfflineOperator(t)
	require.False(t, o.tryRotation(1, other.recreateKeyFile(1)), "another network")
	require.False(t, o.tryRotation(1, o.recreateKeyFile(2)), "another member")
	require.True(t, o.tryRotation(1, o.recreateKeyFile(1)))
	require.True(t, o.tryRotation(1, removeHolders(t, o.recreateKeyFile(1)), "--adopt-key-file"), "a file of an earlier release")
}

func TestRotateRefusesForeignKeyFileWithoutHolder(t *testing.T) {
	t.Parallel()
	o, other := newMemberOperator(t, 4), newOfflineOperator(t)
	o.submitFiles(0, o.signRotation(1))
	o.waitForKeySequence(1, 1)
	ownerKey, handovers := filepath.Join(filepath.Dir(o.Members[1].ConfigFile), config.OwnerKeyFileName), o.saveHandovers(0)
	for _, keyFile := range []string{o.Members[2].Config.KeyFile, other.Members[1].Config.KeyFile, removeHolders(t, other.recreateKeyFile(1))} {
		output := o.runCommand(1, "members", "rotate", "--key-file", keyFile, "--handovers", handovers, "--owner-key", ownerKey, "--out", o.newPath())
		require.Contains(t, output, "expected that member's key file")
	}
}

func TestRotateRefusesForeignFileOfEarlierRelease(t *testing.T) {
	t.Parallel()
	o, keyFile := newOfflineOperator(t), newOfflineOperator(t).recreateKeyFile(1)
	require.False(t, o.tryRotation(1, keyFile, "--adopt-key-file"), "the file records its holder")
	require.False(t, o.tryRotation(1, removeHolders(t, keyFile)))
}

func TestKeyCommandsRemoveKeysOfKilledCommand(t *testing.T) {
	o := newOfflineOperator(t)
	keyFile := o.Members[0].Config.KeyFile
	leftover, unrelated := filepath.Join(filepath.Dir(keyFile), "."+filepath.Base(keyFile)+".123.tmp"), filepath.Join(filepath.Dir(keyFile), "."+filepath.Base(keyFile)+".old.123.tmp")
	require.NoError(t, errors.Join(os.Link(keyFile, leftover), os.Link(keyFile, unrelated)))
	require.True(t, o.tryRotation(0, keyFile))
	require.NoFileExists(t, leftover)
	require.FileExists(t, unrelated)
}
