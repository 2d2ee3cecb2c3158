package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCachedBootClockIncludesSuspendAtOnce(t *testing.T) {
	var awake, suspended time.Duration
	systemCallCount := 0
	cached := &cachedBootClock{
		readProcessClocks: func() (wall, monotonic time.Duration) { return awake + suspended, awake },
		readBootClock: func() time.Duration {
			systemCallCount++
			return time.Hour + awake + suspended
		},
	}
	for step := range 100 {
		if awake += time.Millisecond; step == 50 {
			suspended = 30 * time.Second
		}
		require.Equal(t, time.Hour+awake+suspended, cached.readTime())
	}
	require.Equal(t, 2, systemCallCount)
}
