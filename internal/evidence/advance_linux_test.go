package evidence_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"laketon.example/laketon/protocol"
)

func readThreadTime(b *testing.B) time.Duration {
	var threadTime unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &threadTime))
	return time.Duration(threadTime.Nano())
}

// BenchmarkAdvanceState reports the thread CPU time of one call in the middle of a slot.
// It calls the machines in turn, so that their caches are cold, as on a shared host.
func BenchmarkAdvanceState(b *testing.B) {
	for _, memberCount := range []int{300, 1000} {
		for _, failedRoundCount := range []int{0, 12} {
			b.Run(fmt.Sprintf("memberCount=%d/failedRoundCount=%d", memberCount, failedRoundCount), func(b *testing.B) {
				c := newModelCluster(b, memberCount, 0)
				for range failedRoundCount {
					c.sendStatement(c.coordinator, c.buildStatement(protocol.TypeProposal, c.round, 0), c.nodes...)
					c.skipRound(c.nodes...)
					c.runFor(period)
				}
				c.runFor(period / 2)
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				startTime := readThreadTime(b)
				for b.Loop() {
					for _, node := range c.nodes {
						node.AdvanceState(c.now)
					}
				}
				b.ReportMetric(float64(readThreadTime(b)-startTime)/float64(b.N*memberCount), "cpu-ns/call")
			})
		}
	}
}
