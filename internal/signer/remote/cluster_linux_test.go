package remote_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
	"laketon.example/laketon/internal/signer/remote/remotetest"
	"laketon.example/laketon/internal/wire"
)

func TestClusterOfRemoteSignersRecyclesLogsAndResumesAfterAllRestart(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	var signers []*signerProcess
	for index := range f.Members {
		signers = append(signers, f.createSigner(index).startProcess())
	}
	f.StartAll()
	// Each batch takes two records.
	const recyclingBatch = signer.DefaultBlockCount/2 + 5
	f.WaitForLaterStatus(0, recyclingBatch, func(status *document.Status) bool { return status.Batch >= recyclingBatch })
	f.WaitForBatch(0, recyclingBatch)
	for index, process := range signers {
		process.stopProcess()
		f.StopMember(index)
	}
	// Only the signers still hold certificates.
	for index, process := range signers {
		require.NoError(t, os.RemoveAll(f.Members[index].Config.DataDirectory))
		process.startProcess()
	}
	f.StartAll()
	require.Greater(t, f.WaitForProgress(0, 3).Batch, uint64(recyclingBatch))
}

func TestSignerOutageCostsOnlyVotes(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	process := f.createSigner(0).startProcess()
	f.StartAll()
	process.stopProcess()
	f.waitForReason(0, "signer_unreachable")
	expected := f.WaitForProgress(0, 20)
	actual, err := nodetest.RetryWhileStale(t, f.Members[0].Client.GetLatestBatch)
	require.NoError(t, err)
	require.GreaterOrEqual(t, actual.Batch, expected.Batch)
	process.startProcess()
	f.requireVotes(0)
}

// faultyFile calls injectFault before each sync.
type faultyFile struct {
	signer.File
	injectFault func() error
}

func (file faultyFile) Sync() error {
	if err := file.injectFault(); err != nil {
		return err
	}
	return file.File.Sync()
}

func (process *signerProcess) setDiskFault(injectFault func() error) *signerProcess {
	process.environment.OpenVoteLog = func(path string) (signer.File, error) {
		file, err := signer.OpenLogFile(path)
		return faultyFile{file, injectFault}, err
	}
	return process
}

func TestBlockedSignerDiskCostsOnlyVotes(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	var isBlocked atomic.Bool
	f.createSigner(0).setDiskFault(func() error {
		for isBlocked.Load() && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	}).startProcess()
	f.StartAll()
	isBlocked.Store(true)
	f.waitForReason(0, "vote_log_slow")
	f.WaitForProgress(0, 10)
	f.waitForReason(0, "signer_unreachable")
	isBlocked.Store(false)
	f.requireVotes(0)
}

func TestSignerExitsAfterFailedSync(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	var isFailing atomic.Bool
	process := f.createSigner(0).setDiskFault(func() error {
		if isFailing.Load() {
			return syscall.EIO
		}
		return nil
	})
	exited := make(chan error, 1)
	go func() { exited <- remote.Run(t.Context(), process.config, process.environment) }()
	f.StartAll()
	isFailing.Store(true)
	require.ErrorIs(t, <-exited, signer.ErrLogFailed)
	f.waitForReason(0, "signer_unreachable")
}

// startStandby starts the four members, and then the node at standby.
func (f *fixture) startStandby(standby int) {
	for index := range standby {
		f.StartMember(index)
	}
	for index := range standby {
		f.waitUntilVoting(index)
	}
	f.StartMember(standby)
	f.waitForReason(standby, "standby")
	f.WaitForBatch(standby, f.WaitForProgress(0, 2).Batch+1)
}

// primaryFaults each prepare a fault of node 0, and return the function that injects it.
var primaryFaults = map[string]func(f *fixture) (injectFault func()){
	"stopped": func(f *fixture) func() { return func() { f.StopMember(0) } },
	"cut_from_peers": func(f *fixture) func() {
		filter := f.insertPeerFilter(0, nil)
		return func() { filter.isCut.Store(true) }
	},
	"cut_from_signer": func(f *fixture) func() {
		isCut := f.insertProxy(0, 0)
		return func() { isCut.Store(true) }
	},
}

