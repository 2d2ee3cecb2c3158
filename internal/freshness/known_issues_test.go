package freshness_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
)

// Expected failure: the node has just learned the latest batch, which took two round trips to certify.
func TestKnownIssueLongRoundTripMakesCurrentNodeStale(t *testing.T) {
	isStale := func(roundTrip time.Duration) bool {
		return freshness.ComputeState(protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 4000}, freshness.Ages{Certified: 2 * roundTrip, Proved: 2 * roundTrip}).IsStale
	}
	require.False(t, isStale(time.Second), "control: roundTrip=1s")
	knownissue.RequireReproduced(t, isStale(1200*time.Millisecond))
}
