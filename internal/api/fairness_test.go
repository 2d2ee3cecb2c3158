package api_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime/pprof"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func buildStampBody(digestCount int) string {
	return string(document.Encode(document.StampRequest{Digests: make([]protocol.Hash, digestCount)}))
}

// startRequest returns once the request has ended or is blocked. The result tells which, and the body if it has ended.
func startRequest(ctx context.Context, server *api.Server, remoteAddress, target, body string) (getResult func() string) {
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, target, nil)
	if body != "" {
		request = httptest.NewRequestWithContext(ctx, http.MethodPost, target, strings.NewReader(body))
	}
	request.RemoteAddr = remoteAddress
	response, done := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(done)
		server.ServeHTTP(response, request)
	}()
	synctest.Wait()
	return func() string {
		select {
		case <-done:
			return "ended " + response.Body.String()
		default:
			return "blocked"
		}
	}
}

func TestOneCallerCannotUseUpSharedLimit(t *testing.T) {
	for _, test := range []struct {
		limits          api.Limits
		target, body    string
		admittedCount   int
		refusal, newest string
	}{
		{api.Limits{MaxStampRate: 20}, "/v1/time", "", 10, "per second", "blocked"},
		{api.Limits{MaxStampRequests: 4}, "/v1/time", "", 4, "waiting time and stamp requests", "overloaded.*other callers"},
		{api.Limits{}, "/v1/stamps", buildStampBody(document.MaxDigestCount), 16, "waiting digests", "overloaded.*other callers"},
		{api.Limits{MaxWaitingRequests: 4}, "/v1/batches/1?wait=1m", "", 4, "waiting requests", "overloaded.*other callers"},
		{api.Limits{MaxSubscribers: 4}, "/v1/events", "", 4, "event streams", "ended"},
	} {
		t.Run(test.refusal, func(t *testing.T) {
			node := apitest.StartNode(t, network, test.limits)
			synctest.Test(t, func(t *testing.T) {
				server := api.NewServer(node.BuildConfig(node.Archive))
				var getNewest func() string
				for range test.admittedCount {
					getNewest = startRequest(t.Context(), server, "192.0.2.1:1", test.target, test.body)
					require.Equal(t, "blocked", getNewest())
				}
				require.Regexp(t, "overloaded.*"+test.refusal, startRequest(t.Context(), server, "192.0.2.1:2", test.target, test.body)())
				require.Equal(t, "blocked", startRequest(t.Context(), server, "192.0.2.2:1", test.target, test.body)())
				require.Regexp(t, test.newest, getNewest())
			})
		})
	}
}

func TestSimilarCallersDoNotDisplaceEachOthersTimeRequests(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{MaxStampRequests: 8})
	synctest.Test(t, func(t *testing.T) {
		server := api.NewServer(node.BuildConfig(node.Archive))
		for index := range 8 {
			require.Equal(t, "blocked", startRequest(t.Context(), server, fmt.Sprintf("192.0.2.%d:1", 1+index/5), "/v1/time", "")())
		}
		require.Contains(t, startRequest(t.Context(), server, "192.0.2.2:1", "/v1/time", "")(), "overloaded")
	})
}

// The digests of an abandoned request stay in the pool while it shares a group with a waiting one.
func TestAbandonedDigestsCountAgainstTheirCaller(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	synctest.Test(t, func(t *testing.T) {
		server := api.NewServer(node.BuildConfig(node.Archive))
		for range 64 {
			startRequest(t.Context(), server, "192.0.2.1:1", "/v1/time", "")
			ctx, cancel := context.WithCancel(t.Context())
			startRequest(ctx, server, "192.0.2.1:1", "/v1/stamps", buildStampBody(document.MaxDigestCount-1))
			cancel()
			synctest.Wait()
		}
		require.Equal(t, "blocked", startRequest(t.Context(), server, "192.0.2.2:1", "/v1/stamps", buildStampBody(document.MaxDigestCount))())
	})
}

func TestRevokedConnectionEndsItsWaitingRequest(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{MaxConnections: 2})
	oldest, newest := dialNode(t, node), dialNode(t, node)
	isWaiting := func() bool {
		var stacks strings.Builder
		return pprof.Lookup("goroutine").WriteTo(&stacks, 1) == nil && strings.Contains(stacks.String(), "serveLookup")
	}
	// Behind further input, net/http does not notice that the socket is closed.
	_, err := io.WriteString(newest, "GET /v1/batches/9?wait=1m HTTP/1.1\r\nHost: h\r\n\r\n"+strings.Repeat("x", 5<<10))
	require.NoError(t, err)
	require.Eventually(t, isWaiting, testTimeout, pollInterval)
	require.True(t, isServed(dialFromSecondAddress(t, oldest.RemoteAddr())))
	require.Eventually(t, func() bool { return !isWaiting() }, testTimeout/2, pollInterval)
}

func dialFromSecondAddress(t *testing.T, address net.Addr) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	connection, err := dialer.Dial("tcp", address.String())
	if err != nil {
		t.Skipf("this host has no second loopback address: %v", err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestOneCallerCannotHoldAllConnections(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{MaxConnections: 2})
	oldest, newest := dialNode(t, node), dialNode(t, node)
	require.True(t, isServed(oldest) && isServed(newest))
	require.True(t, isServed(dialFromSecondAddress(t, oldest.RemoteAddr())))
	_, err := io.ReadAll(newest)
	require.NoError(t, err)
	require.True(t, isServed(oldest))
}
