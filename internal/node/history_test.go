package node_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/audit"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/diskfault"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func getArchiveDirectory(member *nodetest.Member) string {
	return filepath.Join(member.DataDirectory, node.ArchiveDirectoryName)
}

func TestRepairDamagedSegmentFromPeers(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	checkpoint, damaged := cluster.WaitForBatch(3, 30), cluster.Members[3]
	cluster.StopMember(3)
	paths, err := filepath.Glob(filepath.Join(getArchiveDirectory(damaged), "batches", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[10]++
	clear(content[4096:8192])
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	isIntact := func() bool {
		stored, err := archive.Open(getArchiveDirectory(damaged), archive.Options{ReadOnly: true})
		require.NoError(t, err)
		defer func() { require.NoError(t, stored.Close()) }()
		return stored.ReadRange(1, 30, func([]byte) error { return nil }) == nil
	}
	require.False(t, isIntact())

	// No client asks for the damaged batches, so the node must find them itself.
	cluster.StartMember(3)
	require.Eventually(t, isIntact, nodetest.Timeout, 50*time.Millisecond)
	require.NoError(t, client.DownloadBundle(t.Context(), nil, damaged.APIURL, document.ExportRequest{ToBatch: 30, CheckpointBatch: 30}, func(bundle io.Reader) error {
		_, err := audit.VerifyBundle(t.Context(), cluster.Trust, bundle, audit.Options{Checkpoint: &checkpoint.HeaderHash, ChecksAllSignatures: true})
		return err
	}))
}

// seedHistory gives every stopped member the state after lastBatch, with the
// last storedCount certificates. The hashes of the history before those are arbitrary.
func seedHistory(t testing.TB, cluster *nodetest.Cluster, lastBatch, storedCount uint64) []protocol.LeaderCertificate {
	verifier := cluster.Trust.GetLatestVerifier()
	network := &testnet.Network{Verifier: verifier}
	for _, member := range cluster.Members {
		generations, err := config.LoadOnlineKeys(member.Config.KeyFile)
		require.NoError(t, err)
		network.Keys = append(network.Keys, signer.NewOnlineKeys(generations[0].Seeds))
	}
	parent, parameters := verifier.BuildGenesisHeader(), verifier.MemberSet.Parameters
	parent.Batch, parent.Round = lastBatch-storedCount, lastBatch-storedCount
	parent.EpochStart = parent.Batch + 1
	parent.TimeUnixMillis -= int64(storedCount+100) * int64(parameters.PeriodMillis)
	var frontier protocol.Frontier
	hashCount := bits.OnesCount64(parent.Batch)
	encoded := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, parent.Batch), uint16(hashCount))
	require.NoError(t, codec.Decode(append(encoded, make([]byte, 32*hashCount)...), &frontier))

	var chain []protocol.LeaderCertificate
	checkpoint := new(wire.Chain)
	for parent.Batch < lastBatch {
		header := verifier.DeriveChild(parent, verifier)
		header.Round, header.TimeUnixMillis, header.HistoryRoot = header.Batch, verifier.ComputeNextSlotStart(parent), frontier.ComputeRoot()
		header.TicketProof = network.Keys[0].ProveTicket(verifier.BuildTicketInput(header.Seed, header.Batch))
		chain = append(chain, *network.CertifyHeader(header, network.ListQuorum()...))
		if header.Batch+uint64(parameters.SealLag) == lastBatch+1 {
			checkpoint.Frontier = new(frontier)
		}
		parent, frontier = header, frontier.AppendHeader(header.ComputeHash())
	}
	checkpoint.Commits = chain[len(chain)-int(parameters.SealLag):]
	for _, member := range cluster.Members {
		stored, err := archive.Open(getArchiveDirectory(member), archive.Options{NetworkID: verifier.NetworkID})
		require.NoError(t, err)
		for index := range chain {
			require.NoError(t, stored.PutCertificate(&chain[index]))
		}
		require.NoError(t, stored.SaveCheckpoint(codec.Encode(checkpoint)))
		require.NoError(t, stored.Close())
		// The vote log lacks the votes in these certificates, so it would count as lost.
		require.NoError(t, node.AcceptRisk(member.Config, new(signer.RiskDelivery)))
	}
	return chain
}

