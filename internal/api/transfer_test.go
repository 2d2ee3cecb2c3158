package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/feed"
	"laketon.example/laketon/internal/protocol/document"
)

type unreadableArchive struct {
	feed.Archive
	readableSize int
}

// ReadRange fails after it has returned readableSize bytes.
func (archive unreadableArchive) ReadRange(_, _ uint64, visit func([]byte) error) error {
	for range archive.readableSize >> 10 {
		if err := visit(make([]byte, 1<<10)); err != nil {
			return err
		}
	}
	return syscall.EIO
}

// runWithEachHTTPVersion gives test a client for HTTP/1.1, and then one for HTTP/2.
func runWithEachHTTPVersion(t *testing.T, test func(*testing.T, *http.Client)) {
	for _, isHTTP2 := range []bool{false, true} {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!isHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		t.Run(fmt.Sprintf("isHTTP2=%t", isHTTP2), func(t *testing.T) {
			defer transport.CloseIdleConnections()
			test(t, &http.Client{Transport: transport})
		})
	}
}

func fetchBody(client *http.Client, url string) (status int, body []byte, err error) {
	response, err := client.Get(url)
	if err != nil {
		return 0, nil, err
	}
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, errors.Join(err, response.Body.Close())
}

func TestFailedExportIsAnHTTPError(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.StoreCertificates(chain[:4]...)
	runWithEachHTTPVersion(t, func(t *testing.T, client *http.Client) {
		for readableSize, expectedStatus := range map[int]int{0: http.StatusInternalServerError, 4 << 20: http.StatusOK} {
			config := node.BuildConfig(unreadableArchive{node.Archive, readableSize})
			status, _, err := fetchBody(client, "http://"+serveUntilCleanup(t, api.NewServer(config))+"/v1/export")
			assert.Equal(t, expectedStatus, status)
			assert.Equal(t, status == http.StatusOK, err != nil, "error=%v", err)
		}
	})
}

// serveUntilCleanup returns the address of server.
func serveUntilCleanup(t *testing.T, server *api.Server) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return listener.Addr().String()
}

func TestStreamsAskProxiesNotToBuffer(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(chain[0])
	for _, path := range []string{"/v1/events", "/v1/export"} {
		response, err := http.Get(node.URL + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, "no", response.Header.Get("X-Accel-Buffering"), path)
		assert.Equal(t, "no-store, no-transform", response.Header.Get("Cache-Control"), path)
	}
}

// The transfers total many times the heap's budget, so a lease that did not shrink would end the connection.
func TestLargeTransfersReleaseTheirMemoryAndNeedNoSocketBudget(t *testing.T) {
	runWithEachHTTPVersion(t, func(t *testing.T, client *http.Client) {
		for socketBufferSize, transferCount := range map[int64]int{1: 1, 32 << 20: 30} {
			server := api.NewServer(apitest.StartNode(t, network, api.Limits{MaxHeapSize: 1 << 20, MaxSocketBufferSize: socketBufferSize}).Config)
			server.AddPageRoutes(api.OverviewSource{})
			url, dialCount := "http://"+serveUntilCleanup(t, server), new(atomic.Int64)
			client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				dialCount.Add(1)
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			expected, err := os.ReadFile("page/worker.js")
			require.NoError(t, err)
			for range transferCount {
				_, actual, err := fetchBody(client, url+"/page/worker.js")
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, actual))
				response, err := client.Post(url+"/v1/stamps", "application/json", strings.NewReader(buildStampBody(document.MaxDigestCount+1)))
				require.NoError(t, err)
				problem, err := io.ReadAll(response.Body)
				require.NoError(t, errors.Join(err, response.Body.Close()))
				require.Contains(t, string(problem), "invalid-parameter")
			}
			assert.EqualValues(t, 1, dialCount.Load())
		}
	})
}
