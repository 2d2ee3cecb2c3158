package proofs

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestFailedWriteOfProofCopyIsRetried(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	proofs := []evidence.Proof{{
		Evidence: protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 3), signFirstRound(network, protocol.TypeSkip, 3)), Accused: []protocol.MemberID{3},
	}}
	config := buildConfig(t, network.Trust)
	synctest.Test(t, func(t *testing.T) {
		writer := newFindingsWriter(&config, make(chan struct{}, 1))
		require.NoError(t, os.Mkdir(writer.proofCopy.Path, 0o700))
		go writer.runSaves(t.Context())
		writer.queueProofs(proofs)
		time.Sleep(5 * syncInterval / 2)
		require.Empty(t, writer.getDurableProofs(), "a conviction must wait for the copy")

		require.NoError(t, os.Remove(writer.proofCopy.Path))
		time.Sleep(syncInterval)
		copied, err := writer.proofCopy.LoadProofs()
		require.NoError(t, err)
		require.Equal(t, proofs, copied)
		require.Len(t, writer.getDurableProofs(), 1)

		require.NoError(t, os.Remove(writer.proofCopy.Path))
		time.Sleep(5 * syncInterval)
		require.NoFileExists(t, writer.proofCopy.Path, "the retries must end after a success")
	})
}
