package observer_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/storage/handoverlog"
)

func TestObserverStoresHandoverOfItsLatestBatch(t *testing.T) {
	t.Parallel()
	network, builder := newNetwork(), newNetwork()
	certificates, _ := builder.HandOver(testnet.Edit{JoinCount: 1}, nil)
	genesis, source := apitest.BuildGenesis(network), startSource(t, network, certificates[:1])
	var isStreaming atomic.Bool
	var running atomic.Pointer[runningObserver]
	// An observer that holds the handover's batch gets no status, so no reconnection fetches the handover.
	configuration := newConfig(t, genesis, startFilter(t, source.URL, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path == "/v1/events" {
			isStreaming.Store(true)
		}
		if request.URL.Path != "/v1/status" || running.Load() == nil {
			return false
		}
		status, err := running.Load().GetStatus(request.Context())
		return err != nil || status.Batch == epochLength
	}))
	started := startObserver(t, configuration)
	waitUntil(t, func(t *assert.CollectT) { require.True(t, isStreaming.Load()) })
	running.Store(started)
	_, err := network.Trust.AddHandover(builder.Trust.GetHandover(1))
	require.NoError(t, err)
	source.PublishCertificates(certificates[1:]...)
	waitUntil(t, func(t *assert.CollectT) {
		handovers, err := handoverlog.ReadHandovers(configuration.Directory)
		require.NoError(t, err)
		require.Len(t, handovers, 1)
	})
}
