package adversary

import (
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

const (
	// maskingVoteCount invalid votes fill a small quota of statements for one member and round.
	maskingVoteCount = 8
	// forgeryLeadRoundCount is the number of rounds from a forgery to the equivocation that it is to mask.
	forgeryLeadRoundCount = 4
)

// buildInvalidVotes returns count prepare votes for different headers, with one share that is valid for none.
func (l *Liar) buildInvalidVotes(round uint64, count int, to []protocol.MemberID) []packet {
	share := l.view.signVote(l.config.Self, l.view.buildStatement(protocol.TypeSkip, 0, protocol.Hash{}))
	packets := make([]packet, count)
	for index := range packets {
		statement := l.view.buildStatement(protocol.TypePrepare, round, l.drawHash("invalid vote", uint64(index)))
		packets[index] = l.buildPacket(&wire.Vote{Statement: statement, Share: share}, to...)
		packets[index].isForged = true
	}
	return packets
}

// maskProposals sends invalid votes ahead of two proposals.
func maskProposals(l *Liar, template *wire.Proposal) []*ballot {
	l.enqueuePackets(l.buildInvalidVotes(template.Statement.Round, maskingVoteCount, l.view.honest)...)
	ballots := equivocatingCoordinator{variantCount: 2}.planBallots(l, template)
	for _, b := range ballots {
		b.proposeAt = l.now.Monotonic + delayResolution
	}
	return ballots
}

// mislabelSeal precedes a seal with one of another digest, whose message names a wrong member set.
func mislabelSeal(l *Liar, p packet, seal *wire.Seal) ([]packet, bool) {
	other := l.buildOtherSeal(seal)
	other.MemberSetHash[0] ^= 1
	mislabelled := p.replaceBody(other)
	mislabelled.isForged = true
	return []packet{mislabelled, p}, true
}

// forgingEquivocator sends two members invalid votes, and a few rounds later one conflicting vote each.
type forgingEquivocator struct {
	forgedRound uint64
}

func (voter *forgingEquivocator) equivocateAfterForgery(l *Liar, p packet, vote *wire.Vote) ([]packet, bool) {
	round := vote.Statement.Round
	if voter.forgedRound == 0 {
		voter.forgedRound = round
		l.enqueuePackets(l.buildInvalidVotes(round, 2, append(l.drawWitness(0), l.drawWitness(1)...))...)
	}
	if round < voter.forgedRound+forgeryLeadRoundCount {
		return nil, false
	}
	return []packet{
		p,
		l.buildVote(protocol.TypePrepare, round, l.drawVariant(round, 0), l.drawWitness(0)),
		l.buildVote(protocol.TypePrepare, round, l.drawOwnVariant(round), l.drawWitness(1)),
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
