package observer_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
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

// createDamagedDirectory imports only certificates, and then damages the first handover.
func createDamagedDirectory(t *testing.T, network *testnet.Network, certificates []*protocol.LeaderCertificate) observer.Config {
	configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, certificates).URL)
	result, err := observer.ImportHistory(t.Context(), configuration)
	require.ErrorIs(t, err, observer.ErrIncomplete)
	require.Equal(t, certificates[len(certificates)-1].Header.Batch, result.LatestBatch)
	flipByte(t, filepath.Join(configuration.Directory, "handovers.log"), 100)
	return configuration
}

func importFromSource(t *testing.T, configuration observer.Config, nodeURL string) error {
	configuration.NodeURLs = []string{nodeURL}
	_, err := observer.ImportHistory(t.Context(), configuration)
	return err
}

// requireForgedHandoverRefused offers a handover at batch epochLength to a damaged directory that has only the last storedCount batches of chain.
func requireForgedHandoverRefused(t *testing.T, network *testnet.Network, chain []*protocol.LeaderCertificate, storedCount int) {
	configuration, forged := createDamagedDirectory(t, network, chain[len(chain)-storedCount:]), newNetwork()
	// The archive alone must refute it.
	require.NoError(t, os.RemoveAll(filepath.Join(configuration.Directory, "handovers.hashes")))
	forgedEpoch, _ := forged.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	require.Error(t, importFromSource(t, configuration, startSource(t, forged, forgedEpoch).URL))
	require.NoError(t, importFromSource(t, configuration, startSource(t, network, chain).URL))
}

func TestForgedHandoverAtMissingBatchIsRefused(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	epoch, next := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	requireForgedHandoverRefused(t, network, append(epoch, next.BuildChain(3, nil)...), 2)
}

func TestForgedHandoverIsRefusedIfLatestBatchIsLostHandover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	nextSet := network.BuildSuccession(testnet.Edit{Rotating: allMembers}).MemberSet
	chain := network.BuildChain(2*epochLength, func(header *protocol.Header) {
		if header.Batch > epochLength {
			header.NextMemberSetHash = nextSet.ComputeHash()
		}
	})
	_, err := network.Trust.AddHandover(&protocol.Handover{Certificate: *chain[len(chain)-1], Update: network.Verifier.MemberSet.ComputeUpdate(nextSet)})
	require.NoError(t, err)
	requireForgedHandoverRefused(t, network, chain, 1)
}

// importAfterTwinHandover returns the error of an import from an honest source that follows one of a twin handover,
// which names the authentic member set in another header. The archive starts skippedCount batches after the handover.
func importAfterTwinHandover(t *testing.T, skippedCount int, hasHashFile bool) error {
	network := newNetwork()
	epoch, next := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	later := next.BuildChain(3, nil)
	configuration := createDamagedDirectory(t, network, later[skippedCount:])
	if !hasHashFile {
		require.NoError(t, os.RemoveAll(filepath.Join(configuration.Directory, "handovers.hashes")))
	}
	twin := newNetwork()
	twinEpoch, _ := twin.HandOver(testnet.Edit{Rotating: allMembers}, func(header *protocol.Header) { header.StampsRoot[0]++ })
	require.Error(t, importFromSource(t, configuration, startSource(t, twin, twinEpoch).URL))
	return importFromSource(t, configuration, startSource(t, network, epoch, later).URL)
}

func TestStoredChildRefutesTwinHandover(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	require.NoError(t, importAfterTwinHandover(t, 0, false))
}

func TestStoredHashRefutesTwinHandoverInGap(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	require.NoError(t, importAfterTwinHandover(t, 1, true))
}

func TestStoredHashRefutesForgedHistoryWithoutArchive(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, buildForgery := range map[string]func(*testnet.Network) []*protocol.LeaderCertificate{
		"forged handover": func(forged *testnet.Network) []*protocol.LeaderCertificate {
			epoch, _ := forged.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
			return epoch
		},
		"no handover": func(forged *testnet.Network) []*protocol.LeaderCertificate { return forged.BuildChain(3, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, forged := newNetwork(), newNetwork()
			epoch, next := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
			later := next.BuildChain(3, nil)
			configuration := createDamagedDirectory(t, network, later)
			require.NoError(t, os.RemoveAll(filepath.Join(configuration.Directory, "archive")))
			forgery := buildForgery(forged)
			err := importFromSource(t, configuration, startSource(t, forged, forgery).URL)
			require.ErrorIs(t, err, observer.ErrIncomplete)
			require.ErrorContains(t, err, "handovers.hashes")
			require.NoError(t, importFromSource(t, configuration, startSource(t, network, epoch, later).URL))
		})
	}
}

