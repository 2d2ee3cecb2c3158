package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// startPeersOfLastFirm starts the first three gateways, and returns a function that signs a record for the address of firm 3 and adds it at each.
func (c *cluster) startPeersOfLastFirm() (addRecord func(peer.Record)) {
	var networks []*peer.Network
	for _, f := range c.firms[:3] {
		services := f.exposeServices()
		f.startGateway()
		c.waitUntil("the gateway has started", func() bool { return services.Load() != nil })
		networks = append(networks, services.Load().Peers)
	}
	c.waitUntil("the peers are ready", func() bool { return !slices.ContainsFunc(c.firms[:3], func(f *firm) bool { return !f.isReady() }) })
	return func(record peer.Record) {
		keys := c.chain.sets[0]
		record.Member, record.Address = c.firms[3].member, c.firms[3].config.PeerAddress
		record.Signature = keys.Keys[3].SignIdentity(protocol.GatewayRecord.BuildMessage(keys.Verifier.NetworkID, record.Batch, record.ComputeDigest()))
		for _, network := range networks {
			require.NoError(c, network.AddRecord(record))
		}
	}
}

// A node that lags signs for a batch before that of the gateway's last stop.
func TestRecordBeforeOwnStopReportLetsNoEntryOvertake(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first, addRecord := c.firms[3], c.startPeersOfLastFirm()
		second, setConnected := first.addGateway(c.TempDir()), first.interceptDials()
		reportBatch := c.chain.latest.GetValue() + 4
		addRecord(peer.Record{Batch: reportBatch, Role: peer.RoleDrained, ProcessID: peer.NewProcessID(reportBatch)})
		c.startAndWait(first)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), reportBatch+1))
		key := first.crashWithPendingEntry(setConnected)
		second.startGateway()
		second.requireWaitsFor(first)
		c.startAndWait(first)
		c.checkDrain(first, second, []string{key, first.postKey("later")})
	})
}

// A node that restarts during a stall can sign a second record for its latest batch.
func TestGatewayReplacesOtherRecordOfSameBatch(t *testing.T) {
	for _, randomBits := range []uint64{0, 1<<24 - 1} {
		t.Run(fmt.Sprint("randomBits=", randomBits), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				f, addRecord := c.firms[3], c.startPeersOfLastFirm()
				batch := c.chain.latest.GetValue() + 1
				require.NoError(c, c.chain.latest.WaitForValue(c.Context(), batch))
				time.Sleep(period / 10)
				addRecord(peer.Record{Batch: batch, ProcessID: batch<<24 | randomBits, TLSKey: protocol.PublicKey{1}})
				c.startAndWait(f)
				require.Empty(c, f.postNewEntries(1, 1))
				c.checkStreams()
			})
		})
	}
}

func TestKnownIssueGatewayWithLateFenceSupersedesLaterOne(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		first := c.firms[3]
		second := first.addGateway(c.TempDir())
		c.startAndWait(c.firms[:3]...)
		first.fenceDelay = 8 * period
		first.startGateway()
		time.Sleep(2 * period)
		second.startGateway()
		time.Sleep(24 * period)
		require.NotEqual(c, first.isReady(), second.isReady())
		knownissue.RequireReproduced(t, second.getStatus().State == document.GatewaySuperseded)
		second.stopGateway()
		c.startAndWait(second)
	})
}
