package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/protocol"
)

func TestRoundTripSizesTimeBound(t *testing.T) {
	for roundTripMillis, expected := range map[int]uint32{0: 250, 80: 250, 140: 285, 220: 400} {
		actual, err := ParameterOptions{Period: 500 * time.Millisecond, MaxRoundTrip: time.Duration(roundTripMillis) * time.Millisecond, EpochLength: 8, SealLag: 2}.BuildParameters()
		require.NoError(t, err)
		require.Equal(t, expected, actual.MaxTimeErrorMillis)
	}
}

func TestCheckParametersAtEachLimit(t *testing.T) {
	for _, test := range []struct {
		boundMillis, epochLength uint32
		roundTripMillis          int
		expected                 bool
	}{
		{10, 8, 0, true}, {9, 8, 0, false},
		{80, 8, 80, true}, {79, 8, 80, false},
		{400, 8, 233, true}, {400, 8, 234, false},
		{250, 1_209_600, 0, true}, {250, 1_209_601, 0, false},
		{250, 8, -1, false},
	} {
		parameters := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: test.boundMillis, EpochLength: test.epochLength, SealLag: 2}
		require.NoError(t, parameters.Validate())
		require.Equal(t, test.expected, CheckParameters(parameters, time.Duration(test.roundTripMillis)*time.Millisecond) == nil, "%+v", test)
	}
}

func TestSealLagOfOneLimitsRoundTripAndLead(t *testing.T) {
	options := ParameterOptions{Period: 500 * time.Millisecond, EpochLength: 8, SealLag: 1, Format: protocol.FormatV2, MaxRoundTrip: 180 * time.Millisecond}
	parameters, err := options.BuildParameters()
	require.NoError(t, err)
	require.EqualValues(t, 270, parameters.RoundLeadMillis)
	require.Equal(t, options.MaxRoundTrip, ComputeFullPaceRoundTrip(parameters))

	distant, early := options, options
	distant.MaxRoundTrip, early.RoundLead = 181*time.Millisecond, new(271*time.Millisecond)
	for _, refused := range []ParameterOptions{distant, early} {
		_, err := refused.BuildParameters()
		require.ErrorContains(t, err, "seal_lag=1")
	}
	for _, period := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, time.Minute} {
		_, err := ParameterOptions{Period: period, EpochLength: 8, SealLag: 1, Format: protocol.FormatV2}.BuildParameters()
		require.NoError(t, err, "the defaults must work at period=%s", period)
	}
}

func TestSealLagOfOneKeepsAStatedRoundTrip(t *testing.T) {
	stored := protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: 250, EpochLength: 8, SealLag: 1}.UpgradeFormat(260)
	require.Equal(t, 260*time.Millisecond, ComputeSupportedRoundTrip(stored))
}
