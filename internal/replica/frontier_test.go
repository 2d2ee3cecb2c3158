package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/compact"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/replica/archive"
)

func TestPruningNodeFetchesOnlyAuthenticFrontier(t *testing.T) {
	const prunedCount = 1 << 16
	network, chain := getTestChain()
	buildFrontier := func(root protocol.Hash) protocol.Frontier {
		frontier, err := protocol.Frontier{}.AppendSubtrees(prunedCount, func(compact.NodeID) (protocol.Hash, error) { return root, nil })
		require.NoError(t, err)
		return frontier
	}
	oldest := *chain[0]
	oldest.Header.Batch, oldest.Header.HistoryRoot = prunedCount+1, protocol.Hash{1}
	newPruningConfig := func() Config {
		stored, err := archive.Open(t.TempDir(), archive.Options{RetainedBatchCount: 1})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, stored.Close()) })
		require.NoError(t, stored.PutCertificate(&oldest))
		return Config{Trust: network.Trust, Archive: stored}
	}
	requester := newPruningConfig()
	fetchPath := func(servedRoot protocol.Hash) (protocol.Path, error) {
		source := newPruningConfig()
		require.NoError(t, source.Archive.PutFrontier(buildFrontier(servedRoot)))
		require.Empty(t, repairGaps(t, requester, new(downlink), 2*time.Second, source))
		return requester.Archive.BuildHistoryPath(t.Context(), prunedCount+1, prunedCount+1)
	}
	_, err := fetchPath(protocol.Hash{2})
	require.ErrorIs(t, err, archive.ErrIncomplete)
	path, err := fetchPath(oldest.Header.HistoryRoot)
	require.NoError(t, err)
	require.Equal(t, []protocol.Hash{oldest.Header.HistoryRoot}, path.Hashes)
}
