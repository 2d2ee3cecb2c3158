package check

import (
	"slices"

	"laketon.example/laketon/internal/lab/history"
	"laketon.example/laketon/internal/protocol"
)

// positionKey groups the statements of one signer that can conflict.
type positionKey struct {
	signer        protocol.MemberID
	memberSetHash protocol.Hash
	round, batch  uint64
}

func newPositionKey(signer protocol.MemberID, statement history.Statement) positionKey {
	return positionKey{signer, statement.MemberSetHash, statement.Round, statement.Batch}
}

// statementChecker judges what honest members signed.
type statementChecker struct{ *recording }

func (c *statementChecker) checkSentStatements(result *Result) {
	earlier := make(map[positionKey][]*history.Record)
	for index := range c.Records {
		record := &c.Records[index]
		if record.Sent == nil || c.isLiar[record.Sent.Member] {
			continue
		}
		statement, key := record.Sent.Statement, newPositionKey(record.Sent.Member, record.Sent.Statement)
		if slices.ContainsFunc(earlier[key], func(other *history.Record) bool { return other.Sent.Statement == statement }) {
			continue
		}
		if position := slices.IndexFunc(earlier[key], func(other *history.Record) bool { return other.Sent.Statement.ForbidsLater(statement) }); position >= 0 {
			other := earlier[key][position]
			result.judgeCase(false, "member=%d sent a %s at %s and a %s at %s", key.signer,
				protocol.Statement(other.Sent.Statement), c.formatInstant(other.At), protocol.Statement(statement), c.formatInstant(record.At))
		} else {
			result.CaseCount++
		}
		earlier[key] = append(earlier[key], record)
	}
}

func (c *statementChecker) checkVoteLogs(result *Result) {
	searchedCount := 0
	for _, record := range c.Records {
		if record.LogCheck != nil && !c.isLiar[record.LogCheck.Member] {
			searchedCount += record.LogCheck.StatementCount
		}
		if missing := record.Missing; missing != nil && !c.isLiar[missing.Member] {
			result.judgeCase(false, "member=%d had sent a %s, which its vote log lacked at %s", missing.Member, protocol.Statement(missing.Statement), c.formatInstant(record.At))
		}
	}
	result.CaseCount = max(result.CaseCount, searchedCount)
}
