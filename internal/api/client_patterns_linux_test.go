package api_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/protocol/document"
)

// clientPattern is the whole input of a connection whose client never reads.
type clientPattern struct {
	name  string
	input []byte
	// connectionCount such connections together ask for at least ten times a default limit.
	connectionCount int
}

func appendFrame(input []byte, frameType, flags byte, streamID int, payload string) []byte {
	input = binary.BigEndian.AppendUint32(input, uint32(len(payload))<<8|uint32(frameType))
	return append(binary.BigEndian.AppendUint32(append(input, flags), uint32(streamID)), payload...)
}

// buildHTTP2Input starts with a flow control window of 0, so that no response can end.
func buildHTTP2Input(streamCount int, appendStream func(input []byte, streamID int) []byte) []byte {
	input := appendFrame([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), 4, 0, 0, "\x00\x04\x00\x00\x00\x00")
	for index := range streamCount {
		input = appendStream(input, 2*index+1)
	}
	return input
}

// listClientPatterns takes the number of concurrent requests of each HTTP/2 connection.
func listClientPatterns(streamCount int) []clientPattern {
	const data, headers, resetStream, ping, endStream, endHeaders = 0, 1, 3, 6, 1, 4
	const methodGet, methodPost = "\x82", "\x83"
	encodeFields := func(method, path string) string {
		return fmt.Sprintf("%s\x86\x01\x01h\x04%c%s", method, len(path), path)
	}
	openStreams := func(path, extraFields string) []byte {
		return buildHTTP2Input(streamCount, func(input []byte, streamID int) []byte {
			return appendFrame(input, headers, endStream|endHeaders, streamID, encodeFields(methodGet, path)+extraFields)
		})
	}
	var manyFields string
	for index := range 1800 {
		manyFields += strconv.FormatInt(int64(index), 36) + ":\r\n"
	}
	var trailerNames string
	for index := range 1200 {
		trailerNames += strconv.FormatInt(int64(index), 36) + ","
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	const subscribe, post = "GET /v1/events HTTP/1.1\r\nHost: h\r\n", "POST /v1/stamps HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s"
	stampBody := buildStampBody(document.MaxDigestCount)
	return []clientPattern{
		{"subscribers", []byte(subscribe + "\r\n"), 81920},
		{"time requests", []byte("GET /v1/time HTTP/1.1\r\nHost: h\r\n\r\n"), 20000},
		{"many header fields", []byte(subscribe + manyFields + "\r\n"), 20000},
		{"incomplete header", []byte(subscribe + manyFields), 20000},
		{"trailer names", []byte("POST /v1/stamps HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\nTrailer: " + trailerNames + "\r\n\r\n"), 20000},
		{"input behind a stream", []byte(subscribe + "\r\n" + strings.Repeat("x", 128<<10)), 20000},
		{"unread responses", []byte(strings.Repeat("GET /page/worker.js HTTP/1.1\r\nHost: h\r\n\r\n", 40)), 10000},
		{"incomplete body", fmt.Appendf(nil, post, 256<<10, strings.Repeat(" ", 255<<10)), 10240},
		{"unread receipts", fmt.Appendf(nil, post, len(stampBody), stampBody), 10000},
		{"HTTP2 subscribers", buildHTTP2Input(1, func(input []byte, streamID int) []byte {
			return appendFrame(input, headers, endStream|endHeaders, streamID, encodeFields(methodGet, "/v1/events"))
		}), 20000},
		{"HTTP2 unread responses", openStreams("/v1/batches/latest", ""), 200},
		{"HTTP2 large responses", openStreams("/page/worker.js", ""), 100},
		{"HTTP2 malformed requests", openStreams("/healthz", "\x00\x0aconnection\x01x"), 200},
		{"HTTP2 indexed fields", openStreams("/v1/events", "\x8f\x90\x91\x92\x93\x94\x95\x96\x98\x99\x9a\x9b\x9d\x9e\x9f"+strings.Repeat("\xa1", 150)), 100},
		{"HTTP2 indexed trailer names", buildHTTP2Input(streamCount, func(input []byte, streamID int) []byte {
			block.Reset()
			_ = encoder.WriteField(hpack.HeaderField{Name: "trailer", Value: trailerNames}) // A bytes.Buffer does not fail.
			return appendFrame(input, headers, endStream|endHeaders, streamID, encodeFields(methodGet, "/v1/events")+block.String())
		}), 100},
		{"HTTP2 incomplete bodies", buildHTTP2Input(60, func(input []byte, streamID int) []byte {
			input = appendFrame(input, headers, endHeaders, streamID, encodeFields(methodPost, "/v1/stamps"))
			return appendFrame(input, data, 0, streamID, strings.Repeat(" ", 16<<10))
		}), 3000},
		{"HTTP2 cancelled requests", buildHTTP2Input(5*streamCount, func(input []byte, streamID int) []byte {
			input = appendFrame(input, headers, endStream|endHeaders, streamID, encodeFields(methodGet, "/v1/time"))
			return appendFrame(input, resetStream, 0, streamID, "\x00\x00\x00\x08")
		}), 50},
		{"HTTP2 unread pings", buildHTTP2Input(5*streamCount, func(input []byte, _ int) []byte { return appendFrame(input, ping, 0, 0, "12345678") }), 200},
		// These requests outlast their connections, so they come last.
		{"input behind a wait", []byte("GET /v1/batches/99999?wait=8s HTTP/1.1\r\nHost: h\r\n" + manyFields + "\r\n" + strings.Repeat("x", 5<<10)), 20000},
	}
}

// createTLSConfigs returns a self-signed server configuration for 127.0.0.1, and a client's that trusts it.
func createTLSConfigs() (server, client *tls.Config) {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	client = source.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	client.ServerName, client.NextProtos = "127.0.0.1", nil
	return &tls.Config{Certificates: source.TLS.Certificates, NextProtos: []string{"h2", "http/1.1"}}, client
}

// clientSet holds the connections that a server has not closed.
type clientSet struct {
	address   string
	tlsConfig *tls.Config
	// sourceCount loopback addresses take turns.
	sourceCount int

	mutex   sync.Mutex
	sockets []*net.TCPConn
}

// sendPatterns opens connectionCount connections, or as many as it can until ctx ends, with patterns in turn.
func (clients *clientSet) sendPatterns(ctx context.Context, connectionCount int, patterns ...clientPattern) (openedCount int) {
	var nextIndex, dialedCount atomic.Int64
	var workers sync.WaitGroup
	for range 32 {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)); index <= connectionCount && ctx.Err() == nil; index = int(nextIndex.Add(1)) {
				dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+index%clients.sourceCount))}}
				if socket, err := dialer.DialContext(ctx, "tcp", clients.address); err == nil {
					dialedCount.Add(1)
					clients.sendInput(socket.(*net.TCPConn), patterns[index%len(patterns)].input)
				}
				if index%2048 == 0 {
					clients.countOpen()
				}
			}
		})
	}
	workers.Wait()
	return int(dialedCount.Load())
}

