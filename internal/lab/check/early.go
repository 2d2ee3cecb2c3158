package check

import (
	"slices"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// findCertificationTimes returns, by truncated header hash, when honest members had sent so many commit
// votes of one round that the liars could complete a certificate.
func (c *timeChecker) findCertificationTimes() map[protocol.Hash]history.Instant {
	times, voters := make(map[protocol.Hash]history.Instant), make(map[history.Statement][]protocol.MemberID)
	honestQuorumSizes := make(map[protocol.Hash]int)
	for _, term := range c.terms {
		setHash := history.Statement{MemberSetHash: term.MemberSetHash}.Truncate().MemberSetHash
		honestQuorumSizes[setHash] = term.QuorumSize
		for _, member := range term.MemberSet.Members {
			if c.isLiar[member.ID] {
				honestQuorumSizes[setHash]--
			}
		}
	}
	for _, record := range c.Records {
		sent := record.Sent
		if sent == nil || sent.Statement.Type != protocol.TypeCommit || c.isLiar[sent.Member] {
			continue
		}
		vote := sent.Statement
		if times[vote.HeaderHash] != 0 || slices.Contains(voters[vote], sent.Member) {
			continue
		}
		if voters[vote] = append(voters[vote], sent.Member); len(voters[vote]) == honestQuorumSizes[vote.MemberSetHash] {
			times[vote.HeaderHash] = record.At
		}
	}
	return times
}

func (c *timeChecker) checkNeverEarly(result *Result) {
	certificationTimes := c.findCertificationTimes()
	for _, header := range c.headers {
		certifiedAt := header.firstSeen
		if votedAt, isKnown := certificationTimes[header.buildStatement(protocol.TypeCommit).HeaderHash]; isKnown {
			certifiedAt = min(certifiedAt, votedAt)
		}
		lead := convertMillis(header.TimeUnixMillis).Sub(c.clock.findHighestReading(certifiedAt))
		result.judgeCase(lead <= clockTolerance, "batch=%d was certified at %s, %s before the honest median reached its time", header.Batch, c.formatInstant(certifiedAt), lead)
	}
}

// findHighestReading returns the latest time that the median had shown by the real instant end.
func (clock medianClock) findHighestReading(end history.Instant) (highest history.Instant) {
	for _, segment := range clock {
		if segment.start.Add(-clockStepDelay) <= end {
			highest = max(highest, min(end, segment.end.Add(clockStepDelay)).Add(segment.offset))
		}
	}
	return highest
}
