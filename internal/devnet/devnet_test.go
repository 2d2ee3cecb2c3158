package devnet

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/protocol"
)

func listUnusedAddresses() (addresses []Addresses) {
	for index := range 4 {
		addresses = append(addresses, Addresses{Peer: fmt.Sprintf("127.0.0.%d:100", index+1), API: fmt.Sprintf("127.0.0.1:%d", 200+index)})
	}
	return addresses
}

func TestManifestDescribesCreatedDirectory(t *testing.T) {
	directory, addresses := t.TempDir(), listUnusedAddresses()
	require.NoError(t, CreateDirectory(t.Context(), directory, addresses, protocol.GetDefaultParameters()))
	manifest, err := BuildManifest(directory, "/bin/laketon", "run")
	require.NoError(t, err)
	assert.Equal(t, addresses, manifest.ListAddresses())
	assert.Equal(t, []string{"/bin/laketon", "run", "--config", filepath.Join(directory, "member-003", "config.toml")}, manifest.Members[3].Command)

	configuration, err := config.Load(manifest.Members[3].ConfigFile)
	require.NoError(t, err)
	genesis, _, err := config.LoadTrustStore(configuration.GenesisFile)
	require.NoError(t, err)
	assert.Equal(t, addresses[3].Peer, genesis.ListAddresses()[3].Address)

	require.NoError(t, manifest.WriteFile(filepath.Join(directory, ManifestFileName)))
	loaded, err := WaitForManifest(t.Context(), directory)
	require.NoError(t, err)
	assert.Equal(t, manifest, loaded)
}

func TestFailedCreationKeepsOnlyExistingFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "member-002"), 0o700))
	require.ErrorIs(t, CreateDirectory(t.Context(), directory, listUnusedAddresses(), protocol.GetDefaultParameters()), os.ErrExist)
	remaining, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	assert.Equal(t, []string{filepath.Join(directory, "member-002")}, remaining)
}

func TestMemberNamesSortByIndex(t *testing.T) {
	assert.Equal(t, "member-999", FormatMemberName(999, 1000))
	assert.True(t, slices.IsSorted([]string{FormatMemberName(999, 1001), FormatMemberName(1000, 1001)}))
}

func TestReportUnavailablePort(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	_, err = AssignLoopbackAddresses(1, listener.Addr().(*net.TCPAddr).Port)
	assert.ErrorContains(t, err, "port of member 0 is unavailable: listen tcp "+listener.Addr().String())
	_, err = AssignLoopbackAddresses(4, 65529)
	assert.ErrorContains(t, err, "expected 0 to 65528")
}

func TestReportInsufficientLimits(t *testing.T) {
	assert.NoError(t, compareLimits(300, 664, 32<<30))
	assert.ErrorContains(t, compareLimits(300, 663, 32<<30), "ulimit -n 664")
	assert.ErrorContains(t, compareLimits(300, 664, 1<<30), "available memory is 1024 MiB")
}

func TestLimitSchedulerOnlyWhenMembersOutnumberCores(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	assert.Empty(t, buildEnvironment(8, 0, 8))
	assert.Equal(t, []string{"GOMAXPROCS=1", "LAKETON_COLLECTOR_PROCS=8", "LAKETON_REDIALS_PER_SECOND=133"}, buildEnvironment(9, 0, 8))
	assert.Contains(t, buildEnvironment(17, 983, 4), "LAKETON_REDIALS_PER_SECOND=50")
	t.Setenv("GOMAXPROCS", "5")
	assert.Empty(t, buildEnvironment(9, 0, 8))
}

// startScriptCluster runs each of scripts as a member whose API is readinessHandler.
func startScriptCluster(t *testing.T, readinessHandler http.HandlerFunc, scripts ...string) *Cluster {
	server := httptest.NewServer(readinessHandler)
	t.Cleanup(server.Close)
	manifest := &Manifest{}
	for index, script := range scripts {
		manifest.Members = append(manifest.Members, Member{
			Name: FormatMemberName(index, len(scripts)), APIURL: server.URL,
			LogFile: filepath.Join(t.TempDir(), logFileName), Command: []string{"sh", "-c", script},
		})
	}
	cluster, err := StartCluster(t.Context(), manifest)
	require.NoError(t, err)
	t.Cleanup(cluster.Terminate)
	return cluster
}

func TestWaitUntilReadyPollsUntilSuccess(t *testing.T) {
	var requestCount atomic.Int32
	cluster := startScriptCluster(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) < 3 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}, "exec sleep 600")
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	assert.EqualValues(t, 3, requestCount.Load())
	cluster.Terminate()
	assert.Equal(t, "signal: terminated", cluster.Processes[0].DescribeExit())
}

func TestWaitUntilReadyReportsLogOfExitedMember(t *testing.T) {
	cluster := startScriptCluster(t, http.NotFound, "exec sleep 600", "echo first; echo disk full >&2; exit 2")
	assert.Regexp(t, "member-001 exited before the cluster was ready: exit status 2; .* ends with: disk full", cluster.WaitUntilReady(t.Context()))
}

func TestTerminateKillsProcessThatIgnoresSignal(t *testing.T) {
	process := startScriptCluster(t, http.NotFound, "trap '' TERM; echo trapped; exec sleep 600").Processes[0]
	ctx, cancel := context.WithTimeout(t.Context(), 6*terminationTimeout)
	defer cancel()
	require.NoError(t, PollUntil(ctx, func() bool { return readLastLine(process.logFile) == "trapped" }))
	process.Terminate(pollInterval)
	assert.Equal(t, "signal: killed", process.DescribeExit())
}

func TestChosenPortRangesAreDisjointWithoutListeners(t *testing.T) {
	// The test reserves a seventh of the machine's range, which other tests need.
	previousCount := len(reservations.sockets)
	t.Cleanup(func() {
		for _, socket := range reservations.sockets[previousCount:] {
			assert.NoError(t, socket.Close())
		}
		reservations.sockets = reservations.sockets[:previousCount]
	})
	assigned := make(map[Addresses]bool)
	for range 50 {
		addresses, err := AssignLoopbackAddresses(32, 0)
		require.NoError(t, err)
		for _, member := range addresses {
			require.False(t, assigned[member], "%v was assigned twice", member)
			assigned[member] = true
		}
	}
}

func FuzzLoadManifest(f *testing.F) {
	f.Add([]byte(`{"genesis": "/genesis.json", "members": [{"id": 1, "api_url": "http://127.0.0.1:1", "command": ["laketon"]}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		path := filepath.Join(t.TempDir(), ManifestFileName)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if manifest, err := LoadManifest(path); err == nil {
			require.NoError(t, manifest.WriteFile(path))
			reloaded, err := LoadManifest(path)
			require.NoError(t, err)
			require.Equal(t, manifest, reloaded)
		}
	})
}
