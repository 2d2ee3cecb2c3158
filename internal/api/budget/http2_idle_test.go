package budget

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/slowtest"
)

func TestIdleTimeoutClosesOnlyIdleConnections(t *testing.T) {
	slowtest.SkipIfShort(t)
	const idleTimeout, body, frameSettings, frameGoAway = 500 * time.Millisecond, "response body", 4, 7
	tcp, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, err := NewListener(t.Context(), tcp, Config{
		MaxHeapSize: 16 << 20, MaxSocketBufferSize: 16 << 20, MaxConnections: 100, ReadTimeout: time.Hour, WriteTimeout: time.Hour, IdleTimeout: time.Hour,
		ServePlainRequest: func(context.Context, PlainRequest) bool { return false }, WaitToAccept: func() {}, WaitToParse: func(int) {},
	})
	require.NoError(t, err)
	server := &http.Server{ReadTimeout: time.Hour, IdleTimeout: idleTimeout, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.Handler = http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		time.Sleep(2 * idleTimeout)
		_, _ = io.WriteString(response, body)
	})
	ReplaceHTTP2IdleTimer(server)
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Close() }()

	http2Request := slices.Concat([]byte(http2Preface), []byte{3: frameSettings, frameHeaderSize - 1: 0}, encodeFrame(frameHeaders, flagEndStream|flagEndHeaders, 1, 0x82, 0x86, 0x84))
	for request, expectedSuffix := range map[string]string{
		"GET / HTTP/1.1\r\nHost: h\r\n\r\n": body,
		string(http2Request):                body + string([]byte{2: 8, 3: frameGoAway, 12: 3, 16: 0}),
	} {
		socket, err := net.Dial("tcp", tcp.Addr().String())
		require.NoError(t, err)
		require.NoError(t, socket.SetDeadline(time.Now().Add(30*time.Second)))
		_, err = io.WriteString(socket, request)
		require.NoError(t, err)
		output, err := io.ReadAll(socket)
		require.NoError(t, err)
		require.True(t, strings.HasSuffix(string(output), expectedSuffix), "output=%q, expected the suffix %q", output, expectedSuffix)
		require.NoError(t, socket.Close())
	}
}
