package core

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/consensus"
)

// Clock reads the two clocks of a node. It is safe for concurrent use.
type Clock struct {
	ReadWallClock func() time.Time
	ReadBootClock func() time.Duration
	origin        time.Duration
	// Pressure is fed by the voting loop.
	Pressure CPUPressure
}

func NewClock(readWallClock func() time.Time, readBootClock func() time.Duration) *Clock {
	return &Clock{ReadWallClock: readWallClock, ReadBootClock: readBootClock, origin: readBootClock()}
}

// ReadMonotonic returns the time since the node started. Unlike the monotonic clock of package time, it
// includes a system suspend, which the engine must treat as a pause: a standby may have voted meanwhile.
func (c *Clock) ReadMonotonic() time.Duration { return c.ReadBootClock() - c.origin }

func (c *Clock) ReadInstant() consensus.Instant {
	return consensus.Instant{Monotonic: c.ReadMonotonic(), UnixNanos: c.ReadWallClock().UnixNano()}
}

func readBootClock() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(bootClockID, &reading); err != nil {
		panic(fmt.Sprintf("read boot clock: clockID=%d: %v", bootClockID, err))
	}
	return time.Duration(reading.Nano())
}

// cachedBootClock reads the boot clock without a system call, of which a slot would have 45. That clock differs from the
// process's monotonic clock by an offset that grows only in a suspend, when the wall clock's offset grows too.
type cachedBootClock struct {
	readProcessClocks func() (wall, monotonic time.Duration)
	readBootClock     func() time.Duration

	offsets atomic.Pointer[clockOffsets]
}

type clockOffsets struct{ boot, wall, expiresAt time.Duration }

// NewBootClockReader returns a function that reads the time since boot, including suspended time.
func NewBootClockReader() func() time.Duration {
	origin := time.Now()
	cached := &cachedBootClock{readBootClock: readBootClock, readProcessClocks: func() (wall, monotonic time.Duration) {
		now := time.Now()
		return time.Duration(now.UnixNano()), now.Sub(origin)
	}}
	return cached.readTime
}

func (c *cachedBootClock) readTime() time.Duration {
	for {
		wall, monotonic := c.readProcessClocks()
		cached := c.offsets.Load()
		// The expiry covers a step of the wall clock that cancels a suspend.
		if cached != nil && (wall-monotonic-cached.wall).Abs() <= time.Millisecond && monotonic < cached.expiresAt {
			return monotonic + cached.boot
		}
		next := &clockOffsets{boot: c.readBootClock(), wall: wall - monotonic, expiresAt: monotonic + time.Second}
		_, monotonic = c.readProcessClocks()
		// A delay between the two readings only lowers their difference, so the largest is the most exact.
		if next.boot -= monotonic; cached != nil {
			next.boot = max(next.boot, cached.boot)
		}
		if c.offsets.CompareAndSwap(cached, next) {
			return monotonic + next.boot
		}
	}
}
