package observer_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/config"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/node/nodetest"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/archive"
)

func newConfig(t testing.TB, genesis *document.Genesis, nodeURLs ...string) observer.Config {
	return observer.Config{Genesis: genesis, Directory: t.TempDir(), NodeURLs: nodeURLs, Transport: new(http.Transport), Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
}

type runningObserver struct {
	// Client starts with the genesis alone.
	*client.Client
	url  string
	stop func()
}

func startObserver(t *testing.T, configuration observer.Config) *runningObserver {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- observer.Run(ctx, configuration, listener, nil) }()
	running := &runningObserver{url: "http://" + listener.Addr().String(), stop: sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
	})}
	t.Cleanup(running.stop)
	trust, err := configuration.Genesis.NewTrustStore()
	require.NoError(t, err)
	running.Client, err = client.New(trust, running.url)
	require.NoError(t, err)
	return running
}

func waitUntil(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, nodetest.Timeout, 20*time.Millisecond)
}

func (running *runningObserver) waitForMetric(t *testing.T, series string, minimum, maximum float64) {
	t.Helper()
	waitUntil(t, func(t *assert.CollectT) {
		actual := fetchMetric(t, running.url, series)
		require.True(t, actual >= minimum && actual <= maximum, "%s=%v, expected %v to %v", series, actual, minimum, maximum)
	})
}

func fetchMetric(t require.TestingT, url, series string) float64 {
	response, err := http.Get(url + "/metrics")
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(body)
	require.NotNil(t, match, series)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(t, err)
	return value
}

// watchHistory returns once the event stream has delivered a verified chain from batch 1 to lastBatch.
func watchHistory(t *testing.T, nodeClient *client.Client, lastBatch uint64) (last *document.Certificate) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	require.ErrorIs(t, nodeClient.Watch(ctx, client.WatchOptions{FromBatch: 1}, func(event client.Event) error {
		if last = event.Certificate; last != nil && last.Batch == lastBatch {
			return io.EOF
		}
		return nil
	}), io.EOF)
	return last
}

// startProxy forwards each request to nodeURL, and passes each line of the response through editLine.
func startProxy(t *testing.T, nodeURL string, editLine func(path, line string) string) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		forwarded, _ := http.NewRequestWithContext(request.Context(), request.Method, nodeURL+request.RequestURI, strings.NewReader(string(body)))
		answer, err := http.DefaultClient.Do(forwarded)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer func() { _ = answer.Body.Close() }()
		response.WriteHeader(answer.StatusCode)
		for lines := bufio.NewScanner(answer.Body); lines.Scan(); {
			_, _ = fmt.Fprintln(response, editLine(request.URL.Path, lines.Text()))
			_ = http.NewResponseController(response).Flush()
		}
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

func startCluster(t *testing.T) (*nodetest.Cluster, *document.Genesis) {
	cluster := nodetest.StartCluster(t, 4, nodetest.GetParameters())
	genesis, err := config.LoadGenesis(cluster.GenesisFile)
	require.NoError(t, err)
	cluster.WaitForBatch(0, 5)
	return cluster, genesis
}

// requestReceipts repeats calls that a busy machine can make an observer refuse, but fails at an invalid answer.
func requestReceipts(t *testing.T, nodeClient *client.Client) {
	waitUntil(t, func(attempt *assert.CollectT) {
		answer, timeErr := nodeClient.GetTime(t.Context())
		_, stampErr := nodeClient.StampDigests(t.Context(), protocol.Hash{1}, protocol.Hash{2})
		assert.NotErrorIs(t, errors.Join(timeErr, stampErr), client.ErrInvalidAnswer)
		require.NoError(attempt, errors.Join(timeErr, stampErr))
		_, err := nodeClient.GetBatch(t.Context(), answer.Batch)
		assert.NoError(t, err)
	})
}

