package consensus

import (
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// Every member sends its prepare and commit votes to every member and forms its
// own certificates. A phase takes one message delay instead of two, and n*(n-1)
// messages instead of 2*(n-1). Skip votes still go to the next coordinators.

func (e *Engine) broadcastVote(vote *wire.Vote) {
	e.loopback = append(e.loopback, vote)
	e.broadcastMessage(vote)
}

// admitStatement reports whether a prepare or commit vote of sender may open a
// collector. A vote can overtake its proposal, so the header need not be known.
// Each sender opens at most one collector for a round and type.
func (e *Engine) admitStatement(sender *peer, statement protocol.Statement) bool {
	opened := &sender.openedPrepare
	if statement.Type == protocol.TypeCommit {
		opened = &sender.openedCommit
	}
	if statement.Round > e.round.number+1 || statement.Round+2 < e.round.number ||
		opened.MemberSetHash == statement.MemberSetHash && opened.Round >= statement.Round ||
		!e.isCertificateNew(&wire.Certificate{SignedStatement: protocol.SignedStatement{Statement: statement}}) {
		return false
	}
	*opened = statement
	return true
}

// getFormationRank puts a commit quorum first, so that a late member skips the
// prepare certificate and its own commit vote, as it does under a coordinator.
func getFormationRank(statement protocol.Statement) int {
	if statement.Type == protocol.TypeCommit {
		return -1
	}
	return int(statement.Type)
}
