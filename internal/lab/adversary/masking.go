package adversary

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// maskingVoteCount invalid votes fill a small quota of statements for one member and round.
	maskingVoteCount = 8
	// forgeryLeadRoundCount is the number of rounds from a forgery to the equivocation that it is to mask.
	forgeryLeadRoundCount = 4
)

// buildInvalidVotes returns count prepare votes for different headers, each with the share of another round.
func (l *Liar) buildInvalidVotes(round uint64, count int, to []protocol.MemberID) []packet {
	packets := make([]packet, count)
	for index := range packets {
		statement := l.view.buildStatement(protocol.TypePrepare, round, l.drawHash("invalid vote", uint64(index)))
		share := l.view.signVote(l.config.Self, l.view.buildStatement(protocol.TypePrepare, 0, statement.HeaderHash))
		packets[index] = l.buildPacket(&wire.Vote{Statement: statement, Share: share}, to...)
		packets[index].isForged = true
	}
	return packets
}

// maskingCoordinator sends invalid votes right ahead of each of its conflicting proposals.
type maskingCoordinator struct{ equivocatingCoordinator }

func (maskingCoordinator) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	proposal, isProposal := p.message.Body.(*wire.Proposal)
	if !isProposal || p.delivery == wire.DeliveryRetransmission {
		return nil, false
	}
	_, honest := splitMembers(p.to, l.view.isLiar)
	p.delivery = wire.DeliveryStream
	return append(l.buildInvalidVotes(proposal.Statement.Round, maskingVoteCount, honest), p), true
}

// mislabelSeal precedes a seal with one of a higher digest, which no anchor then cites, and whose message names a wrong member set.
func mislabelSeal(l *Liar, p packet, seal *wire.Seal) ([]packet, bool) {
	other := l.buildOtherSeal(seal, protocol.Hash{0xff, 0xff, 0xff, 0xff})
	other.MemberSetHash[0] ^= 1
	mislabelled := p.replaceBody(other)
	mislabelled.isForged = true
	return []packet{mislabelled, p}, true
}

// forgingEquivocator sends two members invalid votes, and then one conflicting vote each. Half of the coalition does so at once.
type forgingEquivocator struct {
	forgedRound uint64
}

func (voter *forgingEquivocator) equivocateAfterForgery(l *Liar, p packet, vote *wire.Vote) ([]packet, bool) {
	round := vote.Statement.Round
	// The whole coalition uses the same two members, whose budgets for offenders it then shares.
	first, second := l.drawMembers("holder", 0, l.view.halves[0], 1), l.drawMembers("holder", 0, l.view.halves[1], 1)
	if voter.forgedRound == 0 {
		voter.forgedRound = round
		l.enqueuePackets(l.buildInvalidVotes(round, 2, append(first, second...))...)
	}
	if round < voter.forgedRound+forgeryLeadRoundCount && l.config.Self%2 == 0 {
		return nil, false
	}
	return []packet{
		p,
		l.buildVote(protocol.TypePrepare, round, l.drawVariant(round, 0), first),
		l.buildVote(protocol.TypePrepare, round, l.drawOwnVariant(round), second),
	}, true
}

// partitionedEquivocator is honest towards the first half. The second receives one vote for each round, which
// conflicts with the engine's, and nothing else. So no proof exists while the halves cannot reach each other.
type partitionedEquivocator struct{ roundTrigger }

func (voter *partitionedEquivocator) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	first, _ := intersectMembers(p.to, l.view.halves[0])
	packets := []packet{p.replaceReceivers(first...)}
	if vote := voter.findFirstVote(p); vote != nil {
		packets = append(packets, l.buildVote(protocol.TypeCommit, vote.Statement.Round, l.drawOwnVariant(vote.Statement.Round), l.view.halves[1]))
	}
	return packets, true
}
