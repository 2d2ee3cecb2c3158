package gateway_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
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
