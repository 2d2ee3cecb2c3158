package safety_test

import (
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
)

func TestAllowanceDoublesAfterFourAttemptsUpToFourPeriods(t *testing.T) {
	for maxErrorMillis, expected := range map[uint32][]int64{
		1:    {125, 125, 250, 500, 1000, 2000, 2000, 2000},
		250:  {125, 125, 250, 500, 1000, 2000, 2000, 2000},
		400:  {200, 200, 400, 800, 1600, 2000, 2000, 2000},
		5000: {2500, 2500, 2500, 2500, 2500, 2500, 2500, 2500},
	} {
		var actual []int64
		for _, attempt := range []uint64{1, 4, 5, 6, 7, 8, 9, math.MaxUint64} {
			actual = append(actual, safety.NewTimeRule(protocol.Parameters{PeriodMillis: 500, MaxTimeErrorMillis: maxErrorMillis}, attempt, 0).AllowanceMillis)
		}
		require.Equal(t, expected, actual, "maxErrorMillis=%d", maxErrorMillis)
	}
}

func TestTimeRuleMatchesReferenceAtEveryLimit(t *testing.T) {
	const maxError = 250
	for attempt := uint64(1); attempt <= 9; attempt++ {
		rule := safety.NewTimeRule(protocol.GetDefaultParameters(), attempt, 0)
		allowance := rule.AllowanceMillis
		require.Equal(t, maxError+allowance, rule.GetMaxSpan())
		times := []int64{math.MinInt64, math.MinInt64 + 1, math.MaxInt64 - 1, math.MaxInt64}
		for _, limit := range []int64{0, allowance, maxError, maxError + allowance, maxError + 2*allowance} {
			times = append(times, limit-1, limit, limit+1)
		}
		for _, proposed := range times {
			for _, reading := range times {
				lead := new(big.Int).Sub(big.NewInt(proposed), big.NewInt(reading))
				isAtLeast := func(limit int64) bool { return lead.Cmp(big.NewInt(limit)) >= 0 }
				isAtMost := func(limit int64) bool { return lead.Cmp(big.NewInt(limit)) <= 0 }
				expected := []bool{
					isAtLeast(-maxError), isAtMost(maxError),
					isAtLeast(-maxError) && isAtMost(maxError+2*allowance), isAtLeast(0) && isAtMost(allowance),
				}
				actual := []bool{rule.IsFresh(proposed, reading), rule.IsReached(proposed, reading), rule.FitsAnchor(proposed, reading), rule.FitsMedian(proposed, reading)}
				require.Equal(t, expected, actual, "attempt=%d proposed=%d reading=%d", attempt, proposed, reading)
			}
		}
	}
}

func TestOnlySlotStartMayUseLead(t *testing.T) {
	const slotStart, maxError, allowance = 10_000, 250, 125
	rule := safety.TimeRule{MaxErrorMillis: maxError, AllowanceMillis: allowance, SlotStartUnixMillis: slotStart, LeadMillis: 200}
	for proposed, lead := range map[int64]int64{slotStart: rule.LeadMillis, slotStart + 1: 0, slotStart + 500: 0} {
		for excess, expected := range []bool{true, false} {
			median := proposed - allowance - lead - int64(excess)
			require.Equal(t, expected, rule.FitsMedian(proposed, median), "proposed=%d excess=%d", proposed, excess)
			require.Equal(t, expected, rule.FitsAnchor(proposed, median-allowance-maxError), "proposed=%d excess=%d", proposed, excess)
		}
	}
}
