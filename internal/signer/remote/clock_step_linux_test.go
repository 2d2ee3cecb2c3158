package remote_test

import (
	"sync/atomic"
	"testing"
	"time"

	"laketon.example/laketon/internal/node/nodetest"
)

func TestNodeReportsClockStepOfItsSigner(t *testing.T) {
	t.Parallel()
	f := createFixture(t, nodetest.GetParameters())
	var clockOffset atomic.Int64
	clockOffset.Store(int64(-time.Minute))
	process := f.createSigner(0)
	process.environment.ReadWallClock = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
	process.startProcess()
	for index := range 3 {
		f.StartMember(index)
	}
	f.waitForReason(0, "clock_offset")
	clockOffset.Store(0)
	f.waitForReason(0, "clock_step")
	f.StartMember(3) // The next batch confirms the signer's clock.
	f.requireVotes(0)
}