func TestStandbyReplacesPrimary(t *testing.T) {
	t.Parallel()
	for name, prepareFault := range primaryFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := createFixture(t, nodetest.GetParameters())
			f.createSigner(0).startProcess()
			standby := f.addStandby(0)
			injectFault := prepareFault(f)
			f.startStandby(standby)
			injectFault()
			f.waitUntilVoting(standby)
			if name != "stopped" {
				f.WaitForStatus(0, func(status *document.Status) bool {
					return status.PeerCount == 0 && status.State == document.StateRecovering
				})
			}
			f.requireVotes(standby)
		})
	}
}

func TestTwoStandbysFindEachOther(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(0).startProcess()
	f.createSigner(1).startProcess()
	f.StartAll()
	standbys := []int{f.addStandby(0), f.addStandby(1)}
	for _, standby := range standbys {
		f.StartMember(standby)
		f.waitForReason(standby, "standby")
	}
	f.StopMember(0)
	f.StopMember(1)
	f.requireVotes(standbys[0])
}

func TestStandbyResendsLoggedCommitVote(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(0).startProcess()
	standby := f.addStandby(0)
	var isArmed atomic.Bool
	var lost atomic.Pointer[protocol.Statement]
	var sent sync.Map
	var filter *peerFilter
	filter = f.insertPeerFilter(0, func(body wire.Body, isOutbound bool) {
		if vote, isVote := body.(*wire.Vote); isVote && isOutbound && vote.Statement.Type == protocol.TypeCommit && isArmed.Swap(false) {
			filter.isCut.Store(true)
			lost.Store(&vote.Statement)
		}
	})
	f.insertPeerFilter(standby, func(body wire.Body, isOutbound bool) {
		if vote, isVote := body.(*wire.Vote); isVote && isOutbound {
			sent.Store(vote.Statement, true)
		}
	})
	for index := range standby {
		f.StartMember(index)
	}
	f.requireVotes(0)
	isArmed.Store(true)
	require.Eventually(t, func() bool { return lost.Load() != nil }, nodetest.Timeout, time.Millisecond)
	f.StopMember(0)
	f.StartMember(standby)
	f.requireVotes(standby)
	_, isResent := sent.Load(*lost.Load())
	require.True(t, isResent, "statement=%s", lost.Load())
}

func TestStandbyCannotSealBatchWithSecondDigest(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetParameters()
	parameters.SealLag = protocol.MaxSealLag
	parameters.PeriodMillis, parameters.EpochLength = 400, 64
	f := createFixture(t, parameters)
	for index := range f.Members {
		f.createSigner(index).startProcess()
	}
	f.StartAll()
	expected := protocol.Hash{1}
	led := f.SealNextBatch(expected)
	leader := int(led.Leader)
	// The cluster stalls until the standby has taken over, so the batch stays open.
	f.StopMember((leader + 1) % 4)
	f.StopMember(leader)
	standby := f.addStandby(leader)
	f.StartMember(standby)
	f.WaitForStatus(standby, func(status *document.Status) bool { return status.State != document.StateRecovering })
	_, err := f.SealBatch(standby, led.Batch, protocol.Hash{2})
	require.ErrorContains(t, err, "409")
	actual, err := f.SealBatch(standby, led.Batch, expected)
	require.NoError(t, err)
	require.Equal(t, &expected, actual.Digest)
}

func (process *signerProcess) deleteVoteLog() {
	for _, path := range process.config.GetVoteLogPaths() {
		require.NoError(process.t, os.Remove(path))
	}
}

func TestSignerWithLostLogVotesAfterReceipt(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	process := f.createSigner(0).startProcess()
	f.StartAll()
	process.stopProcess()
	f.waitForReason(0, "signer_unreachable")
	process.deleteVoteLog()
	process.startProcess()
	f.requireVotes(0)

	// A stalled cluster gives no receipt.
	process.stopProcess()
	process.deleteVoteLog()
	process.startProcess()
	f.waitForReason(0, "vote_log_lost")
	require.ErrorContains(t, remote.AcceptRisk(process.config, new(signer.RiskDelivery)), "another laketon process")
	process.stopProcess()
	require.NoError(t, remote.AcceptRisk(process.config, new(signer.RiskDelivery)))
	process.startProcess()
	f.requireVotes(0)
}

