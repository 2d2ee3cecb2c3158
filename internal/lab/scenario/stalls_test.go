package scenario_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/scenario"
	"laketon.example/laketon/internal/protocol"
)

func TestStallsHaveTheStatedRateAndLengths(t *testing.T) {
	for keys, expected := range map[string]struct{ median, p99 time.Duration }{
		`"max_stall": "200ms"`:               {110 * time.Millisecond, 198 * time.Millisecond},
		`"max_stall": "2s", "tail_index": 1`: {40 * time.Millisecond, 1005 * time.Millisecond},
	} {
		plan, err := buildPlan(`"faults": [{"action": "stall", "target": "all", "mean_interval": "60s", "min_stall": "20ms", `+keys+`}]`,
			scenario.Overrides{Duration: time.Hour})
		require.NoError(t, err)
		var lengths []time.Duration
		for id := range protocol.MemberID(plan.MemberCount) {
			for _, stall := range plan.ListStalls(id) {
				lengths = append(lengths, stall.End-stall.Begin)
			}
		}
		slices.Sort(lengths)
		require.InEpsilon(t, 300*60, len(lengths), 0.03, keys)
		require.InEpsilon(t, expected.median, lengths[len(lengths)/2], 0.03, keys)
		require.InEpsilon(t, expected.p99, lengths[len(lengths)*99/100], 0.1, keys)
	}
}

func TestStallsStayWithinTheirFaultAndDifferByMember(t *testing.T) {
	plan, err := buildPlan(`"faults": [{"action": "stall", "target": [1, 2], "at": "10s", "duration": "20s",
		"mean_interval": "300ms", "min_stall": "20ms", "max_stall": "200ms"}]`, scenario.Overrides{})
	require.NoError(t, err)
	require.Empty(t, plan.ListStalls(0))
	require.Equal(t, plan.ListStalls(1), plan.ListStalls(1))
	require.NotEqual(t, plan.ListStalls(1), plan.ListStalls(2))
	previousEnd := 10 * time.Second
	for _, stall := range plan.ListStalls(1) {
		require.Greater(t, stall.Begin, previousEnd)
		previousEnd = stall.End
	}
	require.LessOrEqual(t, previousEnd, 30*time.Second)
}
