package gateway_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/gatewayadversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// corruptMembers gives behaviours to as many of the last members as may be faulty, and returns those.
func (c *cluster) corruptMembers(behaviours ...string) (coalition []protocol.MemberID) {
	for _, faulty := range c.firms[len(c.firms)-protocol.ComputeFaultLimit(len(c.firms)):] {
		coalition = append(coalition, faulty.member)
	}
	for _, member := range coalition {
		gatewayadversary.InstallBehaviours(&c.firms[member].config.Testing, coalition, behaviours...)
	}
	return coalition
}

func TestFaultyGatewaysLoseAndRepeatNoEntry(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct {
		behaviour   string
		memberCount int
		hasRelays   bool
		// expected is the status of a faulty leader's batch.
		expected document.SealStatus
	}{
		{"censoring", 4, false, document.SealSealed},
		{"withholding", 10, false, document.SealSealed},
		{"withholding", 7, true, document.SealSealed},
		{"too_few_storers", 4, false, document.SealVoid},
		{"wrong_parity", 10, true, document.SealInvalid},
		{"corrupt_answers", 7, false, document.SealSealed},
		{"corrupt_answers", 4, true, document.SealSealed},
		{"flood", 4, false, document.SealSealed},
		{"replayed_runs", 4, false, document.SealInvalid},
		{"repeated_runs", 4, false, document.SealInvalid},
		{"malformed_content", 4, false, document.SealInvalid},
		{"oversized_content", 4, false, document.SealVoid},
		{"wrong_stream_hash", 4, false, document.SealVoid},
		{"wrong_cursors", 4, false, document.SealVoid},
		{"wrong_header", 4, false, document.SealVoid},
	} {
		t.Run(test.behaviour, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: test.memberCount}, func(c *cluster) {
				coalition := c.corruptMembers(test.behaviour)
				for _, f := range c.firms {
					f.config.Testing.AlwaysRelays = test.hasRelays
				}
				// A flood uses up the member's own run of each batch.
				c.firms[coalition[0]].isIdle = test.behaviour == "flood"
				c.startAndWait(c.firms...)
				c.postForPeriods(12)
				late := c.firms[1]
				c.waitUntil("the late reader's entries are final", func() bool { return late.getStatus().PendingCount == 0 })
				late.replaceDisk(c.TempDir())
				batches := c.checkStreams()
				late.checkProofs(batches)
				var faultyStatuses []document.SealStatus
				for _, batch := range batches[2:] {
					if batchLeader := c.chain.getLeader(batch.Batch); slices.Contains(coalition, batchLeader) {
						faultyStatuses = append(faultyStatuses, batch.Status)
					} else {
						require.NotEqual(c, document.SealInvalid, batch.Status)
					}
				}
				require.Contains(c, faultyStatuses, test.expected)
			})
		})
	}
}

func TestOnlyRelayRequestsShardsOfSmallBatch(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 10}, func(c *cluster) {
		const periodCount = 6
		var shardRequestCount atomic.Int64
		for _, f := range c.firms {
			f.config.Testing.AlwaysRelays = true
			f.config.Testing.WrapHandler = func(route peer.Route, handler peer.Handler) peer.Handler {
				return func(ctx context.Context, request *peer.Request) ([]byte, error) {
					if route == peer.GetShard {
						shardRequestCount.Add(1)
					}
					return handler(ctx, request)
				}
			}
		}
		c.startAndWait(c.firms...)
		// A gateway that was not yet connected to an earlier leader requests shards once that batch is final.
		time.Sleep(3 * period)
		shardRequestCount.Store(0)
		c.postForPeriods(periodCount)
		nonEmpty := slices.DeleteFunc(c.checkStreams(), func(batch streamBatch) bool { return batch.EntryCount == 0 })
		require.EqualValues(c, len(nonEmpty)*protocol.ComputeDataShardCount(len(c.firms)), shardRequestCount.Load())
	})
}
