package node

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
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/wire"
)

// newIdleEvidenceService returns a service whose passes and writes the test performs.
func newIdleEvidenceService(t *testing.T) (*evidenceService, *testnet.Network) {
	network, logger, wake := testnet.New(4, 1, protocol.GetDefaultParameters()), slog.New(slog.DiscardHandler), make(chan struct{}, 1)
	service := &evidenceService{
		logger: logger, trust: network.Trust, clock: core.NewClock(time.Now, func() time.Duration { return 0 }), engine: core.NewEngineHandle(),
		accused: accused.NewTable(network.Trust, feed.New(network.Trust, emptyArchive{})), admission: admission.NewController(time.Second, 4),
		writer: newEvidenceWriter(t.TempDir(), logger, wake), wake: wake, status: new(statusBoard),
	}
	t.Cleanup(func() { require.NoError(t, service.writer.statements.Close()) })
	service.machine = evidence.New(evidence.Config{
		Trust: network.Trust, Offenders: &service.admission.Offenders, Session: 1, ReadAccepted: service.writer.statements.ReadAccepted,
		ReadCertificates: func(uint32, uint64) []*protocol.SignedStatement { return nil }, ReadUnixMillis: func() int64 { return testnet.StartTimeUnixMillis },
	})
	return service, network
}

func signFirstRound(network *testnet.Network, statementType protocol.StatementType, signerIndex int) *protocol.SignedStatement {
	return network.SignStatement(protocol.Statement{Type: statementType, MemberSetHash: network.Verifier.MemberSetHash, Round: 1}, signerIndex)
}

func TestProofIsDurableBeforeClientsOrTheEngineGetIt(t *testing.T) {
	service, network := newIdleEvidenceService(t)
	requirePublishedCount := func(expected int) {
		t.Helper()
		service.advanceMachine()
		require.Len(t, service.accused.ListAccused(), expected)
		require.Len(t, service.accused.ListProofs(), expected)
		require.Equal(t, expected, service.engine.Inbox.CountEvents())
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
	findings, err := evidencelog.LoadFindings(service.writer.dataDirectory)
	require.NoError(t, err)
	require.Equal(t, service.machine.ListProofs(), findings.Proofs)
}

func TestProofThatAVoteAwaitsIsSavedWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, network := newIdleEvidenceService(t)
		service.writer.getRoundDelay = func() time.Duration { return time.Hour }
		go service.writer.runSaves(t.Context())
		// The second proof arrives within minFindingsInterval, since no time passes.
		for savedCount, signerIndex := range []int{2, 3} {
			proof := protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, signerIndex), signFirstRound(network, protocol.TypeSkip, signerIndex))
			for index, actions := range []*consensus.Actions{{Proofs: []*protocol.Evidence{proof}}, {AwaitsProofSync: true}} {
				service.followActions(consensus.Instant{}, actions)
				service.advanceMachine()
				synctest.Wait()
				require.Len(t, service.writer.getDurableProofs(), savedCount+index)
			}
		}
	})
}

func TestBackgroundWorkWaitsForRoundsBeforeTheFirstDelivery(t *testing.T) {
	network, uptime := testnet.New(4, 1, protocol.GetDefaultParameters()), time.Duration(0)
	n := &node{
		trust: network.Trust, engine: new(core.EngineHandle), feed: feed.New(network.Trust, emptyArchive{}),
		clock: core.NewClock(func() time.Time { return time.UnixMilli(testnet.StartTimeUnixMillis + 1010) }, func() time.Duration { return uptime }),
	}
	uptime = time.Second
	require.Zero(t, n.computeBackgroundDelay())
	n.engine.CommittedAt.Store(int64(600 * time.Millisecond))
	require.Positive(t, n.computeBackgroundDelay())
}

func TestAccusationThatEndsBeforeItsSyncIsNeverPublished(t *testing.T) {
	service, network := newIdleEvidenceService(t)
	service.machine.HandleProof(protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 3), signFirstRound(network, protocol.TypeSkip, 3)))
	service.advanceMachine()
	service.followProofs(&evidence.Output{Released: []protocol.MemberID{3}})
	require.NoError(t, service.writer.saveFindings())
	service.advanceMachine()
	require.Empty(t, service.accused.ListAccused())
	require.Len(t, service.accused.ListProofs(), 1)
}

func TestOnlyAcceptedStatementsAreSyncedWithoutDelay(t *testing.T) {
	service, network := newIdleEvidenceService(t)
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
	for _, collectorProcs := range []string{"", "2"} {
		t.Setenv(hosttuning.CollectorProcsVariable, collectorProcs)
		service, network := newIdleEvidenceService(t)
		vote := &wire.Vote{Statement: signFirstRound(network, protocol.TypeSkip, 3).Statement}
		service.observeMessage(3, &wire.Message{Body: vote}, 1)
		require.Eventually(t, func() bool { return len(service.wake) == 1 }, 20*time.Second, time.Millisecond)
		service.advanceMachine()
		_, err := service.writer.writeQueued(false)
		require.NoError(t, err)
		var actual []evidence.Received
		require.NoError(t, evidencelog.OpenStatements(service.writer.dataDirectory).LoadReceived(func(received *evidence.Received) { actual = append(actual, *received) }))
		require.Equal(t, []evidence.Received{{From: 3, Statement: vote.Statement}}, actual)
	}
}

func TestNodeThatCannotStoreAProofIsNotVoting(t *testing.T) {
	service, network := newIdleEvidenceService(t)
	voting := consensus.Status{State: consensus.StateVoting}
	requireStatus := func(expected consensus.Status) {
		t.Helper()
		service.advanceMachine()
		require.Equal(t, expected, service.status.combineStatus(&statusSnapshot{Status: voting}, 0))
	}
	service.machine.HandleProof(protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 3), signFirstRound(network, protocol.TypeSkip, 3)))
	requireStatus(voting)
	service.writer.saveStartedAt = time.Now().Add(-2 * slowFindingsDuration)
	requireStatus(consensus.Status{State: consensus.StateRecovering, Reason: reasonVoteLogSlow})

	directory := filepath.Join(service.writer.dataDirectory, evidencelog.DirectoryName)
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	require.Error(t, service.writer.saveFindings())
	requireStatus(consensus.Status{State: consensus.StateRecovering, Reason: reasonVoteLogFull})
	require.NoError(t, os.Remove(directory))
	require.NoError(t, service.writer.saveFindings())
	requireStatus(voting)
}
