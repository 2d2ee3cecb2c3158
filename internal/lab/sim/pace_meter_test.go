package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// paceMeter measures the slots from firstSlot up to endSlot.
type paceMeter struct {
	simulation         *Simulation
	report             *paceReport
	firstSlot, endSlot int
	// maxCatchUpTime is how long a member stays left out after an outage, unless it is served sooner.
	maxCatchUpTime time.Duration
	// isArchiveSyncTimed adds the archive's sync, before which a node withholds a batch, to each wait.
	isArchiveSyncTimed bool
	// members is indexed by id, and nil for a member that does not count.
	members []*meteredMember
	phases  phaseRecorder
}

type meteredMember struct {
	*member
	nextSlot int
	// deliveredAt is the time of the latest delivery, and servedAt that of the latest one within its slot.
	deliveredAt, servedAt time.Duration
	cutOffUntil           time.Duration
	waits                 histogram
}

// getOutageEnd returns the end of the latest time in which m is stopped, paused or cut off.
func (m *meteredMember) getOutageEnd() time.Duration {
	if len(m.processes) == 0 {
		return math.MaxInt64
	}
	return max(m.cutOffUntil, m.processes[0].startedAt, m.processes[0].pausedUntil)
}

func newPaceMeter(s *Simulation, slotCount int, isCounted func(*member) bool) *paceMeter {
	firstSlot := int(s.now/s.getPeriod()) + 1
	meter := &paceMeter{simulation: s, report: newPaceReport(), firstSlot: firstSlot, endSlot: firstSlot + slotCount, members: make([]*meteredMember, len(s.members))}
	meter.phases = make(phaseRecorder)
	for _, m := range s.listMembers(func(m *member) bool { return m.isHonest() && isCounted(m) }) {
		meter.members[m.id] = &meteredMember{member: m, nextSlot: firstSlot, deliveredAt: meter.getSlotStart(firstSlot), servedAt: s.now, waits: make(histogram)}
	}
	return meter
}

// measurePace runs slotCount slots, from the next one on, and measures the honest members for which isCounted holds.
// The slots in which a member was stopped or paused do not count for it.
func measurePace(s *Simulation, slotCount int, isCounted func(*member) bool) *paceReport {
	return newPaceMeter(s, slotCount, isCounted).runSlots()
}

func (meter *paceMeter) getSlotStart(slot int) time.Duration {
	return time.Duration(slot) * meter.simulation.getPeriod()
}

func (meter *paceMeter) getSlot(header *protocol.Header) int {
	return int(meter.simulation.oracle.convertTime(header.TimeUnixMillis) / meter.simulation.getPeriod())
}

func (meter *paceMeter) isMeasured(header *protocol.Header) bool {
	return meter.firstSlot <= meter.getSlot(header) && meter.getSlot(header) < meter.endSlot
}

