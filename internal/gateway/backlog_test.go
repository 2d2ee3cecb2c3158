package gateway_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/peer"
)

func TestBacklogDrainsOverLinksTooSlowForFullRuns(t *testing.T) {
	const shardBytesPerPeriod = 16 << 10
	delayShards := func(route peer.Route, handler peer.Handler) peer.Handler {
		return func(ctx context.Context, request *peer.Request) ([]byte, error) {
			if route == peer.PutShard {
				channels.WaitForDelay(ctx, period*time.Duration(request.BodySize)/shardBytesPerPeriod)
			}
			return handler(ctx, request)
		}
	}
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		for _, f := range c.firms {
			f.config.Testing.WrapHandler = delayShards
		}
		c.startAndWait(c.firms...)
		require.Empty(c, c.firms[0].postNewEntries(100, 1000))
		c.checkStreams()
	})
}

func TestBacklogDrainsIfRunsReachMostLeadersLate(t *testing.T) {
	delayRuns := func(route peer.Route, handler peer.Handler) peer.Handler {
		return func(ctx context.Context, request *peer.Request) ([]byte, error) {
			if route == peer.PutRun && request.Batch%4 != 0 {
				channels.WaitForDelay(ctx, period/2)
			}
			return handler(ctx, request)
		}
	}
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		for _, f := range c.firms {
			f.config.Testing.WrapHandler = delayRuns
		}
		c.startAndWait(c.firms...)
		c.postForPeriods(40)
		require.Empty(c, c.firms[0].postNewEntries(200, 100))
		c.checkStreams()
	})
}

func TestEntriesBecomeFinalIfEveryRunExceedsMinimumCollectionTime(t *testing.T) {
	delayRuns := func(route peer.Route, handler peer.Handler) peer.Handler {
		return func(ctx context.Context, request *peer.Request) ([]byte, error) {
			if route == peer.PutRun {
				channels.WaitForDelay(ctx, period/2)
			}
			return handler(ctx, request)
		}
	}
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		for _, f := range c.firms {
			f.config.Testing.WrapHandler = delayRuns
		}
		c.startAndWait(c.firms...)
		c.postForPeriods(4)
		c.checkStreams()
	})
}

func TestLargestEntryBecomesFinalBesideSmallRuns(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		for _, f := range c.firms {
			f.config.MaxUploadMbit = 1
		}
		c.startAndWait(c.firms...)
		c.firms[0].isIdle = true
		c.postForPeriods(2)
		require.Empty(c, c.firms[0].postNewEntries(1, entry.MaxDataSize))
		c.postForPeriods(8)
		require.Zero(c, c.firms[0].getStatus().PendingCount)
		c.checkStreams()
	})
}
