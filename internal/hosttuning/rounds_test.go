package hosttuning

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundWorkAvoidsRoundsAndContinuesInAStall(t *testing.T) {
	const period = 500 * time.Millisecond
	for committedAt, expected := range map[time.Duration]int{80 * time.Millisecond: 326, 200 * time.Millisecond: 206, -period: 125, -time.Minute: 500} {
		actual := 0
		for slotAge := time.Duration(0); slotAge < period; slotAge += time.Millisecond {
			if slotAge < committedAt {
				require.Positive(t, ComputeRoundDelay(period, slotAge, period+slotAge-committedAt))
			} else if ComputeRoundDelay(period, slotAge, slotAge-committedAt) == 0 {
				actual++
			}
		}
		require.Equal(t, expected, actual, "free milliseconds with committedAt=%s", committedAt)
	}
}

func TestIdlePassFollowsEachCommitOnce(t *testing.T) {
	const period = 800 * time.Millisecond
	var detector IdlePassDetector
	require.False(t, detector.RecordPass(time.Second, period, false))
	require.False(t, detector.RecordPass(2*time.Second, period, true))
	require.False(t, detector.RecordPass(2099*time.Millisecond, period, false))
	require.True(t, detector.RecordPass(2100*time.Millisecond, period, false))
	require.False(t, detector.RecordPass(2200*time.Millisecond, period, false))
}
