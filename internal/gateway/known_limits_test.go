package gateway_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func TestKnownIssueBacklogOfLeavingFirmIsDropped(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 24
	runCluster(t, clusterOptions{memberCount: 5, edits: []testnet.Edit{{Rotating: []protocol.MemberID{4}}, {Leaving: []protocol.MemberID{4}}}}, func(c *cluster) {
		leaver := c.firms[4]
		leaver.lastNodeBatch = handoverBatch
		c.startAndWait(c.firms...)
		for range 4 {
			require.Empty(c, leaver.postNewEntries(100, entry.MaxDataSize))
		}
		c.waitUntil("the member has left", func() bool { return leaver.getStatus().State == document.GatewayLeft })
		knownissue.RequireReproduced(c, len(leaver.listDroppedEntries()) > 0)
	})
}

// The fixed delay stands for the round trips in which TCP's window to a new leader grows.
func TestKnownIssueLargeRunMissesCollection(t *testing.T) {
	const initialWindowSize, entryCount = 14_000, 16
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		for _, f := range c.firms {
			f.wrapRoute(peer.PutRun, func(ctx context.Context, request *peer.Request, handler peer.Handler) ([]byte, error) {
				if request.Sender != f.member && request.BodySize > initialWindowSize {
					channels.WaitForDelay(ctx, period)
				}
				return handler(ctx, request)
			})
		}
		c.startAndWait(c.firms...)
		require.Empty(c, c.firms[0].postNewEntries(entryCount, 10))
		require.Empty(c, c.firms[1].postNewEntries(entryCount, 10_000))
		c.firms[0].waitForEmptyQueue()
		time.Sleep(period)
		knownissue.RequireReproduced(t, c.firms[1].getStatus().PendingCount > 0)
	})
}

// A link with the gateway's max_upload_mbit would queue a vote behind the bytes that are written at one instant.
func TestKnownIssueBurstOfShardsDelaysVotes(t *testing.T) {
	const uploadMbit, maxDelay = 16, 100 * time.Millisecond
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		var mutex sync.Mutex
		sizeByInstant := map[time.Time]int{}
		c.firms[0].config.MaxUploadMbit = uploadMbit
		for _, f := range c.firms[1:] {
			f.wrapRoute(peer.PutShard, func(ctx context.Context, request *peer.Request, handler peer.Handler) ([]byte, error) {
				answer, err := handler(ctx, request)
				mutex.Lock()
				defer mutex.Unlock()
				if request.Sender == 0 {
					sizeByInstant[time.Now()] += request.BodySize
				}
				return answer, err
			})
		}
		c.startAndWait(c.firms...)
		for range 20 {
			require.Empty(c, c.firms[1].postNewEntries(6, entry.MaxDataSize))
			time.Sleep(period)
		}
		mutex.Lock()
		defer mutex.Unlock()
		knownissue.RequireReproduced(t, float64(slices.Max(slices.Collect(maps.Values(sizeByInstant)))) > uploadMbit*1e6/8*maxDelay.Seconds())
	})
}
