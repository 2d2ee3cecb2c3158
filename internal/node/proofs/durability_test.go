package proofs

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/wire"
)

// newIdleService returns a service whose passes and writes the test performs.
func newIdleService(t *testing.T) (*Service, *testnet.Network) {
	network, logger, wake := testnet.New(4, 1, protocol.GetDefaultParameters()), slog.New(slog.DiscardHandler), make(chan struct{}, 1)
	service := &Service{
		config: Config{
			Logger: logger, Trust: network.Trust, Clock: core.NewClock(time.Now, func() time.Duration { return 0 }), Engine: core.NewEngineHandle(),
			Accused: accused.NewTable(network.Trust, feed.New(network.Trust, emptyArchive{})), Admission: admission.NewController(time.Second, 4),
			ReportWriteFault: func(bool, bool) {},
		},
		writer: newEvidenceWriter(t.TempDir(), logger, wake), wake: wake,
	}
	t.Cleanup(func() { require.NoError(t, service.writer.statements.Close()) })
	service.machine = evidence.New(evidence.Config{
		Trust: network.Trust, Offenders: &service.config.Admission.Offenders, Session: 1, ReadAccepted: service.writer.statements.ReadAccepted,
		ReadCertificates: func(uint32, uint64) []*protocol.SignedStatement { return nil }, ReadUnixMillis: func() int64 { return testnet.StartTimeUnixMillis },
	})
	return service, network
}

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
	require.Len(t, service.wake, 1)
	requirePublishedCount(1)
	findings, err := evidencelog.LoadFindings(nil, service.writer.dataDirectory)
	require.NoError(t, err)
	require.Equal(t, service.machine.ListProofs(), findings.Proofs)
}

func TestProofThatAVoteAwaitsIsSavedWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, network := newIdleService(t)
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

func TestOnlyAcceptedStatementsAreSyncedWithoutDelay(t *testing.T) {
	service, network := newIdleService(t)
	service.machine.HandleStatement(signFirstRound(network, protocol.TypeProposal, 1))
	service.advanceMachine()
	require.NoError(t, service.writer.statements.Append(service.writer.queued.records))
	require.True(t, service.writer.statements.NeedsSync())
	needsSync, err := service.writer.writeQueued(false)
	require.NoError(t, err)
	require.False(t, needsSync)

	service.writer.queueStatements(&evidence.Output{Records: []evidence.Record{{Statement: protocol.Statement{Type: protocol.TypeSkip, Round: 1}}}})
	needsSync, err = service.writer.writeQueued(false)
	require.NoError(t, err)
	require.True(t, needsSync)
}

func TestReceivedVoteStartsThePassThatWritesIt(t *testing.T) {
	service, network := newIdleService(t)
	vote := &wire.Vote{Statement: signFirstRound(network, protocol.TypeSkip, 3).Statement}
	service.ObserveMessage(3, &wire.Message{Body: vote}, 1)
	require.Eventually(t, func() bool { return len(service.wake) == 1 }, 20*time.Second, time.Millisecond)
	service.advanceMachine()
	_, err := service.writer.writeQueued(false)
	require.NoError(t, err)
	var actual []evidence.Received
	require.NoError(t, evidencelog.OpenStatements(service.writer.dataDirectory).LoadReceived(func(received *evidence.Received) { actual = append(actual, *received) }))
	require.Equal(t, []evidence.Received{{From: 3, Statement: vote.Statement}}, actual)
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
