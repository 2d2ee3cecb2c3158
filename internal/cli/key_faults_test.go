package cli

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/signer/remote/remotetest"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// faultyIndex is the member whose keys these tests affect.
const faultyIndex = 2

// keyHolder is the process with the keys of the member at faultyIndex: its node or its signer.
type keyHolder struct {
	keyFile, dataDirectory    string
	startProcess, stopProcess func()
}

func (o *memberOperator) useLocalKeys() *keyHolder {
	return &keyHolder{
		keyFile: o.Members[faultyIndex].Config.KeyFile, startProcess: func() { o.StartMember(faultyIndex) }, stopProcess: func() { o.StopMember(faultyIndex) },
	}
}

func (o *memberOperator) moveKeysToSigner() *keyHolder {
	member, directory := o.Members[faultyIndex], o.t.TempDir()
	o.StopMember(faultyIndex)
	require.NoError(o.t, remotetest.MoveToSigner(member.ConfigFile, directory, o.drawAddresses().Peer))
	configuration, err := config.LoadSigner(filepath.Join(directory, remotetest.ConfigFileName))
	require.NoError(o.t, err)
	member.Config, err = config.Load(member.ConfigFile)
	require.NoError(o.t, err)
	holder := &keyHolder{keyFile: configuration.KeyFile, dataDirectory: configuration.DataDirectory}
	holder.startProcess = func() {
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() {
			assert.NoError(o.t, remote.Run(ctx, configuration, remote.Environment{Logger: member.Environment.Logger}))
		})
		holder.stopProcess = func() {
			cancel()
			running.Wait()
		}
		o.t.Cleanup(holder.stopProcess)
	}
	holder.startProcess()
	o.StartMember(faultyIndex)
	return holder
}

func runWithEachKeyHolder(t *testing.T, test func(t *testing.T, o *memberOperator, holder *keyHolder)) {
	for name, createHolder := range map[string]func(*memberOperator) *keyHolder{"node": (*memberOperator).useLocalKeys, "signer": (*memberOperator).moveKeysToSigner} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := newMemberOperator(t, 4)
			holder := createHolder(o)
			o.StartAll()
			test(t, o, holder)
		})
	}
}

// rotateKeyFile returns once the member at faultyIndex has the keys of keySequence.
func (o *memberOperator) rotateKeyFile(keyFile string, keySequence uint32) {
	path, ownerKey := o.newPath(), filepath.Join(filepath.Dir(o.Members[faultyIndex].ConfigFile), config.OwnerKeyFileName)
	o.runCommand(0, "members", "rotate", "--key-file", keyFile, "--handovers", o.saveHandovers(0), "--owner-key", ownerKey, "--out", path)
	o.submitFiles(0, path)
	o.waitForKeySequence(keySequence, faultyIndex)
}

func (o *memberOperator) replaceFile(path string, content []byte) (previous []byte) {
	previous, err := os.ReadFile(path)
	require.NoError(o.t, err)
	require.NoError(o.t, os.WriteFile(path, content, 0o600))
	return previous
}

func TestMemberVotesThroughoutTheRotationOfALostKeyFile(t *testing.T) {
	t.Parallel()
	runWithEachKeyHolder(t, func(t *testing.T, o *memberOperator, holder *keyHolder) {
		o.StopMember(3)
		require.NoError(t, os.Remove(holder.keyFile))
		o.rotateKeyFile(holder.keyFile, 1)
		o.WaitForProgress(0, 4)
	})
}

func TestDamagedVoteSeedIsReportedUntilTheFileIsRestored(t *testing.T) {
	t.Parallel()
	runWithEachKeyHolder(t, func(t *testing.T, o *memberOperator, holder *keyHolder) {
		holder.stopProcess()
		generations, err := config.LoadOnlineKeys(holder.keyFile)
		require.NoError(t, err)
		generations[0].Seeds.Vote[0] ^= 1
		intact := o.replaceFile(holder.keyFile, config.EncodeOnlineKeys(generations))
		if member := o.Members[faultyIndex]; member.Config.Signer == nil {
			output, status := runLaketon(t, "check", "--config", member.ConfigFile)
			require.Equal(t, 1, status, output)
			require.Contains(t, output, "is damaged")
		}
		holder.startProcess()
		o.waitForReason(faultyIndex, "keys_missing")
		o.replaceFile(holder.keyFile, intact)
		o.requireVoteOf(faultyIndex, 3)
	})
}

func TestRetiredKeyFileIsReportedUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	runWithEachKeyHolder(t, func(t *testing.T, o *memberOperator, holder *keyHolder) {
		retired, err := os.ReadFile(holder.keyFile)
		require.NoError(t, err)
		o.rotateKeyFile(holder.keyFile, 1)
		o.WaitForProgress(0, 30) // The retired keys are no longer accepted.
		holder.stopProcess()
		current := o.replaceFile(holder.keyFile, retired)
		holder.startProcess()
		o.waitForReason(faultyIndex, "keys_missing")
		o.replaceFile(holder.keyFile, current)
		o.requireVoteOf(faultyIndex, 3)
	})
}

// startWithoutGenesisKeys rotates twice, after which the key file holds no key of the genesis.
func startWithoutGenesisKeys(t *testing.T) *memberOperator {
	o := newMemberOperator(t, 4)
	o.rotateKeyFile(o.Members[faultyIndex].Config.KeyFile, 1)
	o.rotateKeyFile(o.Members[faultyIndex].Config.KeyFile, 2)
	o.WaitForProgress(faultyIndex, 10)
	o.StartAll()
	return o
}

func TestSignerWithoutHandoversKeepsItsVoteLog(t *testing.T) {
	t.Parallel()
	o := startWithoutGenesisKeys(t)
	o.StopMember(3)
	o.WaitForProgress(faultyIndex, 10)
	o.moveKeysToSigner()
	o.WaitForProgress(0, 4)
}

func TestRecoverAcceptsKeysOfAnUnknownMemberSet(t *testing.T) {
	t.Parallel()
	o := startWithoutGenesisKeys(t)
	o.StopMember(faultyIndex)
	require.NoError(t, os.RemoveAll(o.Members[faultyIndex].Config.DataDirectory))
	require.NoError(t, node.AcceptRisk(o.Members[faultyIndex].Config, new(signer.RiskDelivery)))
	o.StartMember(faultyIndex)
	o.requireVoteOf(faultyIndex, 3)
}

func TestSignerThatCannotStoreAHandoverIsReported(t *testing.T) {
	t.Parallel()
	o := newMemberOperator(t, 4)
	path := filepath.Join(o.moveKeysToSigner().dataDirectory, handoverlog.FileName)
	o.StartAll()
	require.NoError(t, os.RemoveAll(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	o.submitFiles(0, o.signRotation(1))
	o.waitForReason(faultyIndex, "vote_log_full")
	require.NoError(t, os.Remove(path))
	o.requireVoteOf(faultyIndex, 3)
}
