package api_test

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
)

// blockedDuration is how long a test observes that queued work does not proceed.
const blockedDuration = 200 * time.Millisecond

func TestReplayWaitsInQueue(t *testing.T) {
	for _, firstBatch := range []string{"1", "290"} {
		node := apitest.StartNode(t, network, api.Limits{})
		node.PublishCertificates(chain...)
		resumeWork := node.PauseBulkWork()
		t.Cleanup(resumeWork)
		connection := sendText(t, dialNode(t, node), "GET /v1/events?from_batch="+firstBatch+" HTTP/1.0\r\n\r\n")
		reader := bufio.NewReader(connection)
		_, err := http.ReadResponse(reader, nil) //nolint:bodyclose // The connection is closed instead.
		require.NoError(t, err)
		require.NoError(t, connection.SetDeadline(time.Now().Add(blockedDuration)))
		_, err = reader.ReadByte()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		resumeWork()
		require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
		for line := ""; line != "id: 300\n"; {
			line, err = reader.ReadString('\n')
			require.NoError(t, err)
		}
	}
}

func TestHandshakeWaitsInQueue(t *testing.T) {
	config := apitest.StartNode(t, network, api.Limits{}).Config
	var clientTLS *tls.Config
	config.TLS, clientTLS = createTLSConfigs()
	server := api.NewServer(config)
	client := tls.Client(dialNode(t, &apitest.Node{URL: serveUntilCleanup(t, server)}), clientTLS)
	resumeWork := server.PauseBulkWork()
	defer resumeWork()
	result := make(chan error, 1)
	go func() { result <- client.HandshakeContext(t.Context()) }()
	time.Sleep(blockedDuration)
	require.Empty(t, result)
	resumeWork()
	require.NoError(t, <-result)
}

func TestLeasesCoverClientCertificates(t *testing.T) {
	const maxSize, connectionCount = 16 << 20, 100
	config := apitest.StartNode(t, network, api.Limits{MaxHeapSize: maxSize}).Config
	var clientTLS *tls.Config
	config.TLS, clientTLS = createTLSConfigs()
	config.GetCredential = func(api.Privilege) api.Credential { return api.Credential{ClientAuthorities: x509.NewCertPool()} }
	node := &apitest.Node{URL: serveUntilCleanup(t, api.NewServer(config))}
	countServed := func(nameCount int) (servedCount int) {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		require.NoError(t, err)
		template := &x509.Certificate{URIs: slices.Repeat([]*url.URL{{Path: "a"}}, nameCount)}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
		require.NoError(t, err)
		clientTLS.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}
		for range connectionCount {
			if isServed(tls.Client(dialNode(t, node), clientTLS)) {
				servedCount++
			}
		}
		return servedCount
	}
	initialSize := measureLiveSize()
	require.Equal(t, connectionCount, countServed(1))
	require.Positive(t, countServed(3000))
	require.LessOrEqual(t, measureLiveSize()-initialSize, int64(maxSize))
}

// net/http holds a request after its handler has returned, while it discards the body.
func TestLeasesCoverRequestWithUnreadBody(t *testing.T) {
	const maxSize = 8 << 20
	node := apitest.StartNode(t, network, api.Limits{MaxHeapSize: maxSize})
	head := "POST /healthz HTTP/1.1\r\nHost: h\r\nContent-Length: 1\r\n"
	for index := range 1400 {
		head += strconv.FormatInt(int64(index), 36) + ":\r\n"
	}
	head += "Padding: " + strings.Repeat("x", 4<<10) + "\r\n\r\n"
	initialSize := measureLiveSize()
	for range 200 {
		_, _ = io.WriteString(dialNode(t, node), head) // The server may close any connection.
		time.Sleep(pollInterval)
	}
	require.LessOrEqual(t, measureLiveSize()-initialSize, int64(maxSize))
}

func TestPrivilegedListenerHasOwnRequestLimits(t *testing.T) {
	config := apitest.StartNode(t, network, api.Limits{MaxSubscribers: 1, MaxWaitingRequests: 1, MaxStampRequests: 1}).Config
	var listeners api.Listeners
	for _, listener := range []*net.Listener{&listeners.Public, &listeners.Privileged} {
		var err error
		*listener, err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
	}
	result := make(chan error, 1)
	go func() { result <- api.NewServer(config).ServeListeners(t.Context(), listeners) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	public, privileged := &apitest.Node{URL: "http://" + listeners.Public.Addr().String()}, &apitest.Node{URL: "http://" + listeners.Privileged.Addr().String()}
	for _, test := range []struct{ blockedPath, probePath, expected string }{
		{"/v1/batches/1?wait=1m", "/v1/batches/1?wait=50ms", "404 batch-not-found"},
		{"/v1/time", "/v1/time?nonce=z", "400 invalid-parameter"},
	} {
		require.Eventually(t, func() bool {
			sendText(t, dialNode(t, public), "GET "+test.blockedPath+" HTTP/1.1\r\nHost: h\r\n\r\n")
			return getAnswer(t, public, test.probePath) == "503 overloaded"
		}, testTimeout, pollInterval)
		assert.Equal(t, test.expected, getAnswer(t, privileged, test.probePath))
	}
	occupyConnection(t, dialNode(t, public))
	require.Equal(t, "503 overloaded", getAnswer(t, public, "/v1/events"))
	occupyConnection(t, dialNode(t, privileged))
}

func TestUnreadScrapesBlockNoOther(t *testing.T) {
	server, registry := api.NewServer(api.Config{}), prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector())
	server.AddMetricsRoute(registry)
	for range 10 {
		isWriting := make(chan struct{})
		response := blockedResponse{httptest.NewRecorder(), sync.OnceFunc(func() { close(isWriting) }), t.Context().Done()}
		go server.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		<-isWriting
		require.Equal(t, http.StatusOK, response.Code)
	}
}

func TestHeaderLimitIsTheSameForBothProtocols(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	for _, isHTTP2 := range []bool{false, true} {
		transport := &http.Transport{Protocols: &http.Protocols{}}
		transport.Protocols.SetHTTP1(!isHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		t.Cleanup(transport.CloseIdleConnections)
		for size, expected := range map[int]int{12000: http.StatusOK, 12 << 10: http.StatusRequestHeaderFieldsTooLarge, 30 << 10: http.StatusRequestHeaderFieldsTooLarge} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.URL+"/healthz", nil)
			require.NoError(t, err)
			request.Header.Set("Padding", strings.Repeat("x", size))
			response, err := transport.RoundTrip(request)
			require.NoError(t, err, "isHTTP2=%t size=%d", isHTTP2, size)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, "isHTTP2=%t size=%d", isHTTP2, size)
		}
	}
}
