package observer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
)

// Expected failure: the source has the history tree, but refuses the bundle that carries it, which spans its last 42 batches.
func TestKnownIssueOldGapAndLostRecentBatchBlockRestore(t *testing.T) {
	t.Parallel()
	const lastBatch = 160
	canRestore := func(t *testing.T, lostBatch int) bool {
		network := newNetwork()
		chain := network.BuildChain(lastBatch, nil)
		source := startSource(t, network, chain[:9], chain[11:lostBatch-1], chain[lostBatch:])
		// The source computed its history tree before it lost batches 10, 11 and lostBatch.
		var frontier protocol.Frontier
		for _, certificate := range chain {
			frontier = frontier.AppendHeader(certificate.Header.ComputeHash())
			require.NoError(t, source.Archive.PutFrontier(frontier))
		}
		configuration := newConfig(t, apitest.BuildGenesis(network), source.URL)
		requireImport(t, configuration, observer.ImportResult{LatestBatch: lastBatch, MissingBatchCount: 3}, observer.ErrIncomplete)
		return canContinueChain(t, configuration.Directory, chain)
	}
	t.Run("control", func(t *testing.T) {
		t.Parallel()
		require.True(t, canRestore(t, lastBatch-42))
	})
	t.Run("recent_batch", func(t *testing.T) {
		t.Parallel()
		knownissue.RequireReproduced(t, !canRestore(t, lastBatch-30))
	})
}
