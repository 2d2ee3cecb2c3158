package freshness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
	"laketon.example/laketon/internal/protocol"
)

// Five trips separate the anchors that date a batch from its commit certificate.
func TestKnownIssueSlowVersion1NetworkIsStale(t *testing.T) {
	const roundTripMillis = 1200
	const ageOnArrival = 5 * roundTripMillis / 2 * time.Millisecond
	parameters, ages := protocol.GetDefaultParameters(), Ages{Certified: ageOnArrival, Proved: ageOnArrival}
	require.Equal(t, protocol.FormatV1, parameters.Format)
	require.False(t, ComputeState(parameters.UpgradeFormat(roundTripMillis), ages).IsStale)
	knownissue.RequireReproduced(t, ComputeState(parameters, ages).IsStale)
}
