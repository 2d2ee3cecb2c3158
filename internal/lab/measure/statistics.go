// Package measure records the certificates that a cluster's members deliver to
// clients, checks them, and computes the wait and the resource use.
//
// The wait of a (slot, member) pair runs from the slot's start until a client of
// that member holds the slot's verified certificate. A slot without a
// certificate waits for the next certificate.
package measure

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// ErrViolation means that a member delivered an invalid certificate, or that the deliveries are inconsistent.
var ErrViolation = errors.New("violation")

// Delivery is one verified certificate at one client.
type Delivery struct {
	Batch         uint64
	HeaderHash    protocol.Hash
	ParentHash    protocol.Hash
	CertifiedTime time.Time
	// HeldAt is the arrival time plus the duration of verification.
	HeldAt time.Time
}

// History is what one member delivered, in order of arrival.
type History struct {
	Member     protocol.MemberID
	Deliveries []Delivery
	// ObservedUntil is when recording ended, or when the member died. Slots that end later are not counted.
	ObservedUntil time.Time
	// Excluded lists disjoint intervals in ascending order. Slots that overlap one are not counted, and a gap ends at one.
	Excluded []Interval
}

// Interval is the time from Start to just before End.
type Interval struct{ Start, End time.Time }

// Overlaps reports whether interval has an instant from start to just before end.
func (interval Interval) Overlaps(start, end time.Time) bool {
	return interval.Start.Before(end) && start.Before(interval.End)
}

// Window is a run of consecutive slots.
type Window struct {
	// Start is the start of the first slot.
	Start     time.Time
	Period    time.Duration
	SlotCount int
	// Boundaries, if set, holds the start of each slot and the end of the last, in place of Period.
	Boundaries []time.Time
}

// NewWindow returns the slots of genesis that cover duration, from the first that starts after earliest.
// The start time of genesis must not be after earliest.
func NewWindow(genesis *protocol.Genesis, earliest time.Time, duration time.Duration) Window {
	period := genesis.MemberSet.Parameters.GetPeriod()
	origin := time.UnixMilli(genesis.StartTimeUnixMillis)
	elapsed := earliest.Sub(origin)
	return Window{
		Start:     origin.Add(elapsed.Truncate(period) + period),
		Period:    period,
		SlotCount: int((duration + period - 1) / period),
	}
}

// GetSlotStart returns the start of the slot at index. Index SlotCount gives the window's end.
func (window Window) GetSlotStart(index int) time.Time {
	if window.Boundaries != nil {
		return window.Boundaries[index]
	}
	return window.Start.Add(time.Duration(index) * window.Period)
}

// CheckHistories returns an [ErrViolation] unless each member delivered consecutive batches,
// all members agree on each batch's header, and each header extends its predecessor with a later time.
func CheckHistories(histories []History) error {
	type origin struct {
		Delivery
		member protocol.MemberID
	}
	batches := make(map[uint64]origin)
	for _, history := range histories {
		for index, delivery := range history.Deliveries {
			if expected := history.Deliveries[0].Batch + uint64(index); delivery.Batch != expected {
				return fmt.Errorf("%w: member=%d delivered batch=%d, expected %d", ErrViolation, history.Member, delivery.Batch, expected)
			}
			if first, isKnown := batches[delivery.Batch]; !isKnown {
				batches[delivery.Batch] = origin{delivery, history.Member}
			} else if first.HeaderHash != delivery.HeaderHash {
				return fmt.Errorf("%w: batch=%d has headerHash=%s at member=%d and headerHash=%s at member=%d",
					ErrViolation, delivery.Batch, first.HeaderHash, first.member, delivery.HeaderHash, history.Member)
			}
		}
	}
	numbers := slices.Sorted(maps.Keys(batches))
	for index := 1; index < len(numbers); index++ {
		earlier, later := batches[numbers[index-1]], batches[numbers[index]]
		if !later.CertifiedTime.After(earlier.CertifiedTime) {
			return fmt.Errorf("%w: batch=%d has timeUnixMillis=%d, expected more than %d of batch=%d",
				ErrViolation, later.Batch, later.CertifiedTime.UnixMilli(), earlier.CertifiedTime.UnixMilli(), earlier.Batch)
		}
		if later.Batch == earlier.Batch+1 && later.ParentHash != earlier.HeaderHash {
			return fmt.Errorf("%w: batch=%d has parentHash=%s, expected %s", ErrViolation, later.Batch, later.ParentHash, earlier.HeaderHash)
		}
	}
	return nil
}

// Statistics summarizes the waits in a window. Percentiles use the nearest rank.
type Statistics struct {
	SlotCount int `json:"slot_count"`
	// BatchCount is the number of batches whose certified time is in the window.
	BatchCount int `json:"batch_count"`
	// PairCount is the number of (slot, member) pairs, and ServedPairCount the
	// number whose client held that slot's certificate before the slot ended.
	PairCount       int     `json:"pair_count"`
	ServedPairCount int     `json:"served_pair_count"`
	ServedShare     float64 `json:"served_share"`
	// UnansweredPairCount is the number of pairs that were still waiting when recording
	// ended. They count with their wait until then, which is a lower bound.
	UnansweredPairCount  int               `json:"unanswered_pair_count"`
	WaitP50Millis        float64           `json:"wait_p50_ms"`
	WaitP99Millis        float64           `json:"wait_p99_ms"`
	WaitMaxMillis        float64           `json:"wait_max_ms"`
	WorstMember          protocol.MemberID `json:"worst_member"`
	WorstMemberP99Millis float64           `json:"worst_member_wait_p99_ms"`
	// LongestGapMillis is the longest interval of the window in which one member delivered nothing.
	LongestGapMillis float64 `json:"longest_gap_ms"`
	// The time error of a batch is the distance between its certified time and
	// the recorder's clock when the first client held its certificate.
	TimeErrorP50Millis float64 `json:"time_error_p50_ms"`
	TimeErrorMaxMillis float64 `json:"time_error_max_ms"`
}

