package local_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/lab/testnet"
	"laketon.example/laketon/internal/protocol"
)

func TestSchedulingDelayFollowsSecondLargestRecentLateness(t *testing.T) {
	m := &local.Member{State: safety.NewState(testnet.New(4, 1, protocol.GetDefaultParameters()).Trust, nil)}
	for _, step := range []struct {
		name                                        string
		delayMillis, latenessMillis, expectedMillis int
	}{
		{"tolerated", 100, 25, 0}, {"tolerated again", 100, 25, 0}, {"one pause", 100, 3000, 0},
		{"second late timer", 100, 35, 40}, {"later timer", 100, 75, 200}, {"limit", 100, 500, 750},
		{"punctual timer", 7000, 0, 750}, {"expired", 1001, 0, 0},
	} {
		m.Latencies.Timer.DueAt = m.Now.Monotonic + time.Duration(step.delayMillis)*time.Millisecond
		m.Now.Monotonic = m.Latencies.Timer.DueAt + time.Duration(step.latenessMillis)*time.Millisecond
		// The second call stands for another event of the same step.
		m.SampleLateness()
		m.SampleLateness()
		require.Equal(t, time.Duration(step.expectedMillis)*time.Millisecond, m.GetSchedulingDelay(), step.name)
	}
}
