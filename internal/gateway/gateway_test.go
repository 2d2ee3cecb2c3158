package gateway_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func TestEntriesAreFinalWithinSealLagAndHaveProofs(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, sealLag := range []uint32{1, 2, 8} {
		t.Run(fmt.Sprint("sealLag=", sealLag), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4, editParameters: func(parameters *protocol.Parameters) { parameters.SealLag = sealLag }}, func(c *cluster) {
				c.startAndWait(c.firms...)
				c.postForPeriods(12)
				time.Sleep(time.Duration(sealLag+1) * period)
				for _, f := range c.firms {
					require.Zero(c, f.getStatus().PendingCount)
					require.Equal(c, 3, f.getStatus().PeerCount)
				}
				c.firms[1].checkProofs(c.checkStreams())
			})
		})
	}
}

func TestBacklogBeyondBatchSizeDrainsWithoutDelayingSmallFirm(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 7}, func(c *cluster) {
		c.startAndWait(c.firms...)
		for _, busy := range c.firms[1:] {
			require.Empty(c, busy.postNewEntries(60, entry.MaxDataSize))
		}
		require.Empty(c, c.firms[0].postNewEntries(100, 200))
		time.Sleep(3*period + period/2)
		require.Zero(c, c.firms[0].getStatus().PendingCount)
		require.NotZero(c, c.firms[1].getStatus().PendingCount)
		c.checkStreams()
	})
}

func TestStreamStartsAtApprovedChangeAndContinuesAcrossHandovers(t *testing.T) {
	slowtest.SkipIfShort(t)
	edits := []testnet.Edit{{Parameters: new(buildParameters())}, {JoinCount: 2, Rotating: []protocol.MemberID{1}}, {Leaving: []protocol.MemberID{2}}}
	runCluster(t, clusterOptions{memberCount: 4, edits: edits, editParameters: func(parameters *protocol.Parameters) { parameters.MaxBatchMiB = 0 }}, func(c *cluster) {
		rotated, leaver, joiner := c.firms[1], c.firms[2], c.firms[4]
		leaver.expectedRefusal = document.ProblemMemberLeaving
		joiner.startGateway()
		c.startAndWait(c.firms[:4]...)
		c.postForPeriods(16)
		c.startAndWait(c.firms[5])
		c.waitUntil("the member has left", func() bool { return leaver.getStatus().State == document.GatewayLeft })
		require.Equal(c, document.ProblemMemberLeaving, leaver.postNewEntries(1, 1))
		time.Sleep(70 * period)
		leaverBatch := leaver.getStatus().AppliedBatch
		c.postForPeriods(4)
		require.Equal(c, leaverBatch, leaver.getStatus().AppliedBatch, "a retired key must not read the stream")
		leaver.stopGateway()
		batches := c.checkStreams()
		require.Equal(c, uint64(13), batches[0].Batch)
		require.NotEmpty(c, joiner.acknowledged)
		rotated.checkProofs(batches)
	})
}

func TestSilentBootstrapAddressesDoNotDelayOthers(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		for _, f := range c.firms {
			f.config.BootstrapAddresses = []string{"silent:1", "silent:2", "silent:3", "silent:4", "silent:5", "peer0:1"}
			f.config.Testing.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				if strings.HasPrefix(address, "silent") {
					<-c.Context().Done()
				}
				return c.network.dialAddress(ctx, network, address)
			}
		}
		startTime := time.Now()
		c.startAndWait(c.firms...)
		require.Less(c, time.Since(startTime), 10*time.Second, "simulated time, expected less than the handshake timeout")
	})
}
