package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/client"
	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/devnet"
	"laketon.example/laketon/internal/lab/samples"
	"laketon.example/laketon/internal/node/nodetest"
	internalprotocol "laketon.example/laketon/internal/protocol"
	internaldocument "laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/document"
)

// sealInterceptor stands between the application and its node for seal requests.
type sealInterceptor func(request *http.Request) error

func (intercept sealInterceptor) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPut {
		return http.DefaultTransport.RoundTrip(request)
	}
	return nil, intercept(request)
}

func newClient(cluster *nodetest.Cluster) *client.Client {
	return (*client.Client)(cluster.NewSealingClient(0))
}

// readOutcomes returns how often each entry is in a sealed batch, and the number of void batches.
func readOutcomes(t *testing.T, cluster *nodetest.Cluster, directory string) (settledCounts map[string]int, voidCount int) {
	sealPaths, err := filepath.Glob(filepath.Join(directory, "batch-*.seal.json"))
	require.NoError(t, err)
	settledCounts = make(map[string]int)
	for _, sealPath := range sealPaths {
		content, err := os.ReadFile(strings.Replace(sealPath, ".seal.json", ".json", 1))
		require.NoError(t, err)
		var cut batchFile
		require.NoError(t, json.Unmarshal(content, &cut))
		// Another member's view decides, not the application's copy.
		seal, err := cluster.Members[1].Client.WaitForSeal(t.Context(), cut.Batch)
		require.NoError(t, err)
		if seal.Status == document.SealVoid {
			voidCount++
			continue
		}
		require.True(t, seal.CoversDigest(sha256.Sum256(content)))
		for _, settled := range cut.Entries {
			settledCounts[settled.Text]++
		}
	}
	return settledCounts, voidCount
}

func TestEachEntrySettlesOnceDespiteCrashes(t *testing.T) {
	parameters := nodetest.GetParameters()
	parameters.SealLag = 4
	cluster := nodetest.StartCluster(t, 4, parameters)
	directory, entriesPath := filepath.Join(t.TempDir(), "ledger"), filepath.Join(t.TempDir(), "entries.csv")
	expected, entries := make(map[string]int), ""

	// runApplication appends an entry and runs a new application until ctx ends.
	runApplication := func(ctx context.Context, transport http.RoundTripper) error {
		text := fmt.Sprintf("firm-a,firm-b,%d.00", len(expected)+1)
		expected[text], entries = 1, entries+text+"\r\n"
		if err := os.WriteFile(entriesPath, []byte(entries+"firm-a,unfinished"), 0o600); err != nil {
			return err
		}
		ledger, err := openLedger(ctx, directory, newClient(cluster))
		if err != nil {
			return err
		}
		app := &application{client: newClient(cluster), entriesPath: entriesPath, ledger: ledger, logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
		app.client.HTTPClient.Transport = transport
		return errors.Join(app.settleEntries(ctx), ledger.lock.Close())
	}

	// The application crashes before its request reaches the node, and then before the response returns.
	for _, isDelivered := range []bool{false, true} {
		ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
		err := runApplication(ctx, sealInterceptor(func(request *http.Request) error {
			defer cancel()
			if isDelivered {
				if response, err := http.DefaultTransport.RoundTrip(request); err == nil {
					_ = response.Body.Close()
				}
			}
			return context.Canceled
		}))
		require.ErrorIs(t, err, context.Canceled)
		cluster.WaitForProgress(0, uint64(parameters.SealLag))
	}

	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- runApplication(ctx, http.DefaultTransport) }()
	require.NoError(t, devnet.PollUntil(ctx, func() bool {
		actual, _ := readOutcomes(t, cluster, directory)
		return len(actual) == 3
	}))
	_, err := openLedger(ctx, directory, newClient(cluster))
	require.ErrorContains(t, err, "no other process")
	cluster.WaitForProgress(0, 20)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)

	actual, voidCount := readOutcomes(t, cluster, directory)
	require.Equal(t, expected, actual)
	require.NotZero(t, voidCount)
}

func writeEntries(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), "entries.csv")
	require.NoError(t, os.WriteFile(path, []byte("firm-a,firm-b,1.00\n"), 0o600))
	return path
}

