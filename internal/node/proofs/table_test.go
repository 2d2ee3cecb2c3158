package proofs

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/feed/accused"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/storage/statefile"
	"laketon.example/laketon/internal/wire"
)

const testTimeout = 30 * time.Second

// buildConfig returns the configuration of member 0, whose clock advances only while a test runs its tasks.
func buildConfig(t *testing.T, trust *protocol.TrustStore) Config {
	stored, err := archive.Open(t.TempDir(), archive.Options{NetworkID: trust.GetLatestVerifier().NetworkID})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, stored.Close()) })
	return Config{
		Logger: slog.New(slog.DiscardHandler), Trust: trust, Engine: core.NewEngineHandle(), Links: core.NewLinks(), Archive: stored,
		Clock:   core.NewClock(func() time.Time { return time.UnixMilli(trust.GetGenesis().StartTimeUnixMillis) }, func() time.Duration { return 0 }),
		Accused: accused.NewTable(trust, feed.New(trust, emptyArchive{})), Admission: admission.NewController(time.Second, 4),
		DataDirectory: t.TempDir(), VoteLogFile: filepath.Join(t.TempDir(), "votes.log"), MaxTableSize: 64 << 20, ReportWriteFault: func(bool, bool) {},
	}
}

func newService(t *testing.T, config Config) *Service {
	service, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, service.Close()) })
	return service
}

// newIdleService returns a service whose passes and writes the test performs.
func newIdleService(t *testing.T) (*Service, *testnet.Network) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	return newService(t, buildConfig(t, network.Trust)), network
}

func startTask(t *testing.T, task func(context.Context)) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { task(t.Context()) })
}

func startService(t *testing.T, config Config) *Service {
	config.Clock = core.NewClock(config.Clock.ReadWallClock, core.NewBootClockReader())
	service := newService(t, config)
	startTask(t, service.RunTasks)
	return service
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 5*time.Millisecond)
}

// sendVote delivers a vote of member 3.
func sendVote(service *Service, network *testnet.Network, voteType protocol.StatementType, round uint64) {
	statement := protocol.Statement{Type: voteType, MemberSetHash: network.Verifier.MemberSetHash, Round: round}
	service.ObserveMessage(3, &wire.Message{Body: &wire.Vote{Statement: statement, Share: network.Keys[3].SignVote(statement.BuildMessage(network.Verifier.NetworkID))}}, 1)
}

func countReceived(t *testing.T, dataDirectory string) (count int) {
	log, err := evidencelog.OpenReceivedLog(dataDirectory, nil, nil)
	require.NoError(t, err)
	require.NoError(t, log.ReplayEntries(func(evidencelog.Received) { count++ }))
	return count
}

// requireProofAfterKill starts a service on a copy of the files of killed, and requires that it holds the commit vote of member 3 in round 1.
func requireProofAfterKill(t *testing.T, killed *Service, network *testnet.Network) {
	config := buildConfig(t, network.Trust)
	require.NoError(t, os.CopyFS(config.DataDirectory, os.DirFS(killed.config.DataDirectory)))
	sendVote(startService(t, config), network, protocol.TypeSkip, 1)
	waitUntil(t, func() bool { return config.Accused.IsAccused(3) })
}

func TestKillBeforePassLosesNoStatement(t *testing.T) {
	t.Parallel()
	service, network := newIdleService(t)
	startTask(t, service.received.runWrites)
	sendVote(service, network, protocol.TypeCommit, 1)
	waitUntil(t, func() bool { return countReceived(t, service.config.DataDirectory) == 1 })
	requireProofAfterKill(t, service, network)
}

func TestUnreadableLogSurvivesCommitsAndRestartsUntilItIsRead(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	killed, network := newIdleService(t)
	sendVote(killed, network, protocol.TypeCommit, 1)
	require.NoError(t, killed.received.writeQueued())
	config := buildConfig(t, network.Trust)
	require.NoError(t, os.CopyFS(config.DataDirectory, os.DirFS(killed.config.DataDirectory)))
	var isReadable atomic.Bool
	var failureCount atomic.Int64
	config.FaultHook = func(operation diskfault.Operation, _ string) error {
		if operation != diskfault.OperationRead || isReadable.Load() {
			return nil
		}
		failureCount.Add(1)
		return syscall.EIO
	}
	stopped, err := New(config)
	require.NoError(t, err)
	stopped.restoreStatements()
	sendVote(stopped, network, protocol.TypeSkip, 1)
	require.NoError(t, stopped.Close())
	require.Equal(t, 1, countReceived(t, config.DataDirectory), "only the unread segment is left")

	service := startService(t, config)
	waitUntil(t, func() bool { return failureCount.Load() > 2 })
	require.False(t, config.Accused.IsAccused(3))
	isReadable.Store(true)
	waitUntil(t, func() bool { return config.Accused.IsAccused(3) && len(service.received.log.ListUnread()) == 0 })
}

