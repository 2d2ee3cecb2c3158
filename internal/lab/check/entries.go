package check

import (
	"iter"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/entrymeter"
	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/lab/measure"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// entryGraceBatchCount is the number of batches at the end of a run within which an entry or a batch may still be on its way.
const entryGraceBatchCount = 24

// entryChecker judges what applications got from honest gateways.
type entryChecker struct {
	*availability
	// applications holds the records of each application, in order. One that resumes after a power loss starts again, in another file.
	applications entrymeter.Applications
	// meter is nil in a run without gateways.
	meter     *entrymeter.Meter
	schedules map[protocol.MemberID]*entrymeter.Schedule
}

func newEntryChecker(available *availability) *entryChecker {
	c, indexes := &entryChecker{availability: available}, make(map[[2]int]int)
	for _, record := range c.Records {
		if record.Entries == nil {
			continue
		}
		key := [2]int{record.FileIndex, int(record.Entries.Member)}
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], c.applications = len(c.applications), append(c.applications, nil)
		}
		c.applications[indexes[key]] = append(c.applications[indexes[key]], record)
	}
	if c.run.Entries != nil {
		c.createMeter()
	}
	return c
}

func iterateStream(records []history.Record) iter.Seq2[protocol.MemberID, *history.EntryBatch] {
	return func(yield func(protocol.MemberID, *history.EntryBatch) bool) {
		for _, record := range records {
			if record.Entries.Streamed != nil && !yield(record.Entries.Member, record.Entries.Streamed) {
				return
			}
		}
	}
}

func (c *entryChecker) checkIdenticalStreams(result *Result) {
	c.applications.CheckIdenticalStreams(1, result.judgeCase)
}

func (c *entryChecker) checkOrder(result *Result) { c.applications.CheckOrder(result.judgeCase) }

func (c *entryChecker) checkAnswers(result *Result) { c.applications.CheckAnswers(result.judgeCase) }

func (c *entryChecker) checkProofs(result *Result) { c.applications.CheckProofs(result.judgeCase) }

func (c *entryChecker) checkStatuses(result *Result) {
	for _, records := range c.applications {
		for member, batch := range iterateStream(records) {
			if header, recording := c.byBatch[batch.Batch], c.findRecordingHeader(batch.Batch); header != nil && recording != nil {
				isValid := (batch.Status == document.SealVoid) == (recording.SealDigest == nil) && (batch.Status != document.SealInvalid || c.isLiar[header.Leader])
				result.judgeCase(isValid, "member=%d streamed batch=%d of leader=%d as %s, and its seal is %s", member, batch.Batch, header.Leader, batch.Status, formatSeal(recording.SealDigest))
			}
		}
	}
}

// checkCompleteness judges the members that were connected throughout the last batches, if they alone are enough to store a batch.
func (c *entryChecker) checkCompleteness(result *Result) {
	if len(c.batches) <= entryGraceBatchCount || c.meter == nil {
		return
	}
	c.checkLatency(result)
	due, last := c.batches[len(c.batches)-1-entryGraceBatchCount], c.batches[len(c.batches)-1]
	// The last batch can be recorded just after the observation ends on some host, whose members then count as absent.
	set, grace := c.getVerifier(last).MemberSet, span{c.batches[len(c.batches)-entryGraceBatchCount].firstSeen, min(c.batches[len(c.batches)-2].firstSeen, c.end)}
	// An application that resumed after a power loss must show what its predecessors had acknowledged too.
	acknowledgedCounts, latestStarts := make(map[protocol.MemberID]int), make(map[protocol.MemberID]history.Instant)
	for _, records := range c.applications {
		member := records[0].Entries.Member
		latestStarts[member] = max(latestStarts[member], records[0].At)
		for _, record := range records {
			if record.At < grace.start {
				acknowledgedCounts[member] = max(acknowledgedCounts[member], record.Entries.AcknowledgedCount)
			}
		}
	}
	connected := slices.DeleteFunc(slices.Clone(c.applications), func(records []history.Record) bool {
		member := records[0].Entries.Member
		faults := c.faults.listFaults(member, history.FaultImpaired, history.FaultSignerDown, history.FaultGatewayStopped)
		isDisturbed := uniteSpans(c.listAbsences(member), faults, c.faults.partitioned).overlaps(grace)
		return records[0].At < latestStarts[member] || set.FindMember(member) == nil || isDisturbed
	})
	if len(connected) < protocol.ComputeStorerThreshold(len(set.Members)) {
		return
	}
	for _, records := range connected {
		member := records[0].Entries.Member
		expectedCount, shownCount := acknowledgedCounts[member], 0
		// An answer may wait for finality, so only the schedule reveals a firm whose entries starve.
		if schedule := c.schedules[member]; schedule != nil && !c.run.Entries.IsOverload {
			expectedCount = max(expectedCount, schedule.CountDueEntries(grace.start.Sub(c.run.Start)))
		}
		var lastBatch uint64
		for _, batch := range iterateStream(records) {
			lastBatch = batch.Batch
			for _, own := range batch.Own {
				shownCount = max(shownCount, own.First+own.Count)
			}
		}
		result.judgeCase(shownCount >= expectedCount && lastBatch >= due.Batch,
			"the stream of member=%d ended at batch=%d with %d of its entries, expected at least %d and %d",
			member, lastBatch, shownCount, due.Batch, expectedCount)
	}
}

func (c *entryChecker) checkLatency(result *Result) {
	figures := c.meter.ComputeFigures(0, time.Duration(c.run.Duration))
	hasAnswer := slices.ContainsFunc(c.Records, func(record history.Record) bool { return record.Entries != nil && record.Entries.AcknowledgedCount > 0 })
	if limit := time.Duration(c.run.Entries.MaxP99); limit > 0 && figures.P99Millis > measure.ConvertToMillis(limit) {
		result.judgeCase(false, "entries had a latency of p99=%.0f ms, expected at most %s", figures.P99Millis, limit)
	} else if !hasAnswer || figures.NotFinalCount == figures.EntryCount {
		result.judgeCase(false, "no entry was acknowledged and became final, expected the scenario's load")
	}
}
