package hosttuning

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestHeapGoalStaysWithinBudgetAfterLoad(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	synctest.Test(t, func(t *testing.T) {
		const maxSize = 128 << 20
		var control MemoryLimiter
		control.maxSize.Store(maxSize)
		readGoalAfter := func(liveSize int, delay time.Duration) int64 {
			live := make([]byte, liveSize)
			runtime.GC()
			runtime.KeepAlive(live)
			time.Sleep(delay)
			return readMetrics("/gc/heap/goal:bytes")[0]
		}
		// The memory limit can start a further cycle at any time, so the load stays live until the goal is read.
		readGoalDuring := func(liveSize int) int64 {
			defer runtime.KeepAlive(make([]byte, liveSize))
			return readGoalAfter(0, time.Second)
		}
		runtime.GC()
		control.AddLeasedSize(maxSize)
		assert.Greater(t, readGoalDuring(maxSize/8), int64(maxSize/2), "a light load is collected rarely")
		assert.Greater(t, readGoalDuring(2*maxSize), int64(2*maxSize+maxSize/8), "live memory beyond the budget leaves room for garbage")
		control.AddLeasedSize(-maxSize)
		assert.Less(t, readGoalAfter(maxSize, time.Second), int64(maxSize*5/4), "the limit outlasts the leases")
		assert.Less(t, readGoalAfter(maxSize, time.Minute), int64(maxSize/4))
		assert.Equal(t, 100, readCollectionPercent())
		assert.EqualValues(t, int64(math.MaxInt64), debug.SetMemoryLimit(-1))
	})
}
