package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

// The node gets each certificate at the same instant as its peers, so it never lags.
func TestKnownIssueLongRoundTripMakesCurrentNodeStale(t *testing.T) {
	measureShareAt := func(roundTrip time.Duration) float64 {
		return surveyScenario{memberCount: 4, timeBound: 4 * time.Second, batchInterval: 5 * time.Second, addedCertificationDelay: 2 * roundTrip, roundTrip: roundTrip}.measureCurrentShare()
	}
	require.EqualValues(t, 1, measureShareAt(1200*time.Millisecond), "control: roundTrip=1.2s")
	currentShare := measureShareAt(1600 * time.Millisecond)
	t.Logf("roundTrip=1.6s currentShare=%.2f", currentShare)
	knownissue.RequireReproduced(t, currentShare < 0.9)
}
