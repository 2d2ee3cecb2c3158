package budget

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// By default the runtime lets garbage grow as large as the live memory, which would double the budget.
// From frequentCollectionSize leased bytes until half of that, it gets frequentCollectionPercent instead.
const (
	frequentCollectionSize    = 64 << 20
	frequentCollectionPercent = 25
)

// computeExemptSize returns the leased bytes of a listener that do not count towards frequentCollectionSize.
// With their garbage they fit maxHeapSize. It is 0 for a member's limits.
func computeExemptSize(maxHeapSize int64) int64 {
	return max(0, maxHeapSize/2-2*frequentCollectionSize)
}

// collectorControl is shared by all listeners, as the garbage collector is.
type collectorControl struct {
	leasedSize atomic.Int64
	isFrequent atomic.Bool

	mutex          sync.Mutex
	defaultPercent int
}

var collector collectorControl

func (control *collectorControl) addSize(growth int64) {
	if !control.needsChange(control.leasedSize.Add(growth)) {
		return
	}
	control.mutex.Lock()
	defer control.mutex.Unlock()
	switch {
	case !control.needsChange(control.leasedSize.Load()):
	case control.isFrequent.Load():
		control.isFrequent.Store(false)
		debug.SetGCPercent(control.defaultPercent)
	default:
		control.isFrequent.Store(true)
		control.defaultPercent = debug.SetGCPercent(frequentCollectionPercent)
	}
}

func (control *collectorControl) needsChange(leasedSize int64) bool {
	if control.isFrequent.Load() {
		return leasedSize < frequentCollectionSize/2
	}
	return leasedSize >= frequentCollectionSize
}