// closeServiceAfterVote returns a service that received one commit vote and then shut down cleanly.
func closeServiceAfterVote(t *testing.T) (*Service, *testnet.Network) {
	t.Helper()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	service, err := New(buildConfig(t, network.Trust))
	require.NoError(t, err)
	service.restoreStatements()
	sendVote(service, network, protocol.TypeCommit, 1)
	require.NoError(t, service.Close())
	return service, network
}

func TestShutdownMovesTheReceivedLogToTheTable(t *testing.T) {
	t.Parallel()
	service, network := closeServiceAfterVote(t)
	require.Zero(t, countReceived(t, service.config.DataDirectory))
	requireProofAfterKill(t, service, network)
}

func TestOnlyInputThatTheLogLacksHastensTheCommit(t *testing.T) {
	network, uptime := testnet.New(4, 1, protocol.GetDefaultParameters()), time.Duration(0)
	config := buildConfig(t, network.Trust)
	config.Clock = core.NewClock(config.Clock.ReadWallClock, func() time.Duration { return uptime })
	service := newService(t, config)
	service.restoreStatements()
	message := &wire.Message{Body: &wire.Certificate{SignedStatement: *signFirstRound(network, protocol.TypeSkip, 1)}}
	for _, size := range []int{1, loggedByteRate.Burst} {
		uptime += syncInterval
		service.ObserveMessage(3, message, size)
		service.advanceMachine()
		require.Equal(t, size > 1, service.commits.running != nil)
	}
}

func TestFaultyDiskStopsNoComparisonAndLosesNoStatement(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, fault := range map[string]error{"blocked": nil, "full": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := testnet.New(4, 1, protocol.GetDefaultParameters())
			config := buildConfig(t, network.Trust)
			faulty, repairDisk := context.WithCancel(t.Context())
			defer repairDisk()
			var isLogSynced, hasTableFailed atomic.Bool
			config.FaultHook = func(operation diskfault.Operation, path string) error {
				isTable := filepath.Base(path) == tableFileName
				hasTableFailed.CompareAndSwap(false, isTable)
				if faulty.Err() == nil && fault != nil {
					return fault
				}
				<-faulty.Done()
				isLogSynced.CompareAndSwap(false, !isTable && operation == diskfault.OperationSync)
				return nil
			}
			service := startService(t, config)
			sendVote(service, network, protocol.TypeCommit, 1)
			go service.waitForCommit(t.Context(), nil)
			waitUntil(t, hasTableFailed.Load)
			for _, voteType := range []protocol.StatementType{protocol.TypeCommit, protocol.TypeSkip} {
				service.ObserveMessage(1, &wire.Message{Body: &wire.Certificate{SignedStatement: *signFirstRound(network, voteType, 2)}}, 1)
			}
			waitUntil(t, func() bool { return config.Accused.IsAccused(2) })
			repairDisk()
			waitUntil(t, func() bool {
				return isLogSynced.Load() && countReceived(t, config.DataDirectory) == 3 && service.GetStatistics().UsedSize > 0
			})
		})
	}
}

func TestRequestedHistoryThrottlesNobody(t *testing.T) {
	service, network := newIdleService(t)
	chain, certificate := new(wire.Chain), signFirstRound(network, protocol.TypeSkip, 1)
	for range 1000 {
		certificate.Round++
		chain.Certificates = append(chain.Certificates, wire.Certificate{SignedStatement: *certificate})
	}
	service.HandleActions(&consensus.Actions{Sends: []consensus.Send{{To: []protocol.MemberID{2}, Message: &wire.Message{Body: new(wire.SyncRequest)}}}})
	for sender, expected := range map[protocol.MemberID]bool{2: false, 3: true} {
		service.ObserveMessage(sender, &wire.Message{Body: chain}, 1)
		passAllInput(service)
		require.Equal(t, expected, service.machine.IsThrottled(0, sender))
	}
}

