package observer_test

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
	"laketon.example/laketon/internal/slowtest"
)

// startFailingSource is nodeURL, except that sendFailure answers the first failureCount requests whose path starts with pathPrefix.
func startFailingSource(t *testing.T, nodeURL, pathPrefix string, failureCount int32, sendFailure func(http.ResponseWriter)) string {
	var requestCount atomic.Int32
	return startFilter(t, nodeURL, func(response http.ResponseWriter, request *http.Request) bool {
		isFailing := strings.HasPrefix(request.URL.Path, pathPrefix) && requestCount.Add(1) <= failureCount
		if isFailing {
			sendFailure(response)
		}
		return isFailing
	})
}

func sendBadGateway(response http.ResponseWriter) { response.WriteHeader(http.StatusBadGateway) }

func sendHTML(response http.ResponseWriter) {
	_, _ = response.Write([]byte("<html>Maintenance</html>"))
}

func sendNoHandovers(response http.ResponseWriter) {
	_, _ = response.Write(document.Encode(document.NewHandovers(newNetwork().Trust, 0)))
}

func TestImportStoresNothingUntilEverySourceHasAnswered(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		sendFailure                              func(http.ResponseWriter)
		pathPrefix                               string
		failureCount, forgedCount, omissionCount int32
		expectedErr                              error
	}{
		"omitted forged handover": {sendBadGateway, "/", 3, 1, 1, observer.ErrIncomplete},
		"unreachable source":      {sendBadGateway, "/", math.MaxInt32, 1, 1, observer.ErrIncomplete},
		"no forged handover":      {sendBadGateway, "/", 3, 0, 0, observer.ErrIncomplete},
		"one HTML answer":         {sendHTML, "/", 1, 1, 0, observer.ErrFork},
		"three HTML answers":      {sendHTML, "/", 3, 1, 0, observer.ErrFork},
		"only HTML answers":       {sendHTML, "/", math.MaxInt32, 0, 0, observer.ErrIncomplete},
		"lost handovers":          {sendNoHandovers, "/v1/handovers", math.MaxInt32, 1, 0, observer.ErrIncomplete},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, honestURL := startRotatedSource(t, 1, allMembers...)
			_, forgedURL := startRotatedSource(t, int(test.forgedCount), 0)
			configuration := newConfig(t, apitest.BuildGenesis(network), startFailingSource(t, forgedURL, "/v1/handovers", test.omissionCount, sendNoHandovers),
				startFailingSource(t, honestURL, test.pathPrefix, test.failureCount, test.sendFailure))
			requireImport(t, configuration, observer.ImportResult{}, test.expectedErr)
			requireNoStoredHandover(t, configuration.Directory)
			require.NoError(t, importFromSource(t, configuration, honestURL))
		})
	}
}

func TestImportDoesNotSkipSourceAfterInvalidAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	chain := network.BuildChain(10, nil)
	laggingURL, currentURL := startSource(t, network, chain[:5]).URL, startSource(t, network, chain).URL
	// The invalid answers follow validCount valid ones.
	importBatches := func(validCount, invalidCount int32, expected observer.ImportResult, expectedErr error) {
		var requestCount atomic.Int32
		failingURL := startFilter(t, currentURL, func(response http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path != "/v1/status" {
				return false
			}
			index := requestCount.Add(1) - validCount
			isFailing := index > 0 && index <= invalidCount
			if isFailing {
				sendHTML(response)
			}
			return isFailing
		})
		requireImport(t, newConfig(t, apitest.BuildGenesis(network), laggingURL, failingURL), expected, expectedErr)
	}
	importBatches(0, 1, observer.ImportResult{LatestBatch: 10}, nil)
	importBatches(1, 1, observer.ImportResult{LatestBatch: 10}, nil)
	importBatches(1, math.MaxInt32, observer.ImportResult{LatestBatch: 5}, observer.ErrIncomplete)
}

