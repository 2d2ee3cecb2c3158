package adversary

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// retainedStatementCount covers several rounds of the behaviour with the most variants.
const retainedStatementCount = 128

// SentStatement is a statement that a liar signed and sent.
type SentStatement struct {
	protocol.Statement
	To []protocol.MemberID
}

type loggedStatement struct {
	SentStatement
	isConflicting bool
}

// statementLog finds the conflicts among a liar's latest votes, proposals and seals.
type statementLog struct {
	entries []loggedStatement
}

// FindStatement returns the statement that a vote, proposal, certificate or seal carries.
func FindStatement(body wire.Body) (protocol.Statement, bool) {
	switch body := body.(type) {
	case *wire.Vote:
		return body.Statement, true
	case *wire.Proposal:
		return body.Statement, true
	case *wire.Certificate:
		return body.Statement, true
	case *wire.Seal:
		return protocol.Statement{
			Type: protocol.TypeSeal, MemberSetHash: body.MemberSetHash, Batch: body.Batch, HeaderHash: body.HeaderHash, Digest: body.Claim.Digest,
		}, true
	default:
		return protocol.Statement{}, false
	}
}

// recordPacket returns the statements and receivers that p newly shows to be in
// a conflict. It ignores certificates, whose bitmaps name their signers.
func (log *statementLog) recordPacket(p packet) []SentStatement {
	statement, isStatement := FindStatement(p.message.Body)
	if _, isCertificate := p.message.Body.(*wire.Certificate); !isStatement || isCertificate || p.isForged {
		return nil
	}
	index := len(log.entries) - 1
	for index >= 0 && log.entries[index].Statement != statement {
		index--
	}
	if index < 0 {
		log.entries = append(log.entries[max(0, len(log.entries)+1-retainedStatementCount):], loggedStatement{SentStatement: SentStatement{Statement: statement}})
		index = len(log.entries) - 1
	}
	current := &log.entries[index]
	_, added := intersectMembers(p.to, current.To)
	if len(added) == 0 {
		return nil
	}
	current.To = slices.Concat(current.To, added)
	slices.Sort(current.To)
	if current.isConflicting {
		return []SentStatement{{Statement: statement, To: added}}
	}
	var conflicts []SentStatement
	for position := range log.entries {
		if other := &log.entries[position]; other.ConflictsWith(&statement) {
			current.isConflicting = true
			if !other.isConflicting {
				other.isConflicting = true
				conflicts = append(conflicts, other.SentStatement)
			}
		}
	}
	if current.isConflicting {
		conflicts = append(conflicts, current.SentStatement)
	}
	return conflicts
}
