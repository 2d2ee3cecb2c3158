package budget

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/fairshare"
)

// segmentedConnection returns at most one segment from each Read, and discards its output.
type segmentedConnection struct {
	net.Conn
	segments []string
	// isPipelined lets input arrive while net/http watches for a disconnection.
	isPipelined bool
	// isDeferred is set if the last Read withheld its input.
	isDeferred bool
}

func (c *segmentedConnection) Read(buffer []byte) (int, error) {
	if c.isDeferred = len(buffer) == 1 && !c.isPipelined && !c.isDeferred; c.isDeferred {
		return 0, nil
	}
	if len(c.segments) == 0 {
		return 0, io.EOF
	}
	count := copy(buffer, c.segments[0])
	if c.segments[0] = c.segments[0][count:]; c.segments[0] == "" {
		c.segments = c.segments[1:]
	}
	return count, nil
}

func (*segmentedConnection) Write(output []byte) (int, error) { return len(output), nil }
func (*segmentedConnection) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (*segmentedConnection) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (*segmentedConnection) SetReadDeadline(time.Time) error  { return nil }
func (*segmentedConnection) SetWriteDeadline(time.Time) error { return nil }

type signallingConnection struct {
	net.Conn
	closed chan struct{}
}

func (c signallingConnection) Close() error {
	close(c.closed)
	return nil
}

// singleListener accepts connection once, and fails when that is closed.
type singleListener struct {
	net.Listener
	connection signallingConnection
	isAccepted bool
}

func (listener *singleListener) Accept() (net.Conn, error) {
	if listener.isAccepted {
		<-listener.connection.closed
		return nil, net.ErrClosed
	}
	listener.isAccepted = true
	return listener.connection, nil
}

func (*singleListener) Close() error { return nil }

// listServedRequests returns the requests that are served from input, in which "|" separates TCP segments.
func listServedRequests(ctx context.Context, input string, isPipelined, hasPlainPath bool) (requests []string) {
	var connection net.Conn = &segmentedConnection{segments: strings.FieldsFunc(input, func(r rune) bool { return r == '|' }), isPipelined: isPipelined}
	var budgeted *Connection
	if hasPlainPath {
		const maxHeapSize = 1 << 40
		listener := &Listener{heap: fairshare.NewSemaphore(maxHeapSize), socketBuffers: fairshare.NewSemaphore(0), config: Config{
			MaxHeapSize: maxHeapSize, WaitToParse: func(int) {},
			ServePlainRequest: func(_ context.Context, request PlainRequest) bool {
				isServed := string(request.Route) == "GET /v1/time" || string(request.Route) == "POST /v1/stamps"
				if isServed {
					requests = append(requests, fmt.Sprintf("%s?%s %s", request.Route, request.Query, request.Body))
				}
				return isServed
			},
		}}
		budgeted = &Connection{Conn: connection, ctx: ctx, socket: &socket{listener: listener}, heapLease: listener.heap.TryAcquire(ctx, fairshare.Caller{}, 0)}
		defer func() { listener.addSize(-budgeted.leasedSize) }()
		buffer := make([]byte, plainBufferSize)
		count, _ := budgeted.servePlainRequests(buffer)
		if count == 0 {
			return requests
		}
		connection, budgeted.unreadInput = budgeted, buffer[:count]
	}
	server := http.Server{ReadTimeout: time.Minute, DisableGeneralOptionsHandler: true, Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		budgeted.BeginHandler()
		defer budgeted.EndHandler(request)
		var body []byte
		if request.URL.Path != "/unread" {
			body, _ = io.ReadAll(request.Body)
		}
		requests = append(requests, fmt.Sprintf("%s %s?%s %s", request.Method, request.URL.Path, request.URL.RawQuery, body))
	})}
	_ = server.Serve(&singleListener{connection: signallingConnection{connection, make(chan struct{})}})
	return requests
}

func FuzzRequestSequenceAgreesWithNetHTTP(f *testing.F) {
	const get = "GET /v1/time?nonce=00 HTTP/1.1\r\nHost: h\r\n\r\n"
	buildPostHead := func(path string, bodySize int) string {
		return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", path, bodySize)
	}
	// With these abbreviations, a mutation of one byte inserts a whole request.
	expander := strings.NewReplacer("\x01", get, "\x02", buildPostHead("/v1/stamps", 2)+"{}", "\x03", buildPostHead("/other", 0),
		"\x04", buildPostHead("/unread", len(get)), "\x05", "POST /unread HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n")
	longHead := buildPostHead("/unread", 200)
	for _, input := range []string{
		"\x03|\r\n\r\n" + longHead + "|" + strings.Repeat("x", 200-len(longHead)) + "|\x01|" + strings.Repeat("x", len(longHead)-len(get)) + "|\x02",
		"\x02|\r\n|\x01|\x02|\r|\n\r\n\x01",
		"\x03|\x01|\r\n\x01",
		"\x03|\x02|\r\n\r\n\r\n\x01",
		"\x04|\x01|\x01|\x03\x01|\x02",
		"\x05|2b\r\n|\x01|\r\n0\r\n\r\n|\x01",
		get + "|POST /other HTTP/1.1\nHost: h\nExpect: 100-continue\nContent-Length: 1\n\n|x|GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n|" + get,
	} {
		f.Add(input, false)
		f.Add(input, true)
	}
	f.Fuzz(func(t *testing.T, input string, isPipelined bool) {
		input = expander.Replace(input)
		require.Equal(t, listServedRequests(t.Context(), input, isPipelined, false), listServedRequests(t.Context(), input, isPipelined, true))
	})
}
