package check

import (
	"fmt"
	"slices"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

func formatSeal(digest *protocol.Hash) string {
	if digest == nil {
		return string(document.SealVoid)
	}
	return digest.String()
}

// sealChecker judges the outcome of each seal.
type sealChecker struct{ *availability }

// findRecordingHeader returns the header that records the seal of batch, or nil if no client saw it.
func (c *chainIndex) findRecordingHeader(batch uint64) *certifiedHeader {
	return c.byBatch[c.trust.FindRecordingBatch(batch)]
}

// checkRepeatedOutcomes compares header with its parent, for the batches that both cover in version 3.
func (c *sealChecker) checkRepeatedOutcomes(result *Result, header *certifiedHeader) {
	parent := c.byBatch[header.Batch-1]
	if parent == nil {
		return
	}
	requireSame := func(batch uint64, actual, expected *protocol.Hash) {
		result.judgeCase(formatSeal(actual) == formatSeal(expected),
			"batch=%d was final as %s, and header %d has it as %s", batch, formatSeal(expected), header.Batch, formatSeal(actual))
	}
	sealLag := uint64(c.getParameters(header.Header).SealLag)
	if sealLag > uint64(c.getParameters(parent.Header).SealLag) {
		requireSame(header.Batch-sealLag, header.SealDigest, parent.SealDigest)
	}
	for batch, digest := range parent.IterateEarlySeals() {
		if header.Batch-batch < sealLag {
			requireSame(batch, header.FindEarlySeal(batch), digest)
		}
	}
}

func (c *sealChecker) checkSealAgreement(result *Result) {
	outcomes, submitted := make(map[uint64]string), make(map[uint64][]protocol.Hash)
	for _, record := range c.Records {
		if answer := record.Answer; answer != nil && answer.Kind == history.RequestPutSeal {
			submitted[answer.Key] = append(submitted[answer.Key], answer.Digest)
		}
		if seal := c.getDocument(&record).seal; seal != nil && seal.IsFinal {
			actual := formatSeal(seal.Digest)
			if outcomes[seal.Batch] == "" {
				outcomes[seal.Batch] = actual
			}
			result.judgeCase(actual == outcomes[seal.Batch], "batch=%d ended as %s and, at %s, as %s", seal.Batch, outcomes[seal.Batch], c.formatInstant(record.At), actual)
		}
	}
	for _, header := range c.batches {
		c.checkRepeatedOutcomes(result, header)
		for batch, digest := range header.IterateEarlySeals() {
			if recording := c.findRecordingHeader(batch); recording != nil {
				result.judgeCase(formatSeal(recording.SealDigest) == formatSeal(digest),
					"batch=%d was final as %s, and ended as %s", batch, digest, formatSeal(recording.SealDigest))
			}
		}
	}
	if len(submitted) == 0 {
		return
	}
	for _, header := range c.batches {
		recording := c.findRecordingHeader(header.Batch)
		// A client that died may have sealed without recording it.
		if recording != nil && recording.SealDigest != nil && c.observed[header.Leader].covers(span{header.firstSeen, recording.firstSeen}) {
			result.judgeCase(slices.Contains(submitted[header.Batch], *recording.SealDigest),
				"batch=%d ended as %s, which no client gave to its leader=%d", header.Batch, recording.SealDigest, header.Leader)
		}
	}
}

// checkTimelySeals calls a seal timely if it was answered half a period before the opening of the batch that must record it.
func (c *sealChecker) checkTimelySeals(result *Result) {
	var lateCount, excusedCount int
	for _, record := range c.Records {
		answer := record.Answer
		if answer == nil || answer.Kind != history.RequestPutSeal {
			continue
		}
		header, recording := c.byBatch[answer.Key], c.findRecordingHeader(answer.Key)
		if header == nil || recording == nil || header.Leader != answer.Member {
			continue
		}
		// Across a handover, the shorter period and the longer leads apply.
		strictest, later := c.getParameters(header.Header), c.getParameters(recording.Header)
		strictest.PeriodMillis, strictest.SealLag = min(strictest.PeriodMillis, later.PeriodMillis), later.SealLag
		strictest.RoundLeadMillis = max(strictest.RoundLeadMillis, later.RoundLeadMillis)
		strictest.MaxRoundLeadMillis = max(strictest.MaxRoundLeadMillis, later.MaxRoundLeadMillis)
		deadline := convertMillis(header.certificate.SlotStartUnixMillis).Add(strictest.ComputeSealDeadline() - strictest.GetPeriod()/2 - c.clock.getOffset(record.At))
		if record.At > deadline {
			lateCount++
			continue
		}
		faults := uniteSpans(c.listExclusions(answer.Member), c.faults.partitioned,
			c.faults.listFaults(answer.Member, linkFaults...), c.faults.listFaults(answer.Member, history.FaultBrokenRoute))
		if faults.overlaps(span{answer.Start, recording.firstSeen.Add(faultDelay)}) {
			excusedCount++
			continue
		}
		switch answer.Outcome {
		case history.OutcomeOK:
			result.judgeCase(recording.SealDigest != nil && *recording.SealDigest == answer.Digest, "member=%d sealed batch=%d at %s, %s before the deadline, and it ended as %s",
				answer.Member, answer.Key, c.formatInstant(record.At), deadline.Sub(record.At), formatSeal(recording.SealDigest))
		case "unauthorized", "not-leader", "seal-conflict", "seal-too-late":
			result.judgeCase(false, "member=%d leads batch=%d and refused its timely seal at %s with cause=%s", answer.Member, answer.Key, c.formatInstant(record.At), answer.Outcome)
		}
	}
	if lateCount+excusedCount > 0 {
		result.Note = fmt.Sprintf("not judged: %d answers after the deadline, and %d during a fault", lateCount, excusedCount)
	}
}
