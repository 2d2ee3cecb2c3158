// Package admission decides which frames of other members a node reads and verifies. It does no I/O: callers pass
// the monotonic time, and apply the pauses that it returns.
package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// Class is a kind of traffic with its own budget.
type Class uint8

const (
	// ClassVoting, ClassSync and ClassEvidence are the frames of a link's three lanes.
	ClassVoting Class = iota
	ClassSync
	ClassEvidence
	// classResponse replaces ClassSync while the sender has a request of this node to answer.
	classResponse
	classCount
)

const (
	// maxOpenRequestCount bounds the responses that one peer can save up.
	maxOpenRequestCount = 16
	// FloodPenalty is how long a peer is expelled after it has sent far more than an honest member can.
	FloodPenalty = time.Minute
)

// Controller holds a node's budgets for its peers. They outlive links, so reconnecting refills nothing. It is safe
// for concurrent use.
type Controller struct {
	// Offenders is the node's one offender list.
	Offenders Offenders

	// flooders is separate, because their signatures are still worth verifying when others relay them.
	flooders  Offenders
	budgets   atomic.Pointer[budgets]
	roles     roleTable
	suspended atomic.Pointer[[]protocol.MemberID]

	receiveCredits, sendCredits creditTable

	mutex             sync.Mutex
	openRequestCounts map[protocol.MemberID]int
}

// NewController returns full budgets for a network of memberCount members. period must be positive.
func NewController(period time.Duration, memberCount int) *Controller {
	c := &Controller{openRequestCounts: make(map[protocol.MemberID]int)}
	c.roles.collectorExpiries, c.roles.restricted = make(map[protocol.MemberID]time.Duration), make(map[protocol.MemberID]time.Duration)
	c.budgets.Store(newBudgets(period, memberCount))
	return c
}

// ResizeBudgets replaces the budgets by full ones if period or memberCount has changed.
func (c *Controller) ResizeBudgets(period time.Duration, memberCount int) {
	if current := c.budgets.Load(); current.period != period || current.memberCount != memberCount {
		c.budgets.Store(newBudgets(period, memberCount))
	}
}

// IsExpelled reports whether id is an offender, has flooded or has exceeded its restriction. The caller closes its links, and opens none.
func (c *Controller) IsExpelled(now time.Duration, id protocol.MemberID) bool {
	return c.Offenders.ContainsMember(now, id) || c.flooders.ContainsMember(now, id) || c.roles.isExpelled(now, id)
}

// ExpelFlooder expels id until the monotonic time until, because it has exceeded a limit that only a service can measure.
func (c *Controller) ExpelFlooder(id protocol.MemberID, until time.Duration) {
	c.flooders.addMemberUntil(until, id)
}

// SuspendReads replaces the members whose input the node cannot take yet, because they have exceeded a rate that only a service can measure.
func (c *Controller) SuspendReads(ids []protocol.MemberID) { c.suspended.Store(&ids) }

// IsSuspended reports whether the caller must leave the links of id unread.
func (c *Controller) IsSuspended(id protocol.MemberID) bool {
	ids := c.suspended.Load()
	return ids != nil && slices.Contains(*ids, id)
}

// DetectVotingFlood counts a frame of ClassVoting, and expels from if it floods. The caller omits the frames that have
// accumulated during a pause of its own.
func (c *Controller) DetectVotingFlood(now time.Duration, from protocol.MemberID) {
	if !c.budgets.Load().votingFlood.AdmitCost(now, from, 1) {
		c.flooders.addMemberUntil(now+FloodPenalty, from)
	}
}

// ChargeFrame charges from for a received frame, of which ChargeBytes has counted all but byteCount bytes. It returns
// how long the caller must leave the link unread, which is 0 within the budget.
func (c *Controller) ChargeFrame(now time.Duration, from protocol.MemberID, class Class, byteCount int) time.Duration {
	byteCount = c.receiveCredits.spendCredit(from, class, byteCount)
	class = c.resolveClass(from, class, 1)
	b := c.budgets.Load()
	delay := max(b.receivedFrames[class].ChargeCost(now, from, 1), b.receivedBytes[class].ChargeCost(now, from, byteCount))
	role := c.roles.findRole(now, from)
	if role == roleCollector || class == classResponse {
		return c.computePause(delay)
	}
	if role == roleRestricted && (!b.restrictedPeaks.AdmitCost(now, from, 1) || !b.restrictedFrames.AdmitCost(now, from, 1)) {
		c.roles.expelRestricted(now, from)
	}
	// The excess is read in batches, because a wake-up costs more than its frame. It expels nobody, because it may be a refetch of history.
	if !b.ordinaryFrames[class].AdmitCost(now, from, 1) {
		if delay = max(delay, b.excessFrames.ChargeCost(now, from, 1)); b.batches.AdmitCost(now, from, 1) {
			delay = max(delay, 1)
		}
	}
	return c.computePause(delay)
}

