package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
)

// StepClient ends when a client holds the verified certificate. The other steps are those of the members' traces.
const StepClient = "client"

// maxStragglerCount limits the list of the members that were most often last.
const maxStragglerCount = 5

// Phases says when the honest members ended each step of a batch.
// A step belongs to its batch, so the phases of consecutive batches may overlap.
type Phases struct {
	// BatchCount batches are in the run. RetriedBatchCount of them took several rounds, of which the last counts.
	BatchCount        int `json:"batch_count"`
	RetriedBatchCount int `json:"retried_batch_count"`
	// Steps is in ascending order of the median's end.
	Steps      []Phase     `json:"steps"`
	Stragglers []Straggler `json:"stragglers"`
}

// Phase describes one step. Its times are milliseconds from the batch's due time, which is the start of the slot after its parent's.
type Phase struct {
	Step       string `json:"step"`
	BatchCount int    `json:"batch_count"`
	// MemberCount members ended the step in the median batch.
	MemberCount int `json:"member_count"`
	// Each value of Median is the median, over the batches, of when that share of the members had ended the step. P99 is likewise.
	Median Quantiles `json:"median_batch_ms"`
	P99    Quantiles `json:"p99_batch_ms"`
	// TailMillis is the median, over the batches, of the time from 90% of the members to the last.
	TailMillis float64 `json:"tail_ms"`
	// LastCauses counts the batches by why their last member was last.
	LastCauses map[string]int `json:"last_causes"`
}

// Straggler is a member that was the last to end a step in LastCount cases.
type Straggler struct {
	Member       protocol.MemberID `json:"member"`
	Site         string            `json:"site,omitempty"`
	Host         int               `json:"host"`
	LastCount    int               `json:"last_count"`
	Causes       map[string]int    `json:"causes"`
	StealPercent float64           `json:"steal_percent"`
}

// stepEnd is when one member ended a step, by the real clock.
type stepEnd struct {
	member protocol.MemberID
	at     history.Instant
}

// batchSteps holds the ends of each step of one batch, in ascending order.
type batchSteps struct {
	*certifiedHeader
	due  history.Instant
	ends map[string][]stepEnd
}

// listBatchSteps returns the batches of the run whose parent is known. A member is left out of those during which its waits are.
func (c *meter) listBatchSteps() (batches []*batchSteps) {
	byBatch := make(map[uint64]*batchSteps)
	for _, header := range c.batches {
		parent := c.byBatch[header.Batch-1]
		if parent != nil && c.getWindow(0, c.run.Duration).contains(c.getGridTime(header)) {
			due := convertMillis(c.findNextSlotStart(parent.TimeUnixMillis)).Add(-header.clockOffset)
			byBatch[header.Batch] = &batchSteps{header, due, make(map[string][]stepEnd)}
			batches = append(batches, byBatch[header.Batch])
		}
	}
	exclusions := make(map[protocol.MemberID]spans)
	for _, member := range c.listObservedMembers() {
		exclusions[member] = c.listExclusions(member)
	}
	addEnd := func(batch uint64, step string, end stepEnd) {
		steps := byBatch[batch]
		excluded, isObserved := exclusions[end.member]
		if steps != nil && isObserved && !excluded.overlaps(span{min(steps.due, end.at), max(steps.due, end.at) + 1}) {
			steps.ends[step] = append(steps.ends[step], end)
		}
	}
	for member, deliveries := range c.deliveries {
		for _, d := range deliveries {
			addEnd(d.Batch, StepClient, stepEnd{member, d.heldAt})
		}
	}
	for _, record := range c.Records {
		if trace := record.Trace; trace != nil && byBatch[trace.Batch] != nil {
			clockOffset := c.findMemberClockOffset(trace.Member, byBatch[trace.Batch].firstSeen)
			for step, millis := range trace.StepMillis {
				addEnd(trace.Batch, step, stepEnd{trace.Member, convertMillis(trace.DueUnixMillis + millis).Add(-clockOffset)})
			}
		}
	}
	for _, batch := range batches {
		for _, ends := range batch.ends {
			slices.SortFunc(ends, func(a, b stepEnd) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.member, b.member)) })
		}
	}
	return batches
}

func (batch *batchSteps) computeQuantiles(step string) Quantiles {
	var offsets []float64
	for _, end := range batch.ends[step] {
		offsets = append(offsets, measure.ConvertToMillis(end.at.Sub(batch.due)))
	}
	return computeQuantiles(offsets)
}

func (c *meter) computePhases(batches []*batchSteps) Phases {
	phases := Phases{BatchCount: len(batches)}
	byStep, stragglers := make(map[string][]*batchSteps), make(map[protocol.MemberID]map[string]int)
	for _, batch := range batches {
		if len(batch.rounds) > 1 {
			phases.RetriedBatchCount++
		}
		for step := range batch.ends {
			byStep[step] = append(byStep[step], batch)
		}
	}
	for step, traced := range byStep {
		phase := Phase{Step: step, BatchCount: len(traced), LastCauses: make(map[string]int)}
		var halves, nineties, lasts, tails, memberCounts []float64
		for _, batch := range traced {
			quantiles, ends := batch.computeQuantiles(step), batch.ends[step]
			halves, nineties, lasts = append(halves, quantiles.P50), append(nineties, quantiles.P90), append(lasts, quantiles.Max)
			tails, memberCounts = append(tails, quantiles.Max-quantiles.P90), append(memberCounts, float64(len(ends)))
			cause, last := c.explainLastEnd(ends), ends[len(ends)-1].member
			phase.LastCauses[cause]++
			if cause != causeNone {
				if stragglers[last] == nil {
					stragglers[last] = make(map[string]int)
				}
				stragglers[last][cause]++
			}
		}
		summarize := func(percent int) Quantiles {
			return Quantiles{computePercentile(halves, percent), computePercentile(nineties, percent), computePercentile(lasts, percent)}
		}
		phase.Median, phase.P99, phase.TailMillis = summarize(50), summarize(99), computePercentile(tails, 50)
		phase.MemberCount = int(computePercentile(memberCounts, 50))
		phases.Steps = append(phases.Steps, phase)
	}
	slices.SortFunc(phases.Steps, func(a, b Phase) int {
		return cmp.Or(cmp.Compare(a.Median.P50, b.Median.P50), cmp.Compare(a.Step, b.Step))
	})
	phases.Stragglers = c.rankStragglers(stragglers)
	return phases
}

