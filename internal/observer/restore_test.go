package observer_test

import (
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

func TestImportNeedsBatchFromEverySource(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(10, nil)
	laggingURL, empty := startSource(t, network, chain[:5]).URL, apitest.StartNode(t, network, api.Limits{})
	empty.SetStatus(api.NodeStatus{State: document.StateRecovering, IsCatchingUp: true})
	configuration := newConfig(t, apitest.BuildGenesis(network), empty.URL, laggingURL)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 5}, observer.ErrIncomplete)
	configuration.NodeURLs = []string{empty.URL}
	requireImport(t, configuration, observer.ImportResult{}, observer.ErrIncomplete)
	var hasFailed atomic.Bool
	configuration.NodeURLs = []string{laggingURL, startFilter(t, startSource(t, network, chain).URL, func(response http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/status" && !hasFailed.Swap(true) && sendUnavailable(response)
	})}
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 10}, nil)
}

func TestImportRestoresBackupThatEndsBeforeHandover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		rotating      []protocol.MemberID
		restoredCount uint64
	}{"no signer rotated": {allMembers[3:], 20}, "one signer rotated": {allMembers[:1], 19}, "f signers remain": {allMembers[:2], 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newNetwork()
			epoch, _ := network.HandOver(testnet.Edit{Rotating: test.rotating}, nil)
			configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, epoch[:20]).URL, startSource(t, network, epoch[epochLength-1:]).URL)
			requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength, MissingBatchCount: epochLength - 1 - test.restoredCount}, observer.ErrIncomplete)
		})
	}
}

func TestImportFindsShortMemberSetBelowUnlinkedBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	first, next := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	second, _ := next.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	// Of member set 0, the source serves only a batch that the search reaches after its last link failure.
	sourceURL := startFilter(t, startSource(t, network, first[epochLength-1:], second[:epochLength-10], second[epochLength-1:]).URL, func(response http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/export" && sendUnavailable(response)
	})
	requireImport(t, newConfig(t, apitest.BuildGenesis(network), sourceURL), observer.ImportResult{LatestBatch: 2 * epochLength, MissingBatchCount: 2*epochLength - 2}, observer.ErrIncomplete)
}

func TestRetiredKeysDoNotHaltAfterLostHandover(t *testing.T) {
	t.Parallel()
	configuration, otherURL := startBranches(t, 1, allMembers...)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength + 3}, nil)
	flipByte(t, filepath.Join(configuration.Directory, "handovers.log"), 100)
	faulty := configuration
	faulty.NodeURLs = []string{otherURL}
	_, err := observer.ImportHistory(t.Context(), faulty)
	require.ErrorIs(t, err, observer.ErrIncomplete)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength + 3}, nil)
}

func TestForgedHandoverDoesNotReplaceLostOne(t *testing.T) {
	t.Parallel()
	configuration, _ := startBranches(t, 1, allMembers...)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength + 3}, nil)
	flipByte(t, filepath.Join(configuration.Directory, "handovers.log"), 100)
	forged, faulty := newNetwork(), configuration
	epoch, _ := forged.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	faulty.NodeURLs = []string{startSource(t, forged, epoch).URL}
	_, err := observer.ImportHistory(t.Context(), faulty)
	require.Error(t, err)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength + 3}, nil)
}
