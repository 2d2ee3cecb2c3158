package check

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// outcomeLatencies holds the latencies of requests by outcome.
type outcomeLatencies map[string]history.Histogram

var receiptKinds = []history.RequestKind{history.RequestTime, history.RequestStamp}

// sumTallies adds up the requests of kinds that were due in a second whose middle is in window.
func (c *meter) sumTallies(window span, kinds ...history.RequestKind) outcomeLatencies {
	sums := make(outcomeLatencies)
	for _, record := range c.Records {
		if tally := record.Tally; tally != nil && slices.Contains(kinds, tally.Kind) && window.contains(record.At.Add(time.Second/2)) {
			if sums[tally.Outcome] == nil {
				sums[tally.Outcome] = history.Histogram{}
			}
			sums[tally.Outcome].AddHistogram(tally.Latency)
		}
	}
	return sums
}

func (sums outcomeLatencies) countRequests() (count int) {
	for _, latencies := range sums {
		count += latencies.CountSamples()
	}
	return count
}

// sumRefusals returns the latencies of the requests that a node refused with a cause.
func (sums outcomeLatencies) sumRefusals() history.Histogram {
	refusals := history.Histogram{}
	for outcome, latencies := range sums {
		if !slices.Contains([]string{history.OutcomeOK, history.OutcomeInvalid, history.OutcomeNoAnswer, history.OutcomeNotSent}, outcome) {
			refusals.AddHistogram(latencies)
		}
	}
	return refusals
}

// countRefusals sums the whole of each run of members that overlaps window.
func (c *meter) countRefusals(window span, members []protocol.MemberID) (count int) {
	for _, record := range c.Records {
		if run := record.Refusals; run != nil && slices.Contains(members, run.Member) && window.overlaps(span{run.Start, record.At}) {
			count += run.Count
		}
	}
	return count
}

// refusalRun is a time in which an available member gave no receipt to any request.
type refusalRun struct {
	*history.Refusals
	span
}

// findLongestRefusalRun considers only the parts of runs that lie in window and outside their member's exclusions.
func (c *meter) findLongestRefusalRun(window span, members []protocol.MemberID) (longest refusalRun) {
	for _, record := range c.Records {
		run := record.Refusals
		if run == nil || record.At-run.Start <= longest.end-longest.start || !slices.Contains(members, run.Member) {
			continue
		}
		for _, part := range (spans{window.intersectSpan(span{run.Start, record.At})}).mergeSpans().subtractSpans(c.listExclusions(run.Member)) {
			if part.end-part.start > longest.end-longest.start {
				longest = refusalRun{run, part}
			}
		}
	}
	return longest
}
