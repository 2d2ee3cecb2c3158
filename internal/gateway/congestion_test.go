package gateway_test

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
)

// countOutcomes returns the void batches and the entries among batches first to last.
func (f *firm) countOutcomes(first, last uint64) (voidCount, entryCount int) {
	for _, batch := range f.readStream(fmt.Sprint("from_batch=", first), last) {
		if entryCount += int(batch.EntryCount); batch.Status == document.SealVoid {
			voidCount++
		}
	}
	return voidCount, entryCount
}

func TestMostBatchesAreSealedIfLoadExceedsUplinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	// A batch of over 320 to 400 kB is void. The firms offer 600 kB in each period.
	const contentBytesPerPeriod, periodCount, entrySize = 200_000, 40, 15_000
	delayShards := func(route peer.Route, handler peer.Handler) peer.Handler {
		return func(ctx context.Context, request *peer.Request) ([]byte, error) {
			if route == peer.PutShard {
				channels.WaitForDelay(ctx, period*time.Duration(request.BodySize)/contentBytesPerPeriod)
			}
			return handler(ctx, request)
		}
	}
	runCluster(t, clusterOptions{memberCount: 4, editParameters: func(parameters *protocol.Parameters) { parameters.MaxBatchMiB = 8 }}, func(c *cluster) {
		for _, f := range c.firms {
			f.config.Testing.WrapHandler, f.config.Testing.SegmentSize = delayShards, 0
		}
		c.startAndWait(c.firms...)
		firstBatch := c.chain.latest.GetValue() + 1
		for range periodCount {
			for _, f := range c.firms {
				require.Empty(c, f.postNewEntries(10, entrySize))
			}
			time.Sleep(period)
		}
		voidCount, entryCount := c.firms[0].countOutcomes(firstBatch, firstBatch+periodCount-1)
		c.Logf("voidCount=%d bytesPerPeriod=%d", voidCount, entryCount*entrySize/periodCount)
		require.Less(c, voidCount, periodCount/3)
		require.Greater(c, entryCount*entrySize/periodCount, contentBytesPerPeriod/2)
	})
}

func TestGatewayRefusesEntriesWhileItsStreamLags(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		lagging := c.firms[3]
		var isStalled atomic.Bool
		lagging.config.Testing.FaultHook = func(_ diskfault.Operation, path string) error {
			if isStalled.Load() && filepath.Base(filepath.Dir(path)) == "batches" {
				return syscall.EIO
			}
			return nil
		}
		c.startAndWait(c.firms...)
		isStalled.Store(true)
		time.Sleep(core.MaxLagBatchCount / 2 * period)
		require.Empty(c, lagging.postNewEntries(1, 10))
		c.waitUntil("the gateway reports its lag", func() bool { return !lagging.isReady() })
		require.Equal(c, document.ProblemCatchingUp, lagging.postNewEntries(1, 10))
		isStalled.Store(false)
		c.waitUntil("the gateway has caught up", lagging.isReady)
		require.Empty(c, lagging.postNewEntries(1, 10))
		c.checkStreams()
	})
}

func TestReadersKeepWaitingForRelaysWhileAllAreSlow(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 7}, func(c *cluster) {
		var shardRequestCount atomic.Int64
		for _, f := range c.firms {
			f.config.Testing.AlwaysRelays = true
			f.config.Testing.WrapHandler = func(route peer.Route, handler peer.Handler) peer.Handler {
				return func(ctx context.Context, request *peer.Request) ([]byte, error) {
					switch route {
					case peer.GetShard:
						shardRequestCount.Add(1)
					case peer.GetContent:
						channels.WaitForDelay(ctx, 3*period/2)
					}
					return handler(ctx, request)
				}
			}
		}
		c.startAndWait(c.firms...)
		c.postForPeriods(10)
		shardRequestCount.Store(0)
		const periodCount = 8
		c.postForPeriods(periodCount)
		require.LessOrEqual(c, int(shardRequestCount.Load()), (periodCount+1)*protocol.ComputeDataShardCount(len(c.firms)))
		c.checkStreams()
	})
}
