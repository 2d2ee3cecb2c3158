package gateway_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/channels"
	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func (f *firm) removeDirectory(name string) {
	require.NoError(f, os.RemoveAll(filepath.Join(f.config.DataDirectory, name)))
}

// pruneNodes makes every node prune the certificates before the latest one.
func (c *cluster) pruneNodes() {
	for _, f := range c.firms {
		f.firstNodeBatch.Store(c.chain.latest.GetValue())
	}
}

// stopAfterSeal stops all gateways while the latest batch has a seal and is not final.
func (c *cluster) stopAfterSeal() {
	require.NoError(c, c.chain.latest.WaitForValue(c.Context(), c.chain.latest.GetValue()+1))
	time.Sleep(period - time.Millisecond)
	for _, f := range c.firms {
		f.refuseSignatures(1) // As in a crash, it does not report its stop, which would take time.
		f.stopGateway()
	}
	c.chain.mutex.Lock()
	defer c.chain.mutex.Unlock()
	require.NotNil(c, c.chain.seals[c.chain.latest.GetValue()])
}

func TestProofsOutlastCertificatesOfNodes(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		c.postForPeriods(4)
		batches := c.checkStreams()
		// As after an upgrade, the gateway fills an empty store from its node.
		c.firms[0].stopGateway()
		c.firms[0].removeDirectory("certificates")
		c.startAndWait(c.firms[0])
		time.Sleep(20 * period)
		c.pruneNodes()
		for _, f := range c.firms {
			f.stopGateway()
		}
		c.firms[0].startGateway()
		time.Sleep(period)
		c.firms[0].checkProofs(batches)
	})
}

func TestStreamResumesAfterOutageBeyondRetentionOfNodes(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		c.postForPeriods(2)
		c.firms[2].stopGateway()
		c.firms[3].stopGateway()
		c.postForPeriods(2)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), 32))
		c.pruneNodes()
		c.firms[3].config.DataDirectory = c.TempDir()
		c.startAndWait(c.firms[2:]...)
		_, problem := c.firms[3].postEntries(c.firms[3].acknowledged...)
		require.Empty(c, problem)
		c.checkStreams()
	})
}

func TestStreamContinuesIfAllStorersLoseShardOfUnreadBatch(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		c.postForPeriods(2)
		c.stopAfterSeal()
		for _, f := range c.firms {
			f.removeDirectory("shards")
		}
		c.startAndWait(c.firms...)
		c.checkStreams()
	})
}

// copyLosses maps the reason that a gateway must give to the loss that stops the stream.
var copyLosses = map[string]func(*cluster){
	"no gateway has supplied the sealed batch=": func(c *cluster) {
		for _, f := range c.firms {
			f.removeDirectory("shards")
			f.removeDirectory("proposals")
		}
	},
	"no node or gateway retains": func(c *cluster) {
		time.Sleep(8 * period)
		c.pruneNodes()
	},
}

// runStoppedStream calls test for each of copyLosses, once the gateways have run without a copy. Firm 0 has entries in the lost batch.
func runStoppedStream(t *testing.T, test func(c *cluster, expectedReason, backupOfLeader string, leader *firm)) {
	for expectedReason, loseCopies := range copyLosses {
		t.Run(expectedReason, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				c.startAndWait(c.firms...)
				c.firms[0].postBacklog("a")
				c.stopAfterSeal()
				leader := c.firms[c.chain.getLeader(c.chain.latest.GetValue())]
				backup := leader.copyDisk()
				loseCopies(c)
				for _, f := range c.firms {
					f.startGateway()
				}
				time.Sleep(conditionTimeout)
				test(c, expectedReason, backup, leader)
			})
		})
	}
}

func TestKnownIssueStreamStopsWithoutAnyCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	runStoppedStream(t, func(c *cluster, _, _ string, _ *firm) {
		knownissue.RequireReproduced(c.T, c.firms[0].getStatus().State == document.GatewayCatchingUp)
	})
}

func TestStoppedStreamGivesReasonAndQueueAndResumesWithOneCopy(t *testing.T) {
	slowtest.SkipIfShort(t)
	runStoppedStream(t, func(c *cluster, expectedReason, backupOfLeader string, leader *firm) {
		var page document.QueuePage
		c.firms[0].requireCatchingUp(expectedReason)
		require.Empty(c, c.firms[0].callAPI(http.MethodGet, "/v1/queue", nil, &page))
		require.Equal(c, document.EntryUndecided, page.Status)
		require.NotEmpty(c, page.Entries)
		leader.firstNodeBatch.Store(0)
		for _, f := range c.firms {
			f.stopGateway()
		}
		leader.config.DataDirectory = backupOfLeader
		c.startAndWait(c.firms...)
		c.firms[0].waitForEmptyQueue()
		require.Len(c, c.firms[1].listFinalKeys(0), 120)
	})
}