func TestLedgerReopensAfterHandover(t *testing.T) {
	history, directory := samples.BuildHistory(32), t.TempDir()
	node := apitest.StartNode(t, history.Networks[0], api.Limits{})
	trust, err := internalprotocol.NewTrustStore(history.Trust.GetGenesis())
	require.NoError(t, err)
	nodes, err := client.New((*protocol.TrustStore)(trust), node.URL)
	require.NoError(t, err)
	led, err := internaldocument.NewCertificate(history.Trust, history.Chain[26])
	require.NoError(t, err)
	recording, err := internaldocument.NewCertificate(history.Trust, history.Chain[28])
	require.NoError(t, err)

	ledger, err := openLedger(t.Context(), directory, nodes)
	require.NoError(t, err)
	require.NoError(t, errors.Join(ledger.cutBatch(led, writeEntries(t)), ledger.recordSeal(internaldocument.NewFinalSeal(recording)), ledger.lock.Close()))
	ledger, err = openLedger(t.Context(), directory, nodes)
	require.NoError(t, err)
	require.NoError(t, ledger.lock.Close())
	require.Equal(t, led.Batch, ledger.latestBatch)
	require.Empty(t, ledger.open)
}

func TestWrongTokenStopsApplication(t *testing.T) {
	parameters := nodetest.GetParameters()
	parameters.SealLag = 4
	cluster := nodetest.StartCluster(t, 4, parameters)
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	nodes := newClient(cluster)
	nodes.Token = "the-token-of-another-node"
	ledger, err := openLedger(ctx, t.TempDir(), nodes)
	require.NoError(t, err)
	app := &application{client: nodes, entriesPath: writeEntries(t), ledger: ledger, logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	require.ErrorContains(t, app.settleEntries(ctx), string(document.ProblemUnauthorized))
	require.NoError(t, ledger.lock.Close())
}

func TestSealOnlyPublishedBatches(t *testing.T) {
	parameters := nodetest.GetParameters()
	parameters.SealLag = 4
	cluster := nodetest.StartCluster(t, 4, parameters)
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	nodes, stores := newClient(cluster), []string{t.TempDir(), filepath.Join(t.TempDir(), "unmounted")}
	ledger, err := openLedger(ctx, t.TempDir(), nodes)
	require.NoError(t, err)
	isPublished := make(chan bool, 1)
	nodes.HTTPClient.Transport = sealInterceptor(func(request *http.Request) error {
		defer cancel()
		var body struct{ Digest string }
		decodeErr := json.NewDecoder(request.Body).Decode(&body)
		content, err := os.ReadFile(filepath.Join(stores[1], body.Digest+".json"))
		isPublished <- decodeErr == nil && err == nil && fmt.Sprintf("%x", sha256.Sum256(content)) == body.Digest
		return context.Canceled
	})
	app := &application{client: nodes, entriesPath: writeEntries(t), ledger: ledger, publishDirectories: stores, logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	result := make(chan error, 1)
	go func() { result <- app.settleEntries(ctx) }()
	require.NoError(t, devnet.PollUntil(ctx, func() bool {
		_, voidCount := readOutcomes(t, cluster, ledger.directory)
		return voidCount > 0
	}))
	require.NoError(t, os.Mkdir(stores[1], 0o700))
	require.ErrorIs(t, <-result, context.Canceled)
	require.True(t, <-isPublished)
	require.NoError(t, ledger.lock.Close())
}

// inconsistentTimeTransport fails each time request as the client does when the answer contradicts an earlier one.
type inconsistentTimeTransport struct{}

func (inconsistentTimeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/time" {
		return nil, client.ErrInconsistentHistory
	}
	return http.DefaultTransport.RoundTrip(request)
}

func TestInconsistentHistoryStopsApplication(t *testing.T) {
	nodes := newClient(nodetest.StartCluster(t, 4, nodetest.GetParameters()))
	nodes.HTTPClient.Transport = inconsistentTimeTransport{}
	ctx, cancel := context.WithTimeout(t.Context(), nodetest.Timeout)
	defer cancel()
	app := &application{client: nodes, logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	app.ledger, app.entriesPath = createLedger(t, "a\n")
	require.ErrorIs(t, app.settleEntries(ctx), client.ErrInconsistentHistory)
}
