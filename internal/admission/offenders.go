package admission

import (
	"sync"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// OffenderPenalty is how long nothing from a member is verified after it has sent an invalid signature.
const OffenderPenalty = 10 * time.Minute

// Offenders is a node's one list of the members that have sent an invalid signature, which no honest
// member does. Times are monotonic. The zero value is empty, and it is safe for concurrent use.
type Offenders struct {
	mutex    sync.RWMutex
	expiries map[protocol.MemberID]time.Duration
}

// AddMember lists id until OffenderPenalty after now.
func (offenders *Offenders) AddMember(now time.Duration, id protocol.MemberID) {
	offenders.addMemberUntil(now+OffenderPenalty, id)
}

func (offenders *Offenders) addMemberUntil(expiry time.Duration, id protocol.MemberID) {
	offenders.mutex.Lock()
	defer offenders.mutex.Unlock()
	if offenders.expiries == nil {
		offenders.expiries = make(map[protocol.MemberID]time.Duration)
	}
	offenders.expiries[id] = max(offenders.expiries[id], expiry)
}

// ContainsMember reports whether id is listed at now.
func (offenders *Offenders) ContainsMember(now time.Duration, id protocol.MemberID) bool {
	offenders.mutex.RLock()
	defer offenders.mutex.RUnlock()
	return now < offenders.expiries[id]
}
