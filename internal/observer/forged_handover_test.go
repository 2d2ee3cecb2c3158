package observer_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
)

// Expected failure: the archive lacks the batch of the forged handover, so no stored header contradicts it.
func TestKnownIssueForgedHandoverAtMissingBatchStallsObserver(t *testing.T) {
	t.Parallel()
	network, forged := newNetwork(), newNetwork()
	epoch, next := network.HandOver(testnet.Edit{Rotating: allMembers}, nil)
	later := next.BuildChain(3, nil)
	forgedEpoch, _ := forged.HandOver(testnet.Edit{Rotating: []protocol.MemberID{0}}, nil)
	configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, later).URL)
	result, err := observer.ImportHistory(t.Context(), configuration)
	require.ErrorIs(t, err, observer.ErrIncomplete)
	require.EqualValues(t, epochLength+3, result.LatestBatch)
	flipByte(t, filepath.Join(configuration.Directory, "handovers.log"), 100)
	configuration.NodeURLs = []string{startSource(t, forged, forgedEpoch).URL}
	_, err = observer.ImportHistory(t.Context(), configuration)
	require.Error(t, err)
	configuration.NodeURLs = []string{startSource(t, network, epoch, later).URL}
	_, err = observer.ImportHistory(t.Context(), configuration)
	t.Logf("import from the honest source: %v", err)
	knownissue.RequireReproduced(t, err != nil)
}