// ComputeStatistics summarizes histories, which must have passed [CheckHistories], over window.
func ComputeStatistics(window Window, histories []History) Statistics {
	statistics := Statistics{SlotCount: window.SlotCount}
	var allWaits []time.Duration
	for _, history := range histories {
		var waits []time.Duration
		for _, pair := range ListPairs(window, history) {
			if waits = append(waits, pair.Wait); pair.IsServed {
				statistics.ServedPairCount++
			} else if pair.IsUnanswered {
				statistics.UnansweredPairCount++
			}
		}
		allWaits = append(allWaits, waits...)
		if p99 := ComputePercentileMillis(waits, 99); p99 > statistics.WorstMemberP99Millis {
			statistics.WorstMember, statistics.WorstMemberP99Millis = history.Member, p99
		}
		statistics.LongestGapMillis = max(statistics.LongestGapMillis, ConvertToMillis(computeLongestGap(window, history)))
	}
	if statistics.PairCount = len(allWaits); statistics.PairCount > 0 {
		statistics.ServedShare = float64(statistics.ServedPairCount) / float64(statistics.PairCount)
	}
	statistics.WaitP50Millis = ComputePercentileMillis(allWaits, 50)
	statistics.WaitP99Millis = ComputePercentileMillis(allWaits, 99)
	statistics.WaitMaxMillis = ComputePercentileMillis(allWaits, 100)
	timeErrors := computeTimeErrors(window, histories)
	statistics.BatchCount = len(timeErrors)
	statistics.TimeErrorP50Millis = ComputePercentileMillis(timeErrors, 50)
	statistics.TimeErrorMaxMillis = ComputePercentileMillis(timeErrors, 100)
	return statistics
}

// Pair is the outcome of one slot at one member.
type Pair struct {
	SlotIndex int
	Wait      time.Duration
	// IsUnanswered means that Wait is a lower bound.
	IsServed, IsUnanswered bool
}

// ListPairs returns the slots of window that count for history.
func ListPairs(window Window, history History) (pairs []Pair) {
	remaining := history.Deliveries
	for slot := range window.SlotCount {
		start, end := window.GetSlotStart(slot), window.GetSlotStart(slot+1)
		if end.After(history.ObservedUntil) {
			break
		}
		if slices.ContainsFunc(history.Excluded, func(interval Interval) bool { return interval.Overlaps(start, end) }) {
			continue
		}
		for len(remaining) > 0 && remaining[0].CertifiedTime.Before(start) {
			remaining = remaining[1:]
		}
		if len(remaining) == 0 {
			pairs = append(pairs, Pair{SlotIndex: slot, Wait: history.ObservedUntil.Sub(start), IsUnanswered: true})
			continue
		}
		next := remaining[0]
		pairs = append(pairs, Pair{SlotIndex: slot, Wait: max(next.HeldAt.Sub(start), 0), IsServed: next.CertifiedTime.Before(end) && next.HeldAt.Before(end)})
	}
	return pairs
}

func computeLongestGap(window Window, history History) (longest time.Duration) {
	previous, end := window.Start, window.GetSlotStart(window.SlotCount)
	if history.ObservedUntil.Before(end) {
		end = history.ObservedUntil
	}
	boundaries := slices.Clone(history.Excluded)
	for _, delivery := range history.Deliveries {
		boundaries = append(boundaries, Interval{delivery.HeldAt, delivery.HeldAt})
	}
	slices.SortFunc(boundaries, func(a, b Interval) int { return a.Start.Compare(b.Start) })
	for _, boundary := range boundaries {
		if boundary.End.After(previous) && boundary.Start.Before(end) {
			longest, previous = max(longest, boundary.Start.Sub(previous)), boundary.End
		}
	}
	return max(longest, end.Sub(previous))
}

func computeTimeErrors(window Window, histories []History) (timeErrors []time.Duration) {
	end := window.GetSlotStart(window.SlotCount)
	earliest := make(map[uint64]Delivery)
	for _, history := range histories {
		for _, delivery := range history.Deliveries {
			if delivery.CertifiedTime.Before(window.Start) || !delivery.CertifiedTime.Before(end) {
				continue
			}
			if first, isKnown := earliest[delivery.Batch]; !isKnown || delivery.HeldAt.Before(first.HeldAt) {
				earliest[delivery.Batch] = delivery
			}
		}
	}
	for _, delivery := range earliest {
		timeErrors = append(timeErrors, delivery.HeldAt.Sub(delivery.CertifiedTime).Abs())
	}
	return timeErrors
}

// ComputePercentileMillis sorts durations and returns the value at the nearest rank, or 0 if there is none.
func ComputePercentileMillis(durations []time.Duration, percent int) float64 {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return ConvertToMillis(durations[(len(durations)*percent+99)/100-1])
}

// ConvertToMillis returns duration in milliseconds, rounded to microseconds.
func ConvertToMillis(duration time.Duration) float64 {
	return math.Round(float64(duration)/float64(time.Microsecond)) / 1000
}
