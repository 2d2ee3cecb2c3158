package api_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
)

func TestBacklogOfRequestsIsQueuedAndReported(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	server := api.NewServer(apitest.StartNode(t, network, api.Limits{}).Config)
	var isOverloaded atomic.Bool
	server.SetOverloadHandler(func() { isOverloaded.Store(true) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var serving, requests sync.WaitGroup
	defer serving.Wait()
	defer cancel()
	serving.Go(func() { assert.NoError(t, server.Serve(ctx, listener)) })
	sendRequest(t, http.MethodGet, "http://"+listener.Addr().String()+"/healthz", nil)
	require.False(t, isOverloaded.Load())

	start := make(chan struct{})
	for range 4096 {
		requests.Go(func() {
			response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/healthz", nil)
			<-start
			server.ServeHTTP(response, request)
			assert.Equal(t, http.StatusOK, response.Code)
		})
	}
	close(start)
	requests.Wait()
	require.True(t, isOverloaded.Load())
}
