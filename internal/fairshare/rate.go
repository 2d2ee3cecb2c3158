package fairshare

import (
	"hash/maphash"
	"math"
	"sync"
	"time"
)

// counterCount is the length of each row of a RateLimiter's count-min sketch, which fixes its memory.
// A caller is charged for others only if it shares a counter with one of them in both rows.
const counterCount = 2048

// RateLimiter is a token bucket from which a caller may take a token only if it leaves
// half as many as it has taken recently. Callers that ask for too much therefore get equal
// rates, and leave tokens for those that ask for less. It is safe for concurrent use.
type RateLimiter struct {
	perSecond, capacity float64
	// decaySeconds is the time constant of usages. At the full rate, a usage settles at twice the burst.
	decaySeconds float64
	seed         maphash.Seed

	mutex     sync.Mutex
	tokens    float64
	startTime time.Time
	// lastSeconds is the time of the latest call, since startTime.
	lastSeconds float64
	usages      [2][counterCount]usage
}

// usage is an exponentially decaying count of the tokens that a caller has taken.
type usage struct{ count, updatedAtSeconds float64 }

// NewRateLimiter returns a limiter that admits perSecond requests a second in total.
// One caller may send burst of them at once, and all together 1.5 times as many.
func NewRateLimiter(perSecond, burst int64) *RateLimiter {
	// Request k of a burst needs 1.5*k - 0.5 tokens. The fraction lets the smallest bucket sustain its rate.
	capacity := 1.5*float64(burst) + 0.9
	return &RateLimiter{
		perSecond: float64(perSecond), capacity: capacity, decaySeconds: 2 * float64(burst) / float64(perSecond),
		seed: maphash.MakeSeed(), tokens: capacity, startTime: time.Now(),
	}
}

// AdmitRequest reports whether caller may make a request now, and counts it if so.
func (limiter *RateLimiter) AdmitRequest(caller Caller) bool {
	hash := maphash.Comparable(limiter.seed, caller)
	first, second := &limiter.usages[0][hash%counterCount], &limiter.usages[1][hash/counterCount%counterCount]
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	now := time.Since(limiter.startTime).Seconds()
	limiter.tokens, limiter.lastSeconds = min(limiter.capacity, limiter.tokens+(now-limiter.lastSeconds)*limiter.perSecond), now
	firstCount, secondCount := limiter.decayUsage(first), limiter.decayUsage(second)
	count := min(firstCount, secondCount)
	if limiter.tokens-1 < count/2 {
		return false
	}
	limiter.tokens--
	*first, *second = usage{max(firstCount, count+1), now}, usage{max(secondCount, count+1), now}
	return true
}

// decayUsage returns the count of recent at lastSeconds.
func (limiter *RateLimiter) decayUsage(recent *usage) float64 {
	return recent.count * math.Exp((recent.updatedAtSeconds-limiter.lastSeconds)/limiter.decaySeconds)
}
