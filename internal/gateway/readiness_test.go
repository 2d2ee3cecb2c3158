package gateway_test

import (
	"net/http"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/diskfault"
)

// refuseSignatures makes the firm's node refuse every signature for the next batchCount batches.
func (f *firm) refuseSignatures(batchCount uint64) {
	f.chain.mutex.Lock()
	defer f.chain.mutex.Unlock()
	for offset := range batchCount {
		for _, kind := range []protocol.GatewayKind{protocol.GatewayRun, protocol.GatewayStorage, protocol.GatewayRecord} {
			f.chain.signed[signatureKey{f.member, kind, f.chain.latest.GetValue() + offset}] = protocol.Hash{}
		}
	}
}

func (f *firm) requireCatchingUp(expectedReason string) {
	f.Helper()
	status := f.getStatus()
	require.Equal(f, document.GatewayCatchingUp, status.State)
	require.Contains(f, status.Reason, expectedReason)
	require.Equal(f, document.ProblemCatchingUp, f.callAPI(http.MethodGet, "/readyz", nil, nil))
	require.Equal(f, document.ProblemCatchingUp, f.postNewEntries(1, 10))
}

func TestGatewayWithoutCertificatesIsNotReady(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		const lastBatch = 20
		f := c.firms[3]
		f.lastNodeBatch = lastBatch
		c.startAndWait(c.firms...)
		require.NoError(c, c.chain.latest.WaitForValue(c.Context(), lastBatch+core.MaxLagBatchCount+1))
		f.requireCatchingUp("no certificate")
	})
}

func TestGatewayIsNotReadyWhileItsNodeRefusesSignatures(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[3]
		c.startAndWait(c.firms...)
		f.refuseSignatures(2 * core.MaxLagBatchCount)
		time.Sleep(core.MaxLagBatchCount / 2 * period)
		require.Empty(c, f.postNewEntries(1, 10))
		time.Sleep((core.MaxLagBatchCount/2 + 2) * period)
		f.requireCatchingUp("signed nothing")
		f.stopGateway()
		f.startGateway()
		time.Sleep(10 * period)
		f.requireCatchingUp("signed nothing")
		c.checkStreams()
	})
}

func TestGatewayStaysReadyWhileAllBatchesAreVoid(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		c.startAndWait(c.firms...)
		c.firms[2].stopGateway()
		c.firms[3].stopGateway()
		time.Sleep((core.MaxLagBatchCount + 10) * period)
		require.Empty(c, c.firms[0].postNewEntries(1, 10))
	})
}

func TestGatewayIsNotReadyWhileDiskOfQueueFails(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, kind := range []string{"pending/*.segment", "acknowledged_serials"} {
		t.Run(kind, func(t *testing.T) {
			runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
				f := c.startFaultyFirm()
				f.failingKind.Store(kind)
				for range 3 {
					require.Equal(c, document.ProblemOverloaded, f.postNewEntries(1, 10))
					time.Sleep(5 * period)
					require.Contains(c, f.getStatus().Reason, syscall.EIO.Error())
					require.Equal(c, document.ProblemCatchingUp, f.callAPI(http.MethodGet, "/readyz", nil, nil))
				}
				f.failingKind.Store("")
				c.waitUntil("the gateway is ready without a further POST", f.isReady)
				require.Empty(c, f.postNewEntries(1, 10))
				f.stopGateway()
				c.startAndWait(f.firm)
				c.checkStreams()
			})
		})
	}
}

func TestGatewayIsNotReadyWhileDiskOfQueueStalls(t *testing.T) {
	runCluster(t, clusterOptions{memberCount: 4}, func(c *cluster) {
		f := c.firms[1]
		f.config.Testing.FaultHook = func(operation diskfault.Operation, path string) error {
			if operation == diskfault.OperationSync && filepath.Base(filepath.Dir(path)) == "pending" {
				time.Sleep(queue.SyncTimeout + 4*period)
			}
			return nil
		}
		c.startAndWait(c.firms...)
		require.Equal(c, document.ProblemOverloaded, f.postNewEntries(1, 10))
		time.Sleep(period)
		require.Contains(c, f.getStatus().Reason, "a write has lasted")
		c.waitUntil("the gateway is ready", f.isReady)
	})
}
