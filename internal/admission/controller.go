// Package admission decides which frames of other members a node reads and verifies. It does no I/O: callers pass
// the monotonic time, and apply the pauses that it returns.
package admission

import (
	"sync"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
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
	// referencePeriod is the period for which the rates are stated. A shorter period raises them in proportion.
	referencePeriod = 500 * time.Millisecond
	// maxOpenRequestCount bounds the responses that one peer can save up.
	maxOpenRequestCount = 16
	// DatagramPenalty is how long the datagrams of a peer are not read after it has flooded.
	DatagramPenalty = time.Minute
)

// A share covers what an honest member sends in any role. A pool covers small networks, where one peer does the work
// of many, and the backlog after a pause.
var receiveBudgets = [classCount]struct{ frames, pooledFrames, bytes, pooledBytes Rate }{
	ClassVoting:   {Rate{32, 256}, Rate{1024, 8192}, Rate{64 << 10, 256 << 10}, Rate{1 << 20, 8 << 20}},
	ClassSync:     {Rate{8, 64}, Rate{256, 4096}, Rate{32 << 10, 256 << 10}, Rate{1 << 20, 8 << 20}},
	ClassEvidence: {Rate{16, 128}, Rate{256, 1024}, Rate{64 << 10, 512 << 10}, Rate{1 << 20, 8 << 20}},
	classResponse: {frames: Rate{256, 4096}, bytes: Rate{512 << 10, 6 << 20}},
}

// sendRates keep the bulk lanes below three quarters of the receiver's budget, so that it never stops reading an honest
// peer, whose votes are on the same stream. A peer of [wire.Version1] has one budget for both, that of classResponse.
var sendRates = [classCount]Rate{ClassSync: {336 << 10, 4224 << 10}, ClassEvidence: {48 << 10, 384 << 10}}

// minSendCosts is the least that a chunk counts against a send rate, which keeps the sender within the frame budget too.
var minSendCosts = [classCount]int{ClassSync: 2 << 10, ClassEvidence: 4 << 10}

// DatagramVerdict classifies a datagram by its sender's rate. The values are in ascending order of that rate.
type DatagramVerdict uint8

const (
	// DatagramOrdinary is to be delivered.
	DatagramOrdinary DatagramVerdict = iota
	// DatagramFrequent is to be delivered too, but its sender is not worth a wake-up for each.
	DatagramFrequent
	// DatagramExcess is to be dropped.
	DatagramExcess
	// DatagramFlood is to be dropped, and no datagram of its sender read for DatagramPenalty.
	DatagramFlood
)

// datagramRates holds the rate that each verdict adds to the previous. The first covers one message every 20 ms, and
// with the second four such messages for 400 ms of each period.
var datagramRates = [DatagramFlood]Rate{{50, 128}, {110, 384}, {60, 256}}

var (
	inboundHandshakeRate  = Rate{0.5, 16}
	outboundHandshakeRate = Rate{0.25, 16}
)

// Controller holds a node's budgets for its peers. They outlive links, so reconnecting refills nothing. It is safe
// for concurrent use.
type Controller struct {
	// Offenders is the node's one offender list.
	Offenders Offenders

	receivedFrames, receivedBytes, sentBytes [classCount]*Quota
	datagrams                                [DatagramFlood]*Quota
	// The directions are separate, so that replayed preambles cannot prevent a dial.
	inboundHandshakes, outboundHandshakes *Quota
	minPause                              time.Duration

	mutex             sync.Mutex
	openRequestCounts map[protocol.MemberID]int
}

// NewController returns full budgets for a network whose slot length is period, which must be positive.
func NewController(period time.Duration) *Controller {
	period = min(period, referencePeriod)
	factor := float64(referencePeriod) / float64(period)
	newQuota := func(share, pool Rate) *Quota {
		return NewQuota(Rate{share.PerSecond * factor, share.Burst}, Rate{pool.PerSecond * factor, pool.Burst})
	}
	c := &Controller{
		inboundHandshakes: newQuota(inboundHandshakeRate, Rate{}), outboundHandshakes: newQuota(outboundHandshakeRate, Rate{}),
		minPause: period, openRequestCounts: make(map[protocol.MemberID]int),
	}
	for class, budget := range receiveBudgets {
		c.receivedFrames[class] = newQuota(budget.frames, budget.pooledFrames)
		c.receivedBytes[class] = newQuota(budget.bytes, budget.pooledBytes)
		c.sentBytes[class] = newQuota(sendRates[class], Rate{})
	}
	for verdict, share := range datagramRates {
		c.datagrams[verdict] = newQuota(share, Rate{})
	}
	return c
}

// ChargeFrame charges from for a received frame, of which ChargeBytes has counted all but byteCount bytes. It returns
// how long the caller must leave the link unread, which is 0 within the budget.
func (c *Controller) ChargeFrame(now time.Duration, from protocol.MemberID, class Class, byteCount int) time.Duration {
	class = c.resolveClass(from, class, 1)
	return c.computePause(max(c.receivedFrames[class].ChargeCost(now, from, 1), c.receivedBytes[class].ChargeCost(now, from, byteCount)))
}

// ChargeBytes is ChargeFrame for a part of a frame other than its last.
func (c *Controller) ChargeBytes(now time.Duration, from protocol.MemberID, class Class, byteCount int) time.Duration {
	return c.computePause(c.receivedBytes[c.resolveClass(from, class, 0)].ChargeCost(now, from, byteCount))
}

// computePause lengthens a short delay, so that a flood is read in batches and causes few wake-ups.
func (c *Controller) computePause(delay time.Duration) time.Duration {
	if delay == 0 {
		return 0
	}
	return max(delay, c.minPause)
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
		}
	}
}

// AdmitSend reports whether a chunk of byteCount bytes may be sent to a peer now, and if so charges for it.
func (c *Controller) AdmitSend(now time.Duration, to protocol.MemberID, class Class, byteCount int) bool {
	return class == ClassVoting || c.sentBytes[class].AdmitCost(now, to, max(byteCount, minSendCosts[class]))
}

// ChargeDatagram charges from for a datagram, whether or not it is authentic.
func (c *Controller) ChargeDatagram(now time.Duration, from protocol.MemberID) DatagramVerdict {
	for verdict := range DatagramFlood {
		if c.datagrams[verdict].AdmitCost(now, from, 1) {
			return verdict
		}
	}
	return DatagramFlood
}

// AdmitHandshake reports whether from may begin a handshake, and if so charges for it.
func (c *Controller) AdmitHandshake(now time.Duration, from protocol.MemberID) bool {
	return c.inboundHandshakes.AdmitCost(now, from, 1)
}

// ChargeDial charges for a handshake that this node began, and returns the least delay before it begins another.
func (c *Controller) ChargeDial(now time.Duration, to protocol.MemberID) time.Duration {
	return c.outboundHandshakes.ChargeCost(now, to, 1)
}
