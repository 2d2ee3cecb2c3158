package api_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/slowtest"
)

func TestOnlyShortTargetIsRedirected(t *testing.T) {
	const maxResponseSize = 2560
	config := apitest.StartNode(t, network, api.Limits{}).Config
	for _, server := range []*api.Server{api.NewServer(config), api.NewStatusOnlyServer(config)} {
		for _, prefix := range []string{"//", "/./", "/v1/../", "//v1/status?", "/v1/status/.?", "/v1//?", "http://host?"} {
			for size, expected := range map[int]int{180: http.StatusTemporaryRedirect, 11000: http.StatusNotFound} {
				response := httptest.NewRecorder()
				server.ServeHTTP(response, httptest.NewRequest(http.MethodGet, prefix+strings.Repeat("\xff", size), nil))
				require.Equal(t, expected, response.Code, "prefix=%q size=%d", prefix, size)
				require.Less(t, len(response.Header().Get("Location"))+response.Body.Len(), maxResponseSize)
			}
		}
	}
}

// stalledConnection fails the client's handshake once the server has answered, and stays open.
type stalledConnection struct{ net.Conn }

func (connection stalledConnection) Read(buffer []byte) (int, error) {
	_, _ = connection.Conn.Read(buffer) // The server may close any connection.
	return 0, io.ErrNoProgress
}

func TestLeasesCoverParsedClientHello(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxSize = 16 << 20
	config := apitest.StartNode(t, network, api.Limits{MaxHeapSize: maxSize}).Config
	var clientTLS *tls.Config
	config.TLS, clientTLS = createTLSConfigs()
	clientTLS.NextProtos = append(slices.Repeat([]string{"a"}, 30000), "http/1.1")
	node := &apitest.Node{URL: serveUntilCleanup(t, api.NewServer(config))}
	initialSize := measureLiveSize()
	for range 60 {
		require.Error(t, tls.Client(stalledConnection{dialNode(t, node)}, clientTLS).HandshakeContext(t.Context()))
	}
	require.LessOrEqual(t, measureLiveSize()-initialSize, int64(maxSize))

	// A complete handshake returns that part of its lease.
	node = &apitest.Node{URL: serveUntilCleanup(t, api.NewServer(config))}
	for range 30 {
		require.True(t, isServed(tls.Client(dialNode(t, node), clientTLS)))
	}
}
