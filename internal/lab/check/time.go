package check

import (
	"cmp"
	"time"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// timeChecker judges certified times.
type timeChecker struct{ *availability }

// judgeTime requires that the honest median was within the bound of the time of header at some instant of window.
func (c *timeChecker) judgeTime(result *Result, header *protocol.Header, window span) {
	result.judgeCase(len(c.clock.listMatches(header.TimeUnixMillis, window, c.getTimeBound(header))) > 0,
		"batch=%d has a time %s from the honest median at %s, and was never within %d ms in the %s before",
		header.Batch, convertMillis(header.TimeUnixMillis).Sub(window.end.Add(c.clock.getOffset(window.end))),
		c.formatInstant(window.end), c.getParameters(header).MaxTimeErrorMillis, window.end.Sub(window.start))
}

func (c *timeChecker) checkTimeOrder(result *Result) {
	for index := 1; index < len(c.batches); index++ {
		earlier, later := c.batches[index-1], c.batches[index]
		result.judgeCase(later.certificate.SlotStartUnixMillis > earlier.TimeUnixMillis,
			"batch=%d has timeUnixMillis=%d, expected a later slot than %d of batch=%d", later.Batch, later.TimeUnixMillis, earlier.TimeUnixMillis, earlier.Batch)
	}
}

// findEarliestReading returns a lower bound on when the sender of a prepare vote read its clock for it.
// A disk or a pause can delay the vote for any time after that, but the reading follows the proposal's arrival.
func (c *timeChecker) findEarliestReading(prepare *history.Record) history.Instant {
	return prepare.At.Add(-max(c.period, history.MinProposalAge, time.Duration(prepare.Sent.ProposalAge)))
}

// sentStatement summarizes the copies of one statement that honest members sent.
type sentStatement struct {
	firstAt     history.Instant
	firstSender protocol.MemberID
	// earliestReading applies to a prepare vote.
	earliestReading history.Instant
}

// checkTimeBound narrows the interval between a header's proposal and its prepare certificate by what honest members sent.
func (c *timeChecker) checkTimeBound(result *Result) {
	statements, firstInRound := make(map[history.Statement]sentStatement), make(map[history.Statement]history.Instant)
	for _, record := range c.Records {
		if record.Sent != nil && !c.isLiar[record.Sent.Member] {
			statement := record.Sent.Statement
			sent := cmp.Or(statements[statement], sentStatement{record.At, record.Sent.Member, maxInstant})
			sent.earliestReading = min(sent.earliestReading, c.findEarliestReading(&record))
			round := history.Statement{MemberSetHash: statement.MemberSetHash, Round: statement.Round}
			statements[statement], firstInRound[round] = sent, cmp.Or(firstInRound[round], record.At)
		}
	}
	unboundedCount := 0
	for _, header := range c.headers {
		findFirstSent := func(statementType protocol.StatementType) history.Instant {
			return statements[header.buildStatement(statementType)].firstAt
		}
		// An honest member reads its clock after entering the round, which takes honest votes of the round before, and after the proposal.
		previousRound := history.Statement{MemberSetHash: header.MemberSetHash, Round: header.Round - 1}.Truncate()
		window := span{max(firstInRound[previousRound], findFirstSent(protocol.TypeProposal)), min(header.firstSeen, cmp.Or(findFirstSent(protocol.TypeCommit), maxInstant))}
		if prepared, isSent := statements[header.buildStatement(protocol.TypePrepare)]; isSent {
			// A restarted node or a standby sends a logged vote without having seen its proposal.
			if !c.faults.listFaults(prepared.firstSender, history.FaultDown, history.FaultStandby).overlaps(span{window.start, prepared.firstAt}) {
				window.start = max(window.start, prepared.earliestReading)
			}
			// A sender may record a statement just after handing it to the network.
			window.start = min(window.start, prepared.firstAt, window.end)
		} else {
			window.start = 0
			unboundedCount++
		}
		c.judgeTime(result, header.Header, window)
	}
	if unboundedCount > 0 {
		result.Note = "headers without a recorded prepare vote were checked only for a time in the future"
	}
}

func (c *timeChecker) checkTimeAnswers(result *Result) {
	for _, record := range c.Records {
		certificate, receipts := c.getDocument(&record).certificate, record.Receipts
		if certificate == nil || receipts == nil {
			continue
		}
		c.judgeTime(result, &certificate.GetDecoded().Header, span{receipts.LatestStart, receipts.EarliestEnd})
		result.CaseCount += receipts.Count - 1
	}
}

func (c *timeChecker) checkClientTimeOrder(result *Result) {
	type clientKey struct{ fileIndex, client int }
	latest := make(map[clientKey]int64)
	for _, record := range c.Records {
		certificate, answer := c.getDocument(&record).certificate, record.Answer
		if certificate == nil || answer == nil || answer.Client == 0 {
			continue
		}
		key := clientKey{record.FileIndex, answer.Client}
		if previous, exists := latest[key]; exists {
			result.judgeCase(certificate.TimeUnixMillis >= previous, "client=%d got timeUnixMillis=%d from member=%d at %s, expected at least %d",
				answer.Client, certificate.TimeUnixMillis, answer.Member, c.formatInstant(record.At), previous)
		}
		latest[key] = certificate.TimeUnixMillis
	}
}
