package observer_test

import (
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/archive"
)

// canContinueChain reports whether a node without a checkpoint could continue after chain from the archive in directory.
func canContinueChain(t require.TestingT, directory string, chain []*protocol.LeaderCertificate) bool {
	stored, err := archive.Open(filepath.Join(directory, archive.DirectoryName), archive.Options{ReadOnly: true})
	require.NoError(t, err)
	defer func() { _ = stored.Close() }()
	head := &chain[len(chain)-1].Header
	frontier, isComplete, err := stored.ExtendFrontier(protocol.Frontier{}, head.Batch-1)
	require.NoError(t, err)
	require.Equal(t, isComplete, frontier.ComputeRoot() == head.HistoryRoot)
	return isComplete
}

// startPrunedSource serves chain from batch 71 on, and the frontiers of exported.
func startPrunedSource(t *testing.T, network *testnet.Network, chain, exported []*protocol.LeaderCertificate) string {
	exporter, err := url.Parse(startSource(t, network, exported).URL)
	require.NoError(t, err)
	return startFilter(t, startSource(t, network, chain[70:]).URL, func(response http.ResponseWriter, request *http.Request) (isFrontier bool) {
		if isFrontier = request.URL.Path == "/v1/frontier"; isFrontier {
			httputil.NewSingleHostReverseProxy(exporter).ServeHTTP(response, request)
		}
		return isFrontier
	})
}

func TestImportRestoresFrontierOfMissingBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	longest := network.BuildChain(160, nil)
	for _, count := range []uint64{128, 129, 143, 144, 160} {
		t.Run(strconv.FormatUint(count, 10), func(t *testing.T) {
			t.Parallel()
			chain := longest[:count]
			configuration := newConfig(t, apitest.BuildGenesis(network), startPrunedSource(t, network, chain, chain))
			requireImport(t, configuration, observer.ImportResult{LatestBatch: count, MissingBatchCount: 70}, observer.ErrIncomplete)
			require.True(t, canContinueChain(t, configuration.Directory, chain))
		})
	}
}

func TestObserverStoresOnlyAuthenticFrontier(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	chain, forged := network.BuildChain(150, nil), network.BuildChain(150, func(header *protocol.Header) { header.StampsRoot[0]++ })
	configuration := newConfig(t, apitest.BuildGenesis(network), startPrunedSource(t, network, chain, forged))
	_, err := observer.ImportHistory(t.Context(), configuration)
	require.ErrorContains(t, err, "history tree")
	require.False(t, canContinueChain(t, configuration.Directory, chain))
	configuration.NodeURLs = []string{startPrunedSource(t, network, chain, chain)}
	startObserver(t, configuration)
	waitUntil(t, func(t *assert.CollectT) { require.True(t, canContinueChain(t, configuration.Directory, chain)) })
}

func TestSingleMissingBatchesLeaveFrontierComplete(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(60, nil)
	configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, slices.Concat(chain[:9], chain[10:31], chain[32:39], chain[40:])).URL)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 60, MissingBatchCount: 3}, observer.ErrIncomplete)
	require.True(t, canContinueChain(t, configuration.Directory, chain))
}

// importAndProveBatch imports the retained batches 97 to 160 from a source that lacks missingBatches, and builds the history path of batch 97.
func importAndProveBatch(t *testing.T, expectedErr error, missingBatches ...uint64) error {
	network := newNetwork()
	chain := slices.DeleteFunc(network.BuildChain(160, nil), func(certificate *protocol.LeaderCertificate) bool {
		return slices.Contains(missingBatches, certificate.Header.Batch)
	})
	configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, chain).URL)
	configuration.RetainedBatchCount = 60
	directory := createArchiveWithShortSegments(t, configuration)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 160, MissingBatchCount: uint64(len(missingBatches))}, expectedErr)
	stored, err := archive.Open(directory, archive.Options{ReadOnly: true})
	require.NoError(t, err)
	defer func() { _ = stored.Close() }()
	require.EqualValues(t, 97, stored.GetOldestBatch())
	_, err = stored.BuildHistoryPath(t.Context(), 97, 159)
	return err
}

func TestImportRestoresFrontierAtStartOfRetention(t *testing.T) {
	t.Parallel()
	require.NoError(t, importAndProveBatch(t, nil))
}

func TestImportRestoresFrontierDespiteEarlyGap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	require.NoError(t, importAndProveBatch(t, observer.ErrIncomplete, 142), "control: a later batch is missing")
	require.NoError(t, importAndProveBatch(t, observer.ErrIncomplete, 105))
}

func TestImportWithoutOpenBatchCanContinueChain(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(20, nil)
	configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, chain[:18], chain[19:]).URL)
	_, err := observer.ImportHistory(t.Context(), configuration)
	require.ErrorContains(t, err, "missingBatchCount=1")
	require.NotContains(t, err.Error(), "cannot continue")
	require.True(t, canContinueChain(t, configuration.Directory, chain))
}

// createArchiveWithShortSegments returns the directory of an empty archive with 32 batches in each segment.
func createArchiveWithShortSegments(t *testing.T, configuration observer.Config) string {
	const formatVersion, segmentHeight = 1, 5
	directory := filepath.Join(configuration.Directory, archive.DirectoryName)
	identity := slices.Concat([]byte("laketon/archive\x00"), []byte{formatVersion}, configuration.Genesis.NetworkID[:], []byte{segmentHeight})
	identity = binary.BigEndian.AppendUint32(identity, crc32.Checksum(identity, crc32.MakeTable(crc32.Castagnoli)))
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "identity"), slices.Repeat(identity, 2), 0o600))
	return directory
}

func TestImportRemovesExpiredSegmentWithGap(t *testing.T) {
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(160, nil)
	configuration := newConfig(t, apitest.BuildGenesis(network))
	configuration.RetainedBatchCount = 60
	directory := createArchiveWithShortSegments(t, configuration)
	require.NoError(t, importFromSource(t, configuration, startSource(t, network, chain[:20]).URL))
	require.NoError(t, importFromSource(t, configuration, startSource(t, network, chain).URL))
	stored, err := archive.Open(directory, archive.Options{ReadOnly: true})
	require.NoError(t, err)
	defer func() { _ = stored.Close() }()
	require.NoError(t, stored.CheckRange(stored.GetOldestBatch(), 160))
	_, err = stored.BuildHistoryPath(t.Context(), 97, 159)
	require.NoError(t, err)
}

func TestImportWithIncompleteHistoryTreeKeepsExpiredSegment(t *testing.T) {
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(140, nil)
	configuration := newConfig(t, apitest.BuildGenesis(network))
	configuration.RetainedBatchCount = 8
	directory := createArchiveWithShortSegments(t, configuration)
	require.NoError(t, importFromSource(t, configuration, startSource(t, network, chain[:20]).URL))
	require.ErrorContains(t, importFromSource(t, configuration, startSource(t, network, chain[128:]).URL), "history tree")
	stored, err := archive.Open(directory, archive.Options{ReadOnly: true})
	require.NoError(t, err)
	defer func() { _ = stored.Close() }()
	require.NoError(t, stored.CheckRange(1, 20))
}
