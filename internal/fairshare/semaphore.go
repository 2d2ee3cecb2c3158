package fairshare

import (
	"container/heap"
	"container/list"
	"context"
	"errors"
	"sync"
)

// ErrRevoked is the cause of a lease's context when another caller has taken its units.
var ErrRevoked = errors.New("lease was revoked for a caller that holds less")

// Semaphore limits the units that callers hold at once. If too few are free, it revokes the newest
// leases of the caller that holds the most, provided that the difference between the two callers
// covers the request. It keeps state only for the leases that are held, and is safe for concurrent use.
type Semaphore struct {
	mutex     sync.Mutex
	freeCount int64
	holders   map[Caller]*holder
	byCount   holderHeap
}

type holder struct {
	caller    Caller
	unitCount int64
	// leases holds *Lease values, oldest first.
	leases    list.List
	heapIndex int
}

// Lease is a caller's hold on units of a [Semaphore].
type Lease struct {
	// Context ends with its parent, with Release, or with the cause [ErrRevoked]. Only TryAcquire sets it.
	Context context.Context

	// Exactly one of cancel and notifyRevoked is set.
	cancel        context.CancelCauseFunc
	notifyRevoked func()
	semaphore     *Semaphore
	unitCount     int64
	// holder is nil once the units are returned.
	holder  *holder
	element *list.Element
}

// NewSemaphore returns a semaphore of limit units.
func NewSemaphore(limit int64) *Semaphore {
	return &Semaphore{freeCount: limit, holders: make(map[Caller]*holder)}
}

// CanAcquire reports whether TryAcquire would succeed now.
func (s *Semaphore) CanAcquire(caller Caller, unitCount int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasShare(caller, unitCount)
}

func (s *Semaphore) hasShare(caller Caller, unitCount int64) bool {
	missingCount := unitCount - s.freeCount
	return missingCount <= 0 || len(s.byCount) > 0 && s.byCount[0].unitCount-missingCount >= s.countHeldUnits(caller)+unitCount
}

// HasHeadroom reports whether unitCount more units for caller would leave
// reservedCount free, or caller with at most half of what another holds.
func (s *Semaphore) HasHeadroom(caller Caller, unitCount, reservedCount int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.freeCount-unitCount >= reservedCount || len(s.byCount) > 0 && s.byCount[0].unitCount >= 2*(s.countHeldUnits(caller)+unitCount)
}

func (s *Semaphore) countHeldUnits(caller Caller) int64 {
	if own := s.holders[caller]; own != nil {
		return own.unitCount
	}
	return 0
}

// freeUnits revokes leases of other callers until unitCount units are free, if caller has a share of that size.
func (s *Semaphore) freeUnits(caller Caller, unitCount int64) bool {
	if !s.hasShare(caller, unitCount) {
		return false
	}
	for s.freeCount < unitCount {
		s.byCount[0].leases.Back().Value.(*Lease).returnUnits(ErrRevoked)
	}
	return true
}

// TryAcquire returns a lease of unitCount units whose context is a child of ctx, or nil. It never waits.
func (s *Semaphore) TryAcquire(ctx context.Context, caller Caller, unitCount int64) *Lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lease := s.grantLease(caller, unitCount)
	if lease != nil {
		lease.Context, lease.cancel = context.WithCancelCause(ctx)
	}
	return lease
}

// TryAcquireWithCallback is like TryAcquire without the cost of a context.
// A revocation calls notifyRevoked, which must neither block nor use s.
func (s *Semaphore) TryAcquireWithCallback(notifyRevoked func(), caller Caller, unitCount int64) *Lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lease := s.grantLease(caller, unitCount)
	if lease != nil {
		lease.notifyRevoked = notifyRevoked
	}
	return lease
}

func (s *Semaphore) grantLease(caller Caller, unitCount int64) *Lease {
	if !s.freeUnits(caller, unitCount) {
		return nil
	}
	own := s.holders[caller]
	if own == nil {
		own = &holder{caller: caller}
		s.holders[caller] = own
		heap.Push(&s.byCount, own)
	}
	lease := &Lease{semaphore: s, unitCount: unitCount, holder: own}
	lease.element = own.leases.PushBack(lease)
	own.unitCount, s.freeCount = own.unitCount+unitCount, s.freeCount-unitCount
	heap.Fix(&s.byCount, own.heapIndex)
	return lease
}

// TryResize reports whether the lease now has unitCount units. It grows by
// the rule for a new lease, and fails once it has been revoked or released.
func (lease *Lease) TryResize(unitCount int64) bool {
	s := lease.semaphore
	s.mutex.Lock()
	defer s.mutex.Unlock()
	own, growth := lease.holder, unitCount-lease.unitCount
	if own == nil || !s.freeUnits(own.caller, growth) {
		return false
	}
	lease.unitCount, own.unitCount, s.freeCount = unitCount, own.unitCount+growth, s.freeCount-growth
	heap.Fix(&s.byCount, own.heapIndex)
	return true
}

// Release returns the units, unless they have been revoked or released.
func (lease *Lease) Release() {
	lease.semaphore.mutex.Lock()
	defer lease.semaphore.mutex.Unlock()
	if lease.holder != nil {
		lease.returnUnits(nil)
	}
}

func (lease *Lease) returnUnits(cause error) {
	s, own := lease.semaphore, lease.holder
	if lease.cancel != nil {
		lease.cancel(cause)
	} else if cause != nil {
		lease.notifyRevoked()
	}
	own.leases.Remove(lease.element)
	lease.holder, own.unitCount, s.freeCount = nil, own.unitCount-lease.unitCount, s.freeCount+lease.unitCount
	if own.leases.Len() > 0 {
		heap.Fix(&s.byCount, own.heapIndex)
		return
	}
	heap.Remove(&s.byCount, own.heapIndex)
	delete(s.holders, own.caller)
}

// IsRevoked reports whether ctx has ended because a lease that it derives from was revoked.
func IsRevoked(ctx context.Context) bool { return errors.Is(context.Cause(ctx), ErrRevoked) }

// holderHeap implements [heap.Interface], with the highest unitCount first.
type holderHeap []*holder

func (h holderHeap) Len() int           { return len(h) }
func (h holderHeap) Less(i, j int) bool { return h[i].unitCount > h[j].unitCount }

func (h holderHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *holderHeap) Push(value any) {
	value.(*holder).heapIndex = len(*h)
	*h = append(*h, value.(*holder))
}

func (h *holderHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