func (meter *paceMeter) runSlots() *paceReport {
	s, report := meter.simulation, meter.report
	s.onDelivery = meter.recordDelivery
	s.runFor(meter.getSlotStart(meter.firstSlot) - s.now)
	s.onTimeRequest = meter.recordTimeRequest
	s.network.onSend = func(sender *process, message *wire.Message, size, recipientCount int) {
		meter.phases.recordSend(sender, message)
		if sender.isHonest() {
			report.messageCounts[getMessageKind(message)] += recipientCount
			report.byteCount += size * recipientCount
		}
	}
	s.runFor(meter.getSlotStart(meter.endSlot) - s.now)
	s.network.onSend, s.onTimeRequest = nil, nil
	counted := slices.DeleteFunc(slices.Clone(meter.members), func(m *meteredMember) bool { return m == nil })
	pending := counted
	s.runUntil(baseProgressTimeout, func() bool {
		for len(pending) > 0 && (pending[0].nextSlot == meter.endSlot || len(pending[0].processes) == 0) {
			pending = pending[1:]
		}
		return len(pending) == 0
	})
	s.onDelivery, report.slotCount, report.eventCounts = nil, meter.endSlot-meter.firstSlot, s.counts
	for _, m := range counted {
		meter.recordWaits(m, meter.endSlot, s.now)
		report.worstMemberWait = max(report.worstMemberWait, m.waits.computeQuantile(0.99))
	}
	for _, committed := range s.oracle.chain[1:] {
		if meter.isMeasured(committed.header) {
			meter.recordBatch(committed)
			meter.recordPhases(committed)
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(report.lateCounts)) {
		report.lateSlots = append(report.lateSlots, fmt.Sprintf("%d/%d:%d", s.scenario.Seed, slot, report.lateCounts[slot]))
	}
	return report
}

func (meter *paceMeter) recordDelivery(receiver *member, header *protocol.Header) {
	s, m, deliveredAt := meter.simulation, meter.members[receiver.id], meter.simulation.now
	if m == nil {
		return
	}
	if meter.isArchiveSyncTimed {
		deliveredAt += m.drawSyncDelay()
	}
	if !meter.recordWaits(m, meter.getSlot(header), deliveredAt) {
		return
	}
	meter.report.addLatency("age", deliveredAt-s.oracle.convertTime(header.TimeUnixMillis))
	for _, batch := range meter.listNewlySealed(header) {
		meter.report.addLatency("seal", deliveredAt-meter.getSlotStart(meter.getSlot(s.oracle.chain[batch].header)))
	}
}

// listNewlySealed returns the batches whose seals header makes final.
func (meter *paceMeter) listNewlySealed(header *protocol.Header) (batches []uint64) {
	s := meter.simulation
	for batch := range header.IterateNewEarlySeals() {
		batches = append(batches, batch)
	}
	dueBatch := header.Batch - uint64(s.scenario.Parameters.SealLag)
	if header.SealDigest != nil && s.oracle.chain[header.Batch-1].header.FindEarlySeal(dueBatch) == nil {
		batches = append(batches, dueBatch)
	}
	return batches
}

// recordWaits ends the waits of m for the slots up to slot, and reports whether the last of them counts.
func (meter *paceMeter) recordWaits(m *meteredMember, slot int, deliveredAt time.Duration) (isCounted bool) {
	s, report := meter.simulation, meter.report
	outageEnd := m.getOutageEnd()
	for ; m.nextSlot <= slot && m.nextSlot < meter.endSlot; m.nextSlot++ {
		start := meter.getSlotStart(m.nextSlot)
		wait, gap := max(0, deliveredAt-start), deliveredAt-m.deliveredAt
		isServed := wait < s.getPeriod() && m.nextSlot == slot
		if m.deliveredAt = deliveredAt; isServed {
			if m.servedAt < outageEnd && outageEnd <= deliveredAt {
				report.addLatency("catchUp", deliveredAt-outageEnd)
			}
			m.servedAt = deliveredAt
		}
		isCatchingUp := m.servedAt < outageEnd && start-meter.maxCatchUpTime < outageEnd
		if isCounted = outageEnd <= start && !isCatchingUp; !isCounted {
			report.totals["left-out pair"]++
			continue
		}
		report.maxGap = max(report.maxGap, gap)
		report.waitCounts[wait.Milliseconds()]++
		m.waits[wait.Milliseconds()]++
		report.addLatency("site "+s.network.conditions.getSiteName(m.id), wait)
		if !s.members[s.getHead().Coordinator].isLiar && s.getHead().Round == s.getHead().ParentRound+1 {
			report.addLatency("honest coordinator", wait)
		}
		if report.pairCount++; isServed {
			report.servedCount++
		} else {
			report.lateCounts[m.nextSlot]++
		}
	}
	return isCounted
}

func (meter *paceMeter) recordTimeRequest(m *member, latency time.Duration, isAnswered bool) {
	if metered := meter.members[m.id]; metered != nil && metered.getOutageEnd() <= meter.simulation.now-latency {
		if meter.report.addLatency("timeRequest", latency); isAnswered {
			meter.report.totals["answered request"]++
		}
	}
}

func (meter *paceMeter) recordBatch(committed committedHeader) {
	s, report, header := meter.simulation, meter.report, committed.header
	report.batchCount++
	report.failedRoundCount += int(header.Round - header.ParentRound - 1)
	report.totals["sealed batch"] += len(meter.listNewlySealed(header))
	report.totals["site "+s.network.conditions.getSiteName(header.Leader)]++
	if s.members[header.Coordinator].isLiar {
		report.lyingBatchCount++
	}
	var offsets []time.Duration
	for _, m := range s.listMembers((*member).isHonest) {
		offsets = append(offsets, m.clockOffset)
	}
	if slices.Sort(offsets); s.oracle.proposals[committed.hash].certifiedAt+offsets[len(offsets)/2] < s.oracle.convertTime(header.TimeUnixMillis) {
		report.totals["early batch"]++
	}
}

// sampleWorkloads adds the workload of each honest member in each slot to its role. A sample ends
// a quarter of the way through the next slot, so that it holds one round at any lead.
func (meter *paceMeter) sampleWorkloads() {
	s := meter.simulation
	for slot := meter.firstSlot; slot < meter.endSlot; slot++ {
		s.schedule(meter.getSlotStart(slot)+s.getPeriod()/4-s.now, func() {
			for _, m := range s.listMembers((*member).isHonest) {
				if slot > meter.firstSlot && len(m.processes) > 0 {
					meter.report.addWorkload(getRole(m), &m.workload, 1)
					meter.report.noteBusiest(getRole(m), m.workload)
					meter.report.maxCPUTime = max(meter.report.maxCPUTime, m.workload.cpuTime)
				}
				m.workload = newWorkload()
			}
		})
	}
}

func getRole(m *member) string {
	switch {
	case m.id == m.simulation.getHead().Coordinator:
		return "coordinator"
	case slices.Contains(m.processes[0].engine.ListCollectors(), m.id):
		return "collector"
	default:
		return "member"
	}
}

// sampleProofs records, for each liar that gets proved, the time from the first honest member's proof until every running one has it.
func (meter *paceMeter) sampleProofs() {
	s, firstProofTimes, isComplete := meter.simulation, make(map[protocol.MemberID]time.Duration), make(map[protocol.MemberID]bool)
	for at := meter.getSlotStart(meter.firstSlot); s.scenario.AreProofsShared && at <= meter.getSlotStart(meter.endSlot); at += s.getPeriod() / 2 {
		s.schedule(at-s.now, func() {
			holders := s.listMembers(func(m *member) bool { return m.isHonest() && len(m.processes) > 0 })
			for _, liar := range s.listMembers(func(m *member) bool { return m.isLiar && !isComplete[m.id] }) {
				hasProof := func(m *member) bool { return m.processes[0].evidence.accused[liar.id] }
				if firstProofTimes[liar.id] == 0 && slices.ContainsFunc(holders, hasProof) {
					firstProofTimes[liar.id] = s.now
					meter.report.totals["proved liar"]++
				}
				if isComplete[liar.id] = !slices.ContainsFunc(holders, func(m *member) bool { return !hasProof(m) }); isComplete[liar.id] {
					meter.report.addLatency("proof", s.now-firstProofTimes[liar.id])
				}
			}
		})
	}
}
