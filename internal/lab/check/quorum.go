package check

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol/document"
)

const (
	// faultDelay bounds the time from a fault's record until it has reached every member.
	faultDelay = time.Second
	// minStallDuration, and as many as minStallSlotCount slots, is a time without a certificate that a member must have reported.
	minStallDuration  = 3500 * time.Millisecond
	minStallSlotCount = 7
)

// checkQuorumNeeded looks for a header that was proposed well inside an outage. One prepared before it may be delivered at any time.
func (c *progressChecker) checkQuorumNeeded(result *Result) {
	for _, outage := range c.faults.noQuorum {
		bound := time.Duration(c.findTerm(outage.start).MemberSet.Parameters.MaxTimeErrorMillis) * time.Millisecond
		inner := span{outage.start.Add(faultDelay + bound), min(outage.end.Add(-bound), c.end)}
		if inner.start >= inner.end {
			continue
		}
		result.CaseCount++
		for _, header := range c.headers {
			// After a clock step, a certified time can stand for several real instants. All must lie in the outage.
			if proposed := c.clock.listMatches(header.TimeUnixMillis, span{0, header.firstSeen}, c.getTimeBound(header.Header)); len(proposed) > 0 &&
				proposed[0].start >= outage.start.Add(faultDelay) && proposed[len(proposed)-1].end <= outage.end {
				result.judgeCase(false, "batch=%d was certified near %s, and no quorum was connected from %s", header.Batch, c.formatInstant(proposed[0].start), c.formatInstant(outage.start))
			}
		}
	}
}

// checkStallReports judges each time in which a running member delivered no certificate, whatever the cause.
func (c *progressChecker) checkStallReports(result *Result) {
	for _, member := range c.listObservedMembers() {
		excused := slices.Concat(spans{{0, c.run.Start}}, c.faults.stopped[member])
		for _, d := range c.deliveries[member] {
			excused = append(excused, span{d.receivedAt, d.receivedAt + 1})
		}
		for _, status := range c.statuses[member] {
			// A process that is starting does not answer yet.
			if status.state == "" && c.faults.stopped[member].overlaps(span{status.start.Add(-2 * faultDelay), status.end}) {
				excused = append(excused, status.span)
			}
		}
		for _, stall := range c.observed[member].subtractSpans(excused) {
			if stall.end.Sub(stall.start) < max(minStallDuration, minStallSlotCount*c.findTerm(stall.end).MemberSet.Parameters.GetPeriod()) {
				continue
			}
			result.judgeCase(slices.ContainsFunc(c.statuses[member], func(status statusSpan) bool {
				return status.overlaps(stall) && status.state != document.StateVoting && status.reason != ""
			}), "member=%d delivered nothing from %s to %s and reported no reason", member, c.formatInstant(stall.start), c.formatInstant(stall.end))
		}
	}
}
