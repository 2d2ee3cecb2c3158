package check

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// Timeline holds the series of a run's chart. Its offsets are seconds from the run's start.
type Timeline struct {
	DurationSeconds float64       `json:"duration_s"`
	PeriodMillis    float64       `json:"period_ms"`
	Slots           []SlotFigure  `json:"slots"`
	Batches         []BatchFigure `json:"batches"`
	Faults          []FaultSpan   `json:"faults"`
}

// SlotFigure describes the counted pairs of one slot. The quantiles are over members.
type SlotFigure struct {
	OffsetSeconds   float64   `json:"offset_s"`
	PairCount       int       `json:"pair_count"`
	ServedPairCount int       `json:"served_pair_count"`
	Wait            Quantiles `json:"wait_ms"`
	Floor           Quantiles `json:"floor_ms,omitzero"`
}

// BatchFigure says when half of the members had ended each step of a batch that was due at OffsetSeconds.
// It omits a step that only a minority took.
type BatchFigure struct {
	OffsetSeconds float64            `json:"offset_s"`
	Batch         uint64             `json:"batch"`
	StepMillis    map[string]float64 `json:"steps_ms"`
}

// FaultSpan is a time in which some members had a fault of Kind, MemberCount of them in all.
type FaultSpan struct {
	Kind         string  `json:"kind"`
	BeginSeconds float64 `json:"begin_s"`
	EndSeconds   float64 `json:"end_s"`
	MemberCount  int     `json:"member_count"`
}

func (c *meter) buildTimeline() Timeline {
	window := c.getWindow(0, c.run.Duration)
	timeline := Timeline{DurationSeconds: time.Duration(c.run.Duration).Seconds(), PeriodMillis: measure.ConvertToMillis(c.period)}
	slots, members := c.listSlots(window), c.listObservedMembers()
	var histories []measure.History
	for _, member := range members {
		histories = append(histories, c.buildHistory(member))
	}
	for index, slot := range summarizeSlots(slots, histories) {
		start := history.NewInstant(slots.GetSlotStart(index))
		var waits, floors []float64
		for _, wait := range slot.waits {
			waits = append(waits, measure.ConvertToMillis(wait))
		}
		for _, member := range members {
			if floor, isMeasured := c.pairFloors[pairKey{start, member}]; isMeasured {
				floors = append(floors, measure.ConvertToMillis(floor))
			}
		}
		timeline.Slots = append(timeline.Slots,
			SlotFigure{c.convertToOffset(start), slot.PairCount, slot.ServedPairCount, computeQuantiles(waits), computeQuantiles(floors)})
	}
	for _, batch := range c.batchSteps {
		figure := BatchFigure{c.convertToOffset(batch.due), batch.Batch, make(map[string]float64)}
		for step, ends := range batch.ends {
			if 2*len(ends) >= len(batch.ends[StepClient]) {
				figure.StepMillis[step] = batch.computeQuantiles(step).P50
			}
		}
		timeline.Batches = append(timeline.Batches, figure)
	}
	timeline.Faults = c.listFaultSpans(window)
	return timeline
}

func (c *meter) convertToOffset(instant history.Instant) float64 {
	return instant.Sub(c.run.Start).Seconds()
}

// listFaultSpans joins the faults of one kind that overlap in time. The result is ordered by kind and then by time.
func (c *meter) listFaultSpans(window span) (faults []FaultSpan) {
	byKind := map[string]map[protocol.MemberID]spans{"stall": c.faults.stalls, "partition": {}, "wrong_clock": {}, "lying_coordinator": {}}
	for key, list := range c.faults.byKind {
		if byKind[string(key.kind)] == nil {
			byKind[string(key.kind)] = make(map[protocol.MemberID]spans)
		}
		byKind[string(key.kind)][key.member] = list
	}
	delete(byKind, "pause") // The state history.FaultPaused repeats that action.
	for _, member := range c.listGenesisMembers() {
		byKind["partition"][member], byKind["wrong_clock"][member] = c.faults.partitioned, c.listClockErrors(member, 0)
	}
	for _, batch := range c.batchSteps {
		for _, round := range batch.rounds {
			if turns := byKind["lying_coordinator"]; round.IsByzantine {
				turns[round.Coordinator] = append(turns[round.Coordinator], span{batch.due, max(batch.firstSeen, batch.due.Add(c.period))})
			}
		}
	}
	for kind, byMember := range byKind {
		var all spans
		for _, list := range byMember {
			all = append(all, list...)
		}
		for _, merged := range all.mergeSpans() {
			if !merged.overlaps(window) {
				continue
			}
			visible := merged.intersectSpan(window)
			fault := FaultSpan{Kind: kind, BeginSeconds: c.convertToOffset(visible.start), EndSeconds: c.convertToOffset(visible.end)}
			for _, list := range byMember {
				if list.overlaps(visible) {
					fault.MemberCount++
				}
			}
			faults = append(faults, fault)
		}
	}
	slices.SortFunc(faults, func(a, b FaultSpan) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.BeginSeconds, b.BeginSeconds))
	})
	return faults
}