func TestImportAcceptsSourcesThatLackHandovers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network, currentURL := startRotatedSource(t, 2, allMembers...)
	_, laggingURL := startRotatedSource(t, 1, allMembers...)
	for _, directory := range []string{"", writeSetNumber(t, network, 2)} {
		configuration := newConfig(t, apitest.BuildGenesis(network), startFailingSource(t, currentURL, "/v1/handovers", math.MaxInt32, sendNoHandovers), currentURL, laggingURL)
		configuration.SetNumberDirectory = directory
		requireImport(t, configuration, observer.ImportResult{LatestBatch: 2*epochLength + 3}, nil)
	}
}

func TestOnlyPinnedHandoverRefutesLaterBatchOfItsMemberSet(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network, rotatedURL := startRotatedSource(t, 1, allMembers...)
	other := newNetwork()
	configuration := newConfig(t, apitest.BuildGenesis(network), rotatedURL, startSource(t, other, other.BuildChain(epochLength+1, nil)).URL)
	requireImport(t, configuration, observer.ImportResult{}, observer.ErrIncomplete)
	requireNoStoredHandover(t, configuration.Directory)
	configuration.SetNumberDirectory = writeSetNumber(t, network, 1)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: epochLength + 3}, nil)
}

func TestImportComparesHandoversFetchedForLatestBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for forgedCount, expectedErr := range []error{observer.ErrIncomplete, observer.ErrFork} {
		t.Run(expectedErr.Error(), func(t *testing.T) {
			t.Parallel()
			network, honestURL := startRotatedSource(t, 1, allMembers...)
			other := newNetwork()
			forgedURL := startSource(t, other, other.BuildChain(epochLength+5, nil)).URL
			if forgedCount > 0 {
				_, forgedURL = startRotatedSource(t, forgedCount, 0)
			}
			honestURL = startFailingSource(t, honestURL, "/v1/handovers", 1, sendNoHandovers)
			configuration := newConfig(t, apitest.BuildGenesis(network), startFailingSource(t, forgedURL, "/v1/handovers", 1, sendNoHandovers), honestURL)
			requireImport(t, configuration, observer.ImportResult{}, expectedErr)
			requireNoStoredHandover(t, configuration.Directory)
			require.NoError(t, importFromSource(t, configuration, honestURL))
		})
	}
}

func TestImportStoresHandoversFetchedForLatestBatch(t *testing.T) {
	t.Parallel()
	network, nodeURL := startRotatedSource(t, 2, allMembers...)
	configuration := newConfig(t, apitest.BuildGenesis(network), startFailingSource(t, nodeURL, "/v1/handovers", 1, sendNoHandovers))
	requireImport(t, configuration, observer.ImportResult{LatestBatch: 2*epochLength + 3}, nil)
}

func TestImportRefusesPinnedHandoverServedAfterComparison(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	firstEpoch, pinnedSet := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	// Both sources have the pinned handover, and differ in the next one.
	startBranch := func(memberIDs ...protocol.MemberID) string {
		branch := newNetwork()
		_, retiredSet := branch.HandOver(testnet.Edit{Rotating: allMembers}, nil)
		require.Equal(t, pinnedSet.Verifier.MemberSet, retiredSet.Verifier.MemberSet)
		secondEpoch, latestSet := retiredSet.HandOver(testnet.Edit{Rotating: memberIDs}, nil)
		return startFailingSource(t, startSource(t, branch, slices.Concat(firstEpoch, secondEpoch, latestSet.BuildChain(3, nil))).URL, "/v1/handovers", 1, sendNoHandovers)
	}
	honestURL := startBranch(allMembers...)
	configuration := newConfig(t, apitest.BuildGenesis(network), startBranch(0), honestURL)
	configuration.SetNumberDirectory = writeSetNumber(t, network, 1)
	requireImport(t, configuration, observer.ImportResult{}, observer.ErrIncomplete)
	requireNoStoredHandover(t, configuration.Directory)
	require.NoError(t, importFromSource(t, configuration, honestURL))
}
