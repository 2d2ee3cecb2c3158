package coordinator

import (
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// groupTally gathers the votes of this collector's group for one statement.
type groupTally struct {
	tally
	groupPhase
}

// groupAggregator decides which votes of its group a collector sends the other groups as a sum.
type groupAggregator struct {
	groupScheduler
	// isProposed reports whether the current round's verified proposal has headerHash.
	isProposed func(headerHash protocol.Hash) bool
	tallies    []*groupTally
}

// addVote takes the first vote of sender in a round and type.
func (a *groupAggregator) addVote(sender *local.Peer, vote *wire.Vote) {
	index := slices.IndexFunc(a.tallies, func(votes *groupTally) bool { return votes.statement == vote.Statement })
	if index < 0 {
		index, a.tallies = len(a.tallies), append(a.tallies, &groupTally{tally{statement: vote.Statement, isPartial: true}, a.newPhase()})
	}
	votes := a.tallies[index]
	votes.addSender(sender)
	votes.shares = append(votes.shares, protocol.MemberShare{SignerIndex: sender.Index, Share: vote.Share})
}

// isPlausible excludes the statements for which only faulty members vote. Each would cost a check, and a sum to every collector.
func (a *groupAggregator) isPlausible(votes *groupTally) bool {
	m, statement := a.member, &votes.statement
	if hasOwnVote := votes.senders.Contains(m.Self.Index); hasOwnVote || statement.Type.SkipsRound() {
		return hasOwnVote
	}
	if certificate := m.FindCertificate(statement.Round); certificate != nil {
		return certificate.HeaderHash == statement.HeaderHash
	}
	return statement.Round == m.Round && a.isProposed(statement.HeaderHash)
}

// advanceTallies returns the tallies whose sums are due.
func (a *groupAggregator) advanceTallies() (due []*tally) {
	a.tallies = slices.DeleteFunc(a.tallies, func(votes *groupTally) bool { return !a.member.IsVoteUseful(&votes.statement) })
	for _, votes := range a.tallies {
		if a.isPlausible(votes) && a.takeFlush(&votes.groupPhase) {
			due = append(due, &votes.tally)
		}
	}
	return due
}
