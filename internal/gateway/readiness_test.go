package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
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
