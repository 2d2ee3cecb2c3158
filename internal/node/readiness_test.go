package node_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/transport"
)

func isVoting(status *document.Status) bool { return status.State == document.StateVoting }

func fetchStatusCode(t *testing.T, url string) int {
	response, err := http.Get(url)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// requireNotReady waits until the member at index reports reason in its status, its readiness and its metrics.
func requireNotReady(t *testing.T, cluster *nodetest.Cluster, index int, reason string) {
	t.Helper()
	cluster.WaitForStatus(index, hasReason(reason))
	require.Equal(t, http.StatusServiceUnavailable, fetchStatusCode(t, cluster.Members[index].APIURL+"/readyz"))
	waitForSample(t, cluster.Members[index], fmt.Sprintf(`laketon_state{reason=%q,state="recovering"}`, reason), 1, 1)
}

func TestNodeWithFullDiskIsNotReadyUntilItHasSpace(t *testing.T) {
	t.Parallel()
	parameters := nodetest.GetParameters()
	parameters.PeriodMillis = 50
	cluster := nodetest.CreateCluster(t, 4, parameters)
	isFull := injectFullDisk(cluster.Members[0])
	cluster.StartAll()
	// Without member 3, member 0 votes in every round.
	cluster.StopMember(3)
	isFull.Store(true)
	waitForSample(t, cluster.Members[0], "laketon_archive_write_failing", 1, 1)
	cluster.WaitForLaterStatus(0, cluster.WaitForProgress(1, 0).Batch+signer.DefaultBlockCount, hasReason("vote_log_full"))
	requireNotReady(t, cluster, 0, "vote_log_full")
	waitForSample(t, cluster.Members[1], "laketon_quorum_margin", -1, -1)

	isFull.Store(false)
	cluster.WaitForProgress(0, 3)
	cluster.WaitForStatus(0, isVoting)
}

func TestNodeThatBootsWithWrongClockIsNotReady(t *testing.T) {
	t.Parallel()
	for name, bootOffset := range map[string]time.Duration{"1970": time.Until(time.Unix(60, 0)), "ten years ahead": 10 * 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
			var offset atomic.Int64
			offset.Store(int64(bootOffset))
			cluster.StopMember(0)
			cluster.Members[0].Environment.ReadWallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
			cluster.StartMember(0)
			requireNotReady(t, cluster, 0, "clock_offset")
			waitForSample(t, cluster.Members[1], "laketon_quorum_margin", 0, 0)

			offset.Store(0)
			cluster.WaitForProgress(0, 2)
			cluster.WaitForStatus(0, isVoting)
			cluster.StopMember(3)
			cluster.WaitForProgress(0, 3)
		})
	}
}

func TestSystemSuspendStartsRecovery(t *testing.T) {
	t.Parallel()
	cluster, bootTime := nodetest.CreateCluster(t, 4, nodetest.GetParameters()), time.Now()
	var suspended atomic.Int64
	cluster.Members[0].Environment.ReadBootClock = func() time.Duration { return time.Since(bootTime) + time.Duration(suspended.Load()) }
	cluster.StartAll()
	// A recovery needs a quorum, so without these members it lasts.
	cluster.StopMember(2)
	cluster.StopMember(3)
	cluster.WaitForStatus(0, hasReason("no_quorum"))
	suspended.Store(int64(30 * time.Second))
	cluster.WaitForStatus(0, hasReason("catching_up"))
	cluster.StartAll()
}

// filteringHandler discards the frames for which isDiscarded holds. The links stay up.
type filteringHandler struct {
	transport.Handler
	isDiscarded func(frame []byte) bool
}

func (handler filteringHandler) HandleFrame(peer transport.PeerID, lane transport.Lane, frame []byte) {
	if !handler.isDiscarded(frame) {
		handler.Handler.HandleFrame(peer, lane, frame)
	}
}

func TestNodeThatHearsNoPeerRefusesTheLatestBatch(t *testing.T) {
	t.Parallel()
	cluster := nodetest.CreateCluster(t, 4, nodetest.GetParameters())
	var isDiscarding atomic.Bool
	cluster.Members[0].Environment.OpenNetwork = func(networkConfig transport.Config) (transport.Network, error) {
		networkConfig.Handler = filteringHandler{networkConfig.Handler, func([]byte) bool { return isDiscarding.Load() }}
		return transport.NewMesh(networkConfig)
	}
	cluster.StartAll()
	cluster.WaitForProgress(0, 1)
	for _, expected := range []int{http.StatusServiceUnavailable, http.StatusOK} {
		isDiscarding.Store(expected != http.StatusOK)
		require.Eventually(t, func() bool {
			return fetchStatusCode(t, cluster.Members[0].APIURL+"/v1/batches/latest") == expected
		}, nodetest.Timeout, 20*time.Millisecond)
	}
}
