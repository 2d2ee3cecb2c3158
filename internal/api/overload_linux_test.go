package api_test

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var overloadPrefix = flag.String("overload-prefix", "", "command under which BenchmarkOverload runs the loaded node, such as \"taskset -c 0-3\"")

// timeRequester sends one time request and returns its status, or 0 after a transport error.
type timeRequester func() int

// newHTTP1Requester queues requests for poolSize connections that it opens first. If
// poolSize is 0, it opens one whenever none is idle, as independent clients do.
func newHTTP1Requester(b *testing.B, address string, poolSize int) timeRequester {
	type pooledConnection struct {
		net.Conn
		reader *bufio.Reader
	}
	idle := make(chan pooledConnection, 1<<15)
	b.Cleanup(func() {
		for len(idle) > 0 {
			_ = (<-idle).Close()
		}
	})
	dialServer := func() pooledConnection {
		dialer := net.Dialer{Timeout: 5 * time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1+rand.N[byte](64))}}
		socket, err := dialer.Dial("tcp", address)
		if err != nil {
			return pooledConnection{}
		}
		_ = socket.(*net.TCPConn).SetLinger(0)
		return pooledConnection{socket, bufio.NewReader(socket)}
	}
	for index := range poolSize {
		connection := dialServer()
		// The reply shows that the accept backlog is empty.
		require.True(b, connection.Conn != nil && (index%500 != 0 || isServed(connection)))
		idle <- connection
	}
	return func() int {
		var connection pooledConnection
		select {
		case connection = <-idle:
		default:
			if poolSize > 0 {
				connection = <-idle
			} else if connection = dialServer(); connection.Conn == nil {
				return 0
			}
		}
		_ = connection.SetDeadline(time.Now().Add(5 * time.Second))
		_, _ = io.WriteString(connection, "GET /v1/time HTTP/1.1\r\nHost: h\r\n\r\n")
		response, err := http.ReadResponse(connection.reader, nil)
		if err != nil || response.Body.Close() != nil {
			_ = connection.Close()
			return 0
		}
		idle <- connection
		return response.StatusCode
	}
}

func newHTTP2Requester(b *testing.B, address string) timeRequester {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	connections := make([]*http.ClientConn, 64)
	for index := range connections {
		var err error
		connections[index], err = transport.NewClientConn(b.Context(), "http", address)
		require.NoError(b, err)
		b.Cleanup(func() { _ = connections[index].Close() })
	}
	return func() int {
		request, _ := http.NewRequestWithContext(b.Context(), http.MethodGet, "http://"+address+"/v1/time", nil)
		response, err := connections[rand.N(len(connections))].RoundTrip(request)
		if err != nil {
			return 0
		}
		_, _ = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		return response.StatusCode
	}
}

// sendOpenLoop returns the ascending latencies by status. Each counts from the time at which the request was due.
func sendOpenLoop(sendRequest timeRequester, perSecond int, duration time.Duration) map[int][]time.Duration {
	latencies, dueTimes := make(map[int][]time.Duration), make(chan time.Time)
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for start, index := time.Now(), 0; index < int(duration.Seconds())*perSecond; index++ {
		dueAt := start.Add(time.Duration(index) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(dueAt))
		select {
		case dueTimes <- dueAt:
		default:
			workers.Go(func() {
				for isOpen := true; isOpen; dueAt, isOpen = <-dueTimes {
					status := sendRequest()
					latency := time.Since(dueAt)
					mutex.Lock()
					latencies[status] = append(latencies[status], latency)
					mutex.Unlock()
				}
			})
		}
	}
	close(dueTimes)
	workers.Wait()
	for _, values := range latencies {
		slices.Sort(values)
	}
	return latencies
}

// BenchmarkOverload sends a real process time requests at a fixed rate for 8 s. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	const duration = 8 * time.Second
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	for _, client := range []struct {
		name         string
		newRequester func(*testing.B, string) timeRequester
	}{
		{"http1-pool", func(b *testing.B, address string) timeRequester { return newHTTP1Requester(b, address, 6000) }},
		{"http1-dial", func(b *testing.B, address string) timeRequester { return newHTTP1Requester(b, address, 0) }},
		{"http2", newHTTP2Requester},
	} {
		for _, perSecond := range []int{16000, 48000} {
			b.Run(fmt.Sprintf("%s/rate=%d", client.name, perSecond), func(b *testing.B) {
				process := startLoadedProcess(b, nil, strings.Fields(*overloadPrefix)...)
				var latencies map[int][]time.Duration
				missedSlotCount, longestWait := process.measureVoting(b, func() { latencies = sendOpenLoop(client.newRequester(b, process.address), perSecond, duration) })
				for status, name := range map[int]string{http.StatusOK: "receipts", http.StatusServiceUnavailable: "refusals", 0: "closed"} {
					if values := latencies[status]; len(values) > 0 {
						b.ReportMetric(float64(len(values))/duration.Seconds(), name+"/s")
						b.ReportMetric(float64(values[len(values)*99/100].Milliseconds()), name+"-p99-ms")
					}
				}
				b.ReportMetric(process.readStat().CPUTime()/duration.Seconds(), "cores")
				b.ReportMetric(float64(missedSlotCount), "missed-slots")
				b.ReportMetric(float64(longestWait.Milliseconds()), "longest-wait-ms")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
