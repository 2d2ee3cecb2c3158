package node_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/node/route"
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

func TestNodeIsNotCurrentAfterShortPauseUntilPeersReport(t *testing.T) {
	t.Parallel()
	cluster, bootTime := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), time.Now()
	member := cluster.Members[0]
	var pauseDuration atomic.Int64
	var isDiscarding atomic.Bool
	member.Environment.ReadBootClock = func() time.Duration { return time.Since(bootTime) + time.Duration(pauseDuration.Load()) }
	setFrameFilter(member, func([]byte) bool { return isDiscarding.Load() })
	cluster.StartAll()
	cluster.WaitForProgress(0, 1)
	cluster.StopMember(2)
	cluster.StopMember(3)
	cluster.WaitForStatus(0, hasReason("no_quorum"))

	isDiscarding.Store(true)
	pauseDuration.Store(int64(2 * time.Second))
	requireUnavailable(t, member.APIURL+"/v1/batches/latest", 500*time.Millisecond)
	// No certificate can follow, so only the report of member 1 makes the node current.
	cluster.StopMember(1)
	isDiscarding.Store(false)
	cluster.StartMember(1)
	waitForStatusCode(t, member.APIURL+"/v1/batches/latest", http.StatusOK)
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
