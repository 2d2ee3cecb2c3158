package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// paceReport holds the measurements of one or more runs.
type paceReport struct {
	// waitCounts counts (slot, member) pairs by their wait in milliseconds. A slot without a batch waits for the next batch.
	waitCounts                              map[int64]int
	pairCount, servedCount                  int
	slotCount, batchCount, failedRoundCount int
	lyingBatchCount                         int
	// maxGap is the longest time between two deliveries at one member.
	maxGap time.Duration
	// messageCounts counts what honest members sent, by kind and for each recipient.
	messageCounts map[string]int
	byteCount     int
	lateSlots     []string
	// eventCounts holds the simulation's counts.
	eventCounts map[string]int
}

func newPaceReport() *paceReport {
	return &paceReport{waitCounts: make(map[int64]int), messageCounts: make(map[string]int), eventCounts: make(map[string]int)}
}

// measurePace runs slotCount slots, from the next one on, and measures the honest members for which isCounted holds.
// The slots in which a member was stopped or paused do not count for it.
func measurePace(s *Simulation, slotCount int, isCounted func(*member) bool) *paceReport {
	report, period := newPaceReport(), s.getPeriod()
	firstSlot := int(s.now/period) + 1
	endSlot := firstSlot + slotCount
	getSlot := func(header *protocol.Header) int { return int(s.oracle.convertTime(header.TimeUnixMillis) / period) }
	nextSlots, deliveryTimes, lateCounts := make([]int, len(s.members)), make([]time.Duration, len(s.members)), make(map[int]int)
	counted := s.listMembers(func(m *member) bool { return m.isHonest() && isCounted(m) })
	for _, m := range counted {
		nextSlots[m.id], deliveryTimes[m.id] = firstSlot, time.Duration(firstSlot)*period
	}
	pendingCount := slotCount * len(counted)
	recordDelivery := func(m *member, slot int) {
		for next := &nextSlots[m.id]; *next > 0 && *next <= slot && *next < endSlot; *next++ {
			if pendingCount--; len(m.processes) == 0 || max(m.processes[0].startedAt, m.processes[0].pausedUntil) > time.Duration(*next)*period {
				deliveryTimes[m.id] = s.now
				continue
			}
			wait := max(0, s.now-time.Duration(*next)*period)
			report.maxGap, deliveryTimes[m.id] = max(report.maxGap, s.now-deliveryTimes[m.id]), s.now
			report.waitCounts[wait.Milliseconds()]++
			if report.pairCount++; wait < period && *next == slot {
				report.servedCount++
			} else {
				lateCounts[*next]++
			}
		}
	}
	s.onDelivery = func(m *member, header *protocol.Header) { recordDelivery(m, getSlot(header)) }
	s.runFor(time.Duration(firstSlot)*period - s.now)
	s.network.onSend = func(sender *process, message *wire.Message, size, recipientCount int) {
		if sender.isHonest() {
			report.messageCounts[getMessageKind(message)] += recipientCount
			report.byteCount += size * recipientCount
		}
	}
	s.runFor(time.Duration(endSlot)*period - s.now)
	s.network.onSend = nil
	s.runUntil(baseProgressTimeout, func() bool { return pendingCount == 0 })
	s.onDelivery, report.slotCount, report.eventCounts = nil, slotCount, s.counts
	for _, m := range counted {
		recordDelivery(m, endSlot)
	}
	for _, committed := range s.oracle.chain[1:] {
		if header := committed.header; getSlot(header) >= firstSlot && getSlot(header) < endSlot {
			report.batchCount++
			report.failedRoundCount += int(header.Round - header.ParentRound - 1)
			if s.members[header.Coordinator].isLiar {
				report.lyingBatchCount++
			}
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(lateCounts)) {
		report.lateSlots = append(report.lateSlots, fmt.Sprintf("%d/%d:%d", s.scenario.Seed, slot, lateCounts[slot]))
	}
	return report
}

func (report *paceReport) addReport(other *paceReport) {
	for wait, count := range other.waitCounts {
		report.waitCounts[wait] += count
	}
	for kind, count := range other.messageCounts {
		report.messageCounts[kind] += count
	}
	for name, count := range other.eventCounts {
		report.eventCounts[name] += count
	}
	report.pairCount += other.pairCount
	report.servedCount += other.servedCount
	report.slotCount += other.slotCount
	report.batchCount += other.batchCount
	report.failedRoundCount += other.failedRoundCount
	report.lyingBatchCount += other.lyingBatchCount
	report.byteCount += other.byteCount
	report.maxGap, report.lateSlots = max(report.maxGap, other.maxGap), append(report.lateSlots, other.lateSlots...)
}

func (report *paceReport) getServedShare() float64 {
	return float64(report.servedCount) / float64(report.pairCount)
}

func (report *paceReport) computeWait(quantile float64) time.Duration {
	remaining := quantile * float64(report.pairCount)
	for _, wait := range slices.Sorted(maps.Keys(report.waitCounts)) {
		if remaining -= float64(report.waitCounts[wait]); remaining <= 0 {
			return time.Duration(wait) * time.Millisecond
		}
	}
	return 0
}

func (report *paceReport) String() string {
	const maxListedSlotCount = 30
	var kinds []string
	messageCount, counts := 0, report.eventCounts
	for _, kind := range slices.Sorted(maps.Keys(report.messageCounts)) {
		count := report.messageCounts[kind]
		if messageCount += count; count >= report.slotCount {
			kinds = append(kinds, fmt.Sprintf("%s=%d", kind, count/report.slotCount))
		}
	}
	return fmt.Sprintf("served=%.3f%% p50=%s p99=%s maxWait=%s maxGap=%s batches=%d/%d lyingBatches=%d failedRounds=%d\n"+
		"in all: audits=%d passedOverTickets=%d convictions=%d refusedTimeRequests=%d honestMessagesOverBudget=%d\n"+
		"per slot: messages=%d kB=%d (%s)\nlateSlots=%d, as seed/slot:members: %s",
		100*report.getServedShare(), report.computeWait(0.5), report.computeWait(0.99), report.computeWait(1), report.maxGap.Round(time.Millisecond),
		report.batchCount, report.slotCount, report.lyingBatchCount, report.failedRoundCount,
		counts["audit"], counts["passed-over ticket"], counts["conviction"], counts["refused time request"], counts["honest message over budget"],
		messageCount/report.slotCount, report.byteCount/report.slotCount/1000, strings.Join(kinds, ", "),
		len(report.lateSlots), strings.Join(report.lateSlots[:min(len(report.lateSlots), maxListedSlotCount)], " "))
}
