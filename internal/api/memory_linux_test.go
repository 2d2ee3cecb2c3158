package api_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/api/budget"
	"laketon.example/laketon/internal/slowtest"
)

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, serverTLS, clientTLS *tls.Config)) {
	serverTLS, clientTLS := createTLSConfigs()
	t.Run("clear text", func(t *testing.T) { test(t, nil, nil) })
	t.Run("TLS", func(t *testing.T) { test(t, serverTLS, clientTLS) })
}

// measureLiveSize waits until the process is idle, because a collection counts all that is allocated meanwhile as live.
func measureLiveSize() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	for allocatedSize := uint64(0); ; allocatedSize = samples[0].Value.Uint64() {
		// The second cycle empties each sync.Pool.
		runtime.GC()
		runtime.GC()
		if metrics.Read(samples); samples[0].Value.Uint64() < allocatedSize+64<<10 {
			return int64(samples[1].Value.Uint64() + samples[2].Value.Uint64())
		}
	}
}

func TestLeasesCoverLiveMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxSize, maxConnectionCount = 16 << 20, 800
	runWithAndWithoutTLS(t, func(t *testing.T, serverTLS, clientTLS *tls.Config) {
		for _, pattern := range listClientPatterns(32) {
			t.Run(pattern.name, func(t *testing.T) {
				goroutineCount := runtime.NumGoroutine()
				t.Cleanup(func() {
					require.Eventually(t, func() bool { return runtime.NumGoroutine() < goroutineCount+5 }, testTimeout, pollInterval, "connections outlive the server")
				})
				config := apitest.StartNode(t, network, api.Limits{MaxHeapSize: maxSize}).Config
				config.TLS = serverTLS
				server := api.NewServer(config)
				server.AddPageRoutes(api.OverviewSource{})
				clients := &clientSet{address: serveUntilCleanup(t, server), tlsConfig: clientTLS, sourceCount: 1}
				defer clients.closeSockets()
				initialSize := measureLiveSize()
				clients.sendPatterns(t.Context(), min(max(pattern.connectionCount/25, 60), maxConnectionCount), pattern)
				clients.countOpen()
				growth := measureLiveSize() - initialSize
				t.Logf("openCount=%d growth=%d KiB", clients.countOpen(), growth>>10)
				assert.LessOrEqual(t, growth, int64(maxSize))
			})
		}
	})
}

var socketMemoryPattern = regexp.MustCompile(`skmem:\(r(\d+),rb\d+,t\d+,tb\d+,f(\d+),w(\d+)`)

// measureMemory returns the resident size of the process, and what the kernel holds for the sockets of its API.
func (process *loadedProcess) measureMemory(t *testing.T) (residentSize, socketSize int) {
	const socketStructureSize = 4 << 10
	output, err := exec.Command("ss", "--tcp", "--memory", "--numeric", "src", process.address).Output()
	assert.NoError(t, err)
	for _, match := range socketMemoryPattern.FindAllSubmatch(output, -1) {
		socketSize += socketStructureSize
		for _, text := range match[1:] {
			// The forward allocation is signed.
			size, _ := strconv.ParseUint(string(text), 10, 32)
			socketSize += int(int32(size))
		}
	}
	return process.readStat().ResidentMemory(), socketSize
}

func (process *loadedProcess) servesOtherAddress() bool {
	dialer := net.Dialer{Timeout: 500 * time.Millisecond, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 200)}}
	connection, err := dialer.Dial("tcp", process.address)
	if err != nil {
		return false
	}
	defer func() { _ = connection.Close() }()
	return connection.SetDeadline(time.Now().Add(dialer.Timeout)) == nil && isServed(connection)
}

// RLIMIT_DATA needs no privilege and covers even untouched pages, but not socket buffers, which the test adds.
func TestNodeVotesUnderMemoryLimit(t *testing.T) {
	const processLimit, statedBudget = 512 << 20, 400 << 20
	runWithAndWithoutTLS(t, func(t *testing.T, serverTLS, clientTLS *tls.Config) {
		process := startLoadedProcess(t, serverTLS, "prlimit", fmt.Sprintf("--data=%d", processLimit), "--stack=1048576", "--core=0")
		idleSize, _ := process.measureMemory(t)
		applyPatterns := func(name string, connectionCount int, patterns ...clientPattern) {
			clients := &clientSet{address: process.address, tlsConfig: clientTLS, sourceCount: 16}
			var openedCount, keptCount, maxSize, maxSocketSize, probeCount, servedCount int
			missedSlotCount, longestWait := process.measureVoting(t, func() {
				defer clients.closeSockets()
				result := make(chan int, 1)
				go func() { result <- clients.sendPatterns(t.Context(), connectionCount, patterns...) }()
				for remainingCount, ticks := 5, time.Tick(100*time.Millisecond); remainingCount > 0; remainingCount -= len(result) {
					<-ticks
					if probeCount++; process.servesOtherAddress() {
						servedCount++
					}
					residentSize, socketSize := process.measureMemory(t)
					maxSize, maxSocketSize = max(maxSize, residentSize+socketSize), max(maxSocketSize, socketSize)
				}
				openedCount, keptCount = <-result, clients.countOpen()
			})
			t.Logf("%s: opened=%d kept=%d growth=%d MiB sockets=%d MiB missedSlots=%d longestWait=%s otherAddressServed=%d/%d",
				name, openedCount, keptCount, (maxSize-idleSize)>>20, maxSocketSize>>20, missedSlotCount, longestWait.Round(time.Millisecond), servedCount, probeCount)
			assert.Greater(t, openedCount, connectionCount*9/10, name)
			assert.LessOrEqual(t, maxSize-idleSize, statedBudget, name)
			assert.Positive(t, servedCount, name)
			assert.Less(t, longestWait, 2*time.Second, name)
		}
		applyPatterns("all", 5000, listClientPatterns(budget.MaxStreamCount)...)
		for _, pattern := range listClientPatterns(budget.MaxStreamCount) {
			applyPatterns(pattern.name, pattern.connectionCount, pattern)
		}
	})
}

func TestClosedHTTP2ConnectionsReleaseTheirMemory(t *testing.T) {
	const connectionCount, maxSizePerConnection = 1000, 4 << 10
	patterns := listClientPatterns(1)
	pattern := patterns[slices.IndexFunc(patterns, func(pattern clientPattern) bool { return pattern.name == "HTTP2 subscribers" })]
	address := serveUntilCleanup(t, api.NewServer(apitest.StartNode(t, network, api.Limits{}).Config))
	initialSize := measureLiveSize()
	for range connectionCount {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		_, err = socket.Write(pattern.input)
		require.NoError(t, err)
		for framer, isStreamOpen := http2.NewFramer(nil, socket), false; !isStreamOpen; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			_, isStreamOpen = frame.(*http2.HeadersFrame)
		}
		require.NoError(t, socket.Close())
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Less(t, measureLiveSize()-initialSize, int64(connectionCount*maxSizePerConnection))
	}, testTimeout, pollInterval)
}
