package mesh

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	// linkShare leaves the rest of the uplink to TCP's and TLS's overhead, and to the node's votes.
	linkShare = 0.9
	// burstDuration is the longest queue that the gateway causes at its uplink.
	burstDuration = 5 * time.Millisecond
)

// Pacer is the one token bucket of a gateway's uploads. It is safe for concurrent use.
type Pacer struct{ tokens *rate.Limiter }

// NewPacer returns the pacer of an uplink of bytesPerSecond, which may be infinite.
func NewPacer(bytesPerSecond float64) *Pacer {
	limit := min(rate.Inf, rate.Limit(linkShare*bytesPerSecond))
	return &Pacer{rate.NewLimiter(limit, int(max(writeBufferSize, min(float64(limit)*burstDuration.Seconds(), 1<<30))))}
}

// ReserveBytes returns once size bytes, at most 64 KiB, may be sent. Bulk callers are served in the order of their calls.
// Control never waits: its bytes delay later bulk bytes instead.
func (pacer *Pacer) ReserveBytes(ctx context.Context, class Class, size int) error {
	if class == Control {
		pacer.tokens.ReserveN(time.Now(), size)
		return nil
	}
	return pacer.tokens.WaitN(ctx, size)
}
