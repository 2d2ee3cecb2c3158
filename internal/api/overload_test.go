package api_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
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

// The first request of a connection always reaches net/http, which adds a Date.
func TestEarlyRefusalEqualsThatOfHandler(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{MaxStampRequests: -1})
	const get, post = "GET /v1/time HTTP/1.1\r\nHost: h\r\n\r\n", "POST /v1/stamps HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s"
	connection := dialNode(t, node)
	reader := bufio.NewReader(connection)
	exchangeMessages := func(input string) (dump string, isEarly bool) {
		_, err := io.WriteString(connection, input)
		require.NoError(t, err)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		isEarly = response.Header.Get("Date") == ""
		response.Header.Del("Date")
		message, err := httputil.DumpResponse(response, true)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		return string(message), isEarly
	}
	expected, isEarly := exchangeMessages(get)
	require.False(t, isEarly)
	for _, input := range []string{get, fmt.Sprintf(post, len(get), get), get} {
		// A request reaches net/http if it arrives while that still watches the previous one for a disconnection.
		for isEarly, attemptCount := false, 0; !isEarly; attemptCount++ {
			require.Less(t, attemptCount, 1000)
			var actual string
			actual, isEarly = exchangeMessages(input)
			require.Equal(t, expected, actual)
		}
		actual, _ := exchangeMessages("GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n")
		require.Contains(t, actual, "200 OK")
	}
}
