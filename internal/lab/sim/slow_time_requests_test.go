package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeRequestsWithWaitOutlastSlowBatches(t *testing.T) {
	t.Parallel()
	countAnswers := func(wait time.Duration) (receiptCount, refusalCount int) {
		scenario := NewHealthyScenario(1, 4)
		scenario.Network.MinDelay, scenario.StampWait = 450*time.Millisecond, wait
		s := New(scenario)
		s.runFor(15 * time.Second)
		receiptCount, refusalCount = s.counts["receipt"], s.counts["refused time request"]
		requireNewBatches(t, s, 20, 2*time.Minute)
		return s.counts["receipt"] - receiptCount, s.counts["refused time request"] - refusalCount
	}
	_, refusalCount := countAnswers(0)
	require.Positive(t, refusalCount, "control: a batch takes longer than the default wait")
	receiptCount, refusalCount := countAnswers(10 * time.Second)
	require.Positive(t, receiptCount)
	require.Zero(t, refusalCount)
}
