package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/peer"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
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
	slowtest.SkipIfShort(t)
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

// The former gateway hangs while its address moves to the second, and resumes once that one has crashed.
func TestFormerGatewayAtSameAddressLetsNoEntryOvertake(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, learnsOfSuccessor := range []bool{true, false} {
		t.Run(fmt.Sprint("learnsOfSuccessor=", learnsOfSuccessor), func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				former := c.firms[3]
				second, spare := former.addGateway(c.TempDir()), former.addGateway(c.TempDir())
				second.config.PeerAddress = former.config.PeerAddress
				setFormerConnected, setSecondConnected := former.interceptDials(), second.interceptDials()
				former.listenAddress = "former:1"
				c.startAndWait(c.firms[:3]...)
				if c.startAndWait(former); !learnsOfSuccessor {
					// A copy shares the TLS key, so peers accept the report of the stop.
					second.config.DataDirectory = former.copyDisk()
				}
				setFormerConnected(false)
				c.startAndWait(second)
				key := second.crashWithPendingEntry(setSecondConnected)
				if setFormerConnected(true); learnsOfSuccessor {
					c.waitUntil("the former gateway is superseded", func() bool { return former.getStatus().State == document.GatewaySuperseded })
					time.Sleep(4 * period)
				}
				former.stopGateway()
				spare.startGateway()
				spare.requireWaitsFor(second)
				c.startAndWait(second)
				c.checkDrain(second, spare, []string{key, second.postKey("later")})
			})
		})
	}
}

func TestFormerGatewayAtSameAddressReplacesNoDrainingRecord(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		former := c.firms[3]
		second, latest := former.addGateway(c.TempDir()), former.addGateway(c.TempDir())
		second.config.PeerAddress, former.listenAddress = former.config.PeerAddress, "former:1"
		setFormerConnected := former.interceptDials()
		c.startAndWait(c.firms[:3]...)
		c.startAndWait(former)
		setFormerConnected(false)
		c.startAndWait(second)
		expected := second.postBacklog("a")
		c.startAndWait(latest)
		require.NotZero(c, second.getStatus().PendingCount)
		second.stopGateway()
		expected = append(expected, latest.postKey("later"))
		setFormerConnected(true)
		time.Sleep(24 * period)
		former.stopGateway()
		second.startGateway()
		c.waitUntil("the second gateway has drained", second.isReady)
		c.checkDrain(second, latest, expected)
	})
}

// drainRestoredGateway restores a backup from before a restart, whose gateway then drains with the rank of the backup while spare waits for its address.
func (c *cluster) drainRestoredGateway() (restored, spare *firm) {
	restored = c.firms[3]
	spare = restored.addGateway(c.TempDir())
	c.startAndWait(c.firms...)
	restored.postBacklog("a")
	backup := restored.copyDisk()
	restored.stopGateway()
	c.startAndWait(restored)
	restored.stopGateway()
	restored.config.DataDirectory = backup
	for _, f := range []*firm{spare, restored} {
		f.startGateway()
		time.Sleep(4 * period)
	}
	require.NotZero(c, restored.getStatus().PendingCount)
	spare.stopGateway()
	spare.startGateway()
	c.waitUntil("the restored gateway has drained", func() bool { return restored.getStatus().PendingCount == 0 })
	time.Sleep(20 * period)
	require.Equal(c, document.GatewaySuperseded, restored.getStatus().State)
	return restored, spare
}

func TestKnownIssueDrainedBackupIsAwaitedUntilItStops(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		_, spare := c.drainRestoredGateway()
		knownissue.RequireReproduced(t, !spare.isReady())
	})
}

func TestStopOfDrainedBackupReleasesSuccessor(t *testing.T) {
	slowtest.SkipIfShort(t)
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		restored, spare := c.drainRestoredGateway()
		restored.stopGateway()
		c.waitUntil("the spare is ready", spare.isReady)
	})
}

func TestKnownIssueFormerGatewayErasesStopReportOfSuccessor(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		former := c.firms[3]
		second, latest := former.addGateway(c.TempDir()), former.addGateway(c.TempDir())
		second.config.PeerAddress, former.listenAddress = former.config.PeerAddress, "former:1"
		setFormerConnected := former.interceptDials()
		c.startAndWait(c.firms[:3]...)
		c.startAndWait(former)
		setFormerConnected(false)
		c.startAndWait(second)
		second.stopGateway()
		setFormerConnected(true)
		time.Sleep(24 * period)
		former.stopGateway()
		latest.startGateway()
		time.Sleep(20 * period)
		knownissue.RequireReproduced(t, strings.Contains(latest.getStatus().Reason, "peer_address="+second.config.PeerAddress))
		latest.stopGateway()
		latest.config.AbandonsEarlierGateways = true
		c.startAndWait(latest)
	})
}
