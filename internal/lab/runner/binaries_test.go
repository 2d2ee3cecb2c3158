package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
)

func TestShippedBinaryNeverHidesAFault(t *testing.T) {
	const partition = `"faults": [{"action": "partition", "sides": [[0], [1]]}]`
	for _, test := range []struct {
		keys, expectedError string
		hasRouter           bool
		expected            []protocol.MemberID
	}{
		{keys: partition, expected: []protocol.MemberID{2, 3}},
		{keys: partition, hasRouter: true, expected: []protocol.MemberID{0, 1, 2, 3}},
		{keys: `"faults": [{"action": "partition", "sides": [[0], [1]], "one_way": true}]`, hasRouter: true, expected: []protocol.MemberID{2, 3}},
		{keys: `"clocks": [{"target": [0], "offset": "1s"}], "faults": [{"action": "power_loss", "target": [1]}, {"action": "kill", "target": [2]}]`, expected: []protocol.MemberID{2, 3}},
		{keys: `"network": {"burst_share": 0.005}`, expectedError: "expected no --laketon"},
		{keys: `"faults": [{"action": "upgrade", "target": "all"}]`, expectedError: "expected --previous-laketon"},
	} {
		parsed, err := scenario.Parse("test", []byte(`{"members": 4, "duration": "1s", `+test.keys+`}`))
		require.NoError(t, err)
		options := Options{Binaries: Binaries{Shipped: "laketon"}, HasRouter: test.hasRouter}
		options.Plan, err = parsed.BuildPlan(scenario.Overrides{})
		require.NoError(t, err)
		if actual, err := options.assignBinaries(); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
		} else {
			require.NoError(t, err)
			require.Equal(t, test.expected, actual.shipped, test.keys)
		}
	}
}
