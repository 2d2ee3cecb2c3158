package rules

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
)

const (
	// maxUncertifiedSlotCount stops the broadcast of an owner whose chunks get no certificates.
	maxUncertifiedSlotCount = 3
	// A chunk precedes the end of its slot once it has minEarlyWeight and 1/earlyDivisor of the previous slot.
	// The slot's last chunk, which decides the latency, is then small.
	minEarlyWeight = 256 << 10
	earlyDivisor   = 4
	// closingMargin is the time for a leader to verify a certificate.
	closingMargin = 30 * time.Millisecond
)

// owner appends to the lane in the phase Active.
type owner struct {
	// head is the tip of the last chunk, and deliveredOffset the lane's applied EndOffset.
	head            lane.Tip
	deliveredOffset uint64
	undelivered     []*ownChunk
	queuedWeight    int
	// closing is the unanswered Actions.Close, or nil.
	closing *CloseRequest

	// slotStart is when the previous slot ended. isSlotEnding is set while this one waits for its last chunk.
	slotStart    time.Duration
	isSlotEnding bool
	// isSlotFull is set once a chunk has used up this slot's allowance.
	isSlotFull bool
	// slotWeight is the weight closed in this slot, plus the previous slot's excess over its allowance.
	slotWeight, previousSlotWeight int
	// hasEarlyTip is set once this slot has requested the acknowledgements of an early chunk.
	hasEarlyTip bool

	certifier
	rateControl
}

type ownChunk struct {
	header *lane.Header
	// closedBatch was the latest batch when the chunk was closed.
	closedBatch uint64
	// slotWeight is that of the slot that the chunk ends, or 0.
	slotWeight int
	// certificate is the latest, or nil.
	certificate *lane.Certified
	// collection is nil unless acknowledgements are being collected.
	collection *collection
	// isRepeated is set if collection is not the first, so that its duration says nothing about the network.
	isRepeated bool
}

func (m *Machine) newOwner(state *lane.Lane) *owner {
	return &owner{head: lane.Tip{Member: state.Member, Generation: state.Generation, ID: state.ID}, slotStart: m.now}
}

// removeDelivered reports whether this process has closed all chunks of its member in outcome. A copy of it has the same chunk key.
func (o *owner) removeDelivered(outcome *lane.Outcome) (hasOnlyOwnChunks bool) {
	for _, header := range outcome.Delivered {
		if header.Member != o.head.Member {
			continue
		}
		if len(o.undelivered) == 0 || o.undelivered[0].header.ID != header.ID {
			return false
		}
		o.undelivered, o.deliveredOffset = slices.Delete(o.undelivered, 0, 1), header.EndOffset
	}
	return true
}

// SetQueuedWeight takes the sum of lane.ComputeWeight over the queued entries that the caller has not taken for an Actions.Close.
func (m *Machine) SetQueuedWeight(now time.Duration, weight int) {
	m.now = now
	if m.owner != nil {
		m.owner.queuedWeight = weight
	}
}

// HandleClosedChunk is HandleChunk and SetQueuedWeight for the chunk that answers Actions.Close. It is refused if the role has changed.
func (m *Machine) HandleClosedChunk(now time.Duration, header *lane.Header, queuedWeight int) (isAccepted bool) {
	m.now = now
	o := m.owner
	if o == nil || o.closing == nil || header.BuildParentTip() != o.head {
		return false
	}
	o.head, o.closing, o.queuedWeight = header.BuildTip(0), nil, queuedWeight
	o.undelivered = append(o.undelivered, &ownChunk{header: header, closedBatch: m.latest.number})
	o.slotWeight += int(header.Weight)
	m.actions.Broadcasts = append(m.actions.Broadcasts, header)
	m.recordDemand(header)
	if m.pool.chunks[header.ID] == nil {
		m.addChunk(header)
	}
	if o.isSlotEnding {
		m.endSlot()
	} else if o.queuedWeight > 0 && m.computeOwnAllowance()-o.slotWeight < entry.MaxSize {
		// The certificate then measures the transfer of the whole slot.
		o.isSlotFull = true
		m.requestSlotAcks()
	} else if !o.hasEarlyTip && 2*o.slotWeight >= o.previousSlotWeight {
		// A leader can cut this half of a large slot if the whole is late or exceeds the bound.
		o.hasEarlyTip = true
		m.requestAcks(o.undelivered[len(o.undelivered)-1])
	}
	return true
}

