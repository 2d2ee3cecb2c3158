package observer_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/archive"
)

const (
	missingSeries = "laketon_observer_missing_batches"
	epochLength   = 160
)

var allMembers = []protocol.MemberID{0, 1, 2, 3}

func newNetwork() *testnet.Network {
	return testnet.New(4, 1, protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: epochLength, SealLag: 2})
}

func startSource(t *testing.T, network *testnet.Network, runs ...[]*protocol.LeaderCertificate) *apitest.Node {
	source, certificates := apitest.StartNode(t, network, api.Limits{}), slices.Concat(runs...)
	source.StoreCertificates(certificates...)
	source.SetStatus(api.NodeStatus{State: document.StateVoting, Batch: certificates[len(certificates)-1].Header.Batch})
	return source
}

// startFilter forwards each request that handleRequest has not answered to nodeURL.
func startFilter(t *testing.T, nodeURL string, handleRequest func(http.ResponseWriter, *http.Request) (isAnswered bool)) string {
	target, err := url.Parse(nodeURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !handleRequest(response, request) {
			proxy.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// flipByte changes the only file that matches pattern.
func flipByte(t *testing.T, pattern string, offset int) {
	paths, _ := filepath.Glob(pattern)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[offset] ^= 0xff
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
}

func requireImport(t *testing.T, configuration observer.Config, expected observer.ImportResult, expectedErr error) {
	t.Helper()
	actual, err := observer.ImportHistory(t.Context(), configuration)
	require.ErrorIs(t, err, expectedErr)
	require.Equal(t, expected, actual)
}

func buildProof(network *testnet.Network, signerIndex int) *protocol.Evidence {
	setHash := network.Verifier.MemberSetHash
	return protocol.NewEvidence(
		network.SignStatement(protocol.Statement{Type: protocol.TypeCommit, MemberSetHash: setHash, Round: 1, HeaderHash: protocol.Hash{1}}, signerIndex),
		network.SignStatement(protocol.Statement{Type: protocol.TypeSkip, MemberSetHash: setHash, Round: 1}, signerIndex))
}

// convictFrom convicts member 0 from batch on. The caller ends the chain before that member leads again.
func convictFrom(batch uint64) func(*protocol.Header) {
	return func(header *protocol.Header) {
		if header.Batch >= batch {
			header.Convicted = protocol.NewBitmap(4, 0)
		}
	}
}

func TestImportRepairsDamagedRecords(t *testing.T) {
	t.Parallel()
	network := newNetwork()
	configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, network.BuildChain(10, nil)).URL)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 10}, nil)
	directory := filepath.Join(configuration.Directory, archive.DirectoryName)
	flipByte(t, filepath.Join(directory, "batches", "*"), 2000)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 10}, nil)
	stored, err := archive.Open(directory, archive.Options{ReadOnly: true})
	require.NoError(t, err)
	require.NoError(t, stored.ReadRange(1, 10, func([]byte) error { return nil }))
	require.NoError(t, stored.Close())
}

func TestBackupNeedsProofAgainstReinstatedMember(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	epoch, next := network.HandOver(testnet.Edit{Reinstated: []protocol.MemberID{0}}, convictFrom(epochLength-1))
	source := startSource(t, network, epoch, next.BuildChain(3, nil))
	configuration := newConfig(t, apitest.BuildGenesis(network), source.URL)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength + 3}, observer.ErrIncomplete)
	running := startObserver(t, newConfig(t, configuration.Genesis, source.URL))
	watchHistory(t, running.Client, epochLength+3)
	running.waitForMetric(t, missingSeries, 1, 1)

	source.SetRetainedProofs([]*protocol.Evidence{buildProof(network, 0)})
	running.waitForMetric(t, missingSeries, 0, 0)
	for range 2 {
		requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength + 3, ProofCount: 1}, nil)
		flipByte(t, filepath.Join(configuration.Directory, "evidence", "proofs"), 20)
	}
}

func TestObserverAccusesAgainAfterDamage(t *testing.T) {
	t.Parallel()
	network := newNetwork()
	epoch, next := network.HandOver(testnet.Edit{Rotating: []protocol.MemberID{1}}, nil)
	source := startSource(t, network, epoch, next.BuildChain(3, convictFrom(epochLength+2)))
	source.PublishEvidence(buildProof(next, 0), []protocol.MemberID{0})
	configuration := newConfig(t, apitest.BuildGenesis(network), source.URL)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength + 3, ProofCount: 1}, nil)
	for _, name := range []string{"handovers.log", "evidence/proofs"} {
		flipByte(t, filepath.Join(configuration.Directory, name), 20)
		running := startObserver(t, configuration)
		running.waitForAccused(t, 0)
		running.stop()
	}
}

