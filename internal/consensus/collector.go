package consensus

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// collector gathers the votes for one statement. It verifies only their sum,
// unless that is invalid.
type collector struct {
	statement protocol.Statement
	voters    protocol.Bitmap
	shares    []protocol.MemberShare
	// validCount is the length of a prefix of shares whose sum is known to be valid.
	validCount int
}

func (e *Engine) openCollector(statement protocol.Statement) *collector {
	if e.collectors[statement] == nil {
		e.collectors[statement] = &collector{statement: statement, voters: protocol.NewBitmap(e.verifier.GetMemberCount())}
	}
	return e.collectors[statement]
}

// handleVote counts prepare and commit votes for this member's own proposals,
// and skip votes for the current and the next round.
func (e *Engine) handleVote(sender *peer, vote *wire.Vote) {
	statement := vote.Statement
	if statement.MemberSetHash != e.verifier.MemberSetHash {
		return
	}
	if sender.latestVote == nil || statement.Round >= sender.latestVote.Statement.Round {
		sender.latestVote = vote
	}
	votes := e.collectors[statement]
	if votes == nil && statement.Type == protocol.TypeSkip && statement.Round-e.round.number <= 1 {
		votes = e.openCollector(statement)
	}
	if votes != nil && !votes.voters.Contains(sender.index) {
		votes.voters.Add(sender.index)
		votes.shares = append(votes.shares, protocol.MemberShare{SignerIndex: sender.index, Share: vote.Share})
	}
}

// formCertificates turns each quorum of votes into a certificate for everyone.
func (e *Engine) formCertificates() {
	var complete []*collector
	for _, votes := range e.collectors {
		if _, groupVoteCount := e.listGroupSums(votes); len(votes.shares)+groupVoteCount >= e.verifier.QuorumSize {
			complete = append(complete, votes)
		}
	}
	slices.SortFunc(complete, func(a, b *collector) int {
		return cmp.Or(cmp.Compare(a.statement.Round, b.statement.Round), cmp.Compare(a.statement.Type, b.statement.Type))
	})
	for _, votes := range complete {
		if !e.isCertificateNew(&wire.Certificate{SignedStatement: protocol.SignedStatement{Statement: votes.statement}}) {
			delete(e.collectors, votes.statement)
			continue
		}
		aggregate := e.aggregateVotes(votes)
		if aggregate == nil {
			continue
		}
		delete(e.collectors, votes.statement)
		certificate, sample := &wire.Certificate{SignedStatement: *aggregate}, e.takeLatencySample()
		e.applyCertificate(certificate, true)
		e.recordLatency(sample, certificate)
		e.distributeCertificate(certificate)
	}
}

// aggregateVotes returns a valid quorum's aggregate, or nil if removing the
// invalid shares leaves too few.
func (e *Engine) aggregateVotes(votes *collector) *protocol.SignedStatement {
	if len(votes.shares) < e.verifier.QuorumSize {
		return e.aggregateWithGroups(votes)
	}
	if aggregate, isValid := e.verifier.AggregateVotes(votes.statement, votes.shares); isValid {
		return aggregate
	}
	invalid := e.verifier.FindInvalidShares(votes.statement, votes.shares[votes.validCount:])
	for _, share := range invalid {
		e.markOffender(e.peers.members[share.SignerIndex])
	}
	votes.shares = slices.DeleteFunc(votes.shares, func(share protocol.MemberShare) bool { return slices.Contains(invalid, share) })
	votes.validCount = len(votes.shares)
	if len(invalid) == 0 || len(votes.shares) < e.verifier.QuorumSize {
		return nil
	}
	return e.aggregateVotes(votes)
}
