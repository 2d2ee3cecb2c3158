package check

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
)

const (
	// maxRecoveringDuration is how long after a fault a member's own report that it is recovering excuses it.
	maxRecoveringDuration = 65 * time.Second
	// settleDuration is how long a quorum gets to link again before its pace is judged.
	settleDuration = 5 * time.Second
	// A stall may last maxStallSlotCount periods, plus maxStallRoundTripCount of the longest round trips.
	maxStallSlotCount      = 30
	maxStallRoundTripCount = 15

	// The default limits catch a cluster that limps. Scenarios state the real targets.
	defaultServedShare       = 0.75
	defaultHonestServedShare = 0.95
)

// progressChecker judges when batches were and were not certified.
type progressChecker struct{ *availability }

func (c *progressChecker) checkProgress(result *Result) {
	var instants spans
	for _, header := range c.batches {
		instants = append(instants, span{header.firstSeen, header.firstSeen + 1})
	}
	for _, stall := range c.viable.subtractSpans(instants) {
		limit := maxStallSlotCount*c.findTerm(stall.start).MemberSet.Parameters.GetPeriod() + maxStallRoundTripCount*time.Duration(c.run.RoundTrip)
		result.judgeCase(stall.end.Sub(stall.start) <= limit, "no batch was certified from %s to %s, expected one within %s", c.formatInstant(stall.start), c.formatInstant(stall.end), limit)
	}
}

// checkDefaultLimits judges the slots in which progress was possible and that no expectation limits.
func (c *meter) checkDefaultLimits() []*Result {
	if !c.run.HasDefaultLimits {
		return nil
	}
	var covered spans
	for _, expectation := range c.run.Expectations {
		if expectation.HasProgressLimit() {
			covered = append(covered, c.getWindow(expectation.From, expectation.GetEnd(c.run.Duration)))
		}
	}
	for _, outage := range c.viable.invertSpans() {
		covered = append(covered, span{outage.start.Add(-faultDelay), outage.end.Add(settleDuration)})
	}
	var total Waits
	for _, window := range (spans{c.getWindow(0, c.run.Duration)}).subtractSpans(covered) {
		waits := c.computeWaits(window, c.listObservedMembers())
		total.PairCount, total.ServedPairCount = total.PairCount+waits.PairCount, total.ServedPairCount+waits.ServedPairCount
		total.HonestPairCount, total.HonestServedPairCount = total.HonestPairCount+waits.HonestPairCount, total.HonestServedPairCount+waits.HonestServedPairCount
	}
	e := &expectationCheck{meter: c, Expectation: new(history.Expectation)}
	judgeShare := func(name string, limit float64, servedCount, pairCount int) {
		if share := computeShare(servedCount, pairCount); pairCount > 0 {
			e.judgeFigure(name, limit, pairCount, share >= limit, "%.5f (%d of %d pairs)", share, servedCount, pairCount)
			e.results[len(e.results)-1].setStatus()
		}
	}
	judgeShare("default_served_share", defaultServedShare, total.ServedPairCount, total.PairCount)
	judgeShare("default_served_share_under_honest", defaultHonestServedShare, total.HonestServedPairCount, total.HonestPairCount)
	return e.results
}

// checkExercised returns a result for each of names that is not a promise with a case.
func checkExercised(names []string, promises []*Result) (results []*Result) {
	for _, name := range names {
		if !slices.ContainsFunc(promises, func(result *Result) bool {
			return result.Name == name && result.CaseCount > 0 && result.Status != StatusNotApplicable
		}) {
			results = append(results, &Result{Name: "exercises", Text: name, Status: StatusNotExercised, Note: "the scenario is meant to test this promise"})
		}
	}
	return results
}
