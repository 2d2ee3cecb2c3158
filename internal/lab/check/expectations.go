package check

import (
	"fmt"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// expectationCheck produces one result for each limit of an expectation.
type expectationCheck struct {
	*meter
	*history.Expectation
	window  span
	members []protocol.MemberID
	results []*Result
}

func (c *meter) checkExpectation(expectation *history.Expectation) []*Result {
	e := &expectationCheck{meter: c, Expectation: expectation, members: c.listObservedMembers()}
	e.window = c.getWindow(expectation.From, expectation.GetEnd(c.run.Duration))
	if len(expectation.Members) > 0 {
		e.members = expectation.Members
	}
	e.checkWaits()
	e.checkCompanions()
	e.checkRecoveries("max_catch_up", e.MaxCatchUp, "had no current certificate", e.listCatchUps)
	e.checkRecoveries("max_time_to_vote", e.MaxTimeToVote, "sent no vote", e.listRejoins)
	e.checkReasons()
	e.checkRequests()
	e.checkAccusedCount()
	e.checkConvictedCount()
	e.checkUsage()
	e.checkEntries()
	for _, result := range e.results {
		result.setStatus()
	}
	return e.results
}

func (e *expectationCheck) addResult(name string, limit any) *Result {
	result := &Result{Name: name, Text: fmt.Sprintf("%v from %s to %s", limit, e.From, e.GetEnd(e.run.Duration)), Note: "no data"}
	e.results = append(e.results, result)
	return result
}

// judgeFigure adds the result for a limit on one figure, which sampleCount samples support.
func (e *expectationCheck) judgeFigure(name string, limit any, sampleCount int, isMet bool, format string, arguments ...any) {
	if result := e.addResult(name, limit); sampleCount > 0 {
		result.Note = fmt.Sprintf(format, arguments...)
		result.judgeCase(isMet, "%s", result.Note)
		result.CaseCount = sampleCount
	}
}

func (e *expectationCheck) checkWaits() {
	waits := e.computeWaits(e.window, e.members)
	if e.MinServedShare != 0 {
		e.judgeFigure("min_served_share", e.MinServedShare, waits.PairCount, waits.ServedShare >= e.MinServedShare,
			"%.5f (%d of %d pairs)", waits.ServedShare, waits.ServedPairCount, waits.PairCount)
	}
	if e.MaxMissedSlots != nil {
		e.judgeFigure("max_missed_slots", *e.MaxMissedSlots, waits.SlotCount-waits.LeftOutSlotCount, waits.MissedSlotCount <= *e.MaxMissedSlots,
			"%d of %d slots %v", waits.MissedSlotCount, waits.SlotCount-waits.LeftOutSlotCount, waits.MissedSlots)
	}
	if e.MinBatchShare != 0 {
		e.judgeFigure("min_batch_share", e.MinBatchShare, waits.SlotCount-waits.LeftOutSlotCount, waits.BatchShare >= e.MinBatchShare, "%.5f", waits.BatchShare)
	}
	if limit := e.MinHonestServedShare; limit != 0 {
		e.judgeFigure("min_served_share_under_honest", limit, waits.HonestPairCount, waits.HonestServedShare >= limit, "%.5f", waits.HonestServedShare)
	}
	if limit := e.MaxCoordinatorCost; limit != 0 {
		e.judgeFigure("max_coordinator_cost", limit, len(waits.ByzantineTerms), waits.MaxTermCostMillis <= measure.ConvertToMillis(time.Duration(limit)),
			"%.0f ms in %d terms", waits.MaxTermCostMillis, len(waits.ByzantineTerms))
	}
	judgeWait := func(name string, limit history.Duration, actualMillis float64) {
		e.judgeLatency(name, limit, Latency{SampleCount: waits.PairCount, P99Millis: actualMillis})
	}
	judgeWait("max_wait_p99", e.MaxWaitP99, waits.WaitP99Millis)
	judgeWait("max_wait", e.MaxWait, waits.WaitMaxMillis)
	judgeWait("max_gap", e.MaxGap, waits.LongestGapMillis)
	judgeWait("max_member_wait_p99", e.MaxMemberWaitP99, waits.WorstMemberP99Millis)
	e.judgeLatency("max_wait_p99_under_honest", e.MaxHonestWaitP99, waits.HonestWait)
	if limit := e.MaxRecoveryPairCount; limit != nil {
		e.judgeFigure("max_recovery_pairs", *limit, waits.PairCount, waits.RecoveryPairCount <= *limit, "%d pairs", waits.RecoveryPairCount)
	}
	e.checkFloorRatio(&waits)
	if e.MaxWaitP99Ratio != 0 {
		quiet := e.computeWaits(e.getWindow(e.QuietFrom, e.QuietTo), e.members)
		e.judgeFigure("max_wait_p99_ratio", e.MaxWaitP99Ratio, min(waits.PairCount, quiet.PairCount), waits.WaitP99Millis <= e.MaxWaitP99Ratio*quiet.WaitP99Millis,
			"%.1f ms against %.1f ms from %s to %s", waits.WaitP99Millis, quiet.WaitP99Millis, e.QuietFrom, e.QuietTo)
	}
}

// checkRecoveries judges an interrupted case only if it has already exceeded limit.
func (e *expectationCheck) checkRecoveries(
	name string, limit history.Duration, symptom string, listCases func(span, []protocol.MemberID) []catchUp,
) {
	if limit == 0 {
		return
	}
	result := e.addResult(name, limit)
	var longest time.Duration
	for _, entry := range listCases(e.window, e.members) {
		if isTimely := entry.duration <= time.Duration(limit); !isTimely || !entry.isInterrupted {
			result.judgeCase(isTimely, "member=%d %s for %s after the heal at %s",
				entry.member, symptom, entry.duration, e.formatInstant(entry.healedAt))
			longest = max(longest, entry.duration)
			result.Note = fmt.Sprintf("at most %s in %d cases", longest, result.CaseCount)
		}
	}
}

func (e *expectationCheck) checkReasons() {
	judgeReason := func(name string, state document.State, reason string, requiredCount int) {
		var reporterCount, answeringCount int
		for _, member := range e.members {
			answeringCount += min(len(e.statuses[member]), 1)
			if slices.ContainsFunc(e.statuses[member], func(status statusSpan) bool {
				return status.overlaps(e.window) && status.state == state && status.reason == reason
			}) {
				reporterCount++
			}
		}
		e.judgeFigure(name, reason, answeringCount, reporterCount >= requiredCount, "reported by %d of %d members", reporterCount, len(e.members))
	}
	if e.LeaderlessReason != "" {
		judgeReason("leaderless_reason", document.StateStalled, e.LeaderlessReason, 1)
	}
	if e.HaltedReason != "" {
		judgeReason("halted_reason", document.StateHalted, e.HaltedReason, len(e.members))
	}
}

func (e *expectationCheck) checkRequests() {
	sums := e.sumTallies(e.window, receiptKinds...)
	judgeLatency := func(name string, limit history.Duration, latencies history.Histogram) {
		if actual := latencies.ComputePercentile(99); limit != 0 {
			e.judgeFigure(name, limit, latencies.CountSamples(), actual <= time.Duration(limit), "%s in %d requests", actual, latencies.CountSamples())
		}
	}
	judgeLatency("max_request_p99", e.MaxRequestP99, sums[history.OutcomeOK])
	judgeLatency("max_overload_p99", e.MaxOverloadP99, sums[history.OutcomeOverloaded])
	judgeLatency("max_refusal_p99", e.MaxRefusalP99, sums.sumRefusals())
	requestCount, receiptCount := sums.countRequests(), sums[history.OutcomeOK].CountSamples()
	if e.MinReceiptShare != 0 {
		e.judgeFigure("min_receipt_share", e.MinReceiptShare, requestCount, float64(receiptCount) >= e.MinReceiptShare*float64(requestCount), "%d of %d requests", receiptCount, requestCount)
	}
	if limit := e.MaxRefusalCount; limit != nil {
		count := e.countRefusals(e.window, e.members)
		e.judgeFigure("max_refusal_count", *limit, requestCount, count <= *limit, "%d refusals", count)
	}
	if e.MaxRefusalRun != 0 {
		run, description := e.findLongestRefusalRun(e.window, e.members), "no refusal"
		if run.Refusals != nil {
			description = fmt.Sprintf("%s at member=%d from %s with cause=%s", run.end.Sub(run.start), run.Member, e.formatInstant(run.start), run.Outcome)
		}
		e.judgeFigure("max_refusal_run", e.MaxRefusalRun, requestCount, run.end.Sub(run.start) <= time.Duration(e.MaxRefusalRun), "%s", description)
	}
}

func (e *expectationCheck) checkAccusedCount() {
	if e.MinAccusedCount == 0 {
		return
	}
	result, fewest := e.addResult("min_accused_count", e.MinAccusedCount), protocol.MaxMemberCount
	polled := e.listPolledMembers()
	for _, member := range e.members {
		if slices.Contains(polled, member) && !e.faults.stopped[member].overlaps(span{e.window.end - 1, e.window.end}) {
			count := e.evidence.countProofs(member, e.window.end)
			result.judgeCase(count >= e.MinAccusedCount, "member=%d held proofs against %d members", member, count)
			fewest = min(fewest, count)
			result.Note = fmt.Sprintf("at least %d at each of %d members", fewest, result.CaseCount)
		}
	}
}

func (e *expectationCheck) checkConvictedCount() {
	if e.MinConvictedCount == 0 {
		return
	}
	count := 0
	for _, header := range e.batches {
		if header.firstSeen <= e.window.end {
			count = max(count, header.Convicted.CountMembers())
		}
	}
	e.judgeFigure("min_convicted_count", e.MinConvictedCount, len(e.batches), count >= e.MinConvictedCount, "%d members", count)
}

func (e *expectationCheck) checkUsage() {
	usage := e.computeUsage(e.window, e.members)
	if e.MaxCoreShare != 0 {
		e.judgeFigure("max_core_share", e.MaxCoreShare, usage.MemberCount, usage.CoreShare.Max <= e.MaxCoreShare, "%.3f at member=%d", usage.CoreShare.Max, usage.BusiestMember)
	}
	judgeRate := func(name string, limit float64, rates slotRates) {
		if rate := rates.computeSpread(); limit != 0 {
			e.judgeFigure(name, limit, len(rates), rate.Max <= limit, "%.1f at the busiest member", rate.Max)
		}
	}
	judgeRate("max_frames_per_slot", e.MaxFramesPerSlot, e.computeSlotRates(e.members, readFrameCount))
	judgeRate("max_syncs_per_slot", e.MaxSyncsPerSlot, e.computeSlotRates(e.members, readSyncCount))
	if limit := e.MaxResidentMegabytes; limit != 0 {
		e.judgeFigure("max_rss_mb", limit, usage.MemberCount, usage.ResidentMegabytes.Max <= float64(limit), "%.0f MB", usage.ResidentMegabytes.Max)
	}
}