// measureEmptyStart erases the data directory and both vote logs of member 0, and
// returns the time from its start until a certificate has needed its vote.
func measureEmptyStart(t testing.TB, cluster *nodetest.Cluster) time.Duration {
	member := cluster.Members[0]
	cluster.StopMember(0)
	require.NoError(t, os.RemoveAll(member.DataDirectory))
	require.NoError(t, os.Remove(member.Config.VoteLogFile))
	startTime := time.Now()
	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(status *document.Status) bool { return status.State == document.StateVoting })
	cluster.StopMember(1)
	require.NoError(t, devnet.PollUntil(t.Context(), func() bool {
		return cluster.WaitForProgress(0, 1).GetDecoded().Signers.Contains(0)
	}))
	return time.Since(startTime)
}

const tenYearBatchCount = 630_000_000

func TestVoteWithEmptyDiskWithoutFetchingHistory(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	seedHistory(t, cluster, tenYearBatchCount, 50)
	cluster.StartAll()
	// No member has the older batches, so a node that waited for them would never vote.
	measureEmptyStart(t, cluster)
	assert.Greater(t, cluster.WaitForProgress(0, 1).Batch, uint64(tenYearBatchCount))
}

// BenchmarkEmptyStart leaves the node enough stored batches to back-fill during the whole measurement.
func BenchmarkEmptyStart(b *testing.B) {
	const storedCount = 4000
	for _, batchCount := range []uint64{storedCount, 10_000_000, tenYearBatchCount} {
		b.Run(fmt.Sprint(batchCount), func(b *testing.B) {
			cluster := nodetest.CreateCluster(b, 4, protocol.GetDefaultParameters())
			seedHistory(b, cluster, batchCount, storedCount)
			var longest time.Duration
			for b.Loop() {
				cluster.StartAll()
				longest = max(longest, measureEmptyStart(b, cluster))
			}
			b.ReportMetric(longest.Seconds(), "longest-s")
		})
	}
}