func TestStreamContinuesAfterChangeThatReplacesAllMembers(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 24
	edits := []testnet.Edit{{JoinCount: 4, Leaving: []protocol.MemberID{0, 1, 2, 3}}}
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch }
	runCluster(t, clusterOptions{memberCount: 4, edits: edits, editParameters: editParameters}, func(c *cluster) {
		leavers, joiners := c.firms[:4], c.firms[4:]
		for _, f := range leavers {
			f.lastNodeBatch = handoverBatch
			f.startGateway()
		}
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch+1))
		// The joiners find each other before they reach any leaver.
		for _, f := range leavers {
			f.stopGateway()
		}
		for _, f := range joiners {
			f.config.BootstrapAddresses = []string{"peer0:1", "peer4:1"}
			f.startGateway()
		}
		time.Sleep(10 * period)
		for _, f := range leavers {
			f.startGateway()
		}
		for _, f := range joiners {
			c.waitUntil("the joiner is ready", f.isReady)
		}
		joiners[0].firstAttemptBatch = new(joiners[0].getStatus().AppliedBatch + 1)
		require.Empty(c, joiners[0].postNewEntries(1, 1))
		c.waitUntil("the entry is final", func() bool { return len(joiners[1].listFinalKeys(joiners[0].member)) == 1 })
	})
}

func TestGatewayGetsCertificateThatItsNodeHasMissed(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		returning := c.firms[3]
		c.startAndWait(c.firms...)
		returning.stopGateway()
		returning.missedNodeBatch = c.chain.latest.GetValue() + 2
		c.postForPeriods(6)
		c.startAndWait(returning)
		c.checkStreams()
	})
}

func TestReadersGetBatchThatOnlySupersededGatewayServes(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first, lagging := c.firms[0], c.firms[3]
		second := first.addGateway(c.TempDir())
		var isWithholding atomic.Bool
		for _, f := range []*firm{second, c.firms[1], c.firms[2]} {
			f.config.Testing.WrapHandler = func(route peer.Route, handler peer.Handler) peer.Handler {
				return func(ctx context.Context, request *peer.Request) ([]byte, error) {
					if isWithholding.Load() && (route == peer.GetShard || route == peer.GetBatch) && request.Sender == lagging.member {
						return nil, errors.New("nothing is stored")
					}
					return handler(ctx, request)
				}
			}
		}
		c.startAndWait(c.firms...)
		lagging.stopGateway()
		c.postForPeriods(2)
		second.startGateway()
		c.waitUntil("the second gateway is ready", second.isReady)
		isWithholding.Store(true)
		c.startAndWait(lagging)
	})
}

func TestSupersededGatewaySignsNoShard(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first, liar := c.firms[0], c.firms[3]
		second := first.addGateway(c.TempDir())
		liar.config.Testing.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			return c.network.dialAddress(ctx, network, strings.TrimPrefix(address, "next."))
		}
		var requestCount, signatureCount atomic.Int64
		first.wrapRoute(peer.PutShard, func(ctx context.Context, request *peer.Request, handler peer.Handler) ([]byte, error) {
			signature, err := handler(ctx, request)
			if requestCount.Add(1); err == nil {
				signatureCount.Add(1)
			}
			return signature, err
		})
		c.startAndWait(c.firms...)
		c.startAndWait(second)
		requestCount.Store(0)
		signatureCount.Store(0)
		c.waitUntil("the liar has sent a shard", func() bool { return requestCount.Load() > 0 })
		require.Zero(c, signatureCount.Load())
	})
}

// measureReplay returns the simulated time, which excludes CPU and disk, in which two returning gateways apply batchCount void batches.
func measureReplay(c *cluster, batchCount uint64, isPruned bool) time.Duration {
	const roundTrip = 80 * time.Millisecond
	for _, f := range c.firms {
		f.wrapRoute(peer.GetCertificate, func(ctx context.Context, request *peer.Request, handler peer.Handler) ([]byte, error) {
			if request.Sender != f.member {
				channels.WaitForDelay(ctx, roundTrip)
			}
			return handler(ctx, request)
		})
	}
	c.startAndWait(c.firms...)
	returning := c.firms[2:]
	for _, f := range returning {
		f.stopGateway()
	}
	lastBatch := c.chain.latest.GetValue() + batchCount
	// A real node serves its latest 256 certificates from memory, which cover those that gateways have not synced.
	require.NoError(c, c.chain.latest.WaitForValue(c.Context(), lastBatch+32))
	for _, f := range c.firms {
		if isPruned {
			f.firstNodeBatch.Store(lastBatch)
		}
	}
	startTime := time.Now()
	for _, f := range returning {
		f.startGateway()
	}
	for _, f := range returning {
		c.waitUntil("the gateway has applied the missed batches", func() bool { return f.getStatus().AppliedBatch >= lastBatch })
	}
	return time.Since(startTime)
}

// Expected failure: a gateway gets at most 8 certificates in a round trip, first to link them and then to apply them. That takes over 2 s here.
func TestKnownIssuePrunedCertificatesDelayStream(t *testing.T) {
	slowtest.SkipIfShort(t)
	const batchCount, maxDuration = 128, 2 * period
	t.Parallel()
	options := clusterOptions{memberCount: 4, editParameters: func(parameters *protocol.Parameters) { parameters.EpochLength = 2 * batchCount }}
	t.Run("pruned", func(t *testing.T) {
		runCluster(t, options, func(c *cluster) { knownissue.RequireReproduced(c, measureReplay(c, batchCount, true) > maxDuration) })
	})
	t.Run("control", func(t *testing.T) {
		runCluster(t, options, func(c *cluster) { require.LessOrEqual(c, measureReplay(c, batchCount, false), maxDuration) })
	})
}
