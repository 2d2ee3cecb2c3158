package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateTimerDefersPollsOfLargeSetsForLimitedTime(t *testing.T) {
	const now = time.Minute
	var pressure CPUPressure
	pressure.RecordWakeup(now-maxTimerLateness+1, now)
	require.False(t, pressure.DefersPolls(now, 300))
	pressure.RecordWakeup(now-maxTimerLateness, now)
	require.True(t, pressure.DefersPolls(now+pressureDuration-1, maxCheapPollMemberCount+1))
	require.False(t, pressure.DefersPolls(now, maxCheapPollMemberCount))
	require.False(t, pressure.DefersPolls(now+pressureDuration, 300))
}
