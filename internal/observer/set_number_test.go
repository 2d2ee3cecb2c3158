package observer_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
	"laketon.example/laketon/internal/storage/handoverlog"
)

// startRotatedSource serves handoverCount handovers that rotate the keys of memberIDs, and three later batches.
func startRotatedSource(t *testing.T, handoverCount int, memberIDs ...protocol.MemberID) (*testnet.Network, string) {
	network := newNetwork()
	latest, chain := network, []*protocol.LeaderCertificate(nil)
	for range handoverCount {
		epoch, next := latest.HandOver(testnet.Edit{Rotating: memberIDs}, nil)
		latest, chain = next, append(chain, epoch...)
	}
	return network, startSource(t, network, append(chain, latest.BuildChain(3, nil)...)).URL
}

func writeSetNumber(t *testing.T, network *testnet.Network, number uint32) (directory string) {
	directory = t.TempDir()
	content := handoverlog.EncodeSetNumber(network.Verifier.NetworkID, number, network.Trust.GetHandover(number).Certificate.Header.ComputeHash())
	require.NoError(t, os.WriteFile(filepath.Join(directory, handoverlog.SetNumberFileName), content, 0o600))
	return directory
}

func requireNoStoredHandover(t *testing.T, directory string) {
	stored, err := handoverlog.ReadHandovers(directory)
	require.NoError(t, err)
	require.Zero(t, len(stored))
}

func TestImportStoresOnlyHandoversThatReachPinnedOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, forgedCount := range map[string]int{"no forged handover": 0, "earlier forged handover": 1, "forged handover of the pinned number": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, honestURL := startRotatedSource(t, 2, allMembers...)
			_, forgedURL := startRotatedSource(t, forgedCount, 0)
			configuration := newConfig(t, apitest.BuildGenesis(network), forgedURL, honestURL)
			configuration.SetNumberDirectory = writeSetNumber(t, network, 2)
			err := importFromSource(t, configuration, forgedURL)
			require.ErrorIs(t, err, observer.ErrIncomplete)
			require.ErrorContains(t, err, handoverlog.SetNumberFileName)
			requireNoStoredHandover(t, configuration.Directory)
			result, err := observer.ImportHistory(t.Context(), configuration)
			require.NoError(t, err)
			require.EqualValues(t, 2*epochLength+3, result.LatestBatch)
			require.NoError(t, importFromSource(t, configuration, honestURL))
		})
	}
}

func TestImportRefusesStoredHandoverThatDiffersFromPinnedOne(t *testing.T) {
	t.Parallel()
	network, _ := startRotatedSource(t, 1, allMembers...)
	_, forgedURL := startRotatedSource(t, 1, 0)
	configuration := newConfig(t, apitest.BuildGenesis(network))
	require.NoError(t, importFromSource(t, configuration, forgedURL))
	configuration.SetNumberDirectory = writeSetNumber(t, network, 1)
	require.ErrorContains(t, importFromSource(t, configuration, forgedURL), handoverlog.SetNumberFileName)
}

func TestImportStoresNothingIfUnpinnedHandoversConflict(t *testing.T) {
	t.Parallel()
	network, honestURL := startRotatedSource(t, 1, allMembers...)
	_, forgedURL := startRotatedSource(t, 2, 0)
	configuration := newConfig(t, apitest.BuildGenesis(network), forgedURL, honestURL)
	_, err := observer.ImportHistory(t.Context(), configuration)
	require.ErrorIs(t, err, observer.ErrFork)
	requireNoStoredHandover(t, configuration.Directory)
	require.NoError(t, importFromSource(t, configuration, honestURL))
	_, err = observer.ImportHistory(t.Context(), configuration)
	require.NoError(t, err, "a stored handover resolves the conflict")
}

func TestImportStoresNoUnpinnedHandoverIfSourceFailsToAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for failureCount, expectedErr := range map[int32]error{1: observer.ErrFork, 1000: observer.ErrIncomplete} {
		network, honestURL := startRotatedSource(t, 1, allMembers...)
		_, forgedURL := startRotatedSource(t, 1, 0)
		var requestCount atomic.Int32
		failingURL := startFilter(t, honestURL, func(response http.ResponseWriter, request *http.Request) bool {
			isFailing := strings.Contains(request.URL.Path, "handovers") && requestCount.Add(1) <= failureCount
			if isFailing {
				response.WriteHeader(http.StatusBadGateway)
			}
			return isFailing
		})
		configuration := newConfig(t, apitest.BuildGenesis(network), failingURL, forgedURL)
		_, err := observer.ImportHistory(t.Context(), configuration)
		require.ErrorIs(t, err, expectedErr)
		requireNoStoredHandover(t, configuration.Directory)
	}
}
