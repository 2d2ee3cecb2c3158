package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
)

// losePendingKeys submits a rotation of the member at index, and returns another that was signed after the loss of the key file.
func (o *memberOperator) losePendingKeys(index int) (rotationPath string) {
	pendingPath := o.signRotation(index)
	require.NoError(o.t, os.Remove(o.Members[index].Config.KeyFile))
	rotationPath = o.signRotation(index)
	o.submitFiles(0, pendingPath)
	return rotationPath
}

func TestRotationReplacesPendingRotationOfLostKeys(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetParameters()
	parameters.EpochLength = 1024
	o := newOperatorOfCluster(t, nodetest.CreateCluster(t, 4, parameters))
	o.StartAll()
	o.WaitForProgress(0, 4)
	require.Contains(t, o.submitFiles(1, o.losePendingKeys(1)), "run members rotate again")
	o.submitFiles(0, o.signRotation(1))
}

func TestRotateAcceptsRecreatedFileAfterLostKeysTookEffect(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	o.losePendingKeys(1)
	o.waitForKeySequence(1, 1)
	o.submitFiles(0, o.signRotation(1))
	o.waitForKeySequence(2, 1)
	o.requireVoteOf(1, 3)
}

func TestRotateRefusesRotatedKeyFileOfAnotherMember(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	for _, index := range []int{1, 2} {
		require.NoError(t, os.Remove(o.Members[index].Config.KeyFile))
		o.submitFiles(0, o.signRotation(index))
	}
	o.waitForKeySequence(1, 1, 2)
	ownerKey := filepath.Join(filepath.Dir(o.Members[1].ConfigFile), config.OwnerKeyFileName)
	output := o.runCommand(1, "members", "rotate", "--key-file", o.Members[2].Config.KeyFile, "--handovers", o.saveHandovers(0), "--owner-key", ownerKey, "--out", o.newPath())
	require.Contains(t, output, "expected that member's key file")
}

func TestRotateAcceptsKeyFileRestoredDuringPendingRotation(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	keyPath := o.Members[1].Config.KeyFile
	backup, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	pendingPath := o.signRotation(1)
	require.NoError(t, os.WriteFile(keyPath, backup, 0o600))
	o.signRotation(1)
	o.submitFiles(0, pendingPath)
	o.waitForKeySequence(1, 1)

	expected, err := config.LoadOnlineKeys(keyPath)
	require.NoError(t, err)
	o.submitFiles(0, o.signRotation(1))
	generations, err := config.LoadOnlineKeys(keyPath)
	require.NoError(t, err)
	require.Equal(t, expected, generations[:len(generations)-1])
	o.waitForKeySequence(2, 1)
	o.requireVoteOf(1, 3)
}

func TestRotateAcceptsRecreatedFileThatWasRotatedTwice(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	keyPath := o.Members[1].Config.KeyFile
	pendingPath := o.signRotation(1)
	require.NoError(t, os.Remove(keyPath))
	o.signRotation(1)
	o.signRotation(1)
	o.submitFiles(0, pendingPath)
	o.waitForKeySequence(1, 1)

	expected, err := config.LoadOnlineKeys(keyPath)
	require.NoError(t, err)
	o.submitFiles(0, o.signRotation(1))
	generations, err := config.LoadOnlineKeys(keyPath)
	require.NoError(t, err)
	require.Equal(t, expected, generations[:len(generations)-1])
	o.waitForKeySequence(3, 1)
	o.requireVoteOf(1, 3)
}
