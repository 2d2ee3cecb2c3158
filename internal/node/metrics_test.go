package node_test

import (
	"context"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
)

// scrapeMetrics returns the samples of member by series, such as `laketon_sync_pending_seconds{file="archive"}`.
func scrapeMetrics(t require.TestingT, member *nodetest.Member) map[string]float64 {
	samples := make(map[string]float64)
	for line := range strings.Lines(string(fetchBody(t, member.APIURL+"/metrics"))) {
		if separator := strings.LastIndexByte(line, ' '); line[0] != '#' {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[separator:]), 64)
			require.NoError(t, err)
			samples[line[:separator]] = value
		}
	}
	return samples
}

// waitForSample returns once series of member has a value from minimum to maximum.
func waitForSample(t *testing.T, member *nodetest.Member, series string, minimum, maximum float64) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	var actual float64
	err := devnet.PollUntil(ctx, func() (isPresent bool) {
		actual, isPresent = scrapeMetrics(t, member)[series]
		return isPresent && actual >= minimum && actual <= maximum
	})
	require.NoError(t, err, "%s=%v, expected %v to %v", series, actual, minimum, maximum)
}

const unbounded = 1e30

func TestMetricsFollowQuorumAndLeaderlessRounds(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	observer := cluster.Members[0]
	waitForSample(t, observer, "laketon_quorum_margin", 1, 1)
	waitForSample(t, observer, `laketon_archive_members{history="complete"}`, 4, 4)
	waitForSample(t, observer, `laketon_disk_available_bytes{setting="data_dir"}`, 1, unbounded)
	waitForSample(t, observer, `laketon_sync_duration_seconds_count{file="archive"}`, 1, unbounded)
	// No application seals, so each batch that the member leads is void.
	waitForSample(t, observer, "laketon_missed_seals_total", 1, unbounded)

	cluster.StopMember(1)
	waitForSample(t, observer, "laketon_quorum_margin", 0, 0)
	waitForSample(t, observer, `laketon_sync_duration_seconds_count{file="vote_log"}`, 1, unbounded)
	cluster.StopMember(2)
	waitForSample(t, observer, "laketon_quorum_margin", -1, -1)
	waitForSample(t, observer, `laketon_state{reason="no_quorum",state="stalled"}`, 1, 1)

	stalled := scrapeMetrics(t, observer)
	assert.LessOrEqual(t, stalled["laketon_missed_seals_total"], stalled["laketon_led_batches_total"])
	cluster.StartMember(2)
	waitForSample(t, observer, "laketon_leaderless_rounds_total", stalled["laketon_leaderless_rounds_total"]+1, unbounded)
}

func TestClockOffsetShowsFastAndSlowClock(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetParameters()
	parameters.PeriodMillis = 500
	cluster := nodetest.CreateCluster(t, 4, parameters)
	var offset atomic.Int64
	cluster.Members[0].Environment.ReadWallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	cluster.StartAll()
	for _, expected := range []time.Duration{200 * time.Millisecond, -200 * time.Millisecond, time.Hour} {
		offset.Store(int64(expected))
		waitForSample(t, cluster.Members[0], "laketon_clock_offset_seconds", expected.Seconds()-0.1, expected.Seconds()+0.1)
	}
	cluster.WaitForStatus(0, func(status *document.Status) bool { return status.ClockOffsetMillis > 3_599_000 })
	waitForSample(t, cluster.Members[1], "laketon_clock_offset_seconds", -0.1, 0.1)
}

type blockingFile struct {
	signer.File
	gate *atomic.Pointer[chan struct{}]
}

func (file blockingFile) Sync() error {
	if gate := file.gate.Load(); gate != nil {
		<-*gate
	}
	return file.File.Sync()
}

func TestMetricsShowSyncThatDoesNotReturn(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	var gate atomic.Pointer[chan struct{}]
	cluster.Members[0].Environment.OpenVoteLog = func(path string) (signer.File, error) {
		file, err := signer.OpenLogFile(path)
		return blockingFile{file, &gate}, err
	}
	cluster.StartAll()
	gate.Store(new(make(chan struct{})))
	defer close(*gate.Load())
	cluster.StopMember(1)
	waitForSample(t, cluster.Members[0], `laketon_sync_pending_seconds{file="vote_log"}`, 0.5, unbounded)
	requireNotReady(t, cluster, 0, "vote_log_slow")
}

func TestMetricsOfBothProcessesShowSecondProcess(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	original := cluster.Members[0]
	waitForSample(t, original, "laketon_second_process_reports", 0, 0)

	addresses, err := devnet.AssignLoopbackAddresses(1, 0)
	require.NoError(t, err)
	directory, configuration := t.TempDir(), *original.Config
	configuration.DataDirectory, configuration.VoteLogFile = filepath.Join(directory, "data"), filepath.Join(directory, "votes.log")
	configuration.PeerListenAddress, configuration.APIListenAddress = addresses[0].Peer, addresses[0].API
	duplicate := &nodetest.Member{Member: devnet.Member{APIURL: "http://" + configuration.APIListenAddress}, Config: &configuration, Environment: original.Environment}
	duplicate.Client, err = client.New(cluster.Trust, duplicate.APIURL)
	require.NoError(t, err)
	cluster.Members = append(cluster.Members, duplicate)
	cluster.StartMember(4)
	cluster.WaitForStatus(4, hasReason("second_process"))

	waitForSample(t, original, "laketon_second_process_reports", 2, 3)
	waitForSample(t, duplicate, `laketon_state{reason="second_process",state="halted"}`, 1, 1)
}
