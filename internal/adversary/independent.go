package adversary

import (
	"encoding/binary"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// BuildSplitStatement returns the first half of a conflict about the current round or batch, or about minSubject if that
// is higher. With prefersRetiredSet it belongs to the previous member set, if there is one, which isRetired reports.
func (l *Liar) BuildSplitStatement(statementType protocol.StatementType, minSubject uint64, prefersRetiredSet bool) (statement protocol.Statement, isRetired bool) {
	statement = protocol.Statement{Type: statementType, MemberSetHash: l.view.verifier.MemberSetHash}
	for hash, verifier := range l.view.verifiers {
		if prefersRetiredSet && verifier.MemberSet.Number+1 == l.view.verifier.MemberSet.Number {
			statement.MemberSetHash, isRetired = hash, true
		}
	}
	if statementType == protocol.TypeSeal {
		statement.Batch = max(minSubject, l.view.progress.Batch)
		statement.HeaderHash = l.view.headers[len(l.view.headers)-1].hash
	} else {
		statement.Round = max(minSubject, l.view.progress.Round)
	}
	return statement, isRetired
}

// SignSplitHalf completes statement with a content that depends on halfIndex, and returns its message.
func (l *Liar) SignSplitHalf(statement protocol.Statement, halfIndex int) *wire.Message {
	content := l.drawOwnVariant(statement.Round + statement.Batch)
	binary.BigEndian.PutUint32(content[:], uint32(halfIndex))
	var body wire.Body
	switch statement.Type {
	case protocol.TypeSeal:
		statement.Digest = content
		body = &wire.Seal{
			Batch: statement.Batch, MemberSetHash: statement.MemberSetHash, HeaderHash: statement.HeaderHash,
			Claim: protocol.SealClaim{Digest: content, Signature: l.view.signIdentity(l.config.Self, statement)},
		}
	case protocol.TypeProposal:
		header := *l.view.headers[len(l.view.headers)-1].Header
		header.SealDigest, header.AnchorsRoot = nil, content
		statement.HeaderHash = header.ComputeHash()
		body = &wire.Proposal{Statement: statement, Signature: l.view.signIdentity(l.config.Self, statement), Header: header}
	default:
		statement.HeaderHash = content
		body = &wire.Vote{Statement: statement, Share: l.view.signVote(l.config.Self, statement)}
	}
	return l.buildPacket(body).message
}
