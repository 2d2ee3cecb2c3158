package check

import (
	"slices"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// A change must be in effect after changeEpochCount epochs and changeSlackBatchCount more batches.
const (
	changeEpochCount      = 3
	changeSlackBatchCount = 60
)

func isApplied(change *history.Change, before, set *protocol.MemberSet) bool {
	isMember := func(id protocol.MemberID) bool { return set.FindMember(id) != nil }
	return !slices.ContainsFunc(change.Leaving, isMember) && change.MergeParameters(set.Parameters) == set.Parameters &&
		!slices.ContainsFunc(change.Reinstated, func(id protocol.MemberID) bool { return !slices.Contains(set.Reinstated, id) }) &&
		!slices.ContainsFunc(change.Rotating, func(id protocol.MemberID) bool { return isMember(id) && !hasRotated(id, before, set) })
}

func hasRotated(id protocol.MemberID, before, after *protocol.MemberSet) bool {
	earlier, later := before.FindMember(id), after.FindMember(id)
	return earlier != nil && later != nil && later.KeySequence != earlier.KeySequence
}

// membershipChecker judges the changes of the member set.
type membershipChecker struct{ *chainIndex }

func (c *membershipChecker) checkMemberChanges(result *Result) {
	var requests []history.Record
	for _, record := range c.Records {
		if record.Change == nil {
			continue
		}
		requests = append(requests, record)
		before := c.findTerm(record.At).MemberSet
		pending := span{record.At, c.findFirstTerm(record.At, func(set *protocol.MemberSet) bool { return isApplied(record.Change, before, set) })}
		batchCount, limit := c.countBatches(pending), changeEpochCount*int(before.Parameters.EpochLength)+changeSlackBatchCount
		if pending.end != maxInstant || batchCount > limit {
			result.judgeCase(batchCount <= limit, "the change %+v of %s was pending for %d batches, expected at most %d", *record.Change, c.formatInstant(record.At), batchCount, limit)
		} else {
			result.Note = "the run ended while a change was pending"
		}
	}
	// The history of a cluster that no scenario drives has no requests.
	for index := 1; index < len(c.terms) && len(requests) > 0; index++ {
		result.judgeCase(isRequested(c.terms[index-1].MemberSet, c.terms[index], requests), "member set %d has a change that nobody requested", index)
	}
}

// isRequested reports whether an earlier request explains each difference between before and the set of term.
func isRequested(before *protocol.MemberSet, term setTerm, requests []history.Record) bool {
	after := term.MemberSet
	var all history.Change
	hasParameters := after.Parameters == before.Parameters
	for _, record := range requests {
		if change := record.Change; record.At < term.start {
			all.Rotating, all.Leaving = append(all.Rotating, change.Rotating...), append(all.Leaving, change.Leaving...)
			all.Reinstated = append(all.Reinstated, change.Reinstated...)
			hasParameters = hasParameters || change.MergeParameters(before.Parameters) == after.Parameters
		}
	}
	return hasParameters && after.NextMemberID == before.NextMemberID && !slices.ContainsFunc(before.Members, func(member protocol.Member) bool {
		return after.FindMember(member.ID) == nil && !slices.Contains(all.Leaving, member.ID) ||
			hasRotated(member.ID, before, after) && !slices.Contains(all.Rotating, member.ID) ||
			slices.Contains(after.Reinstated, member.ID) && !slices.Contains(all.Reinstated, member.ID)
	})
}
