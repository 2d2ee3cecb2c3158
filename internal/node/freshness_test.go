package node_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/node/route"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/transport"
	"laketon.example/laketon/internal/wire"
)

func setFrameFilter(member *nodetest.Member, isDiscarded func(frame []byte) bool) {
	member.Environment.OpenNetwork = func(networkConfig transport.Config) (transport.Network, error) {
		networkConfig.Handler = filteringHandler{networkConfig.Handler, isDiscarded}
		return transport.NewMesh(networkConfig)
	}
}

func waitForStatusCode(t *testing.T, url string, expected int) {
	t.Helper()
	require.Eventually(t, func() bool { return fetchStatusCode(t, url) == expected }, nodetest.Timeout, 20*time.Millisecond)
}

func requireUnavailable(t *testing.T, url string, duration time.Duration) {
	t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		require.Equal(t, http.StatusServiceUnavailable, fetchStatusCode(t, url))
	}
}

func fetchHeader(ctx context.Context, t require.TestingT, url string) http.Header {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	return response.Header
}

func TestNodeIsNotCurrentAfterShortPauseUntilNextBatch(t *testing.T) {
	t.Parallel()
	cluster, bootTime := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), time.Now()
	member := cluster.Members[0]
	var pauseDuration atomic.Int64
	member.Environment.ReadBootClock = func() time.Duration { return time.Since(bootTime) + time.Duration(pauseDuration.Load()) }
	cluster.StartAll()
	cluster.WaitForProgress(0, 1)
	cluster.StopMember(2)
	cluster.StopMember(3)
	cluster.WaitForStatus(0, hasReason("no_quorum"))

	pauseDuration.Store(int64(2 * time.Second))
	requireUnavailable(t, member.APIURL+"/v1/batches/latest", 500*time.Millisecond)
	cluster.StartMember(2)
	cluster.StartMember(3)
	waitForStatusCode(t, member.APIURL+"/v1/batches/latest", http.StatusOK)
}

func TestOutageKeepsStreamsOpenAndLabelsAnswers(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	member, url := cluster.Members[0], cluster.Members[0].APIURL+"/v1/batches/latest"
	// A node that cannot deliver, as on a busy disk, ends the wait with 503.
	var header http.Header
	attemptCount := 0
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		if attemptCount++; attemptCount > 1 {
			nodetest.RequireRecentStall(attempt, "the first request failed")
		}
		header = fetchHeader(t.Context(), attempt, url+"?max_age=5s&wait=1m")
	}, nodetest.Timeout, 20*time.Millisecond)
	require.Equal(t, "true", header.Get(document.CurrentHeader))
	require.Regexp(t, `^\d{1,4}$`, header.Get(document.AgeHeader))
	for index := 1; index < 4; index++ {
		cluster.StopMember(index)
	}
	waitForStatusCode(t, url, http.StatusServiceUnavailable)
	require.Equal(t, "false", fetchHeader(t.Context(), t, url+"?allow_stale=true").Get(document.CurrentHeader))
	cluster.WaitForStatus(0, func(status *document.Status) bool { return status.IsStale })

	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	restartOthers := sync.OnceFunc(func() {
		for index := 1; index < 4; index++ {
			cluster.StartMember(index)
		}
	})
	err := member.Client.Watch(ctx, client.WatchOptions{
		StallTimeout: nodetest.Timeout,
		OnRetry:      func(err error) { t.Errorf("the stream has ended: %v", err) },
		OnStatus: func(status document.StreamStatus) {
			if status.IsCurrent {
				cancel()
			}
		},
	}, func(event client.Event) error {
		if event.Leaderless != nil {
			restartOthers()
		}
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
}

func TestNodeWithWrongClockIsCurrentByProvedAge(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 7, nodetest.GetSealingParameters())
	for index, offset := range []time.Duration{-time.Hour, 25 * time.Hour} {
		cluster.Members[index].Environment.ReadWallClock = func() time.Time { return time.Now().Add(offset) }
	}
	for index := range cluster.Members {
		cluster.StartMember(index)
	}
	for index, member := range cluster.Members[:2] {
		cluster.WaitForStatus(index, hasReason("clock_offset"))
		waitForStatusCode(t, member.APIURL+"/v1/batches/latest", http.StatusOK)
	}
}

func TestNodeIsNotCurrentWhilePeersReportLaterBatches(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	var isDiscarding atomic.Bool
	setFrameFilter(cluster.Members[0], func(frame []byte) bool {
		message, err := wire.Decode(frame)
		return isDiscarding.Load() && (err != nil || route.ClassifyMessage(message.Body) != route.ServiceMonitoring)
	})
	cluster.StartAll()
	cluster.WaitForProgress(0, 1)
	url := cluster.Members[0].APIURL + "/v1/batches/latest"
	isDiscarding.Store(true)
	waitForStatusCode(t, url, http.StatusServiceUnavailable)
	cluster.WaitForProgress(1, 15)
	requireUnavailable(t, url, 1500*time.Millisecond)
	isDiscarding.Store(false)
	waitForStatusCode(t, url, http.StatusOK)
}

func TestRestoredNodeDoesNotDenyDeliveredBatchToStaleReader(t *testing.T) {
	t.Parallel()
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	member, batch := cluster.Members[0], cluster.WaitForProgress(0, 2*protocol.MaxSealLag).Batch
	for index := range cluster.Members {
		cluster.StopMember(index)
	}
	require.NoError(t, os.RemoveAll(member.Config.DataDirectory))
	require.NoError(t, os.Remove(member.Config.VoteLogFile))
	cluster.StartMember(0)
	cluster.WaitForStatus(0, func(*document.Status) bool { return true })
	for _, subject := range []string{"latest", fmt.Sprint(batch)} {
		require.Equal(t, http.StatusServiceUnavailable, fetchStatusCode(t, member.APIURL+"/v1/batches/"+subject+"?allow_stale=true"), subject)
	}
	cluster.StartAll()
	waitForStatusCode(t, member.APIURL+"/v1/batches/1000000?allow_stale=true", http.StatusNotFound)
}
