package main

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/client"
	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	internalclient "laketon.example/laketon/internal/client"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
	internaldocument "laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/protocol/document"
)

func createLedger(t *testing.T, entries string) (created *ledger, entriesPath string) {
	created, err := openLedger(t.Context(), t.TempDir(), nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, created.lock.Close()) })
	entriesPath = filepath.Join(created.directory, "entries.csv")
	require.NoError(t, os.WriteFile(entriesPath, []byte(entries), 0o600))
	return created, entriesPath
}

func TestRefuseEntryThatIsNotUTF8(t *testing.T) {
	ledger, entriesPath := createLedger(t, "a\nM\xfcller\n")
	require.ErrorContains(t, ledger.cutBatch(&document.Certificate{Batch: 1}, entriesPath), "line 2 is not UTF-8")
	require.Empty(t, ledger.open)
}

func TestIgnoreUnfinishedLineThatEndsInsideCharacter(t *testing.T) {
	ledger, entriesPath := createLedger(t, "\uFEFFMüller\r\nM\xc3")
	require.NoError(t, ledger.cutBatch(&document.Certificate{Batch: 1}, entriesPath))
	require.Equal(t, []entry{{1, "Müller"}}, ledger.open[1].entries)
}

func TestVoidBatchReleasesNoEntryOfAnotherBatch(t *testing.T) {
	ledger, entriesPath := createLedger(t, "a\nb\n")
	for batch := range uint64(2) {
		ledger.takeEntries(&batchFile{Batch: batch + 1, Entries: []entry{{1, "a"}}}, nil)
	}
	require.NoError(t, ledger.applySeal(&document.Seal{Batch: 1, Status: document.SealVoid}))
	require.NoError(t, ledger.cutBatch(&document.Certificate{Batch: 3}, entriesPath))
	require.Equal(t, []entry{{2, "b"}}, ledger.open[3].entries)
}

func TestRefuseEntriesFileThatDiffersFromLedger(t *testing.T) {
	ledger, entriesPath := createLedger(t, "M\uFFFDller\nb\n")
	require.NoError(t, ledger.cutBatch(&document.Certificate{Batch: 1}, entriesPath))
	for _, entries := range []string{"M\uFFFDller\n", "M\uFFFDller\nb", "M\uFFFDller\nc\nd\n"} {
		require.NoError(t, os.WriteFile(entriesPath, []byte(entries), 0o600))
		require.ErrorContains(t, ledger.cutBatch(&document.Certificate{Batch: 2}, entriesPath), `line 2 is lost or changed, expected "b"`)
	}
	require.NoError(t, os.WriteFile(entriesPath, []byte("M\xfcller\n\uFEFFb\r\nc\n"), 0o600))
	require.NoError(t, ledger.cutBatch(&document.Certificate{Batch: 2}, entriesPath))
	require.Equal(t, []entry{{3, "c"}}, ledger.open[2].entries)
}

// Linux refuses to sync the null device.
func TestCutRequiresSyncedEntriesFile(t *testing.T) {
	ledger, _ := createLedger(t, "")
	require.ErrorContains(t, ledger.cutBatch(&document.Certificate{Batch: 1}, os.DevNull), "sync "+os.DevNull)
}

func TestBacklogSettlesInBoundedBatches(t *testing.T) {
	ledger, entriesPath := createLedger(t, strings.Repeat("a\n", 50_000))
	cutLineRange := func(batch uint64) [2]int {
		require.NoError(t, ledger.cutBatch(&document.Certificate{Batch: batch}, entriesPath))
		entries := ledger.open[batch].entries
		return [2]int{entries[0].LineNumber, entries[len(entries)-1].LineNumber}
	}
	require.Equal(t, [2]int{1, 20_000}, cutLineRange(1))
	delete(ledger.open, 1) // The effect of a seal.
	require.Equal(t, [2]int{20_001, 40_000}, cutLineRange(2))
	require.Equal(t, [2]int{40_001, 50_000}, cutLineRange(3))
	require.NoError(t, ledger.applySeal(&document.Seal{Batch: 2, Status: document.SealVoid}))
	require.Equal(t, [2]int{20_001, 40_000}, cutLineRange(4))
	require.NoError(t, os.Truncate(entriesPath, 2))
	require.ErrorContains(t, ledger.cutBatch(&document.Certificate{Batch: 5}, entriesPath), "is lost or changed")
}

func TestBatchLimitFollowsOutcomes(t *testing.T) {
	ledger, entriesPath := createLedger(t, strings.Repeat("a\n", 30_000))
	for index, expectedCount := range []int{20_000, 20_000, 10_000, 5000, 2500, 1250, 625, 312, 312, 625, 1250} {
		seal := &document.Seal{Batch: uint64(index + 1), Status: document.SealVoid}
		require.NoError(t, ledger.cutBatch(&document.Certificate{Batch: seal.Batch}, entriesPath))
		cut := ledger.open[seal.Batch]
		actualCount := len(cut.entries)
		require.Equal(t, expectedCount, actualCount, "batch=%d", seal.Batch)
		if seal.Batch > 8 {
			seal.Status, seal.Digest = document.SealSealed, &cut.digest
		}
		require.NoError(t, ledger.applySeal(seal))
	}
}

// transportFunction implements [http.RoundTripper].
type transportFunction func(*http.Request) (*http.Response, error)

func (sendRequest transportFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return sendRequest(request)
}

func TestStoredSealWaitsForHandovers(t *testing.T) {
	parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 4, SealLag: 2}
	network := testnet.New(4, 1, parameters)
	parameters.PeriodMillis = 600
	firstChain, next := network.HandOver(testnet.Edit{Parameters: &parameters}, nil)
	recording, err := internaldocument.NewCertificate(network.Trust, next.BuildChain(1, nil)[0])
	require.NoError(t, err)
	node := apitest.StartNode(t, network, api.Limits{})
	node.PublishCertificates(firstChain...)
	nodes, err := internalclient.New(protocol.NewTrustStoreWithVerifier(network.Genesis, network.Trust.GetVerifier(0)), node.URL)
	require.NoError(t, err)
	var requestCount atomic.Int64
	nodes.HTTPClient.Transport = transportFunction(func(request *http.Request) (*http.Response, error) {
		if requestCount.Add(1) == 1 {
			return nil, io.ErrUnexpectedEOF
		}
		return http.DefaultTransport.RoundTrip(request)
	})
	expected := internaldocument.NewFinalSeal(recording)
	directory := t.TempDir()
	for suffix, content := range map[string]any{".json": batchFile{Batch: expected.Batch}, ".seal.json": expected} {
		require.NoError(t, os.WriteFile((&ledger{directory: directory}).buildPath(expected.Batch, suffix), internaldocument.Encode(content), 0o600))
	}
	opened, err := openLedger(t.Context(), directory, (*client.Client)(nodes))
	require.NoError(t, err)
	require.NoError(t, opened.lock.Close())
	require.Empty(t, opened.open)
}
