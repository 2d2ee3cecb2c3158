package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// Round is one attempt at a batch.
type Round struct {
	Round       uint64            `json:"round"`
	Coordinator protocol.MemberID `json:"coordinator"`
	IsByzantine bool              `json:"byzantine,omitempty"`
}

// Attribution relates the slots of a window to their coordinators.
type Attribution struct {
	LateSlots      []LateSlot `json:"late_slots,omitempty"`
	ByzantineTerms []Term     `json:"byzantine_terms,omitempty"`
	// MaxTermCostMillis is the highest Term.CostMillis.
	MaxTermCostMillis float64 `json:"max_coordinator_cost_ms"`
	// HonestPairCount pairs lie outside ByzantineTerms.
	HonestPairCount       int     `json:"pair_count_under_honest"`
	HonestServedPairCount int     `json:"served_pair_count_under_honest"`
	HonestServedShare     float64 `json:"served_share_under_honest"`
	HonestWait            Latency `json:"wait_under_honest"`
}

// LateSlot is a slot that some member was not served in.
type LateSlot struct {
	// Offset is the slot's start in the run.
	Offset          string  `json:"offset"`
	PairCount       int     `json:"pair_count"`
	ServedPairCount int     `json:"served_pair_count"`
	WaitMaxMillis   float64 `json:"wait_max_ms"`
	// Batch ended the wait, after Rounds. It is 0 if none did.
	Batch  uint64  `json:"batch"`
	Rounds []Round `json:"rounds"`
	waits  []time.Duration
}

// Term is a run of slots that waited for rounds of Byzantine coordinators.
type Term struct {
	Offset        string              `json:"offset"`
	Coordinators  []protocol.MemberID `json:"coordinators"`
	SlotCount     int                 `json:"slot_count"`
	LateSlotCount int                 `json:"late_slot_count"`
	WaitMaxMillis float64             `json:"wait_max_ms"`
	// CostMillis is the length of the late slots, divided by the number of Coordinators.
	CostMillis float64 `json:"cost_ms"`
}

func summarizeSlots(window measure.Window, histories []measure.History) []LateSlot {
	slots := make([]LateSlot, window.SlotCount)
	for _, entry := range histories {
		for _, pair := range measure.ListPairs(window, entry) {
			slot := &slots[pair.SlotIndex]
			slot.WaitMaxMillis = max(slot.WaitMaxMillis, measure.ConvertToMillis(pair.Wait))
			slot.waits = append(slot.waits, pair.Wait)
			if slot.PairCount++; pair.IsServed {
				slot.ServedPairCount++
			}
		}
	}
	return slots
}

// findAwaitedRounds returns the first batch of the slot at start or a later one, and its rounds. Those of
// its parent come first if no client had the parent at start.
func (c *meter) findAwaitedRounds(start history.Instant) (batch uint64, rounds []Round) {
	index := slices.IndexFunc(c.batches, func(header *certifiedHeader) bool { return c.getGridTime(header) >= start })
	if index < 0 {
		return 0, nil
	}
	if index > 0 && c.batches[index-1].firstSeen > start {
		rounds = c.batches[index-1].rounds
	}
	return c.batches[index].Batch, slices.Concat(rounds, c.batches[index].rounds)
}

func (c *meter) attributeSlots(window measure.Window, histories []measure.History) (result Attribution) {
	var honestWaits []time.Duration
	isInTerm := false
	for index, slot := range summarizeSlots(window, histories) {
		start := window.GetSlotStart(index)
		slot.Offset = c.formatInstant(history.NewInstant(start))
		slot.Batch, slot.Rounds = c.findAwaitedRounds(history.NewInstant(start))
		if slot.ServedPairCount < slot.PairCount {
			result.LateSlots = append(result.LateSlots, slot)
		}
		first := slices.IndexFunc(slot.Rounds, func(round Round) bool { return round.IsByzantine })
		if first < 0 {
			result.HonestPairCount += slot.PairCount
			result.HonestServedPairCount += slot.ServedPairCount
			honestWaits, isInTerm = append(honestWaits, slot.waits...), false
			continue
		}
		if !isInTerm || !slices.Contains(result.ByzantineTerms[len(result.ByzantineTerms)-1].Coordinators, slot.Rounds[first].Coordinator) {
			result.ByzantineTerms, isInTerm = append(result.ByzantineTerms, Term{Offset: slot.Offset}), true
		}
		result.ByzantineTerms[len(result.ByzantineTerms)-1].addSlot(slot, window.GetSlotStart(index+1).Sub(start))
	}
	for _, term := range result.ByzantineTerms {
		result.MaxTermCostMillis = max(result.MaxTermCostMillis, term.CostMillis)
	}
	result.HonestWait = summarizeLatencies(honestWaits)
	result.HonestServedShare = computeShare(result.HonestServedPairCount, result.HonestPairCount)
	return result
}

func (term *Term) addSlot(slot LateSlot, period time.Duration) {
	for _, round := range slot.Rounds {
		if round.IsByzantine && !slices.Contains(term.Coordinators, round.Coordinator) {
			term.Coordinators = append(term.Coordinators, round.Coordinator)
		}
	}
	if term.SlotCount++; slot.ServedPairCount < slot.PairCount {
		term.LateSlotCount++
	}
	term.WaitMaxMillis = max(term.WaitMaxMillis, slot.WaitMaxMillis)
	term.CostMillis = measure.ConvertToMillis(period * time.Duration(term.LateSlotCount) / time.Duration(len(term.Coordinators)))
}

// formatLines shows the first entries of each list. The JSON report has all.
func (attribution *Attribution) formatLines() (lines []string) {
	if terms := attribution.ByzantineTerms; len(terms) > 0 {
		lines = append(lines, formatLine("coordinators", "%d terms of liars, each costing at most %.0f ms; under honest ones %.3f%% of %d pairs served",
			len(terms), attribution.MaxTermCostMillis, 100*attribution.HonestServedShare, attribution.HonestPairCount))
	}
	costly := slices.DeleteFunc(slices.Clone(attribution.ByzantineTerms), func(term Term) bool { return term.LateSlotCount == 0 })
	for _, term := range costly[:min(len(costly), maxExampleCount)] {
		lines = append(lines, formatLine("", "  %s: liars %v, %d of %d slots late, wait %.0f ms", term.Offset, term.Coordinators, term.LateSlotCount, term.SlotCount, term.WaitMaxMillis))
	}
	if len(attribution.LateSlots) > 0 {
		lines = append(lines, formatLine("late slots", "%d; rounds as round:coordinator, with * for a liar", len(attribution.LateSlots)))
	}
	firstOfBatch := slices.CompactFunc(slices.Clone(attribution.LateSlots), func(a, b LateSlot) bool { return a.Batch == b.Batch })
	for _, slot := range firstOfBatch[:min(len(firstOfBatch), maxExampleCount)] {
		var rounds []string
		for _, round := range slot.Rounds[:min(len(slot.Rounds), maxExampleCount)] {
			if rounds = append(rounds, fmt.Sprintf("%d:%d", round.Round, round.Coordinator)); round.IsByzantine {
				rounds[len(rounds)-1] += "*"
			}
		}
		lines = append(lines, formatLine("", "  %s: %d of %d served, wait %.0f ms, batch %d, rounds %s",
			slot.Offset, slot.ServedPairCount, slot.PairCount, slot.WaitMaxMillis, slot.Batch, strings.Join(rounds, " ")))
	}
	return lines
}
