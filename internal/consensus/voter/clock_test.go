package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
)

func TestJitterAroundTheLimitIsOneStep(t *testing.T) {
	guard, stepCount := NewClockGuard(local.Instant{}), 0
	for index := range 1000 {
		monotonic, jitter := time.Duration(index)*time.Millisecond, time.Duration(index%3-1)*time.Microsecond
		if guard.ReadClocks(local.Instant{Monotonic: monotonic, UnixNanos: int64(monotonic + maxClockGain + jitter)}) {
			stepCount++
		}
	}
	require.Equal(t, 1, stepCount)
	guard.ReadClocks(local.Instant{Monotonic: time.Second, UnixNanos: int64(time.Second)})
	require.False(t, guard.HasStepped())
}
