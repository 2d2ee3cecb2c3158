package remote_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/transport"
)

// countRestoredProofs applies configureHolder to members 0 to 2, calls afterConflict unless it is nil, lets them convict member 3, and restarts them
// without their evidence directories. It requires that the conviction persists, and returns the number of proofs that they then store.
// Each signer that configureHolder returns is restarted too, because it holds shared proofs in memory.
func countRestoredProofs(t *testing.T, configureHolder func(f *fixture, index int) *signerProcess, afterConflict func(f *fixture, isConvicted func() bool)) (proofCount int) {
	const holderCount, accusedIndex = 3, 3
	f, handlers := createFixture(t, nodetest.GetParameters()), make(chan transport.Handler, 2)
	f.Members[0].Environment.OpenNetwork = func(networkConfig transport.Config) (transport.Network, error) {
		handlers <- networkConfig.Handler
		return transport.NewMesh(networkConfig)
	}
	var signers []*signerProcess
	for index := range holderCount {
		if process := configureHolder(f, index); process != nil {
			signers = append(signers, process)
		}
	}
	f.StartAll()
	handler := <-handlers
	for _, frame := range f.BuildConflictingVotes(accusedIndex) {
		handler.HandleFrame(transport.PeerID(f.Members[accusedIndex].ID), transport.LaneVoting, frame)
	}
	isConvicted := func() bool { return f.WaitForProgress(0, 2).GetDecoded().Header.Convicted.Contains(accusedIndex) }
	if afterConflict != nil {
		afterConflict(f, isConvicted)
	}
	f.WaitForStatus(0, func(*document.Status) bool { return isConvicted() })

	for index, member := range f.Members {
		f.StopMember(index)
		require.NoError(t, os.RemoveAll(filepath.Join(member.Config.DataDirectory, evidencelog.DirectoryName)))
	}
	for _, process := range signers {
		process.stopProcess()
		process.startProcess()
	}
	for index := range holderCount {
		f.StartMember(index)
	}
	for index := range holderCount {
		f.waitUntilVoting(index)
	}
	require.True(t, isConvicted())
	for index, member := range f.Members[:holderCount] {
		f.StopMember(index)
		findings, err := evidencelog.LoadFindings(nil, member.Config.DataDirectory)
		require.NoError(t, err)
		proofCount += len(findings.Proofs)
	}
	return proofCount
}

func TestNodeOfRemoteSignerRestoresProofFromItsCopy(t *testing.T) {
	t.Parallel()
	require.Positive(t, countRestoredProofs(t, func(f *fixture, index int) *signerProcess { return f.createSigner(index).startProcess() }, nil))
}

func TestNodeWithLocalKeysRestoresProofFromItsCopy(t *testing.T) {
	t.Parallel()
	require.Positive(t, countRestoredProofs(t, func(*fixture, int) *signerProcess { return nil }, nil))
}

func TestConvictionWaitsForTheCopyOfItsProof(t *testing.T) {
	t.Parallel()
	var copyPaths []string
	require.Positive(t, countRestoredProofs(t, func(f *fixture, index int) *signerProcess {
		copyPaths = append(copyPaths, f.Members[index].Config.VoteLogFile+evidencelog.ProofCopySuffix)
		// A rename of a file over a directory fails, also as root.
		require.NoError(t, os.Mkdir(copyPaths[index], 0o700))
		return nil
	}, func(f *fixture, isConvicted func() bool) {
		for index := range copyPaths {
			f.waitForReason(index, "vote_log_full")
		}
		// A conviction would follow its proof after 6 periods.
		f.WaitForProgress(3, 30)
		require.False(t, isConvicted())
		for _, path := range copyPaths {
			require.NoError(t, os.Remove(path))
		}
	}))
}
