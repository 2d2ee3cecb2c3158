package proofs

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/evidencelog"
)

func signFirstRound(network *testnet.Network, statementType protocol.StatementType, signerIndex int) *protocol.SignedStatement {
	return network.SignStatement(protocol.Statement{Type: statementType, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}, signerIndex)
}

func TestProofIsDurableBeforeClientsOrTheEngineGetIt(t *testing.T) {
	service, network := newIdleService(t)
	requirePublishedCount := func(expected int) {
		t.Helper()
		service.advanceMachine()
		require.Len(t, service.config.Accused.ListAccused(), expected)
		require.Len(t, service.config.Accused.ListProofs(), expected)
		require.Equal(t, expected, service.config.Engine.Inbox.CountEvents())
	}
	service.machine.HandleProof(protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 3), signFirstRound(network, protocol.TypeSkip, 3)))
	requirePublishedCount(0)

	directory := filepath.Join(service.writer.dataDirectory, evidencelog.DirectoryName)
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	require.Error(t, service.writer.saveFindings())
	requirePublishedCount(0)

	require.NoError(t, os.Remove(directory))
	require.NoError(t, service.writer.saveFindings())
	require.Len(t, service.urgentWake, 1)
	requirePublishedCount(1)
	findings, err := evidencelog.LoadFindings(nil, service.writer.dataDirectory)
	require.NoError(t, err)
	require.Equal(t, service.machine.ListProofs(), findings.Proofs)
}

func TestProofThatAVoteAwaitsIsSavedWithoutDelay(t *testing.T) {
	service, network := newIdleService(t)
	defer func(writer *findingsWriter) { service.writer = writer }(service.writer)
	synctest.Test(t, func(t *testing.T) {
		service.writer = newFindingsWriter(&service.config, service.urgentWake)
		go service.writer.runSaves(t.Context())
		service.writer.queueProofs(nil)
		synctest.Wait()
		// Each proof arrives within minFindingsInterval, since no time passes.
		for savedCount, signerIndex := range []int{2, 3} {
			proof := protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, signerIndex), signFirstRound(network, protocol.TypeSkip, signerIndex))
			for index, actions := range []*consensus.Actions{{Proofs: []*protocol.Evidence{proof}}, {AwaitsProofSync: true}} {
				service.HandleActions(actions)
				service.advanceMachine()
				synctest.Wait()
				require.Len(t, service.writer.getDurableProofs(), savedCount+index)
			}
		}
	})
}

func TestAccusationThatEndsBeforeItsSyncIsNeverPublished(t *testing.T) {
	service, network := newIdleService(t)
	service.machine.HandleProof(protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 3), signFirstRound(network, protocol.TypeSkip, 3)))
	service.advanceMachine()
	service.handleProofs(&evidence.Output{Released: []protocol.MemberID{3}})
	require.NoError(t, service.writer.saveFindings())
	service.advanceMachine()
	require.Empty(t, service.config.Accused.ListAccused())
	require.Len(t, service.config.Accused.ListProofs(), 1)
}

func TestNodeThatCannotStoreAProofIsNotVoting(t *testing.T) {
	service, network := newIdleService(t)
	type fault struct{ isFailing, isSlow bool }
	var actual fault
	service.config.ReportWriteFault = func(isFailing, isSlow bool) { actual = fault{isFailing, isSlow} }
	requireStatus := func(expected fault) {
		t.Helper()
		service.advanceMachine()
		require.Equal(t, expected, actual)
	}
	service.machine.HandleProof(protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 3), signFirstRound(network, protocol.TypeSkip, 3)))
	requireStatus(fault{})
	service.writer.saveStartedAt = time.Now().Add(-2 * slowFindingsDuration)
	requireStatus(fault{isSlow: true})

	directory := filepath.Join(service.writer.dataDirectory, evidencelog.DirectoryName)
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	require.Error(t, service.writer.saveFindings())
	requireStatus(fault{isFailing: true})
	require.NoError(t, os.Remove(directory))
	require.NoError(t, service.writer.saveFindings())
	requireStatus(fault{})
}

func TestEngineGetsNoProofThatItsCopyLacksAlsoAfterARestart(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	config := buildConfig(t, network.Trust)
	copyPath := config.VoteLogFile + evidencelog.ProofCopySuffix
	// A rename of a file over a directory fails, also as root.
	require.NoError(t, os.Mkdir(copyPath, 0o700))
	first, err := New(config)
	require.NoError(t, err)
	first.machine.HandleProof(protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 3), signFirstRound(network, protocol.TypeSkip, 3)))
	first.advanceMachine()
	require.Error(t, first.writer.saveFindings())
	first.advanceMachine()
	require.Error(t, first.Close())
	second := newService(t, config)
	require.Len(t, second.machine.ListProofs(), 1)
	require.Zero(t, config.Engine.Inbox.CountEvents())

	require.NoError(t, os.Remove(copyPath))
	require.NoError(t, second.writer.saveFindings())
	second.advanceMachine()
	require.Equal(t, 1, config.Engine.Inbox.CountEvents())
}