// sendInput ignores errors, because the server may close any connection.
func (clients *clientSet) sendInput(socket *net.TCPConn, input []byte) {
	_, _ = socket.SetDeadline(time.Now().Add(time.Second)), socket.SetLinger(0)
	var writer io.Writer = socket
	if config := clients.tlsConfig.Clone(); config != nil {
		if bytes.HasPrefix(input, []byte("PRI")) {
			config.NextProtos = []string{"h2"}
		}
		writer = tls.Client(socket, config)
	}
	_, _ = writer.Write(input)
	clients.mutex.Lock()
	defer clients.mutex.Unlock()
	clients.sockets = append(clients.sockets, socket)
}

// countOpen also closes the sockets that the server has closed.
func (clients *clientSet) countOpen() int {
	clients.mutex.Lock()
	defer clients.mutex.Unlock()
	clients.sockets = slices.DeleteFunc(clients.sockets, func(socket *net.TCPConn) (isClosed bool) {
		raw, _ := socket.SyscallConn()
		_ = raw.Control(func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
			isClosed = readyCount > 0
		})
		if isClosed {
			_ = socket.Close()
		}
		return isClosed
	})
	return len(clients.sockets)
}

func (clients *clientSet) closeSockets() {
	for _, socket := range clients.sockets {
		_ = socket.Close()
	}
	clients.sockets = nil
}