func TestCertificateStartsAPassOnlyInAFlood(t *testing.T) {
	service, network := newIdleService(t)
	message := &wire.Message{Body: &wire.Certificate{SignedStatement: *network.BuildChain(1, nil)[0].BuildCommit()}}
	service.ObserveMessage(3, message, 1)
	require.Empty(t, service.wake)
	service.ObserveMessage(3, message, maxDeferredInputSize)
	require.Len(t, service.wake, 1)
}

func TestFullQueueLeavesEachSenderItsShare(t *testing.T) {
	var shares memoryShares
	require.True(t, shares.reserveSize(1, sharedQueueSize, 4))
	require.False(t, shares.reserveSize(1, 1, 4))
	require.True(t, shares.reserveSize(2, sharedQueueSize/4, 4))
	require.False(t, shares.reserveSize(2, 1, 4))
	shares.releaseInputs([]input{{from: 1, size: sharedQueueSize}})
	require.True(t, shares.reserveSize(2, 1, 4))
}

func TestDamagedTableIsReplacedWhileTheNodeRuns(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	service := startService(t, buildConfig(t, network.Trust))
	service.HandleActions(&consensus.Actions{Proofs: []*protocol.Evidence{protocol.NewEvidence(signFirstRound(network, protocol.TypeCommit, 2), signFirstRound(network, protocol.TypeSkip, 2))}})
	sendVote(service, network, protocol.TypeCommit, 1)
	// A table of under a page stays in memory, and is written again.
	service.ObserveMessage(1, buildUnknownSetChain(100), 1)
	service.waitForCommit(t.Context(), nil)
	require.NoError(t, os.Truncate(filepath.Join(service.config.DataDirectory, evidencelog.DirectoryName, tableFileName), 0))
	sendVote(service, network, protocol.TypeSkip, 1000)
	waitUntil(t, func() bool { return service.GetStatistics().DamageCount == 1 })
	sendVote(service, network, protocol.TypeSkip, 1)
	waitUntil(t, func() bool { return slices.Equal([]protocol.MemberID{2, 3}, service.config.Accused.ListAccused()) })
}

func TestTruncatedTableOfUnderAPageIsWrittenAgain(t *testing.T) {
	t.Parallel()
	service, network := newIdleService(t)
	service.restoreStatements()
	sendVote(service, network, protocol.TypeCommit, 1)
	service.passInput()
	require.NoError(t, service.commitNow())
	service.config.StateFiles = statefile.NewMonitor(service.config.Logger)
	require.NoError(t, service.replaceMachine())
	require.NoError(t, os.Truncate(filepath.Join(service.config.DataDirectory, evidencelog.DirectoryName, tableFileName), 0))
	service.config.StateFiles.CheckFiles()
	require.EqualValues(t, 1, service.config.StateFiles.CountLosses())
	require.Zero(t, countReceived(t, service.config.DataDirectory), "only the table may have the vote")
	requireProofAfterKill(t, service, network)
}

func TestHalfSurvivesDamageToTheRestOfTheTable(t *testing.T) {
	t.Parallel()
	stopped, network := closeServiceAfterVote(t)
	table, err := os.OpenFile(filepath.Join(stopped.config.DataDirectory, evidencelog.DirectoryName, tableFileName), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = table.Write(make([]byte, 2*4096))
	require.NoError(t, errors.Join(err, table.Close()))
	requireProofAfterKill(t, stopped, network)
}

// The table stays within its limit although every commit both adds and deletes entries.
func TestFullQuotasFitInTheSmallestTable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	config := buildConfig(t, network.Trust)
	config.MaxTableSize = 1 << 20
	service := newService(t, config)
	for round := range uint64(4000) {
		statement := protocol.Statement{Type: protocol.TypeCommit, MemberSetHash: network.Verifier.MemberSetHash, Round: 1000 + round*2654435761%(1<<32)}
		for sender := range protocol.MemberID(4) {
			service.machine.RestoreMessage(0, sender, &wire.Vote{Statement: statement})
		}
		if round%64 == 0 {
			service.beginCommit()
			require.NoError(t, service.finishCommit())
		}
	}
	usage := service.table.GetUsage()
	senderQuota, _ := evidence.ComputeQuotas(usage.LimitSize, 4)
	t.Logf("usage=%+v bytesPerEntry=%d", usage, usage.UsedSize/int64(service.machine.GetStatistics().RecordCount))
	require.Equal(t, 4*senderQuota, service.machine.GetStatistics().RecordCount)
	require.LessOrEqual(t, usage.UsedSize, usage.LimitSize)
}