func TestRolledBackSignerIsNotTrustedInStall(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	process := f.createSigner(0).startProcess()
	f.StartAll()
	f.requireVotes(0)
	process.stopProcess()
	process.deleteVoteLog()
	for _, path := range process.config.GetVoteLogPaths() {
		require.NoError(t, signer.CreateLog(path))
	}
	process.startProcess()
	f.waitForReason(0, "vote_log_lost")
}

func TestCopiedSignerHalts(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	original, directory := f.createSigner(0), t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(original.config.VoteLogFile))))
	copied, second := *original, f.addStandby(0)
	copied.config = new(*original.config)
	copied.config.DataDirectory, copied.config.VoteLogFile = filepath.Join(directory, config.DataDirectoryName), filepath.Join(directory, signer.LogFileName)
	copied.config.ListenAddress = f.drawAddresses().Peer
	f.Members[second].Config.Signer.Address = copied.config.ListenAddress
	original.startProcess()
	for index := range second {
		f.StartMember(index)
	}
	f.waitUntilVoting(0)
	copied.startProcess()
	f.StartMember(second)
	f.waitForReason(second, "second_process")
	// The halt belongs to the signer.
	f.StopMember(second)
	f.StartMember(second)
	f.waitForReason(second, "second_process")
	f.requireVotes(0)
}

func TestWrongSignerClockIsReported(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	process := f.createSigner(0)
	process.environment.ReadWallClock = func() time.Time { return time.Now().Add(-30 * time.Second) }
	process.startProcess()
	for index := range f.Members {
		f.StartMember(index)
	}
	f.waitForReason(0, "clock_offset")
}

func TestSignerRefusesUnlistedCertificateAndOtherNetwork(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	f.createSigner(0).startProcess()
	f.StartMember(0)
	f.waitForReason(0, "catching_up")
	listed, prefix := f.Members[0].Config.Signer, filepath.Join(t.TempDir(), "node")
	require.NoError(t, remotetest.CreateCertificate(prefix, "127.0.0.1"))
	unlisted, err := config.Channel{CertificateFile: prefix + ".pem", KeyFile: prefix + "-key.pem", TrustedFile: prefix + ".pem"}.LoadTLSConfig()
	require.NoError(t, err)
	for expected, editConfig := range map[string]func(*tls.Config){
		"unknown certificate authority": func(edited *tls.Config) { edited.GetClientCertificate = unlisted.GetClientCertificate },
		"certificate required":          func(edited *tls.Config) { edited.Certificates, edited.GetClientCertificate = nil, nil },
		"no application protocol":       func(edited *tls.Config) { edited.NextProtos = []string{"laketon-signer/1/00"} },
		"signed by unknown authority":   func(edited *tls.Config) { edited.RootCAs = unlisted.RootCAs },
	} {
		tlsConfig, err := listed.Channel.LoadTLSConfig()
		require.NoError(t, err)
		editConfig(tlsConfig)
		connection, err := tls.Dial("tcp", listed.Address, tlsConfig)
		if err == nil {
			_, err = connection.Read(make([]byte, 1))
			_ = connection.Close()
		}
		require.ErrorContains(t, err, expected)
	}
}

// The test is not parallel: beside other clusters, each dial waits for the Go scheduler, and the idle connections time out first.
func TestIdleConnectionsDoNotKeepNodeOut(t *testing.T) {
	f := createFixture(t, nodetest.GetParameters())
	address := f.createSigner(0).startProcess().config.ListenAddress
	f.StartMember(0)
	f.waitForReason(0, "catching_up")
	// Each further connection of the node would evict one of these.
	f.StopMember(0)
	var idle []net.Conn
	for range 600 {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		idle = append(idle, connection)
	}
	tlsConfig, err := f.Members[0].Config.Signer.Channel.LoadTLSConfig()
	require.NoError(t, err)
	tlsConfig.ServerName = "127.0.0.1"
	// The latest is served before an earlier one has timed out.
	for _, index := range []int{599, 345} {
		require.NoError(t, tls.Client(idle[index], tlsConfig).Handshake())
	}
}
