package observation_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observation"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// BenchmarkMonthOf300Members times the command in PATH, which downloads from 300 servers in this process, and then reads the saved file.
func BenchmarkMonthOf300Members(b *testing.B) {
	// Nodes close an hour within 10 s of its end, so their stamps are in 20 batches.
	const memberCount, hourCount, headerCount = 300, 31 * 24, 20
	network, directory := testnet.New(memberCount, 1, protocol.GetDefaultParameters()), b.TempDir()
	require.NoError(b, os.WriteFile(filepath.Join(directory, "genesis.json"), document.Encode(apitest.BuildGenesis(network)), 0o600))
	var hours [hourCount][]*observation.Record
	var builders errgroup.Group
	// A day shares its headers, to shorten the set-up. The command still verifies them for each hour.
	for dayIndex := range hourCount / 24 {
		builders.Go(func() error {
			var groups [headerCount][]*observation.Record
			for hourIndex := 24 * dayIndex; hourIndex < 24*(dayIndex+1); hourIndex++ {
				hours[hourIndex] = signHour(network, hourIndex, memberCount, buildHonestRow)
				for observer, record := range hours[hourIndex] {
					groups[observer%headerCount] = append(groups[observer%headerCount], record)
				}
			}
			for index, records := range groups {
				stampRecords(network, records, 23*time.Hour+time.Duration(index)*500*time.Millisecond)
			}
			return nil
		})
	}
	require.NoError(b, builders.Wait())
	from := network.Verifier.StartTimeUnixMillis
	download := []string{"--out", "saved", "--from", document.FormatTime(from), "--to", document.FormatTime(from + hourCount*3_600_000)}
	for observer := range memberCount {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			for _, records := range hours {
				_, _ = response.Write(encodeRecords(records[observer : observer+1]))
			}
		}))
		defer server.Close()
		download = append(download, "--node", server.URL)
	}
	timeCommand := func(name string, arguments ...string) {
		command := exec.Command("laketon", append([]string{"report", "--genesis", "genesis.json", "--format", "csv"}, arguments...)...)
		command.Dir, command.Stderr = directory, os.Stderr
		startedAt := time.Now()
		output, err := command.Output()
		require.NoError(b, err)
		b.Logf("%s: %s, with %s of CPU time", name, time.Since(startedAt), command.ProcessState.UserTime()+command.ProcessState.SystemTime())
		require.Equal(b, memberCount, strings.Count(string(output), strings.Repeat(","+strconv.Itoa(hourCount), 2)+"\n"))
	}
	for b.Loop() {
		timeCommand("download", download...)
		timeCommand("offline", "saved")
		require.NoError(b, os.Remove(filepath.Join(directory, "saved")))
	}
}
