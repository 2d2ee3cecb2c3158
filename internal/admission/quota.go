package admission

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"laketon.example/laketon/protocol"
)

// Rate describes a token bucket, which starts full. The zero value admits nothing.
type Rate struct {
	PerSecond float64
	Burst     int
}

func (r Rate) newLimiter() *rate.Limiter { return rate.NewLimiter(rate.Limit(r.PerSecond), r.Burst) }

// Quota divides one resource among peers. Each peer has a share that no other can take, and beyond it draws on a
// pool that all share. It is safe for concurrent use, and times are monotonic.
type Quota struct {
	perPeer Rate
	pool    *rate.Limiter

	mutex  sync.Mutex
	latest time.Duration
	shares map[protocol.MemberID]*rate.Limiter
}

// NewQuota returns a quota with a share of perPeer for each peer and a pool of shared.
func NewQuota(perPeer, shared Rate) *Quota {
	return &Quota{perPeer: perPeer, pool: shared.newLimiter(), shares: make(map[protocol.MemberID]*rate.Limiter)}
}

// AdmitCost takes cost from the share of from, or else from the pool. It takes nothing and returns false if neither
// covers cost.
func (quota *Quota) AdmitCost(now time.Duration, from protocol.MemberID, cost int) bool {
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	share, instant := quota.getShareLocked(now, from)
	return share.AllowN(instant, cost) || quota.pool.AllowN(instant, cost)
}

// ChargeCost is for a cost that is already incurred. It returns 0 if AdmitCost would admit it. Otherwise it overdraws
// the share of from, by at most its burst, and returns the time until that is repaid.
func (quota *Quota) ChargeCost(now time.Duration, from protocol.MemberID, cost int) time.Duration {
	quota.mutex.Lock()
	defer quota.mutex.Unlock()
	share, instant := quota.getShareLocked(now, from)
	if share.AllowN(instant, cost) || quota.pool.AllowN(instant, cost) {
		return 0
	}
	return share.ReserveN(instant, min(cost, quota.perPeer.Burst)).DelayFrom(instant)
}

func (quota *Quota) getShareLocked(now time.Duration, id protocol.MemberID) (*rate.Limiter, time.Time) {
	share := quota.shares[id]
	if share == nil {
		share = quota.perPeer.newLimiter()
		quota.shares[id] = share
	}
	// Concurrent callers arrive out of order, and a limiter credits an interval again after its time has gone back.
	quota.latest = max(quota.latest, now)
	return share, time.Unix(0, int64(quota.latest))
}