func TestByzantineAndDeadSourcesCauseNoWrongAnswerOrGap(t *testing.T) {
	t.Parallel()
	cluster, genesis := startCluster(t)
	var firstInclusion atomic.Pointer[string]
	var lineCount atomic.Int64
	byzantineURL := startProxy(t, cluster.Members[1].APIURL, func(path, line string) string {
		switch start := strings.LastIndex(line, `"}`) - 20; {
		case path == "/v1/stamps/roots":
			firstInclusion.CompareAndSwap(nil, &line)
			return *firstInclusion.Load()
		case !strings.Contains(line, `"encoded"`):
			return line
		case lineCount.Add(1)%2 == 0:
			return strings.Replace(line, `"leader":`, `"leader":1`, 1)
		default:
			return line[:start] + "00000000" + line[start+8:]
		}
	})
	dead := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	t.Cleanup(dead.Close)
	first := startObserver(t, newConfig(t, genesis, byzantineURL, dead.URL, cluster.Members[0].APIURL))
	second := startObserver(t, newConfig(t, genesis, first.url))

	for _, running := range []*runningObserver{first, second} {
		var requests sync.WaitGroup
		for range 20 {
			requests.Go(func() { requestReceipts(t, running.Client) })
		}
		requests.Wait()
		expected := cluster.WaitForProgress(2, 5)
		require.Equal(t, expected.HeaderHash, watchHistory(t, running.Client, expected.Batch).HeaderHash)
		waitUntil(t, func(attempt *assert.CollectT) {
			status, err := running.GetStatus(t.Context())
			require.NoError(attempt, err)
			require.Equal(attempt, document.StateFollowing, status.State)
		})
	}
	first.waitForMetric(t, fmt.Sprintf("laketon_observer_source_invalid_answers_total{source=%q}", byzantineURL), 2, 1e9)
	first.waitForMetric(t, fmt.Sprintf("laketon_observer_source_invalid_answers_total{source=%q}", cluster.Members[0].APIURL), 0, 0)
	first.waitForMetric(t, fmt.Sprintf("laketon_observer_source_lag_batches{source=%q}", dead.URL), 5, 1e9)

	first.Token = apitest.Token
	_, err := first.SealBatch(t.Context(), 1, protocol.Hash{1})
	problem, _ := errors.AsType[*document.Problem](err)
	require.Equal(t, document.ProblemUnauthorized, problem.Type)
}

func TestClusterRestoresLostArchivesFromObserver(t *testing.T) {
	t.Parallel()
	for name, lostPath := range map[string]string{"archive": archive.DirectoryName, "data_dir": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, genesis := startCluster(t)
			backup := startObserver(t, newConfig(t, genesis, cluster.Members[1].APIURL))
			expected := watchHistory(t, backup.Client, 60)
			restore := newConfig(t, genesis, backup.url)
			restore.Directory = cluster.Members[0].Config.DataDirectory
			_, err := observer.ImportHistory(t.Context(), restore)
			require.ErrorIs(t, err, archive.ErrLocked)
			for index, member := range cluster.Members {
				cluster.StopMember(index)
				require.NoError(t, os.RemoveAll(filepath.Join(member.Config.DataDirectory, lostPath)))
			}
			// By the time of a real restore, the observer has noticed that the cluster is down.
			waitUntil(t, func(attempt *assert.CollectT) {
				_, err := backup.ListEvidence(t.Context())
				require.ErrorContains(attempt, err, "no_recent_certificate")
			})

			result, err := observer.ImportHistory(t.Context(), restore)
			require.NoError(t, err)
			require.GreaterOrEqual(t, result.LatestBatch, expected.Batch)
			for _, member := range cluster.Members {
				// Every member has then also lost a copy of its vote log.
				if lostPath == "" {
					require.NoError(t, node.AcceptRisk(member.Config, new(signer.RiskDelivery)))
				}
			}
			cluster.StartAll()
			for index, member := range cluster.Members {
				watchHistory(t, member.Client, result.LatestBatch+5)
				require.Equal(t, expected.HeaderHash, cluster.WaitForBatch(index, expected.Batch).HeaderHash)
			}
			watchHistory(t, backup.Client, result.LatestBatch+5)
		})
	}
}

func TestRestartedObserverFillsGapsFromSourcesWithPartialHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	chain := network.BuildChain(30, backdateHeaders(time.Hour))
	early, late := apitest.StartNode(t, network, api.Limits{}), apitest.StartNode(t, network, api.Limits{})
	early.PublishCertificates(chain[:10]...)
	configuration := newConfig(t, apitest.BuildGenesis(network), early.URL, late.URL)
	running := startObserver(t, configuration)
	watchHistory(t, running.Client, 10)
	running.stop()

	late.PublishCertificates(chain[20:]...)
	late.SetStatus(api.NodeStatus{State: document.StateVoting, Batch: 30})
	result, err := observer.ImportHistory(t.Context(), configuration)
	require.ErrorIs(t, err, observer.ErrIncomplete)
	require.Equal(t, observer.ImportResult{LatestBatch: 30, MissingBatchCount: 10}, result)
	running = startObserver(t, configuration)
	early.PublishCertificates(chain[10:20]...)
	early.SetStatus(api.NodeStatus{State: document.StateVoting, Batch: 20})
	watchHistory(t, running.Client, 30)

	// Every certificate is valid, and too old to be called the latest.
	_, err = running.GetLatestBatch(t.Context())
	problem, _ := errors.AsType[*document.Problem](err)
	require.Equal(t, document.ProblemCatchingUp, problem.Type)
}

