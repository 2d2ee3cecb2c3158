package check

import (
	"slices"
	"sort"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// maxRecoveryDuration is the most time after an outage that is left out of the waits. Catching up has its own figure.
const maxRecoveryDuration = 3 * time.Second

// Waits describes the slots of one window at a set of honest members.
type Waits struct {
	measure.Statistics
	// OutagePairCount pairs are left out because the scenario had stopped the member or kept it from a quorum, or no
	// client observed it. RecoveryPairCount more lie between an outage's end and the member's next current certificate.
	OutagePairCount   int `json:"left_out_outage_pair_count"`
	RecoveryPairCount int `json:"left_out_recovery_pair_count"`
	// MissedSlotCount slots have no batch although some member's pair counts; in LeftOutSlotCount slots, no pair counts.
	MissedSlotCount  int `json:"missed_slot_count"`
	LeftOutSlotCount int `json:"left_out_slot_count"`
	// MissedSlots holds the first missed slots, as offsets into the run.
	MissedSlots []string `json:"missed_slots,omitempty"`
	// BatchShare is the share of the slots that are not missed, among those that are not left out.
	BatchShare float64 `json:"batch_share"`
	Attribution
}

// buildDeliveries puts the certificates of member on the real slot grid.
func (c *meter) buildDeliveries(member protocol.MemberID) (deliveries []measure.Delivery) {
	for _, d := range c.deliveries[member] {
		heldAt := d.heldAt.Add(d.clockOffset - d.clockOffset.Round(c.period))
		deliveries = append(deliveries, measure.Delivery{Batch: d.Batch, CertifiedTime: c.getGridTime(d.certifiedHeader).GetTime(), HeldAt: heldAt.GetTime()})
	}
	return deliveries
}

func (c *meter) buildHistory(member protocol.MemberID) measure.History {
	entry := measure.History{Member: member, Deliveries: c.buildDeliveries(member), ObservedUntil: c.end.GetTime()}
	for _, excluded := range c.listExclusions(member) {
		entry.Excluded = append(entry.Excluded, measure.Interval{Start: excluded.start.GetTime(), End: excluded.end.GetTime()})
	}
	return entry
}

// findNextSlotStart returns the start of the slot after the one that holds timeUnixMillis.
func (c *meter) findNextSlotStart(timeUnixMillis int64) int64 {
	current := c.terms[0]
	for _, term := range c.terms[1:] {
		if current.ComputeSlotStart(term.handover.TimeUnixMillis) <= timeUnixMillis {
			current, timeUnixMillis = term, max(timeUnixMillis, term.handover.TimeUnixMillis)
		}
	}
	return current.ComputeNextSlotStart(&protocol.Header{TimeUnixMillis: timeUnixMillis})
}

// listSlots returns the slots that start in window.
func (c *meter) listSlots(window span) (slots measure.Window) {
	for start := c.findNextSlotStart(int64(window.start-1) / 1000); ; start = c.findNextSlotStart(start) {
		if slots.Boundaries = append(slots.Boundaries, time.UnixMilli(start)); convertMillis(start) >= window.end {
			slots.Start, slots.SlotCount = slots.Boundaries[0], len(slots.Boundaries)-1
			return slots
		}
	}
}

func (c *meter) computeWaits(window span, members []protocol.MemberID) Waits {
	slots := c.listSlots(window)
	getSlot := func(index int) span {
		return span{history.NewInstant(slots.GetSlotStart(index)), history.NewInstant(slots.GetSlotStart(index + 1))}
	}
	var waits Waits
	var histories []measure.History
	isCounted, hasBatch := make([]bool, slots.SlotCount), make(map[int]bool)
	for _, member := range members {
		absences, exclusions := c.listAbsences(member), c.listExclusions(member)
		entry := c.buildHistory(member)
		for _, d := range entry.Deliveries {
			hasBatch[sort.Search(len(slots.Boundaries), func(index int) bool { return slots.Boundaries[index].After(d.CertifiedTime) })-1] = true
		}
		histories = append(histories, entry)
		for index := range slots.SlotCount {
			switch slot := getSlot(index); {
			case absences.overlaps(slot):
				waits.OutagePairCount++
			case exclusions.overlaps(slot):
				waits.RecoveryPairCount++
			default:
				isCounted[index] = true
			}
		}
	}
	waits.Statistics = measure.ComputeStatistics(slots, histories)
	for index := range slots.SlotCount {
		if !isCounted[index] {
			waits.LeftOutSlotCount++
		} else if !hasBatch[index] {
			if waits.MissedSlotCount++; waits.MissedSlotCount <= maxExampleCount {
				waits.MissedSlots = append(waits.MissedSlots, c.formatInstant(getSlot(index).start))
			}
		}
	}
	waits.BatchShare = computeShare(waits.SlotCount-waits.LeftOutSlotCount-waits.MissedSlotCount, waits.SlotCount-waits.LeftOutSlotCount)
	waits.Attribution = c.attributeSlots(slots, histories)
	return waits
}

func computeShare(count, totalCount int) float64 { return float64(count) / float64(max(totalCount, 1)) }

// catchUp is the time from the end of an outage or partition until a member held a current certificate.
type catchUp struct {
	member   protocol.MemberID
	healedAt history.Instant
	// duration is a lower bound if isInterrupted is set: the next outage or the end of the recording came first.
	duration      time.Duration
	isInterrupted bool
}

func (c *meter) listCatchUps(window span, members []protocol.MemberID) (catchUps []catchUp) {
	for _, member := range members {
		outages := c.faults.listOutages(member)
		heals := slices.Concat(outages, c.faults.partitioned)
		for _, present := range c.listAbsences(member).invertSpans() {
			for _, heal := range heals {
				if window.contains(heal.end) && present.contains(heal.end) {
					recovery := c.findRecovery(member, heal.end)
					catchUps = append(catchUps, catchUp{member, heal.end, min(recovery, present.end).Sub(heal.end), recovery > present.end})
				}
			}
		}
	}
	return slices.Compact(catchUps)
}
