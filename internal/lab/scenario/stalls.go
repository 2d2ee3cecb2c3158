package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

// ActionStall suspends each of its members at random instants. Unlike a pause, it leaves them in the figures.
const ActionStall Action = "stall"

// Stalls holds the parameters of [ActionStall].
type Stalls struct {
	// MeanInterval is the mean time between the starts of two stalls of one member, which are a Poisson process.
	MeanInterval Duration `json:"mean_interval,omitempty"`
	MinStall     Duration `json:"min_stall,omitempty"`
	MaxStall     Duration `json:"max_stall,omitempty"`
	// TailIndex is the shape of a bounded Pareto distribution of the lengths. If it is 0, they are uniform.
	TailIndex float64 `json:"tail_index,omitempty"`
}

// Interval is the time from Begin to just before End, as offsets into the run.
type Interval struct{ Begin, End time.Duration }

func (stalls Stalls) validateParameters() error {
	switch {
	case stalls.MeanInterval < minRepeatInterval:
		return fmt.Errorf("mean_interval=%s, expected at least %s", stalls.MeanInterval, minRepeatInterval)
	case stalls.MinStall <= 0 || stalls.MaxStall < stalls.MinStall || stalls.MaxStall > maxDuration:
		return fmt.Errorf("min_stall=%s max_stall=%s, expected 0 < min_stall <= max_stall <= %s", stalls.MinStall, stalls.MaxStall, maxDuration)
	case stalls.TailIndex < 0:
		return fmt.Errorf("tail_index=%g, expected a positive value, or none for uniform lengths", stalls.TailIndex)
	}
	return nil
}

// computeLength is the inverse of the lengths' distribution function.
func (stalls Stalls) computeLength(quantile float64) time.Duration {
	low, high := float64(stalls.MinStall), float64(stalls.MaxStall)
	if stalls.TailIndex == 0 {
		return time.Duration(low + quantile*(high-low))
	}
	return time.Duration(low / math.Pow(1-quantile*(1-math.Pow(low/high, stalls.TailIndex)), 1/stalls.TailIndex))
}

// ListStalls returns the stalls of member id, disjoint and in ascending order. They depend only on the plan, and end within the timeline.
func (plan *Plan) ListStalls(id protocol.MemberID) []Interval {
	var stalls []Interval
	for index, fault := range plan.Occurrences {
		if fault.Action != ActionStall || !fault.HasMember(id) {
			continue
		}
		random := rand.New(rand.NewPCG(plan.Seed, uint64(index+1)<<32|uint64(id)))
		drawInterval := func() time.Duration { return time.Duration(random.ExpFloat64() * float64(fault.MeanInterval)) }
		end := min(fault.End, plan.Duration)
		for begin := fault.Begin + drawInterval(); begin < end; begin += drawInterval() {
			stalls = append(stalls, Interval{begin, min(begin+fault.computeLength(random.Float64()), end)})
		}
	}
	return mergeIntervals(stalls)
}

func mergeIntervals(intervals []Interval) (merged []Interval) {
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Compare(a.Begin, b.Begin) })
	for _, next := range intervals {
		if last := len(merged) - 1; last >= 0 && next.Begin <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
