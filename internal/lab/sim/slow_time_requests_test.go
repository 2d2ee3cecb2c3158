package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/lab/knownissue"
)

// Expected failure: the timeout of a time request does not grow with the duration of a batch.
func TestKnownIssueTimeRequestsExpireWhileBatchesContinue(t *testing.T) {
	t.Parallel()
	countAnswers := func(roundTrip time.Duration) (receiptCount, refusalCount int) {
		scenario := NewHealthyScenario(1, 4)
		scenario.Network.MinDelay = roundTrip / 2
		s := New(scenario)
		s.runFor(15 * time.Second)
		receiptCount, refusalCount = s.counts["receipt"], s.counts["refused time request"]
		requireNewBatches(t, s, 20, 2*time.Minute)
		return s.counts["receipt"] - receiptCount, s.counts["refused time request"] - refusalCount
	}
	receiptCount, refusalCount := countAnswers(80 * time.Millisecond)
	require.Positive(t, receiptCount)
	require.Zero(t, refusalCount, "control: roundTrip=80ms")
	receiptCount, refusalCount = countAnswers(450 * time.Millisecond)
	t.Logf("receiptCount=%d refusalCount=%d", receiptCount, refusalCount)
	knownissue.RequireReproduced(t, refusalCount > 0)
}
