package consensus

import (
	"slices"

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

// verifyNewShares checks the signature of each vote that has arrived, until a
// quorum is valid. Prepare votes wait for this member's own, because its check
// of the proposal's time would fail behind them.
func (e *Engine) verifyNewShares(votes *collector) {
	isBeforeOwnVote := votes.statement.Round == e.round.number && !votes.voters.Contains(e.selfIndex)
	if votes.statement.Type == protocol.TypeSkip || isBeforeOwnVote && len(votes.shares) < e.verifier.QuorumSize {
		return
	}
	for votes.validCount < min(len(votes.shares), e.verifier.QuorumSize) {
		next := votes.validCount
		if _, isValid := e.verifier.AggregateVotes(votes.statement, votes.shares[next:next+1]); isValid {
			votes.validCount++
		} else {
			e.markOffender(e.peers.members[votes.shares[next].SignerIndex])
			votes.shares = slices.Delete(votes.shares, next, next+1)
		}
	}
	votes.shares = votes.shares[:votes.validCount]
}
