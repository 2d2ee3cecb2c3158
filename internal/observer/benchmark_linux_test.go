package observer_test

import (
	"bufio"
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/protocol"
)

var (
	loadDuration    = flag.Duration("load-duration", 10*time.Second, "duration of each load of BenchmarkObserver")
	observerCommand = flag.String("observer-command", "", "command that replaces the observer's executable in BenchmarkObserver, such as \"perf record -g ./laketon\"")
)

// BenchmarkObserver loads an observer process on the last four cores. It follows three of four members.
func BenchmarkObserver(b *testing.B) {
	executable := filepath.Join(b.TempDir(), "laketon")
	require.NoError(b, exec.Command("go", "build", "-o", executable, "../../cmd/laketon").Run())
	// The load generator and the members stay off the observer's cores, and the generator rarely collects garbage.
	pinProcess := func(coreCount int) {
		require.NoError(b, exec.Command("taskset", "-acp", fmt.Sprintf("0-%d", max(0, coreCount-1)), strconv.Itoa(os.Getpid())).Run())
	}
	pinProcess(runtime.NumCPU() - 4)
	defer pinProcess(runtime.NumCPU())
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	for _, load := range [][2]int{{10_000, 0}, {0, 20_000}, {10_000, 20_000}} {
		b.Run(fmt.Sprintf("subscribers=%d,rate=%d", load[0], load[1]), func(b *testing.B) { measureLoad(b, executable, load[0], load[1]) })
	}
}

func startProcess(b *testing.B, program string, arguments ...string) {
	process := exec.CommandContext(b.Context(), program, arguments...)
	process.Cancel = func() error { return process.Process.Signal(syscall.SIGTERM) }
	require.NoError(b, process.Start())
	b.Cleanup(func() { _ = process.Wait() })
}

func measureLoad(b *testing.B, executable string, subscriberCount, requestRate int) {
	cluster := nodetest.CreateCluster(b, 4, protocol.GetDefaultParameters())
	for _, member := range cluster.Members {
		startProcess(b, executable, "run", "--config", member.ConfigFile)
	}
	addresses, err := devnet.AssignLoopbackAddresses(1, 0)
	require.NoError(b, err)
	address, sourceURL := addresses[0].API, cluster.Members[0].APIURL
	startProcess(b, "taskset", slices.Concat([]string{"-c", fmt.Sprintf("%d-%d", max(0, runtime.NumCPU()-4), runtime.NumCPU()-1)}, strings.Fields(cmp.Or(*observerCommand, executable)),
		[]string{"observe", "--genesis", cluster.GenesisFile, "--dir", b.TempDir(), "--listen", address, "--node", sourceURL, cluster.Members[1].APIURL, cluster.Members[2].APIURL})...)
	require.NoError(b, devnet.PollUntil(b.Context(), func() bool {
		_, err := newLoadClient(b, cluster, address).GetTime(b.Context())
		return err == nil
	}))

	// The first three streams are those of the sources.
	var streams []func() map[uint64]time.Time
	for _, member := range cluster.Members[:3] {
		streams = append(streams, recordArrivals(b, strings.TrimPrefix(member.APIURL, "http://")))
	}
	for range subscriberCount {
		streams = append(streams, recordArrivals(b, address))
	}
	const rootSeries = `laketon_http_requests_total{code="200",route="/v1/stamps/roots"}`
	firstBatch := cluster.WaitForProgress(0, 2).Batch + 1
	initialRootCount, initialSeconds, startedAt := fetchMetric(b, sourceURL, rootSeries), fetchMetric(b, "http://"+address, "process_cpu_seconds_total"), time.Now()
	sendTimeRequests(b, cluster, address, requestRate)
	b.ReportMetric((fetchMetric(b, sourceURL, rootSeries)-initialRootCount)/loadDuration.Seconds(), "source-requests/s")
	cpuSeconds := fetchMetric(b, "http://"+address, "process_cpu_seconds_total") - initialSeconds
	b.ReportMetric(cpuSeconds/time.Since(startedAt).Seconds(), "cores")
	if requestRate > 0 {
		b.ReportMetric(cpuSeconds*1e6/loadDuration.Seconds()/float64(requestRate), "cpu-µs/request")
	}
	b.ReportMetric(fetchMetric(b, "http://"+address, "process_resident_memory_bytes")/(1<<20), "MiB")
	lastBatch := cluster.WaitForProgress(0, 2).Batch - 2

	var delays []time.Duration
	sources := []map[uint64]time.Time{streams[0](), streams[1](), streams[2]()}
	for _, stopRecording := range streams[3:] {
		arrivals := stopRecording()
		for batch := firstBatch; batch <= lastBatch; batch++ {
			require.False(b, arrivals[batch].IsZero(), "a subscriber lacks batch %d", batch)
			delays = append(delays, arrivals[batch].Sub(slices.MinFunc([]time.Time{sources[0][batch], sources[1][batch], sources[2][batch]}, time.Time.Compare)))
		}
	}
	reportPercentiles(b, "event", delays)
}