func TestDamagedHandoverHashesAreIgnoredAndRewritten(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	epoch, next := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	later := next.BuildChain(3, nil)
	configuration := createDamagedDirectory(t, network, later[1:])
	path := filepath.Join(configuration.Directory, "handovers.hashes")
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	flipByte(t, path, 5)
	require.NoError(t, importFromSource(t, configuration, startSource(t, network, epoch, later).URL))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// The forged handover names the authentic member set, and the directory lacks its hash, its batch and the next.
func TestTwinHandoverInGapNeedsHistoryProof(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	require.NoError(t, importAfterTwinHandover(t, 1, false))
}

func TestHistoryProofMayIncludeLongRunOfVoidBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const voidCount = 300
	parameters := protocol.GetDefaultParameters().UpgradeFormat(80)
	parameters.MaxBatchMiB, parameters.EpochLength = 1, epochLength
	network := testnet.New(4, 1, parameters)
	epoch, next := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	later := next.BuildChain(voidCount+2, func(header *protocol.Header) {
		if header.Batch > epochLength+voidCount {
			header.SealDigest = &protocol.Hash{1}
		}
	})
	configuration := createDamagedDirectory(t, network, later[voidCount:])
	require.NoError(t, os.RemoveAll(filepath.Join(configuration.Directory, "handovers.hashes")))
	require.NoError(t, importFromSource(t, configuration, startSource(t, network, epoch, later).URL))
}

func TestLostHandoversAreRefetchedAcrossPages(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	first, second := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	firstPage := document.NewHandovers(network.Trust, 0)
	firstPage.HasMore = true
	epoch, third := second.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	later := third.BuildChain(3, nil)
	configuration := createDamagedDirectory(t, network, later[:2])
	var requestCount atomic.Int32
	configuration.NodeURLs = []string{startFilter(t, startSource(t, network, first, epoch, later).URL, func(response http.ResponseWriter, request *http.Request) bool {
		if request.RequestURI != "/v1/handovers?after=0" {
			return false
		}
		if requestCount.Add(1) == 1 {
			response.WriteHeader(http.StatusBadGateway)
		} else {
			_, _ = response.Write(document.Encode(firstPage))
		}
		return true
	})}
	running := startObserver(t, configuration)
	running.waitForMetric(t, "laketon_observer_batch", 2*epochLength+3, 2*epochLength+3)
	running.waitForMetric(t, "laketon_observer_missing_batches", 0, 0)
	running.waitForMetric(t, fmt.Sprintf("laketon_observer_source_invalid_answers_total{source=%q}", configuration.NodeURLs[0]), 0, 0)
}

// The failing status route keeps the follower from staging the handovers, so another task requests them first, and the store refuses them.
func TestRefusalOfUnstagedHandoversIsNotAnInvalidAnswer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	network := newNetwork()
	epoch, next := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	later := next.BuildChain(3, nil)
	configuration := createDamagedDirectory(t, network, later[:2])
	var handoverRequestCount atomic.Int32
	configuration.NodeURLs = []string{startFilter(t, startSource(t, network, epoch, later).URL, func(response http.ResponseWriter, request *http.Request) bool {
		isFailing := request.URL.Path == "/v1/handovers" && handoverRequestCount.Add(1) == 1 || request.URL.Path == "/v1/status" && handoverRequestCount.Load() < 3
		if isFailing {
			response.WriteHeader(http.StatusBadGateway)
		}
		return isFailing
	})}
	running := startObserver(t, configuration)
	running.waitForMetric(t, "laketon_observer_batch", epochLength+3, epochLength+3)
	require.Zero(t, fetchMetric(t, running.url, fmt.Sprintf("laketon_observer_source_invalid_answers_total{source=%q}", configuration.NodeURLs[0])))
}
