package descriptors

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBudgetLeavesRoomForLinks(t *testing.T) {
	for fileLimit, expected := range map[int]Budget{664: {4, 12}, 1024: {74, 222}, 65536: {1024, 8192}} {
		actual, err := ComputeBudget(fileLimit, 300)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "fileLimit=%d", fileLimit)
	}
	_, err := ComputeBudget(663, 300)
	require.ErrorContains(t, err, "ulimit -n 664")
}