func reportPercentiles(b *testing.B, name string, delays []time.Duration) {
	if slices.Sort(delays); len(delays) > 0 {
		b.ReportMetric(delays[len(delays)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}

// recordArrivals subscribes on a connection of its own. stop returns the arrival time of each batch.
func recordArrivals(b *testing.B, address string) (stop func() map[uint64]time.Time) {
	connection, err := net.Dial("tcp", address)
	require.NoError(b, err)
	_, err = fmt.Fprint(connection, "GET /v1/events HTTP/1.1\r\nHost: observer\r\n\r\n")
	require.NoError(b, err)
	arrivals, lines := make(map[uint64]time.Time), bufio.NewScanner(connection)
	require.True(b, lines.Scan() && strings.Contains(lines.Text(), "200"), lines.Text())
	var reader sync.WaitGroup
	reader.Go(func() {
		for batch := uint64(0); lines.Scan(); {
			if id, isID := bytes.CutPrefix(lines.Bytes(), []byte("id: ")); isID {
				batch, _ = strconv.ParseUint(string(id), 10, 64)
			} else if batch > 0 && bytes.HasSuffix(lines.Bytes(), []byte("}")) {
				arrivals[batch], batch = time.Now(), 0
			}
		}
	})
	return func() map[uint64]time.Time {
		_ = connection.Close()
		reader.Wait()
		return arrivals
	}
}

func newLoadClient(b *testing.B, cluster *nodetest.Cluster, address string) *client.Client {
	nodeClient, err := client.New(cluster.Trust, "http://"+address)
	require.NoError(b, err)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	nodeClient.HTTPClient.Transport = &http.Transport{Protocols: &protocols}
	return nodeClient
}

// sendTimeRequests keeps to requestRate whatever the answers, and verifies each receipt.
func sendTimeRequests(b *testing.B, cluster *nodetest.Cluster, address string, requestRate int) {
	clients := make([]*client.Client, 64)
	for index := range clients {
		clients[index] = newLoadClient(b, cluster, address)
	}
	delays, startedAt := make([]time.Duration, requestRate*int(*loadDuration/time.Second)), time.Now()
	var requests sync.WaitGroup
	for index := range delays {
		dueAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(requestRate))
		time.Sleep(time.Until(dueAt))
		requests.Go(func() {
			if _, err := clients[index%len(clients)].GetTime(b.Context()); err == nil {
				delays[index] = time.Since(dueAt)
			}
		})
	}
	requests.Wait()
	time.Sleep(time.Until(startedAt.Add(*loadDuration)))
	answered := slices.DeleteFunc(delays, func(delay time.Duration) bool { return delay == 0 })
	b.ReportMetric(float64(len(answered))/loadDuration.Seconds(), "receipts/s")
	reportPercentiles(b, "receipt", answered)
}
