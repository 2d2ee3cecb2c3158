package api_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/stamp"
)

const (
	timeRequest      = "GET /v1/time?nonce=00 HTTP/1.1\r\nHost: h\r\n\r\n"
	subscribeRequest = "GET /v1/events HTTP/1.1\r\nHost: h\r\n\r\n"
)

func sendText(t *testing.T, connection net.Conn, text string) net.Conn {
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
	return connection
}

// readResponse returns the response without its date. Only the plain path sends that header first.
func readResponse(t *testing.T, connection net.Conn) (dump string, isPlain bool) {
	var text strings.Builder
	response, err := http.ReadResponse(bufio.NewReader(io.TeeReader(connection, &text)), nil)
	require.NoError(t, err)
	_, err = http.ParseTime(response.Header.Get("Date"))
	require.NoError(t, err)
	response.Header.Del("Date")
	message, err := httputil.DumpResponse(response, true)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	return string(message), strings.Contains(text.String(), response.Status+"\r\nDate:")
}

// occupyConnection leaves connection with an event stream, so that it is never idle.
func occupyConnection(t *testing.T, connection net.Conn) (stream io.Reader) {
	response, err := http.ReadResponse(bufio.NewReader(sendText(t, connection, subscribeRequest)), nil) //nolint:bodyclose // The connection is closed instead.
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	return response.Body
}

func TestPlainResponseEqualsThatOfHandler(t *testing.T) {
	buildPost := func(body string) string {
		return fmt.Sprintf("POST /v1/stamps HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	}
	for _, test := range []struct {
		limits          api.Limits
		input, expected string
	}{
		{api.Limits{}, timeRequest, `{"type":"receipt","nonce":"00"`},
		{api.Limits{}, buildPost(buildStampBody(3)), `"receipts":[`},
		{api.Limits{}, strings.Replace(timeRequest, "00", "zz", 1), "invalid-parameter"},
		{api.Limits{}, buildPost(timeRequest), "request body"},
		{api.Limits{MaxStampRequests: -1}, timeRequest, "overloaded"},
		{api.Limits{MaxStampRequests: -1}, buildPost(timeRequest), "overloaded"},
	} {
		config := apitest.StartNode(t, network, test.limits).Config
		config.Stamps = stamp.NewPool(stamp.Config{DrawSalt: func() protocol.Hash { return protocol.Hash{} }, WakeEngine: func() {
			go func() { config.Stamps.CoverRelayTree(config.Stamps.CutRelayTree(true), chain[0], nil) }()
		}})
		connection := dialNode(t, &apitest.Node{URL: serveUntilCleanup(t, api.NewServer(config))})
		expected, isPlain := readResponse(t, sendText(t, connection, test.input))
		require.True(t, isPlain)
		require.Contains(t, expected, test.expected)

		actual, isPlain := readResponse(t, sendText(t, connection, strings.Replace(test.input, "Host:", "Not_Plain: 1\r\nHost:", 1)))
		require.False(t, isPlain)
		require.Equal(t, expected, actual)
		// A request reaches net/http if it arrives while that still watches the previous one for a disconnection.
		for attemptCount := 0; !isPlain; attemptCount++ {
			require.Less(t, attemptCount, 1000)
			actual, isPlain = readResponse(t, sendText(t, connection, test.input))
			require.Equal(t, expected, actual)
		}
		require.True(t, isServed(connection))
	}
}

func TestStatusOnlyServerRefusesPlainRequest(t *testing.T) {
	server := api.NewStatusOnlyServer(api.Config{Trust: network.Trust, GetStatus: func() api.NodeStatus { return api.NodeStatus{State: document.StateRecovering} }})
	require.Equal(t, "503 not-voting", sendRequest(t, http.MethodGet, "http://"+serveUntilCleanup(t, server)+"/v1/time", nil))
}

func TestShutdownAnswersWaitingPlainRequest(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{})
	idle, waiting := sendText(t, dialNode(t, node), ""), sendText(t, dialNode(t, node), timeRequest)
	require.Eventually(t, node.Stamps.HasPending, testTimeout, pollInterval)
	node.Stop()
	for connection, expected := range map[net.Conn]string{idle: "^$", waiting: "(?s)^HTTP/1.1 503.*not-voting.*is stopping"} {
		output, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Regexp(t, expected, string(output))
	}
}

func TestLastConnectionsAreReservedForRefusals(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{MaxConnections: 64, MaxSubscribers: 64})
	for range 60 {
		occupyConnection(t, dialNode(t, node))
	}
	for range 4 {
		output, err := io.ReadAll(sendText(t, dialNode(t, node), timeRequest))
		require.NoError(t, err)
		require.Regexp(t, "(?s)^HTTP/1.1 503.*Connection: close.*overloaded.*connection limit", string(output))
	}
}

func TestIdleConnectionYieldsNearLimit(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{MaxConnections: 16, MaxSubscribers: 16})
	first := dialNode(t, node)
	occupyConnection(t, first)
	ofLightCaller, idle := dialFromSecondAddress(t, first.RemoteAddr()), dialNode(t, node)
	require.True(t, isServed(ofLightCaller) && isServed(idle))
	for range 12 {
		occupyConnection(t, dialNode(t, node))
	}
	require.Eventually(t, func() bool {
		_, _ = dialNode(t, node).Close(), idle.SetDeadline(time.Now().Add(100*time.Millisecond))
		_, err := idle.Read(make([]byte, 1))
		return errors.Is(err, io.EOF)
	}, testTimeout, pollInterval)
	require.True(t, isServed(ofLightCaller))
}

func TestSimilarCallersDoNotDisplaceEachOthersConnections(t *testing.T) {
	node := apitest.StartNode(t, network, api.Limits{MaxConnections: 8, MaxSubscribers: 8})
	var address net.Addr
	for range 5 {
		connection := dialNode(t, node)
		occupyConnection(t, connection)
		address = connection.RemoteAddr()
	}
	for range 3 {
		occupyConnection(t, dialFromSecondAddress(t, address))
	}
	require.False(t, isServed(dialFromSecondAddress(t, address)))
}
