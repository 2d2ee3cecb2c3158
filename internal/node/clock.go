package node

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/hosttuning"
	"laketon.example/laketon/internal/protocol"
)

// clock reads the two clocks of a node. It is safe for concurrent use.
type clock struct {
	readWallClock func() time.Time
	readBootClock func() time.Duration
	origin        time.Duration
}

func newClock(readWallClock func() time.Time, readBootClock func() time.Duration) *clock {
	return &clock{readWallClock: readWallClock, readBootClock: readBootClock, origin: readBootClock()}
}

// readMonotonic returns the time since the node started. Unlike the monotonic clock of package time, it
// includes a system suspend, which the engine must treat as a pause: a standby may have voted meanwhile.
func (c *clock) readMonotonic() time.Duration { return c.readBootClock() - c.origin }

func (c *clock) readInstant() consensus.Instant {
	return consensus.Instant{Monotonic: c.readMonotonic(), UnixNanos: c.readWallClock().UnixNano()}
}

// computeRoundDelay applies [hosttuning.ComputeRoundDelay] to the slot that contains now.
func computeRoundDelay(trust *protocol.TrustStore, now consensus.Instant, commitAge time.Duration) time.Duration {
	period := getPeriod(trust)
	// A longer period leaves room for the work anyway.
	if period > time.Second {
		return 0
	}
	slotAge := time.Duration(now.GetUnixMillis()-trust.GetLatestVerifier().ComputeSlotStart(now.GetUnixMillis())) * time.Millisecond
	return hosttuning.ComputeRoundDelay(period, slotAge, commitAge)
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

func newCachedBootClock() *cachedBootClock {
	origin := time.Now()
	return &cachedBootClock{readBootClock: readBootClock, readProcessClocks: func() (wall, monotonic time.Duration) {
		now := time.Now()
		return time.Duration(now.UnixNano()), now.Sub(origin)
	}}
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