// Other senders displace nothing within half of a quota.
func TestDefaultTableGuaranteesEachOf300Senders19400Entries(t *testing.T) {
	serviceConfig := buildConfig(t, testnet.New(4, 1, protocol.GetDefaultParameters()).Trust)
	serviceConfig.MaxTableSize = config.DefaultEvidenceMaxBytes
	senderQuota, _ := evidence.ComputeQuotas(newService(t, serviceConfig).table.GetUsage().LimitSize, 300)
	require.GreaterOrEqual(t, senderQuota/2, 19_400)
}

func TestOnlyAcceptedStatementsAreSyncedWithoutDelay(t *testing.T) {
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	config := buildConfig(t, network.Trust)
	var syncCount atomic.Int64
	config.FaultHook = func(operation diskfault.Operation, _ string) error {
		if operation == diskfault.OperationSync {
			syncCount.Add(1)
		}
		return nil
	}
	synctest.Test(t, func(t *testing.T) {
		writer, err := newReceivedWriter(&config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, writer.closeLog()) })
		startTask(t, writer.runWrites)
		service := &Service{config: config, received: writer}
		sendVote(service, network, protocol.TypeSkip, 1)
		time.Sleep(minSyncInterval - time.Millisecond)
		require.Zero(t, syncCount.Load())
		service.HandleActions(&consensus.Actions{Statements: []*protocol.SignedStatement{signFirstRound(network, protocol.TypeProposal, 1)}})
		synctest.Wait()
		require.EqualValues(t, 1, syncCount.Load())

		sendVote(service, network, protocol.TypeSkip, 2)
		time.Sleep(minSyncInterval + time.Millisecond)
		require.EqualValues(t, 2, syncCount.Load(), "any statement is synced within minSyncInterval")
		time.Sleep(minSyncInterval)
		sendVote(service, network, protocol.TypeSkip, 3)
		synctest.Wait()
		require.EqualValues(t, 3, syncCount.Load(), "a statement after a quiet time, as in a stall, is synced at once")
	})
}

func TestAcceptedStatementStartsACommitIfTheLogMayLackIt(t *testing.T) {
	for _, isLogIncomplete := range []bool{false, true} {
		service, network := newIdleService(t)
		service.restoreStatements()
		service.commits.dueAt = syncInterval
		if isLogIncomplete {
			service.received.queueMessage(0, input{from: 1, size: loggedByteRate.Burst + 1}, 4)
		}
		service.HandleActions(&consensus.Actions{Statements: []*protocol.SignedStatement{signFirstRound(network, protocol.TypeProposal, 1)}})
		service.advanceMachine()
		require.Equal(t, isLogIncomplete, service.commits.running != nil)
	}
}

func TestDamageThatTheLastCommitFindsFailsNoShutdown(t *testing.T) {
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	service, err := New(buildConfig(t, network.Trust))
	require.NoError(t, err)
	service.restoreStatements()
	for round := range uint64(2) {
		service.beginCommit()
		require.NoError(t, service.finishCommit())
		sendVote(service, network, protocol.TypeCommit, 2-round)
		service.passInput()
	}
	service.machine.FlushTable()
	require.NoError(t, os.Truncate(filepath.Join(service.config.DataDirectory, evidencelog.DirectoryName, tableFileName), 0))
	require.NoError(t, service.Close())
	require.Equal(t, 1, service.damageCount)
	requireProofAfterKill(t, service, network)
}

func TestOnlyAnIdenticalCopyOfAVerifiedCertificateIsDropped(t *testing.T) {
	service, network := newIdleService(t)
	verified := network.BuildChain(1, nil)[0].BuildCommit()
	countQueued := func(certificate protocol.SignedStatement) int {
		service.ObserveMessage(3, &wire.Message{Body: &wire.Certificate{SignedStatement: certificate}}, 1)
		_, queued, _ := service.inbox.takeInput()
		return len(queued)
	}
	require.Equal(t, 1, countQueued(*verified))
	service.HandleActions(&consensus.Actions{Certificates: []consensus.RoundCertificate{{SignedStatement: verified}}})
	require.Zero(t, countQueued(*verified))

	otherSigners, otherSignature, otherRound := *verified, *verified, *verified
	otherSigners.Signers = protocol.NewBitmap(verified.Signers.GetSize())
	otherSignature.VoteSignature[1]++
	otherRound.Round++
	require.Equal(t, 3, countQueued(otherSigners)+countQueued(otherSignature)+countQueued(otherRound))
	service.received.markUnlogged(service.config.Clock.ReadMonotonic())
	require.Equal(t, 1, countQueued(*verified), "the first copy may be missing from the log")
}
