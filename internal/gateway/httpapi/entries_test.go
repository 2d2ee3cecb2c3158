package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/gateway/chain"
	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/queue"
	"laketon.example/laketon/internal/gateway/store"
	"laketon.example/laketon/internal/gateway/stream"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

// blockedWriter accepts a body once released is closed.
type blockedWriter struct {
	http.ResponseWriter
	released chan struct{}
}

func (writer blockedWriter) Write(body []byte) (int, error) {
	<-writer.released
	return len(body), nil
}

func TestUnreadQueuePagesCountAgainstMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		services := &core.Services{Chain: &chain.Chain{Node: oneBatchNode{network: testnet.New(4, 1, protocol.GetDefaultParameters())}}}
		var err error
		services.Batches, err = store.OpenBatches(store.Options{Directory: t.TempDir(), RetainedBatchCount: 100})
		require.NoError(t, err)
		defer func() { require.NoError(t, services.Batches.Close()) }()
		require.NoError(t, services.Batches.ResetState(stream.State{Batch: 1}))
		services.FenceBatch.Store(1)
		services.Queue, err = queue.Open(queue.Options{Directory: t.TempDir()})
		require.NoError(t, err)
		t.Cleanup(func() { synctest.Wait(); require.NoError(t, services.Queue.Close()) })
		go services.Queue.RunWriter(t.Context())
		_, err = services.Queue.AddEntries(t.Context(), []entry.Entry{entry.New([entry.SaltSize]byte{}, "key", make([]byte, entry.MaxDataSize))}, nil)
		require.NoError(t, err)

		server := NewServer(services, "secret")
		server.SetStartError(nil)
		require.True(t, server.bodyMemory.TryAcquire(maxRequestMemory-memoryPerListedByte*entry.MaxSize))
		request, released := httptest.NewRequest(http.MethodGet, "/v1/queue", nil), make(chan struct{})
		go func() { _ = server.listQueue(blockedWriter{httptest.NewRecorder(), released}, request) }()
		synctest.Wait()
		err = server.listQueue(httptest.NewRecorder(), request)
		close(released)
		require.ErrorIs(t, err, errMemoryExhausted)
		synctest.Wait()
		require.NoError(t, server.listQueue(httptest.NewRecorder(), request))
	})
}
