package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"laketon.example/laketon/internal/gateway/core"
	"laketon.example/laketon/internal/protocol/document"
)

// pipeListener accepts unbuffered connections, whose callers choose their addresses.
type pipeListener struct {
	accepted chan net.Conn
	closed   chan struct{}
}

type addressedConnection struct {
	net.Conn
	address net.Addr
}

func (connection addressedConnection) RemoteAddr() net.Addr { return connection.address }

func (listener *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.accepted:
		return connection, nil
	case <-listener.closed:
		return nil, net.ErrClosed
	}
}

func (listener *pipeListener) Close() error { close(listener.closed); return nil }
func (*pipeListener) Addr() net.Addr        { return &net.TCPAddr{} }

// sendText returns a new connection from 10.0.0.host once the server has read text.
func (listener *pipeListener) sendText(t *testing.T, host byte, text string) net.Conn {
	client, server := net.Pipe()
	listener.accepted <- addressedConnection{server, &net.TCPAddr{IP: net.IPv4(10, 0, 0, host)}}
	_, err := io.WriteString(client, text)
	require.NoError(t, err)
	synctest.Wait()
	return client
}

func runServer(t *testing.T, test func(*testing.T, *pipeListener)) {
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{make(chan net.Conn), make(chan struct{})}
		server := NewServer(&core.Services{Metrics: core.NewMetrics(), Logger: slog.New(slog.DiscardHandler), Lifetime: t.Context()}, "secret")
		go func() { _ = server.ServeRequests(t.Context(), listener) }()
		test(t, listener)
		time.Sleep(time.Second) // net/http delays the closing of a connection with unread input.
	})
}

func formatGet(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: gateway\r\n\r\n" }

func readStatus(t *testing.T, connection net.Conn) int {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func isOpen(connection net.Conn) bool {
	_ = connection.SetReadDeadline(time.Now())
	defer func() { _ = connection.SetReadDeadline(time.Time{}) }()
	_, err := connection.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func TestIdleConnectionsOfOneAddressDisplaceOnlyEachOther(t *testing.T) {
	runServer(t, func(t *testing.T, listener *pipeListener) {
		other, busy := listener.sendText(t, 2, "GET"), listener.sendText(t, 1, formatGet("/healthz"))
		var idle []net.Conn
		for range 2 * maxConnectionCount {
			idle = append(idle, listener.sendText(t, 1, formatGet("/healthz")))
			require.Equal(t, http.StatusOK, readStatus(t, idle[len(idle)-1]))
		}
		require.False(t, isOpen(idle[maxConnectionCount]))
		require.True(t, isOpen(other))
		require.Equal(t, http.StatusOK, readStatus(t, busy))
		require.Equal(t, http.StatusOK, readStatus(t, listener.sendText(t, 3, formatGet("/healthz"))))
	})
}

func TestUnreadScrapesBlockNoOtherAddressAndTimeOut(t *testing.T) {
	runServer(t, func(t *testing.T, listener *pipeListener) {
		for range 24 {
			listener.sendText(t, 1, formatGet("/metrics"))
		}
		require.Equal(t, http.StatusOK, readStatus(t, listener.sendText(t, 2, formatGet("/metrics"))))
		listener.sendText(t, 1, formatGet("/metrics"))
		time.Sleep(ioTimeout + time.Second)
		require.Equal(t, http.StatusOK, readStatus(t, listener.sendText(t, 1, formatGet("/metrics"))))
	})
}

func TestRefusalFollowsWholeBody(t *testing.T) {
	runServer(t, func(t *testing.T, listener *pipeListener) {
		body := strings.Repeat(" ", 2*document.MaxEntriesRequestSize)
		for token, expected := range map[string]int{"secret": http.StatusRequestEntityTooLarge, "wrong": http.StatusUnauthorized} {
			head := fmt.Sprintf("POST /v1/entries HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", token, len(body))
			require.Equal(t, expected, readStatus(t, listener.sendText(t, 1, head+body)))
		}
	})
}

func TestDecodingStopsAtEntryLimitAndAtMemoryLimit(t *testing.T) {
	for memorySize, expected := range map[int64]error{maxRequestMemory: errTooManyEntries, 1 << 20: errMemoryExhausted} {
		body, memory := strings.NewReader(`{"entries":[`+strings.Repeat("{},", 1<<20)+`{}]}`), semaphore.NewWeighted(memorySize)
		metered := newMeteredBody(body, memory)
		_, err := parseEntries(metered)
		require.Equal(t, expected, err)
		require.Greater(t, body.Len(), 2<<20)
		metered.releaseMemory()
		require.True(t, memory.TryAcquire(memorySize))
	}
}