func TestForkHaltsObserverAcrossRestarts(t *testing.T) {
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	first, second := apitest.StartNode(t, network, api.Limits{}), apitest.StartNode(t, network, api.Limits{})
	first.PublishCertificates(network.BuildChain(3, nil)...)
	second.PublishCertificates(network.BuildChain(3, func(header *protocol.Header) { header.StampsRoot[0] ^= byte(header.Batch / 3) })...)
	configuration := newConfig(t, apitest.BuildGenesis(network), first.URL, second.URL)
	for range 2 {
		running := startObserver(t, configuration)
		running.waitForMetric(t, "laketon_observer_forked", 1, 1)
		_, err := running.GetBatch(t.Context(), 3)
		problem, _ := errors.AsType[*document.Problem](err)
		require.Equal(t, document.ProblemForked, problem.Type)
		running.waitForAccused(t, 0, 1, 2)
		running.stop()
		configuration.NodeURLs = []string{first.URL}
	}
}

func (running *runningObserver) waitForAccused(t *testing.T, expected ...protocol.MemberID) {
	t.Helper()
	waitUntil(t, func(attempt *assert.CollectT) {
		list, err := running.ListEvidence(t.Context())
		require.NoError(attempt, err)
		require.Equal(attempt, expected, list.Accused)
	})
}

// backdateHeaders returns an editHeader argument for a chain that began age ago.
func backdateHeaders(age time.Duration) func(*protocol.Header) {
	startUnixMillis := time.Now().Add(-age).UnixMilli()
	return func(header *protocol.Header) { header.TimeUnixMillis = startUnixMillis + 500*int64(header.Batch) }
}

func TestProofNeedsRecentHeaderAndSurvivesRestart(t *testing.T) {
	t.Parallel()
	for age, expectedProofCount := range map[time.Duration]int{time.Hour: 1, protocol.RetentionTime + time.Hour: 0} {
		network := testnet.New(4, 1, nodetest.GetParameters())
		epoch, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, backdateHeaders(age))
		source := apitest.StartNode(t, network, api.Limits{})
		source.PublishCertificates(epoch...)
		source.SetStatus(api.NodeStatus{State: document.StateVoting, Batch: uint64(len(epoch))})
		skip := protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: next.Verifier.MemberSetHash, Round: 1}
		commit := protocol.Statement{Type: protocol.TypeCommit, MemberSetHash: skip.MemberSetHash, Round: 1, HeaderHash: protocol.Hash{1}}
		source.PublishEvidence(protocol.NewEvidence(next.SignStatement(commit, 2), next.SignStatement(skip, 2)), []protocol.MemberID{2})

		configuration := newConfig(t, apitest.BuildGenesis(network), source.URL)
		result, err := observer.ImportHistory(t.Context(), configuration)
		require.NoError(t, err)
		require.Equal(t, expectedProofCount, result.ProofCount)
		if expectedProofCount > 0 {
			configuration.NodeURLs = []string{startProxy(t, source.URL, func(string, string) string { return "" })}
			running := startObserver(t, configuration)
			watchHistory(t, running.Client, uint64(len(epoch)))
			running.waitForAccused(t, 2)
		}
	}
}

func TestSourceThatStallsRepairDoesNotDelayOtherSource(t *testing.T) {
	t.Parallel()
	network := testnet.New(4, 1, protocol.GetDefaultParameters())
	source := apitest.StartNode(t, network, api.Limits{})
	source.PublishCertificates(network.BuildChain(30, nil)...)
	source.SetStatus(api.NodeStatus{State: document.StateVoting, Batch: 30})
	var hasStalled atomic.Bool
	stallingURL := startProxy(t, source.URL, func(path, line string) string {
		if path == "/v1/batches/1" {
			hasStalled.Store(true)
			<-t.Context().Done()
		}
		// The gap's last batch is requested only once the request for its first has timed out.
		assert.False(t, hasStalled.Load() && path == "/v1/batches/29")
		return line
	})
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), stallingURL, source.URL))
	watchHistory(t, running.Client, 30)
	running.stop()
}
