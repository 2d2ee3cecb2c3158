package pause

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportEachPauseOnce(t *testing.T) {
	detector := NewDetector(1, 5)
	require.False(t, detector.RecordIteration(6))
	require.False(t, detector.IsPaused(11))
	require.False(t, detector.WasPausedWithin(11, 100))
	require.True(t, detector.IsPaused(12))
	require.True(t, detector.WasPausedWithin(12, 0))

	snapshot := detector
	require.True(t, detector.RecordIteration(12))
	require.False(t, detector.RecordIteration(13))
	require.True(t, snapshot.IsPaused(13))
	require.True(t, detector.WasPausedWithin(14, 3))
	require.False(t, detector.WasPausedWithin(15, 3))
}