func (m *Machine) advanceOwner() {
	o := m.owner
	if o == nil {
		return
	}
	if o.closing == nil && m.now >= m.computeSlotEnd() {
		o.isSlotEnding = true
		if !m.requestClose(1) {
			m.endSlot()
		}
	}
	if o.closing == nil {
		m.requestClose(min(max(minEarlyWeight, o.previousSlotWeight/earlyDivisor), lane.MaxChunkWeight))
	}
	if o.closing == nil {
		m.pollDeadline(m.computeSlotEnd())
	}
	m.advanceCertifier()
}

// computeSlotEnd returns the last time at which a chunk can be closed and still be certified and verified for one of the next cuts.
func (m *Machine) computeSlotEnd() time.Duration {
	o, parameters := m.owner, m.latest.parameters
	period, earliest := parameters.GetPeriod(), o.slotStart+parameters.GetPeriod()/2
	earliest += time.Duration(m.pressure.extraPeriodCount) * period
	lead := o.estimateCertificationTime(parameters) + parameters.GetMaxRoundTrip()/2 + closingMargin
	phase := (m.estimateCutTime() - lead - earliest) % period
	return earliest + (phase+period)%period
}

// estimateCutTime returns the latest CutTime, moved to the earliest phase of the recent ones within a trip of it.
// Certificates reach this member and a leader with different delays.
func (m *Machine) estimateCutTime() time.Duration {
	latest, advance := m.cutTimes[len(m.cutTimes)-1], time.Duration(0)
	for _, earlier := range m.cutTimes {
		if difference := (latest - earlier) % m.latest.parameters.GetPeriod(); difference <= m.latest.parameters.GetMaxRoundTrip()/2 {
			advance = max(advance, difference)
		}
	}
	return latest - advance
}

// requestClose asks for a chunk if at least minWeight is queued and the lane has room.
func (m *Machine) requestClose(minWeight int) (isRequested bool) {
	o := m.owner
	if o.queuedWeight < minWeight || len(o.undelivered) >= lane.MaxHeaderCount || o.countUncertifiedSlots() >= maxUncertifiedSlotCount {
		return false
	}
	window := int(lane.ComputeCutBound(m.latest.parameters)) - int(o.head.EndOffset-o.deliveredOffset)
	remaining := m.computeOwnAllowance() - o.slotWeight
	if _, canCertify := m.selectTipBatch(); !canCertify || o.isSlotFull || remaining <= 0 || window < entry.MaxSize {
		return false
	}
	o.closing = &CloseRequest{
		Generation: o.head.Generation, MaxWeight: max(entry.MaxSize, min(remaining, window, lane.MaxChunkWeight)),
		parent: o.head, key: m.opener.chunkKey,
	}
	m.actions.Close = o.closing
	return true
}

func (o *owner) countUncertifiedSlots() (count int) {
	for _, chunk := range slices.Backward(o.undelivered) {
		if chunk.certificate != nil {
			break
		}
		if chunk.slotWeight > 0 {
			count++
		}
	}
	return count
}

// requestSlotAcks makes the last chunk that of its slot, and requests its acknowledgements, which cover the earlier ones.
func (m *Machine) requestSlotAcks() {
	o := m.owner
	if count := len(o.undelivered); count > 0 && o.undelivered[count-1].slotWeight == 0 {
		last := o.undelivered[count-1]
		last.slotWeight = max(1, o.slotWeight)
		if last.collection == nil && last.certificate == nil {
			m.requestAcks(last)
		}
	}
}

func (m *Machine) endSlot() {
	o := m.owner
	m.requestSlotAcks()
	if o.slotWeight == 0 && o.queuedWeight == 0 {
		o.recordIdleSlot()
	}
	// The allowance can also fall within a slot, which is no debt.
	debt := min(entry.MaxSize, max(0, o.slotWeight-m.computeOwnAllowance()))
	o.slotStart, o.previousSlotWeight, o.slotWeight = m.now, o.slotWeight, debt
	o.isSlotEnding, o.isSlotFull, o.hasEarlyTip = false, false, false
}