// The causes for being last, besides the kinds in delayingFaults.
const (
	causeNone     = "no_tail"
	causeDistance = "distance"
	causeStall    = "stall"
	causeClock    = "wrong_clock"
	causeSteal    = "steal"
	causeBusy     = "busy_machine"
	// causeWaiting remains for a member that had no defect, and so waited for a message.
	causeWaiting = "waiting"
)

const (
	// minTailDuration is the least time from the median member to the last that needs a cause.
	minTailDuration = 2 * time.Millisecond
	// A machine is a cause with at least minStealPercent of steal, or at most maxIdlePercent of idle time.
	minStealPercent, maxIdlePercent = 10, 10
)

var delayingFaults = []history.FaultKind{
	history.FaultCPULimit, history.FaultSlowDisk, history.FaultLinkDelay, history.FaultBandwidthLimit, history.FaultBlockedUDP,
	history.FaultBrokenRoute,
}

// explainLastEnd returns the first cause that applies to the last of ends. It compares that member with the median of its site.
func (c *meter) explainLastEnd(ends []stepEnd) string {
	last, median := ends[len(ends)-1], ends[(len(ends)-1)/2].at
	neighbors := slices.DeleteFunc(slices.Clone(ends), func(end stepEnd) bool { return c.getSite(end.member) != c.getSite(last.member) })
	siteMedian := neighbors[(len(neighbors)-1)/2].at
	delay, halfDuration := span{median, last.at}, last.at.Sub(median)/2
	ownDuration := last.at.Sub(max(median, siteMedian))
	switch {
	case last.at.Sub(median) < minTailDuration:
		return causeNone
	case c.faults.stalls[last.member].measureOverlap(delay) >= max(ownDuration, halfDuration)/2:
		return causeStall
	case ownDuration < halfDuration:
		return causeDistance
	}
	for _, kind := range delayingFaults {
		if c.faults.byKind[faultKey{kind, last.member}].overlaps(delay) {
			return string(kind)
		}
	}
	machine := c.machines[c.findHost(last.member)].computePercentages(delay)
	switch {
	case -c.findMemberClockOffset(last.member, last.at) >= ownDuration/2:
		return causeClock
	case machine.steal >= minStealPercent:
		return causeSteal
	case machine.idle+machine.ioWait <= maxIdlePercent && machine.user > 0:
		return causeBusy
	}
	return causeWaiting
}

func (c *meter) rankStragglers(causesByMember map[protocol.MemberID]map[string]int) (stragglers []Straggler) {
	for member, causes := range causesByMember {
		straggler := Straggler{Member: member, Site: c.getSite(member), Host: c.findHost(member), Causes: causes}
		straggler.StealPercent = c.machines[straggler.Host].computePercentages(c.getWindow(0, c.run.Duration)).steal
		for _, count := range causes {
			straggler.LastCount += count
		}
		stragglers = append(stragglers, straggler)
	}
	slices.SortFunc(stragglers, func(a, b Straggler) int { return cmp.Or(b.LastCount-a.LastCount, cmp.Compare(a.Member, b.Member)) })
	return stragglers[:min(len(stragglers), maxStragglerCount)]
}

// formatCauses shows the most frequent causes, with their shares.
func formatCauses(counts map[string]int, maxCauseCount int) string {
	totalCount := 0
	for _, count := range counts {
		totalCount += count
	}
	causes := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	var parts []string
	for _, cause := range causes[:min(len(causes), maxCauseCount)] {
		parts = append(parts, fmt.Sprintf("%s %.0f%%", cause, 100*computeShare(counts[cause], totalCount)))
	}
	return strings.Join(parts, ", ")
}

func (phases *Phases) formatLines() []string {
	if len(phases.Steps) == 0 {
		return nil
	}
	const rowFormat = "  %-20v %7v %7v %17v %17v %5v  %v"
	lines := []string{
		formatLine("phases", "%d batches, %d with several rounds; ms from the due time until half/90%%/all honest members ended each step",
			phases.BatchCount, phases.RetriedBatchCount),
		formatLine("", rowFormat, "step", "batches", "members", "median batch", "p99 batch", "tail", "why the last member was last"),
	}
	for _, phase := range phases.Steps {
		lines = append(lines, formatLine("", rowFormat,
			phase.Step, phase.BatchCount, phase.MemberCount, phase.Median, phase.P99,
			fmt.Sprintf("%.0f", phase.TailMillis), formatCauses(phase.LastCauses, 4)))
	}
	for index, straggler := range phases.Stragglers {
		label := ""
		if index == 0 {
			label = "most often last"
		}
		lines = append(lines, formatLine(label, "  member %d (%s, steal %.0f%%) in %d steps: %s", straggler.Member,
			strings.TrimSpace(fmt.Sprintf("%s host-%d", straggler.Site, straggler.Host)), straggler.StealPercent, straggler.LastCount,
			formatCauses(straggler.Causes, 2)))
	}
	return lines
}
