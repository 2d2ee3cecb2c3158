package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/transparency-dev/merkle/compact"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/storage/archive"
)

func TestPruningNodeFetchesOnlyAuthenticFrontier(t *testing.T) {
	requireFrontierRepair(t, 1, nil)
}

func TestUnprunedNodeFetchesFrontierOfBatchesThatPeersPruned(t *testing.T) {
	_, chain := getTestChain()
	t.Run("restored", func(t *testing.T) { requireFrontierRepair(t, 0, nil, archive.Gap{From: 1, To: 1 << 16}) })
	t.Run("after downtime", func(t *testing.T) { requireFrontierRepair(t, 0, chain[:3], archive.Gap{From: 4, To: 1 << 16}) })
}

// requireFrontierRepair runs a requester that holds earlierCertificates and the first batch of the second segment, and a source that has pruned the first segment.
func requireFrontierRepair(t *testing.T, retainedBatchCount uint64, earlierCertificates []*protocol.LeaderCertificate, expectedGaps ...archive.Gap) {
	const prunedCount = 1 << 16
	network, chain := getTestChain()
	buildFrontier := func(root protocol.Hash) protocol.Frontier {
		frontier, err := protocol.Frontier{}.AppendSubtrees(prunedCount, func(compact.NodeID) (protocol.Hash, error) { return root, nil })
		require.NoError(t, err)
		return frontier
	}
	oldest := *chain[0]
	oldest.Header.Batch, oldest.Header.HistoryRoot = prunedCount+1, protocol.Hash{1}
	newPruningConfig := func(retainedBatchCount uint64) Config {
		stored, err := archive.Open(t.TempDir(), archive.Options{RetainedBatchCount: retainedBatchCount})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, stored.Close()) })
		require.NoError(t, stored.PutCertificate(&oldest))
		return Config{Trust: network.Trust, Archive: stored, IsAccused: func(protocol.MemberID) bool { return false }}
	}
	requester := newPruningConfig(retainedBatchCount)
	for _, certificate := range earlierCertificates {
		require.NoError(t, requester.Archive.PutCertificate(certificate))
	}
	fetchPath := func(servedRoot protocol.Hash) (protocol.Path, error) {
		source := newPruningConfig(1)
		require.NoError(t, source.Archive.PutFrontier(buildFrontier(servedRoot)))
		require.ElementsMatch(t, expectedGaps, repairGaps(t, requester, new(downlink), 2*time.Second, source))
		return requester.Archive.BuildHistoryPath(t.Context(), prunedCount+1, prunedCount+1)
	}
	_, err := fetchPath(protocol.Hash{2})
	require.ErrorIs(t, err, archive.ErrIncomplete)
	path, err := fetchPath(oldest.Header.HistoryRoot)
	require.NoError(t, err)
	require.Equal(t, []protocol.Hash{oldest.Header.HistoryRoot}, path.Hashes)
}
