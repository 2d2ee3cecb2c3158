// Package admission decides which frames of other members a node reads and verifies. It does no I/O: callers pass
// the monotonic time, and apply the pauses that it returns.
package admission

import (
	"time"

	"laketon.example/laketon/protocol"
)

// Class is a kind of traffic with its own budget.
type Class uint8

const (
	// ClassVoting, ClassSync and ClassEvidence are the frames of a link's three lanes.
	ClassVoting Class = iota
	ClassSync
	ClassEvidence
	// ClassDatagram is the datagrams that carry a peer's token, whether or not they are authentic.
	ClassDatagram
	// ClassOverhead is the socket reads that yield no frame data, such as empty TLS records and key updates.
	ClassOverhead
	// ClassInboundHandshake and ClassOutboundHandshake are separate, so that replayed preambles cannot prevent a dial.
	ClassInboundHandshake
	ClassOutboundHandshake
	classCount
)

const (
	// referencePeriod is the period for which budgets is stated. A shorter period raises each rate in proportion.
	referencePeriod = 500 * time.Millisecond
)

// budget limits the frames and the bytes of one class, each by a share for every peer and a pool for all.
type budget struct{ frames, pooledFrames, bytes, pooledBytes Rate }

// The shares cover what an honest member sends in any role. The pools cover small networks, where one peer does the
// work of many, and the backlog after a pause.
var budgets = [classCount]budget{
	ClassVoting:            {Rate{32, 128}, Rate{2048, 8192}, Rate{64 << 10, 512 << 10}, Rate{2 << 20, 8 << 20}},
	ClassSync:              {Rate{8, 64}, Rate{512, 4096}, Rate{32 << 10, 256 << 10}, Rate{4 << 20, 16 << 20}},
	ClassEvidence:          {Rate{32, 128}, Rate{256, 1024}, Rate{64 << 10, 512 << 10}, Rate{1 << 20, 8 << 20}},
	ClassDatagram:          {frames: Rate{200, 400}},
	ClassOverhead:          {Rate{8, 256}, Rate{1024, 8192}, Rate{16 << 10, 256 << 10}, Rate{2 << 20, 16 << 20}},
	ClassInboundHandshake:  {frames: Rate{0.5, 16}},
	ClassOutboundHandshake: {frames: Rate{0.25, 16}},
}

// meter holds the quotas of one budget. bytes is nil if the budget counts only frames.
type meter struct{ frames, bytes *Quota }

func newMeter(limits budget, period time.Duration, fraction float64) meter {
	speed := max(1, float64(referencePeriod)/float64(period))
	scaleRate := func(r Rate) Rate { return Rate{r.PerSecond * speed * fraction, int(float64(r.Burst) * fraction)} }
	result := meter{frames: NewQuota(scaleRate(limits.frames), scaleRate(limits.pooledFrames))}
	if limits.bytes.Burst > 0 {
		result.bytes = NewQuota(scaleRate(limits.bytes), scaleRate(limits.pooledBytes))
	}
	return result
}

func (m meter) chargeTraffic(now time.Duration, id protocol.MemberID, frameCount, byteCount int) (delay time.Duration) {
	if frameCount > 0 {
		delay = m.frames.ChargeCost(now, id, frameCount)
	}
	if m.bytes != nil {
		delay = max(delay, m.bytes.ChargeCost(now, id, byteCount))
	}
	return delay
}

// Controller holds a node's budgets for its peers. They outlive links, so reconnecting refills nothing. It is safe
// for concurrent use.
type Controller struct {
	// Offenders is the node's one offender list.
	Offenders Offenders

	received [classCount]meter
	minPause time.Duration
}

// NewController returns full budgets for a network whose slot length is period, which must be positive.
func NewController(period time.Duration) *Controller {
	controller := &Controller{minPause: min(period, referencePeriod)}
	for class, limits := range budgets {
		controller.received[class] = newMeter(limits, period, 1)
	}
	return controller
}

// ChargeFrame charges from for a received frame of byteCount bytes. It returns how long the caller must read nothing
// more on that frame's channel, which is 0 within the budget.
func (controller *Controller) ChargeFrame(now time.Duration, from protocol.MemberID, class Class, byteCount int) time.Duration {
	delay := controller.received[class].chargeTraffic(now, from, 1, byteCount)
	if delay == 0 {
		return 0
	}
	// A flood is then read in batches, which costs few wake-ups.
	return max(delay, controller.minPause)
}
