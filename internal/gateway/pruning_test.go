package gateway_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/gateway/reader"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// wrapRoute makes the gateway answer route with handleRequest, which receives the honest handler.
func (f *firm) wrapRoute(route peer.Route, handleRequest func(context.Context, *peer.Request, peer.Handler) ([]byte, error)) {
	f.config.Testing.WrapHandler = func(actual peer.Route, handler peer.Handler) peer.Handler {
		if actual != route {
			return handler
		}
		return func(ctx context.Context, request *peer.Request) ([]byte, error) {
			return handleRequest(ctx, request, handler)
		}
	}
}

// outlastRetention stops gateway 1 until gateways 2 and 3 have pruned its next batch, and returns it. Gateway 0 retains everything.
func (c *cluster) outlastRetention() *firm {
	returning := c.firms[1]
	c.firms[2].config.RetainedBatchCount, c.firms[3].config.RetainedBatchCount, returning.config.ReplayBatchCount = 12, 12, 4
	c.startAndWait(c.firms...)
	c.postForPeriods(2)
	c.checkStreams()
	returning.stopGateway()
	c.postForPeriods(30)
	require.Greater(c, c.firms[2].getFirstBatch(), uint64(15))
	return returning
}

// startAndRequireStall requires that the gateway neither skips nor becomes ready.
func (f *firm) startAndRequireStall() {
	f.Helper()
	f.startGateway()
	time.Sleep(24 * period)
	status := f.getStatus()
	require.Equal(f, document.GatewayCatchingUp, status.State)
	require.EqualValues(f, 1, status.FirstBatch)
}

func TestUnreachableHolderCausesNoSkip(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		returning := c.outlastRetention()
		c.firms[0].stopGateway()
		returning.startAndRequireStall()
		c.startAndWait(c.firms[0])
		c.checkStreams()
		require.EqualValues(c, 1, returning.getFirstBatch())
	})
}

func TestClaimBelowRequestedBatchIsIgnoredAndSkipKeepsStoredBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.firms[0].wrapRoute(peer.GetBatch, func(context.Context, *peer.Request, peer.Handler) ([]byte, error) { return nil, &peer.PrunedError{} })
		returning := c.outlastRetention()
		returning.startAndRequireStall()
		returning.stopGateway()
		expected, err := os.ReadDir(filepath.Join(returning.config.DataDirectory, "batches"))
		require.NoError(c, err)
		returning.config.SkipsPrunedBatches = true
		c.startAndWait(returning)
		c.checkStreams()
		actual, err := os.ReadDir(filepath.Join(returning.config.DataDirectory, "batches", fmt.Sprint("before-", returning.getFirstBatch())))
		require.NoError(c, err)
		require.Equal(c, fmt.Sprint(expected), fmt.Sprint(actual))
	})
}

func TestDivergedStoreStopsGateway(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[1]
		c.startAndWait(c.firms...)
		c.postForPeriods(2)
		c.checkStreams()
		f.stopGateway()
		time.Sleep(8 * period)
		// appendDiverged stores the next batch of gateway 0 with another stream hash, as an earlier release could.
		peerBatches, err := store.OpenBatches(store.Options{Directory: c.firms[0].copyDisk()})
		require.NoError(c, err)
		appendDiverged := func(batchCount int) {
			batches, err := store.OpenBatches(store.Options{Directory: f.config.DataDirectory})
			require.NoError(c, err)
			for range batchCount {
				outcome, err := peerBatches.ReadOutcome(batches.GetAppliedBatch() + 1)
				require.NoError(c, err)
				outcome.StreamHash[0] ^= 1
				require.NoError(c, batches.AppendBatch(outcome, nil, nil))
			}
			require.Error(c, batches.ResetState(stream.State{Batch: batches.GetAppliedBatch() - 1}))
			require.Error(c, batches.AppendBatch(&stream.Outcome{State: stream.State{Batch: batches.GetAppliedBatch() + 2}}, nil, nil))
			require.NoError(c, batches.Close())
		}
		appendDiverged(1)
		f.startGateway()
		require.ErrorIs(c, f.waitForExit(), reader.ErrDiverged)

		appendDiverged(3)
		require.NoError(c, peerBatches.Close())
		for _, other := range c.firms {
			other.stopGateway()
		}
		f.startGateway()
		require.ErrorIs(c, f.waitForExit(), reader.ErrDiverged, "the stored descriptors suffice")
	})
}

func TestRetiredKeysForgeNoPrunedCertificate(t *testing.T) {
	checkForgedCertificatesAreIgnored(t, []testnet.Edit{{Rotating: []protocol.MemberID{0, 2, 3}}})
}

func TestCertificateOfLatestSetMustLinkToHistoryOfNode(t *testing.T) {
	checkForgedCertificatesAreIgnored(t, nil)
}

// checkForgedCertificatesAreIgnored lets the fastest peer serve certificates without seals, signed by a quorum of the first member set.
func checkForgedCertificatesAreIgnored(t *testing.T, edits []testnet.Edit) {
	const epochLength = 24
	options := clusterOptions{memberCount: 4, edits: edits, editParameters: func(parameters *protocol.Parameters) { parameters.EpochLength = epochLength }}
	runCluster(t, options, func(c *cluster) {
		var forgedCount atomic.Int64
		returning, retired := c.firms[1], c.chain.sets[0]
		c.firms[3].wrapRoute(peer.GetCertificate, func(_ context.Context, request *peer.Request, _ peer.Handler) ([]byte, error) {
			forgedCount.Add(1)
			c.chain.mutex.Lock()
			defer c.chain.mutex.Unlock()
			header := c.chain.certificates[request.Batch-1].Header
			header.SealDigest, header.EarlySeals[0] = nil, nil
			return codec.Encode(retired.CertifyHeader(&header, retired.ListQuorum()...)), nil
		})
		for _, honest := range []*firm{c.firms[0], c.firms[2]} {
			honest.wrapRoute(peer.GetCertificate, func(ctx context.Context, request *peer.Request, handler peer.Handler) ([]byte, error) {
				time.Sleep(period / 10)
				return handler(ctx, request)
			})
		}
		c.startAndWait(c.firms...)
		returning.stopGateway()
		c.postForPeriods(8)
		c.waitUntil("the first epoch has ended", func() bool { return c.chain.latest.GetValue() > epochLength+2 })
		returning.firstNodeBatch.Store(epochLength - 4)
		c.startAndWait(returning)
		c.checkStreams()
		require.Positive(c, forgedCount.Load())
	})
}
