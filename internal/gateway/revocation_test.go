package gateway_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func TestNewIdentityAndRotationRevokeCopyOfIdentity(t *testing.T) {
	const handoverBatch = 30
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch }
	runCluster(t, clusterOptions{memberCount: 4, edits: []testnet.Edit{{Rotating: []protocol.MemberID{3}}}, editParameters: editParameters}, func(c *cluster) {
		owner := c.firms[3]
		c.startAndWait(c.firms...)
		batch := c.sealLargeBatch()
		for _, revokeCopy := range []func(){
			func() {
				owner.stopGateway()
				require.NoError(c, os.Remove(filepath.Join(owner.config.DataDirectory, "identity")))
				c.startAndWait(owner)
			},
			func() { require.NoError(c, c.chain.latest.WaitForValue(c.Context(), handoverBatch+3)) },
		} {
			// The copy's node stays at an old batch, and so signs nothing.
			copied := owner.addGateway(owner.copyDisk())
			services := copied.exposeServices()
			copied.lastNodeBatch = c.chain.latest.GetValue() - 3
			copied.startGateway()
			time.Sleep(2 * period)
			require.NoError(c, downloadBatch(services.Load(), batch, time.Second))
			revokeCopy()
			require.Error(c, downloadBatch(services.Load(), batch, time.Second))
			copied.stopGateway()
		}
		c.postForPeriods(2)
		c.checkStreams()
	})
}

func TestRestoredBackupDoesNotReviveRevokedKey(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		owner := c.firms[3]
		c.startAndWait(c.firms...)
		batch, backup, copied := c.sealLargeBatch(), owner.copyDisk(), owner.addGateway(owner.copyDisk())
		owner.stopGateway()
		require.NoError(c, os.Remove(filepath.Join(owner.config.DataDirectory, "identity")))
		c.startAndWait(owner)
		owner.replaceDisk(backup)
		services := copied.exposeServices()
		copied.lastNodeBatch = c.chain.latest.GetValue() - 3
		copied.startGateway()
		time.Sleep(2 * period)
		require.Error(c, downloadBatch(services.Load(), batch, time.Second))
	})
}

// The active gateway never stops waiting for the second, so it has settled no earlier record.
func TestGatewayOfRemovedFirmRefusesRevokedKey(t *testing.T) {
	slowtest.SkipIfShort(t)
	const handoverBatch = 60
	editParameters := func(parameters *protocol.Parameters) { parameters.EpochLength = handoverBatch }
	runCluster(t, clusterOptions{memberCount: 5, edits: []testnet.Edit{{Leaving: []protocol.MemberID{4}}}, editParameters: editParameters}, func(c *cluster) {
		c.chain.namingDelay.Store(handoverBatch / 2)
		owner := c.firms[4]
		second := owner.addGateway(c.TempDir())
		owner.lastNodeBatch, second.lastNodeBatch = handoverBatch, handoverBatch
		c.startAndWait(c.firms...)
		owner.postBacklog("a")
		c.startAndWait(second)
		second.postKey("later")
		owner.stopGateway()
		second.stopGateway()
		copied := second.addGateway(owner.config.DataDirectory)
		copied.lastNodeBatch, owner.config.DataDirectory = handoverBatch, c.TempDir()
		owner.startGateway()
		c.waitUntil("the member has left", func() bool { return owner.getStatus().State == document.GatewayLeft })
		time.Sleep(4 * period)
		copied.startGateway()
		second.startGateway()
		c.waitUntil("the awaited gateway has the stream", func() bool { return second.getStatus().State == document.GatewayLeft })
		time.Sleep(20 * period)
		require.Less(c, copied.getStatus().AppliedBatch, uint64(handoverBatch/2))
	})
}
