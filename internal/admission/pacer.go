package admission

import (
	"math"
	"time"
)

// pacerCapacity exceeds any single cost, and keeps a float64 of tokens exact to a nanosecond.
const pacerCapacity = time.Hour

// Pacer is a token bucket for a rate that depends on the period or the member count. A cost is the time that an
// event takes at the current rate, and the caller compares the backlog with its burst.
// The zero value has no backlog. It is not safe for concurrent use, and times are monotonic.
type Pacer struct{ bucket *bucket }

// GetBacklog returns the time until all charged costs are repaid.
func (p *Pacer) GetBacklog(now time.Duration) time.Duration {
	if p.bucket == nil {
		return 0
	}
	return pacerCapacity - time.Duration(math.Round(p.bucket.limiter.TokensAt(p.bucket.advanceTime(now))))
}

// ChargeCost adds cost to the backlog.
func (p *Pacer) ChargeCost(now, cost time.Duration) {
	if p.bucket == nil {
		p.bucket = newBucket(Rate{PerSecond: float64(time.Second), Burst: int(pacerCapacity)})
	}
	p.bucket.limiter.ReserveN(p.bucket.advanceTime(now), int(min(cost, pacerCapacity)))
}
