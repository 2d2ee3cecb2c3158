package admission

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"laketon.example/laketon/internal/protocol"
)

const (
	// roleRetention is how long a former collector keeps its budgets. It exceeds the time for which TCP repairs a link.
	roleRetention = 15 * time.Second
	// After stallTimeout without a new batch, every member counts as a collector and none is restricted. The node may be behind, members send
	// skip votes to further successors, and a quorum may need the accused. Rounds can advance meanwhile, because sums carry the votes of expelled members, but not their anchors.
	stallTimeout = 8 * time.Second
	// unrestrictedLinkCount is the mean number of nodes that do not restrict an accused member, so that it can always follow
	// the chain. None of them is honest with probability e^-21.
	unrestrictedLinkCount = 32
)

// roleTable holds what the chain says of the members. Until the first round is known, every member counts as a collector.
type roleTable struct {
	mutex sync.RWMutex
	self  protocol.MemberID
	// collectorExpiries holds the time until which each member counts as a collector.
	collectorExpiries map[protocol.MemberID]time.Duration
	batchCertifiedAt  time.Duration
	// restricted holds the restricted members, each with the end of its expulsion or 0.
	restricted map[protocol.MemberID]time.Duration
}

// EnterRound must be called whenever the round or batch of the node self changes. collectors holds
// every member to which votes, anchors or complaints of that round are sent, including self if it is one.
func (c *Controller) EnterRound(now time.Duration, self protocol.MemberID, collectors []protocol.MemberID, isNewBatch bool) {
	table := &c.roles
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.isStalledLocked(now) {
		for id := range table.restricted {
			table.restricted[id] = 0
		}
	}
	if table.self = self; isNewBatch {
		table.batchCertifiedAt = now
	}
	for id, expiry := range table.collectorExpiries {
		if table.collectorExpiries[id] = min(expiry, now+roleRetention); expiry <= now {
			delete(table.collectorExpiries, id)
		}
	}
	for _, id := range collectors {
		table.collectorExpiries[id] = math.MaxInt64
	}
}

// AddAccused takes a member against which the node holds a proof. Unless a draw from random exempts it, it is
// restricted: it may follow the chain and vote, and is expelled for OffenderPenalty if it sends more than that takes.
func (c *Controller) AddAccused(id protocol.MemberID, random *rand.Rand) {
	if random.IntN(max(1, c.budgets.Load().memberCount)) < unrestrictedLinkCount {
		return
	}
	c.roles.mutex.Lock()
	defer c.roles.mutex.Unlock()
	c.roles.restricted[id] = 0
}

// RemoveAccused ends the restriction of id, and an expulsion that it has caused.
func (c *Controller) RemoveAccused(id protocol.MemberID) {
	c.roles.mutex.Lock()
	defer c.roles.mutex.Unlock()
	delete(c.roles.restricted, id)
}

// IsCollector reports whether [Controller.EnterRound] has named id within roleRetention.
func (c *Controller) IsCollector(now time.Duration, id protocol.MemberID) bool {
	c.roles.mutex.RLock()
	defer c.roles.mutex.RUnlock()
	return now < c.roles.collectorExpiries[id]
}

func (table *roleTable) isStalledLocked(now time.Duration) bool {
	return now >= table.batchCertifiedAt+stallTimeout
}

// linkRole determines the budgets of a link.
type linkRole uint8

const (
	// roleCollector has a collector at either end, and roleOrdinary at neither.
	roleCollector linkRole = iota
	roleOrdinary
	// roleRestricted joins a restricted member to a node that is no collector.
	roleRestricted
)

func (table *roleTable) findRole(now time.Duration, peer protocol.MemberID) linkRole {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	switch _, isRestricted := table.restricted[peer]; {
	case len(table.collectorExpiries) == 0 || table.isStalledLocked(now) || now < table.collectorExpiries[table.self]:
		return roleCollector
	case isRestricted:
		return roleRestricted
	case now < table.collectorExpiries[peer]:
		return roleCollector
	default:
		return roleOrdinary
	}
}

func (table *roleTable) expelRestricted(now time.Duration, id protocol.MemberID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if _, isRestricted := table.restricted[id]; isRestricted {
		table.restricted[id] = now + OffenderPenalty
	}
}

func (table *roleTable) isExpelled(now time.Duration, id protocol.MemberID) bool {
	table.mutex.RLock()
	defer table.mutex.RUnlock()
	return now < table.restricted[id] && !table.isStalledLocked(now)
}