func TestObserverCopiesFromStalledSource(t *testing.T) {
	t.Parallel()
	network := newNetwork()
	source := startSource(t, network, network.BuildChain(10, backdateHeaders(time.Hour)))
	var isReachable atomic.Bool
	stalledURL := startFilter(t, source.URL, func(response http.ResponseWriter, request *http.Request) bool {
		return (!isReachable.Load() || request.URL.Path == "/v1/evidence") && sendUnavailable(response)
	})
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), stalledURL))
	running.waitForMetric(t, missingSeries, 1, 1)
	isReachable.Store(true)
	watchHistory(t, running.Client, 10)
	running.waitForMetric(t, missingSeries, 0, 0)
}

func sendUnavailable(response http.ResponseWriter) bool {
	response.WriteHeader(http.StatusServiceUnavailable)
	_, _ = response.Write(document.Encode(&document.Problem{Type: document.ProblemCatchingUp}))
	return true
}

func TestObserverWithLateBatchesRefusesEmptyEvidenceList(t *testing.T) {
	t.Parallel()
	network := newNetwork()
	running := startObserver(t, newConfig(t, apitest.BuildGenesis(network), startSource(t, network, network.BuildChain(1, backdateHeaders(time.Hour))).URL))
	running.waitForMetric(t, "laketon_observer_batch", 1, 1)
	_, err := running.ListEvidence(t.Context())
	require.ErrorContains(t, err, "the list of accused members is not available")
}

func TestImportNeedsLatestBatchOfSource(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(10, nil)
	configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, chain[:5]).URL)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 5}, nil)
	var failureCount atomic.Int64
	configuration.NodeURLs[0] = startFilter(t, startSource(t, network, chain).URL, func(response http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/batches/10" && failureCount.Add(-1) >= 0 && sendUnavailable(response)
	})
	failureCount.Store(1000)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 9}, observer.ErrIncomplete)
	failureCount.Store(1)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 10}, nil)
}

func TestImportCopiesBatchesBetweenGapsOfSource(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(60, nil)
	configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, chain[10:11], chain[36:37], chain[59:]).URL)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 60, MissingBatchCount: 57}, observer.ErrIncomplete)
}

func TestImportLinksRetiredBatchesAcrossGap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	epoch, next := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	sourceURL := startFilter(t, startSource(t, network, epoch, next.BuildChain(3, nil)).URL, func(response http.ResponseWriter, request *http.Request) bool {
		// A stream would pass the lost batch.
		return (request.URL.Path == "/v1/batches/40" || request.URL.Path == "/v1/events") && sendUnavailable(response)
	})
	requireImport(t, newConfig(t, apitest.BuildGenesis(network), sourceURL), observer.ImportResult{LatestBatch: epochLength + 3, MissingBatchCount: 1}, observer.ErrIncomplete)
}

// startBranches returns a source of a history in which rotating have handed over, and a source of another branch of member set 0, from forkBatch to batch 5.
func startBranches(t *testing.T, forkBatch uint64, rotating ...protocol.MemberID) (configuration observer.Config, otherURL string) {
	network, other := newNetwork(), newNetwork()
	epoch, next := network.HandOver(testnet.Edit{Rotating: rotating}, nil)
	return newConfig(t, apitest.BuildGenesis(network), startSource(t, network, epoch, next.BuildChain(3, nil)).URL),
		startSource(t, other, other.BuildChain(5, func(header *protocol.Header) {
			header.NextMemberSetHash, header.StampsRoot[0] = next.Verifier.MemberSetHash, header.StampsRoot[0]^byte(header.Batch/forkBatch)
		})).URL
}

func TestRetiredKeysNeitherHaltNorEnterArchive(t *testing.T) {
	t.Parallel()
	configuration, otherURL := startBranches(t, 1, allMembers...)
	configuration.NodeURLs = slices.Insert(configuration.NodeURLs, 0, otherURL)
	// The other branch is offered for a gap, and then for stored batches.
	for range 2 {
		requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength + 3}, nil)
	}
	running := startObserver(t, configuration)
	running.waitForMetric(t, fmt.Sprintf("laketon_observer_source_invalid_answers_total{source=%q}", otherURL), 1, 1e9)
	watchHistory(t, running.Client, epochLength+3)
}

func TestForkUnderCurrentKeysHaltsAfterHandover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// At batch 5 the headers have one parent, and only the proof against their signers shows the fork.
	for _, forkBatch := range []uint64{1, 5} {
		configuration, otherURL := startBranches(t, forkBatch, 3)
		configuration.NodeURLs = append(configuration.NodeURLs, otherURL)
		_, err := observer.ImportHistory(t.Context(), configuration)
		require.ErrorIs(t, err, observer.ErrFork)
		startObserver(t, newConfig(t, configuration.Genesis, configuration.NodeURLs...)).waitForMetric(t, "laketon_observer_forked", 1, 1)
	}
}