func TestAnswerGoneForPrunedBatches(t *testing.T) {
	t.Parallel()
	const oldestBatch = 1<<16 + 1
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	chain, member := seedHistory(t, cluster, oldestBatch+19, 40), cluster.Members[0]
	member.Config.RetainedBatchCount = 10
	cluster.StartAll()
	getStatusCode := func(path string) int {
		response, err := http.Get(member.APIURL + "/v1/" + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Eventually(t, func() bool { return getStatusCode(fmt.Sprint("batches/", oldestBatch-1)) == http.StatusGone }, nodetest.Timeout, 50*time.Millisecond)
	for index, expected := range map[int]int{19: http.StatusGone, 20: http.StatusOK} {
		header := &chain[index].Header
		for _, path := range []string{"batches/%d", "rounds/%d", "events?from_batch=%d", "export?from=%d"} {
			assert.Equal(t, expected, getStatusCode(fmt.Sprintf(path, header.Batch)), "%s with %d", path, header.Batch)
		}
		assert.Equal(t, expected, getStatusCode("batches?at="+document.FormatTime(header.TimeUnixMillis)))
	}
	assert.Equal(t, http.StatusOK, getStatusCode("export"))
}

func TestBatchLostOnEveryNodeIsReportedAndOlderOnesAreRepaired(t *testing.T) {
	t.Parallel()
	const batchCount, lostBatch = 50, 40
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	chain := seedHistory(t, cluster, batchCount, batchCount)
	for _, member := range cluster.Members {
		paths, err := filepath.Glob(filepath.Join(getArchiveDirectory(member), "batches", "*"))
		require.NoError(t, err)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		content[bytes.Index(content, codec.Encode(&chain[lostBatch-1]))]++
		require.NoError(t, os.WriteFile(paths[0], content, 0o600))
	}
	require.NoError(t, os.RemoveAll(filepath.Join(getArchiveDirectory(cluster.Members[0]), "batches")))
	cluster.StartAll()
	cluster.WaitForBatch(0, 1)
	for index, member := range cluster.Members {
		waitForSample(t, member, "laketon_archive_missing_batches", 1, 1)
		cluster.WaitForStatus(index, func(status *document.Status) bool { return status.MissingBatchCount == 1 })
	}
	waitForSample(t, cluster.Members[0], `laketon_archive_members{history="complete"}`, 0, 0)
}

func TestCheckpointAfterFailedSyncCoversNoLostRecord(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	member := cluster.Members[0]
	var isArmed, hasFailed atomic.Bool
	var syncedContent []byte
	member.Environment.OpenArchive = func(directory string, options archive.Options) (*archive.Archive, error) {
		options.FaultHook = func(operation diskfault.Operation, path string) (err error) {
			if operation != diskfault.OperationSync || !strings.Contains(path, ".leader.") {
				return nil
			}
			// One sync of batches fails, and the kernel drops its pages.
			if isArmed.Load() && !hasFailed.Swap(true) {
				return errors.Join(syscall.EIO, os.WriteFile(path, syncedContent, 0o600))
			}
			syncedContent, err = os.ReadFile(path)
			return err
		}
		return archive.Open(directory, options)
	}
	// The node must repair the loss without its peers.
	member.Environment.OpenNetwork = func(networkConfig transport.Config) (transport.Network, error) {
		networkConfig.Handler = filteringHandler{networkConfig.Handler, func(frame []byte) bool {
			message, err := wire.Decode(frame)
			return hasFailed.Load() && err == nil && route.ClassifyMessage(message.Body) == route.ServiceHistory
		}}
		return transport.NewMesh(networkConfig)
	}
	cluster.StartAll()
	// The failure follows the sync of any back-filled batch, which only peers could supply again.
	cluster.WaitForStatus(0, func(status *document.Status) bool { return status.Batch > 0 && status.MissingBatchCount == 0 })
	cluster.WaitForBatch(0, 1)
	cluster.WaitForProgress(0, 3)
	isArmed.Store(true)
	require.Eventually(t, hasFailed.Load, nodetest.Timeout, 20*time.Millisecond)
	const series = `laketon_sync_duration_seconds_count{file="archive"}`
	waitForSample(t, member, series, scrapeMetrics(t, member)[series]+1, unbounded)
	stored, err := archive.Open(getArchiveDirectory(member), archive.Options{ReadOnly: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, stored.Close()) }()
	require.NoError(t, stored.ReadRange(1, stored.GetLatestBatch(), func([]byte) error { return nil }))
}

func TestRestartRestoresMoreSkippedRoundsThanACheckpointHolds(t *testing.T) {
	t.Parallel()
	const batchCount = 10
	const lastSkippedRound = batchCount + wire.MaxChainCertificateCount + 100
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	seedHistory(t, cluster, batchCount, batchCount)
	verifier := cluster.Trust.GetLatestVerifier()
	for _, member := range cluster.Members {
		stored, err := archive.Open(getArchiveDirectory(member), archive.Options{NetworkID: verifier.NetworkID})
		require.NoError(t, err)
		for round := uint64(batchCount + 1); round <= lastSkippedRound; round++ {
			// A node does not verify its own archive again, so these need no signature.
			skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: verifier.MemberSetHash, Round: round}
			require.NoError(t, stored.PutRoundCertificate(0, &protocol.SignedStatement{Statement: skip, Signers: protocol.NewBitmap(4)}))
		}
		require.NoError(t, stored.Close())
	}
	cluster.StartAll()
	require.Greater(t, cluster.WaitForBatch(0, batchCount+1).GetDecoded().Header.Round, uint64(lastSkippedRound))
}
