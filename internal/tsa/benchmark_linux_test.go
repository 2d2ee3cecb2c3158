package tsa

import (
	"bufio"
	"crypto"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startScript runs a shell script, whose last command is an exec, until the benchmark ends.
func startScript(b *testing.B, directory, script string) {
	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Stderr = directory, os.Stderr
	require.NoError(b, command.Start())
	b.Cleanup(func() { _, _ = command.Process.Signal(syscall.SIGTERM), command.Wait() })
}

// exchangeOnConnection returns "token" or "refusal".
func exchangeOnConnection(connection net.Conn, request []byte) (outcome string, err error) {
	if _, err := connection.Write(request); err != nil {
		return "", err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		return "", err
	}
	size, err := io.Copy(io.Discard, response.Body)
	if _ = response.Body.Close(); size < 200 {
		return "refusal", err
	}
	return "token", err
}

// BenchmarkRequestRates runs the command in PATH on cores 0 to 3, with four members. Each request is timed from when it was due.
func BenchmarkRequestRates(b *testing.B) {
	const address, connectionCount, durationSeconds = "127.0.0.1:3161", 12_000, 8
	directory := b.TempDir()
	startScript(b, directory, "exec laketon devnet --members 4 --base-port 0 --dir . 2>/dev/null")
	require.Eventually(b, func() bool { _, err := os.Stat(filepath.Join(directory, "devnet.json")); return err == nil }, time.Minute, time.Second)
	startScript(b, directory, `openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=tsa -addext extendedKeyUsage=critical,timeStamping -keyout key -out pem 2>/dev/null
exec taskset -c 0-3 laketon tsa --node "$(grep -om1 'http://[0-9.:]*' devnet.json)" --genesis genesis.json --certificate pem --key key --listen `+address)
	time.Sleep(3 * time.Second)
	query := buildRequest(crypto.SHA256)
	body, err := query.Marshal()
	require.NoError(b, err)
	request := fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: tsa\r\nContent-Length: %d\r\n\r\n%s", len(body), body)

	for _, rate := range []int{2000, 6000, 12_000, 24_000} {
		var mutex sync.Mutex
		var clients sync.WaitGroup
		latencies, dueTimes := make(map[string][]time.Duration), make(chan time.Time, rate*durationSeconds)
		for range connectionCount {
			connection, err := net.Dial("tcp", address)
			require.NoError(b, err)
			clients.Go(func() {
				defer func() { _ = connection.Close() }()
				for dueAt := range dueTimes {
					outcome, err := exchangeOnConnection(connection, request)
					if err != nil {
						outcome = "error"
					}
					mutex.Lock()
					latencies[outcome] = append(latencies[outcome], time.Since(dueAt).Round(time.Millisecond))
					mutex.Unlock()
				}
			})
		}
		for index, startedAt := 0, time.Now(); index < cap(dueTimes); index++ {
			dueAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))
			time.Sleep(time.Until(dueAt))
			dueTimes <- dueAt
		}
		close(dueTimes)
		clients.Wait()
		for outcome, values := range latencies {
			slices.Sort(values)
			b.Logf("rate=%d outcome=%s count=%d p50=%s p99=%s", rate, outcome, len(values), values[len(values)/2], values[len(values)*99/100])
		}
	}
}
