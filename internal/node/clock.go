package node

import (
	"time"

	"laketon.example/laketon/internal/consensus"
)

// clock reads the two clocks of a node. It is safe for concurrent use.
type clock struct {
	origin        time.Time
	readWallClock func() time.Time
}

func newClock(readWallClock func() time.Time) *clock {
	return &clock{origin: time.Now(), readWallClock: readWallClock}
}

// readMonotonic returns the time since the node started.
func (c *clock) readMonotonic() time.Duration { return time.Since(c.origin) }

func (c *clock) readInstant() consensus.Instant {
	return consensus.Instant{Monotonic: c.readMonotonic(), UnixNanos: c.readWallClock().UnixNano()}
}
