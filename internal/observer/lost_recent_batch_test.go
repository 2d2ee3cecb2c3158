package observer_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/api/apitest"
	"laketon.example/laketon/internal/observer"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/slowtest"
)

// canRestoreWithoutBatches imports 160 batches from a source that lacks batches 10, 11 and firstLostBatch to lastLostBatch.
func canRestoreWithoutBatches(t *testing.T, firstLostBatch, lastLostBatch uint64) bool {
	const lastBatch = 160
	network := newNetwork()
	chain := network.BuildChain(lastBatch, nil)
	source := startSource(t, network, chain[:9], chain[11:firstLostBatch-1], chain[lastLostBatch:])
	// The source computed its history tree before it lost them.
	var frontier protocol.Frontier
	for _, certificate := range chain[:lastBatch-1] {
		frontier = frontier.AppendHeader(certificate.Header.ComputeHash())
		require.NoError(t, source.Archive.PutFrontier(frontier))
	}
	configuration := newConfig(t, apitest.BuildGenesis(network), source.URL)
	requireImport(t, configuration, observer.ImportResult{LatestBatch: lastBatch, MissingBatchCount: 3 + lastLostBatch - firstLostBatch}, observer.ErrIncomplete)
	return canContinueChain(t, configuration.Directory, chain)
}

func TestImportRestoresFrontierDespiteLostRecentBatch(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, lostBatch := range []uint64{118, 128, 129, 130, 150} {
		t.Run(strconv.FormatUint(lostBatch, 10), func(t *testing.T) {
			t.Parallel()
			require.True(t, canRestoreWithoutBatches(t, lostBatch, lostBatch))
		})
	}
}

func TestImportRestoresFrontierDespiteConsecutiveLostBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, lost := range [][2]uint64{{125, 126}, {150, 151}, {158, 159}, {13, 159}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			require.True(t, canRestoreWithoutBatches(t, lost[0], lost[1]))
		})
	}
}

func TestImportWithoutAnyFrontierContinuesOnlyPastSingleLostHeaders(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for lostCount, expected := range map[int]bool{1: true, 2: false} {
		t.Run(strconv.Itoa(lostCount), func(t *testing.T) {
			t.Parallel()
			network := newNetwork()
			chain := network.BuildChain(20, nil)
			configuration := newConfig(t, apitest.BuildGenesis(network), startSource(t, network, chain[:10], chain[10+lostCount:]).URL)
			_, err := observer.ImportHistory(t.Context(), configuration)
			require.ErrorIs(t, err, observer.ErrIncomplete)
			require.Equal(t, !expected, strings.Contains(err.Error(), "a node cannot continue"))
			require.Equal(t, expected, canContinueChain(t, configuration.Directory, chain))
		})
	}
}
