package check

import (
	"slices"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// clientChecker judges the answers, bundles and failovers that clients got.
type clientChecker struct{ *availability }

// checkBundles gives a member proofDeadline to fetch the proofs and batches that it lacks after a fault or a conviction.
func (c *clientChecker) checkBundles(result *Result) {
	for _, record := range c.Records {
		if record.Answer == nil || record.Answer.Bundle == nil {
			continue
		}
		member, bundle, start := record.Answer.Member, record.Answer.Bundle, record.Answer.Start
		header, recent := c.byBatch[bundle.LatestBatch], span{start.Add(-proofDeadline), record.At}
		delivered, hasDelivered := c.findLastDelivery(member, start.Add(-proofDeadline))
		isOverdue := func(convicted protocol.MemberID) bool {
			return !slices.ContainsFunc(c.batches, func(header *certifiedHeader) bool {
				return recent.contains(header.firstSeen) && c.byBatch[header.Batch-1] != nil && c.isEligible(convicted, header) && slices.Contains(c.listConvicted(header), convicted)
			})
		}
		switch {
		case header != nil && header.hash != bundle.LatestHeaderHash:
			result.judgeCase(false, "member=%d exported batch=%d with headerHash=%s, expected %s", member, header.Batch, bundle.LatestHeaderHash, header.hash)
		case header == nil || c.listDisconnections(member).overlaps(recent):
		case hasDelivered && delivered.Batch > bundle.LatestBatch:
			result.judgeCase(false, "member=%d exported up to batch=%d at %s, expected at least %d", member, bundle.LatestBatch, c.formatInstant(start), delivered.Batch)
		default:
			result.judgeCase(!slices.ContainsFunc(bundle.Unproved, isOverdue), "member=%d exported the convictions of %v without their proofs at %s", member, bundle.Unproved, c.formatInstant(start))
		}
	}
}

// checkFailover leaves wrong answers to valid_answers and time_answers.
func (c *clientChecker) checkFailover(result *Result) {
	for _, record := range c.Records {
		answer := record.Answer
		if answer == nil || answer.Kind != history.RequestFailover || answer.Outcome == history.OutcomeNoAnswer ||
			c.listExclusions(answer.Member).overlaps(span{answer.Start.Add(-settleDuration), record.At}) {
			continue
		}
		result.judgeCase(answer.Outcome != history.OutcomeWithheld, "a client of a lying node and member=%d failed at %s: %s", answer.Member, c.formatInstant(record.At), answer.Detail)
	}
}
