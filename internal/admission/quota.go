package admission

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/internal/protocol"
)

// Rate describes a token bucket, which starts full. The zero value admits nothing.
type Rate struct {
	PerSecond float64
	Burst     int
}

// bucket is a limiter whose time never goes back. Callers arrive out of order, and it would credit an interval twice.
type bucket struct {
	limiter *rate.Limiter
	latest  time.Duration
}

func newBucket(r Rate) *bucket {
	return &bucket{limiter: rate.NewLimiter(rate.Limit(r.PerSecond), r.Burst)}
}

func (b *bucket) advanceTime(now time.Duration) time.Time {
	b.latest = max(b.latest, now)
	return time.Unix(0, int64(b.latest))
}

func (b *bucket) takeTokens(now time.Duration, count int) bool {
	return b.limiter.AllowN(b.advanceTime(now), count)
}

// Quota divides one resource among peers. Each peer has a share that no other can take, and beyond it draws on a
// pool that all share. It is safe for concurrent use, and times are monotonic.
type Quota struct {
	perPeer Rate
	pool    *bucket

	mutex  sync.Mutex
	shares map[protocol.MemberID]*bucket
}

// NewQuota returns a quota with a share of perPeer for each peer and a pool of shared.
func NewQuota(perPeer, shared Rate) *Quota {
	return &Quota{perPeer: perPeer, pool: newBucket(shared), shares: make(map[protocol.MemberID]*bucket)}
}

// AdmitCost takes cost from the share of from, or else from the pool. It takes nothing and returns false if neither
// covers cost.
func (quota *Quota) AdmitCost(now time.Duration, from protocol.MemberID, cost int) bool {
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	share := quota.getShareLocked(from)
	return share.takeTokens(now, cost) || quota.pool.takeTokens(now, cost)
}

// ChargeCost is for a cost that is already incurred. It returns 0 if AdmitCost would admit it. Otherwise it overdraws
// the share of from, by at most its burst, and returns the time until that is repaid.
func (quota *Quota) ChargeCost(now time.Duration, from protocol.MemberID, cost int) time.Duration {
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	share := quota.getShareLocked(from)
	if share.takeTokens(now, cost) || quota.pool.takeTokens(now, cost) {
		return 0
	}
	instant := share.advanceTime(now)
	return share.limiter.ReserveN(instant, min(cost, quota.perPeer.Burst)).DelayFrom(instant)
}

func (quota *Quota) getShareLocked(id protocol.MemberID) *bucket {
	share := quota.shares[id]
	if share == nil {
		share = newBucket(quota.perPeer)
		quota.shares[id] = share
	}
	return share
}
