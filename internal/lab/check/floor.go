package check

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// pairKey names a (slot, member) pair by the slot's start.
type pairKey struct {
	start  history.Instant
	member protocol.MemberID
}

// Floor is the least wait that the run's machines allowed, over the pairs that count for the wait.
type Floor struct {
	Latency
	// The ratios divide the wait's percentile by the floor's. They are 0 without a floor.
	P50Ratio float64 `json:"p50_ratio"`
	P99Ratio float64 `json:"p99_ratio"`
}

// findCompletion returns when work of duration ends, if it may begin at start and makes no progress during suspensions.
func findCompletion(start history.Instant, duration time.Duration, suspensions spans) history.Instant {
	for _, suspension := range suspensions {
		if suspension.start > start.Add(duration) {
			break
		}
		if suspension.end > start {
			start, duration = suspension.end, duration-max(suspension.start.Sub(start), 0)
		}
	}
	return start.Add(duration)
}

// computePairFloors returns the floor of each counted pair of the run whose member's probe has a sample.
//
// Each member whose pair counts sends at the slot's start, or at the end of its stall. Its datagram takes as long as that of
// its probe. A member's work begins once a quorum has arrived, or all that do arrive, and stops during its own stalls.
func (c *meter) computePairFloors() map[pairKey]time.Duration {
	type sampleKey struct{ probe, round int }
	samples := make(map[sampleKey]*history.Probe)
	for _, record := range c.Records {
		if record.Probe != nil {
			samples[sampleKey{record.Probe.Index, record.Probe.Round}] = record.Probe
		}
	}
	slots := c.listSlots(c.getWindow(0, c.run.Duration))
	counted := make([][]protocol.MemberID, slots.SlotCount)
	for _, member := range c.listObservedMembers() {
		for _, pair := range measure.ListPairs(slots, c.buildHistory(member)) {
			if int(member) < len(c.run.Probes) {
				counted[pair.SlotIndex] = append(counted[pair.SlotIndex], member)
			}
		}
	}
	floors := make(map[pairKey]time.Duration)
	for index, members := range counted {
		start := history.NewInstant(slots.GetSlotStart(index))
		sendTimes, quorumTimes := make([]history.Instant, len(members)), make(map[int]history.Instant)
		for position, member := range members {
			sendTimes[position] = findCompletion(start, 0, c.faults.stalls[member])
		}
		for _, member := range members {
			sample := samples[sampleKey{c.run.Probes[member], int(start.Sub(c.run.Start) / c.period)}]
			if sample == nil {
				continue
			}
			if quorumTimes[sample.Index] == 0 {
				quorumTimes[sample.Index] = c.findQuorumTime(start, sample, members, sendTimes)
			}
			workDuration := time.Duration(sample.WorkMicros) * time.Microsecond
			floors[pairKey{start, member}] = findCompletion(quorumTimes[sample.Index], workDuration, c.faults.stalls[member]).Sub(start)
		}
	}
	return floors
}

func (c *meter) findQuorumTime(
	start history.Instant, sample *history.Probe, senders []protocol.MemberID, sendTimes []history.Instant,
) history.Instant {
	var arrivals []history.Instant
	for position, sender := range senders {
		if probe := c.run.Probes[sender]; probe >= 0 && probe < len(sample.TripMicros) && sample.TripMicros[probe] != history.LostTrip {
			arrivals = append(arrivals, sendTimes[position]+history.Instant(sample.TripMicros[probe]))
		}
	}
	if len(arrivals) == 0 {
		return start
	}
	slices.Sort(arrivals)
	return arrivals[min(c.findTerm(start).QuorumSize, len(arrivals))-1]
}

func (c *meter) computeFloor(window span, members []protocol.MemberID, waits *Waits) Floor {
	var samples []time.Duration
	for key, duration := range c.pairFloors {
		if _, isSelected := slices.BinarySearch(members, key.member); isSelected && window.contains(key.start) {
			samples = append(samples, duration)
		}
	}
	floor := Floor{Latency: summarizeLatencies(samples)}
	if floor.P50Millis > 0 {
		floor.P50Ratio, floor.P99Ratio = waits.WaitP50Millis/floor.P50Millis, waits.WaitP99Millis/floor.P99Millis
	}
	return floor
}

func (floor *Floor) formatFloorLine() string {
	if floor.SampleCount == 0 {
		return formatLine("floor", "not measured")
	}
	return formatLine("floor", "%s in %d pairs; the wait is %.2f times its p50 and %.2f times its p99",
		floor.Latency, floor.SampleCount, floor.P50Ratio, floor.P99Ratio)
}

// checkFloorRatio has no data unless at least half of the pairs have a floor.
func (e *expectationCheck) checkFloorRatio(waits *Waits) {
	if e.MaxFloorRatio == 0 {
		return
	}
	floor := e.computeFloor(e.window, slices.Sorted(slices.Values(e.members)), waits)
	if 2*floor.SampleCount < waits.PairCount {
		floor.SampleCount = 0
	}
	e.judgeFigure("max_floor_ratio", e.MaxFloorRatio, floor.SampleCount, floor.P99Ratio <= e.MaxFloorRatio,
		"%.2f (%.1f ms against %.1f ms)", floor.P99Ratio, waits.WaitP99Millis, floor.P99Millis)
}
