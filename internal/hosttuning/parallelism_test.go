package hosttuning

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverloadWakesVotingLoopToAddThreads(t *testing.T) {
	t.Setenv(CollectorProcsVariable, "8")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	wake := make(chan struct{}, 1)
	settings, err := ReadSettings()
	require.NoError(t, err)
	scaler := NewThreadScaler(settings.CollectorProcs, wake)
	scaler.ReportOverload()
	require.Len(t, wake, 1)
	scaler.AdjustThreads(0, false)
	require.Equal(t, 8, runtime.GOMAXPROCS(0))
	scaler.AdjustThreads(collectorLinger, false)
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
}
