package hosttuning

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// Leases cover live memory. Garbage, fragmentation and free pages could double that, so while clients hold much, the runtime
// gets a soft memory limit. Below it the collector runs rarely, because each cycle scans the stack of every connection and
// stalls the goroutines that allocate (journal/decisions/api-memory.md).
const (
	// The limit applies from minBusySize leased bytes until they have been under half of that for idleTickCount ticks.
	minBusySize   = 8 << 20
	tickInterval  = 50 * time.Millisecond
	idleTickCount = 100
	// percentFactor multiplies GOGC meanwhile.
	percentFactor = 3
	// Garbage may always add 1/garbageDivisor to the memory in use, so that the collector cannot take the CPU from voting.
	garbageDivisor = 8
)

// MemoryLimiter is shared by all listeners, as the garbage collector is.
type MemoryLimiter struct {
	// These are sums over the listeners.
	leasedSize, maxSize atomic.Int64
	isActive            atomic.Bool
}

// ClientMemory accounts for the memory of all API clients of this process.
var ClientMemory MemoryLimiter

// AddMaxSize changes the number of bytes that clients may lease.
func (control *MemoryLimiter) AddMaxSize(growth int64) { control.maxSize.Add(growth) }

// AddLeasedSize changes the number of bytes that clients have leased.
func (control *MemoryLimiter) AddLeasedSize(growth int64) {
	if control.leasedSize.Add(growth) >= minBusySize && !control.isActive.Load() && !control.isActive.Swap(true) {
		// The last cycle precedes most of these leases. The process keeps the usual room for its own garbage.
		usedSize, liveSize := readMemoryUse()
		go control.limitMemory(usedSize + liveSize)
	}
}

// limitMemory returns once the listeners are idle. ownSize is the memory of the process without clients.
func (control *MemoryLimiter) limitMemory(ownSize int64) {
	defaultLimit, defaultPercent := debug.SetMemoryLimit(-1), readCollectionPercent()
	debug.SetGCPercent(percentFactor * defaultPercent)
	for limit, remainingTickCount := int64(0), idleTickCount; remainingTickCount > 0; remainingTickCount-- {
		usedSize, _ := readMemoryUse()
		// Each change stops the world.
		if next := min(defaultLimit, computeMemoryLimit(ownSize, usedSize, control.maxSize.Load())); max(next-limit, limit-next) > limit/32 {
			limit = next
			debug.SetMemoryLimit(limit)
		}
		time.Sleep(tickInterval)
		if control.leasedSize.Load() >= minBusySize/2 {
			remainingTickCount = idleTickCount
		}
	}
	// The next cycle would otherwise start at twice the live memory of the last, which may have been under load.
	debug.FreeOSMemory()
	debug.SetGCPercent(defaultPercent)
	debug.SetMemoryLimit(defaultLimit)
	control.isActive.Store(false)
	control.AddLeasedSize(0)
}

func computeMemoryLimit(ownSize, usedSize, maxLeasedSize int64) int64 {
	return max(ownSize+maxLeasedSize+maxLeasedSize/garbageDivisor, usedSize+usedSize/garbageDivisor)
}

// readMemoryUse returns the memory of the runtime without garbage and free pages, and the live heap within that, as of the last cycle.
func readMemoryUse() (usedSize, liveSize int64) {
	values := readMetrics("/gc/heap/live:bytes", "/memory/classes/total:bytes",
		"/memory/classes/heap/objects:bytes", "/memory/classes/heap/free:bytes", "/memory/classes/heap/released:bytes")
	return values[0] + values[1] - values[2] - values[3] - values[4], values[0]
}

// readCollectionPercent returns -1 for GOGC=off.
func readCollectionPercent() int { return int(readMetrics("/gc/gogc:percent")[0]) }

func readMetrics(names ...string) []int64 {
	samples, values := make([]metrics.Sample, len(names)), make([]int64, len(names))
	for index, name := range names {
		samples[index].Name = name
	}
	metrics.Read(samples)
	for index, sample := range samples {
		values[index] = int64(sample.Value.Uint64())
	}
	return values
}
