package sites

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryMemberCountHasTheSitePercentages(t *testing.T) {
	var counts [Count]int
	impairedCounts := make(map[Impairment]int)
	for index := range 300 {
		counts[GetSite(index)]++
		impairedCounts[GetImpairment(index)]++
		for site, percentage := range percentages {
			require.InDelta(t, float64(percentage*(index+1))/100, counts[site], 1)
		}
	}
	require.Equal(t, [Count]int{93, 75, 57, 39, 18, 18}, counts)
	require.Equal(t, map[Impairment]int{"": 240, SlowSyncs: 10, LimitedCPU: 10, BlockedUDP: 10, WrongClock: 30}, impairedCounts)
}

func TestRoundTripsAreSymmetric(t *testing.T) {
	var longest time.Duration
	for from := range Count {
		for to := range Count {
			require.Equal(t, GetRoundTrip(from, to), GetRoundTrip(to, from))
			longest = max(longest, GetRoundTrip(from, to))
		}
	}
	require.Equal(t, MaxRoundTrip, longest)
}