// ChargeBytes is ChargeFrame for a part of a frame other than its last.
func (c *Controller) ChargeBytes(now time.Duration, from protocol.MemberID, class Class, byteCount int) time.Duration {
	byteCount = c.receiveCredits.spendCredit(from, class, byteCount)
	return c.computePause(c.budgets.Load().receivedBytes[c.resolveClass(from, class, 0)].ChargeCost(now, from, byteCount))
}

// computePause lengthens a short delay, so that a flood is read in batches and causes few wake-ups.
func (c *Controller) computePause(delay time.Duration) time.Duration {
	if delay == 0 {
		return 0
	}
	return max(delay, min(c.budgets.Load().period, referencePeriod))
}

// resolveClass returns the class whose budget applies, and counts responseCount requests as answered.
func (c *Controller) resolveClass(from protocol.MemberID, class Class, responseCount int) Class {
	if class != ClassSync {
		return class
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.openRequestCounts[from] == 0 {
		return ClassSync
	}
	c.openRequestCounts[from] -= responseCount
	return classResponse
}

// RecordSend must see the messages that the node sends. If body is a request for bulk data, each recipient may answer
// with one frame of any size.
func (c *Controller) RecordSend(body wire.Body, recipients []protocol.MemberID) {
	switch body.(type) {
	case *wire.SyncRequest, *wire.AuditRequest, *wire.HistoryRequest, *wire.DirectoryRequest:
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, id := range recipients {
			c.openRequestCounts[id] = min(c.openRequestCounts[id]+1, maxOpenRequestCount)
			if request, isHistory := body.(*wire.HistoryRequest); isHistory {
				c.receiveCredits.grantCredit(id, computeMaxResponseSize(request))
			}
		}
	}
}

// AdmitSend reports whether a chunk of byteCount bytes may be sent to a peer now, and if so charges for it.
func (c *Controller) AdmitSend(now time.Duration, to protocol.MemberID, class Class, byteCount int) bool {
	byteCount = c.sendCredits.spendCredit(to, class, byteCount)
	return class == ClassVoting || byteCount == 0 || c.budgets.Load().sentBytes[class].AdmitCost(now, to, max(byteCount, minSendCosts[class]))
}

// ChargeDatagram charges from for an authentic datagram.
func (c *Controller) ChargeDatagram(now time.Duration, from protocol.MemberID) DatagramVerdict {
	b, verdict := c.budgets.Load(), DatagramOrdinary
	for verdict < DatagramFlood && !b.datagrams[verdict].AdmitCost(now, from, 1) {
		verdict++
	}
	if c.roles.findRole(now, from) != roleCollector && !b.ordinaryDatagrams.AdmitCost(now, from, 1) {
		if verdict = max(verdict, DatagramExcess); !b.excessDatagrams.AdmitCost(now, from, 1) {
			verdict = DatagramFlood
		}
	}
	if c.IsSuspended(from) {
		verdict = max(verdict, DatagramExcess)
	}
	if verdict == DatagramFlood {
		c.flooders.addMemberUntil(now+FloodPenalty, from)
	}
	return verdict
}

// AdmitInvalidDatagram counts a datagram that has the token of from, but is unauthentic or replayed, and reports whether
// the token may stay in use. It expels nobody, because anyone who has seen one packet knows the token.
func (c *Controller) AdmitInvalidDatagram(now time.Duration, from protocol.MemberID) bool {
	return c.budgets.Load().invalidDatagrams.AdmitCost(now, from, 1)
}

// AdmitHandshake reports whether from may begin a handshake, and if so charges for it.
func (c *Controller) AdmitHandshake(now time.Duration, from protocol.MemberID) bool {
	return c.budgets.Load().inboundHandshakes.AdmitCost(now, from, 1)
}

// ChargeDial charges for a handshake that this node began, and returns the least delay before it begins another.
func (c *Controller) ChargeDial(now time.Duration, to protocol.MemberID) time.Duration {
	return c.budgets.Load().outboundHandshakes.ChargeCost(now, to, 1)
}
