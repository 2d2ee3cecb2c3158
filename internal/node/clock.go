package node

import (
	"time"

	"laketon.example/laketon/internal/consensus"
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
