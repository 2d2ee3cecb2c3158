package observer_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
)

// canRestoreWithoutBatches imports 160 batches from a source that lacks batches 10, 11 and firstLostBatch to lastLostBatch.
func canRestoreWithoutBatches(t *testing.T, firstLostBatch, lastLostBatch uint64) bool {
	const lastBatch = 160
	network := newNetwork()
	chain := network.BuildChain(lastBatch, nil)
	source := startSource(t, network, chain[:9], chain[11:firstLostBatch-1], chain[lastLostBatch:])
	// The source computed its history tree before it lost them.
	var frontier protocol.Frontier
	for _, certificate := range chain {
		frontier = frontier.AppendHeader(certificate.Header.ComputeHash())
		require.NoError(t, source.Archive.PutFrontier(frontier))
	}
	configuration := newConfig(t, apitest.BuildGenesis(network), source.URL)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: lastBatch, MissingBatchCount: 3 + lastLostBatch - firstLostBatch}, observer.ErrIncomplete)
	return canContinueChain(t, configuration.Directory, chain)
}

func TestImportRestoresFrontierDespiteLostRecentBatch(t *testing.T) {
	t.Parallel()
	for _, lostBatch := range []uint64{118, 128, 129, 130, 150} {
		t.Run(strconv.FormatUint(lostBatch, 10), func(t *testing.T) {
			t.Parallel()
			require.True(t, canRestoreWithoutBatches(t, lostBatch, lostBatch))
		})
	}
}

// Expected failure: the source has the history tree, but only a bundle of 42 consecutive later batches carries the nodes above a gap.
func TestKnownIssueTwoLostRecentBatchesBlockRestore(t *testing.T) {
	t.Parallel()
	knownissue.RequireReproduced(t, !canRestoreWithoutBatches(t, 125, 126))
}
