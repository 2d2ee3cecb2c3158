// Package entrymeter says when entries are due, and computes their figures from what applications recorded.
//
// An entry's latency runs from the instant at which it is due until every honest firm's stream shows it. That instant follows
// from the load alone, so an entry that is refused or never posted is late, and refusing work improves no figure.
package entrymeter

import (
	"math"
	"slices"
	"sort"
	"time"

	"laketon.example/laketon/internal/lab/history"
)

// Schedule holds the due offsets of one sender's entries, which are numbered from 0.
type Schedule struct {
	// segments is in ascending order. The last has the rate 0.
	segments []segment
	// lag, from 0 to 1, delays each entry by that part of the interval between two, so that senders are not synchronous.
	lag float64
}

// segment has a constant rate, in entries a second, from start until the next segment. volume is the integral of the rate before start.
type segment struct {
	start        time.Duration
	rate, volume float64
}

// BuildSchedules returns the schedules of senderCount senders for a valid load that lasts for duration, the busiest first.
func BuildSchedules(load *history.EntryLoad, senderCount int, duration time.Duration) []*Schedule {
	shares, starts := computeShares(senderCount, load.BusiestShare), listRateChanges(load, duration)
	schedules := make([]*Schedule, senderCount)
	for rank, share := range shares {
		schedule, volume := &Schedule{lag: float64(rank) / float64(senderCount)}, 0.0
		for index, start := range starts[:len(starts)-1] {
			weight := share
			if bursts := load.Bursts; rank == 0 && bursts != nil && history.Duration(start)%bursts.Interval >= bursts.Interval-bursts.Duration {
				weight = max(share, (1-share)*bursts.BusiestShare/(1-bursts.BusiestShare))
			}
			rate := load.EntriesPerSecond * weight * computePhaseFactor(load, start)
			schedule.segments = append(schedule.segments, segment{start, rate, volume})
			volume += rate * (starts[index+1] - start).Seconds()
		}
		schedule.segments = append(schedule.segments, segment{duration, 0, volume})
		schedules[rank] = schedule
	}
	return schedules
}

// computeShares returns shares that are proportional to 1/rank^exponent. They are equal if busiestShare is below 1/senderCount.
func computeShares(senderCount int, busiestShare float64) []float64 {
	shares := make([]float64, senderCount)
	setExponent := func(exponent float64) {
		total := 0.0
		for index := range shares {
			shares[index] = math.Pow(float64(index+1), -exponent)
			total += shares[index]
		}
		for index := range shares {
			shares[index] /= total
		}
	}
	if busiestShare == 0 || senderCount == 0 {
		setExponent(1)
		return shares
	}
	const maxExponent, stepsPerUnit = 64, 1 << 20
	step := sort.Search(maxExponent*stepsPerUnit, func(step int) bool {
		setExponent(float64(step) / stepsPerUnit)
		return shares[0] >= busiestShare
	})
	setExponent(float64(step) / stepsPerUnit)
	return shares
}

// listRateChanges returns the offsets at which a rate can change, in ascending order from 0 to duration.
func listRateChanges(load *history.EntryLoad, duration time.Duration) []time.Duration {
	offsets := []time.Duration{0, duration}
	for _, phase := range load.Phases {
		offsets = append(offsets, time.Duration(phase.From), time.Duration(phase.To))
	}
	if bursts := load.Bursts; bursts != nil {
		for end := bursts.Interval; time.Duration(end-bursts.Duration) < duration; end += bursts.Interval {
			offsets = append(offsets, time.Duration(end-bursts.Duration), time.Duration(end))
		}
	}
	slices.Sort(offsets)
	return slices.DeleteFunc(slices.Compact(offsets), func(offset time.Duration) bool { return offset > duration })
}

func computePhaseFactor(load *history.EntryLoad, offset time.Duration) float64 {
	factor := 1.0
	for _, phase := range load.Phases {
		if time.Duration(phase.From) <= offset && offset < time.Duration(phase.To) {
			factor *= phase.Factor
		}
	}
	return factor
}

// CountDueEntries returns the number of entries that are due before offset.
func (schedule *Schedule) CountDueEntries(offset time.Duration) int {
	offset = max(offset, 0)
	current := schedule.segments[sort.Search(len(schedule.segments), func(index int) bool { return schedule.segments[index].start > offset })-1]
	return max(0, int(math.Ceil(current.volume+current.rate*(offset-current.start).Seconds()-schedule.lag)))
}

// CountEntries returns the number of all entries.
func (schedule *Schedule) CountEntries() int { return schedule.CountDueEntries(math.MaxInt64) }

// GetDueOffset returns when the entry with number is due. number must be below [Schedule.CountEntries].
func (schedule *Schedule) GetDueOffset(number int) time.Duration {
	volume := float64(number) + schedule.lag
	index := sort.Search(len(schedule.segments)-1, func(index int) bool { return schedule.segments[index].volume > volume })
	current := schedule.segments[index-1]
	return current.start + time.Duration((volume-current.volume)/current.rate*float64(time.Second))
}
