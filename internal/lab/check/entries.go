package check

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// entryGraceBatchCount is the number of batches at the end of a run within which an entry or a batch may still be on its way.
const entryGraceBatchCount = 24

// entryChecker judges what applications got from honest gateways.
type entryChecker struct {
	*availability
	// applications holds the records of each application, in order. One that resumes after a power loss starts again, in another file.
	applications [][]history.Record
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
	hashes := make(map[uint64]protocol.Hash)
	for _, records := range c.applications {
		var previous uint64
		for member, batch := range iterateStream(records) {
			hashes[batch.Batch] = cmp.Or(hashes[batch.Batch], batch.LinesHash)
			result.judgeCase(batch.Batch == previous+1 && batch.LinesHash == hashes[batch.Batch],
				"member=%d streamed batch=%d with linesHash=%s, expected %d and %s", member, batch.Batch, batch.LinesHash, previous+1, hashes[batch.Batch])
			previous = batch.Batch
		}
	}
}

func (c *entryChecker) checkStatuses(result *Result) {
	for _, records := range c.applications {
		for member, batch := range iterateStream(records) {
			if header, recording := c.byBatch[batch.Batch], c.byBatch[batch.Batch+uint64(c.parameters.SealLag)]; header != nil && recording != nil {
				isValid := (batch.Status == document.SealVoid) == (recording.SealDigest == nil) && (batch.Status != document.SealInvalid || c.isLiar[header.Leader])
				result.judgeCase(isValid, "member=%d streamed batch=%d of leader=%d as %s, and its seal is %s", member, batch.Batch, header.Leader, batch.Status, formatSeal(recording.SealDigest))
			}
		}
	}
}

func (c *entryChecker) checkOrder(result *Result) {
	for _, records := range c.applications {
		expected := 0
		for member, batch := range iterateStream(records) {
			for _, own := range batch.Own {
				result.judgeCase(own.First == expected, "batch=%d has entry number=%d of member=%d, expected %d", batch.Batch, own.First, member, expected)
				expected = own.First + own.Count
			}
		}
	}
}

// checkCompleteness judges the members that were connected throughout the last batches, if they alone are enough to store a batch.
func (c *entryChecker) checkCompleteness(result *Result) {
	if len(c.batches) <= entryGraceBatchCount || len(c.applications) == 0 {
		return
	}
	latencies := c.collectLatencies()
	result.Note = c.describeLatencies(latencies)
	if actual, limit := latencies.ComputePercentile(99), time.Duration(c.run.MaxEntryP99); limit > 0 && actual > limit {
		result.judgeCase(false, "entries had a latency of p99=%s, expected at most %s", actual, limit)
	} else if latencies.CountSamples() == 0 {
		result.judgeCase(false, "no entry was acknowledged and became final, expected the scenario's load")
	}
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
		return records[0].At < latestStarts[member] || set.FindMember(member) == nil || uniteSpans(c.listAbsences(member), c.faults.listFaults(member, history.FaultImpaired, history.FaultSignerDown), c.faults.partitioned).overlaps(grace)
	})
	if len(connected) < protocol.ComputeStorerThreshold(len(set.Members)) {
		return
	}
	for _, records := range connected {
		acknowledgedCount, shownCount := acknowledgedCounts[records[0].Entries.Member], 0
		var lastBatch uint64
		for _, batch := range iterateStream(records) {
			lastBatch = batch.Batch
			for _, own := range batch.Own {
				shownCount = max(shownCount, own.First+own.Count)
			}
		}
		result.judgeCase(shownCount >= acknowledgedCount && lastBatch >= due.Batch, "the stream of member=%d ended at batch=%d with %d of its entries, expected at least %d and %d",
			records[0].Entries.Member, lastBatch, shownCount, due.Batch, acknowledgedCount)
	}
}

func (c *entryChecker) collectLatencies() history.Histogram {
	latencies := history.Histogram{}
	for _, records := range c.applications {
		var acknowledgedAt []history.Instant
		for _, record := range records {
			for len(acknowledgedAt) < record.Entries.AcknowledgedCount {
				acknowledgedAt = append(acknowledgedAt, record.At)
			}
			for _, own := range cmp.Or(record.Entries.Streamed, new(history.EntryBatch)).Own {
				for number := max(0, own.First); number < min(own.First+own.Count, len(acknowledgedAt)); number++ {
					latencies.AddLatency(record.At.Sub(acknowledgedAt[number]))
				}
			}
		}
	}
	return latencies
}

func (c *entryChecker) describeLatencies(latencies history.Histogram) string {
	statusCounts := make(map[document.SealStatus]int)
	for _, batch := range iterateStream(slices.MaxFunc(c.applications, func(a, b []history.Record) int { return len(a) - len(b) })) {
		statusCounts[batch.Status]++
	}
	return fmt.Sprintf("%d entries, from acknowledgement to stream p50 %s, p99 %s; batches: %d sealed, %d void, %d invalid", latencies.CountSamples(),
		latencies.ComputePercentile(50).Round(time.Millisecond), latencies.ComputePercentile(99).Round(time.Millisecond),
		statusCounts[document.SealSealed], statusCounts[document.SealVoid], statusCounts[document.SealInvalid])
}

func (c *entryChecker) checkProofs(result *Result) {
	for _, record := range c.Records {
		if entries := record.Entries; entries != nil && entries.Proof != nil {
			result.judgeCase(entries.Proof.Violation == "", "member=%d served a wrong proof for batch=%d: %s", entries.Member, entries.Proof.Batch, entries.Proof.Violation)
		}
	}
}
