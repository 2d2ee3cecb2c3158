package adversary

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// silentMember sends nothing to honest members, but keeps its links up.
type silentMember struct{}

func (silentMember) rewritePacket(*Liar, packet) ([]packet, bool) { return nil, true }

// slowMember delays every message by a little less than the pacemaker's default wait for a proposal.
type slowMember struct{}

func (slowMember) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	p.sendAt = max(p.sendAt, l.now.Monotonic+l.view.scalePeriod(0.315))
	return []packet{p}, true
}

// withholdVotes returns a behaviour that sends honest members no vote of voteTypes.
func withholdVotes(voteTypes ...protocol.StatementType) rewriteBody[*wire.Vote] {
	return func(_ *Liar, _ packet, vote *wire.Vote) ([]packet, bool) {
		return nil, slices.Contains(voteTypes, vote.Statement.Type)
	}
}

// alternateVotes votes only in even rounds, so that a coordinator cannot learn whom to ask.
func alternateVotes(_ *Liar, _ packet, vote *wire.Vote) ([]packet, bool) {
	return nil, vote.Statement.Round%2 == 1
}

func replaceShare(p packet, vote *wire.Vote, share protocol.VoteShare) ([]packet, bool) {
	p.isForged = true
	return []packet{p.replaceBody(&wire.Vote{Statement: vote.Statement, Share: share})}, true
}

// invalidateShare sends the share of another round, a corrupted one or zeros.
func invalidateShare(l *Liar, p packet, vote *wire.Vote) ([]packet, bool) {
	var share protocol.VoteShare
	switch l.random.IntN(4) {
	case 0:
	case 1:
		share = vote.Share
		share[l.random.IntN(len(share))] ^= 1
	default:
		other := vote.Statement
		other.Round++
		share = l.view.signVote(l.config.Self, other)
	}
	return replaceShare(p, vote, share)
}

// swapShare sends the share of a neighbour in the coalition, which does the
// same. Each share is invalid, and their sum is valid.
func swapShare(l *Liar, p packet, vote *wire.Vote) ([]packet, bool) {
	position, _ := slices.BinarySearch(l.view.liars, l.config.Self)
	if position^1 >= len(l.view.liars) {
		return nil, false
	}
	return replaceShare(p, vote, l.view.signVote(l.view.liars[position^1], vote.Statement))
}

func (l *Liar) buildVote(statementType protocol.StatementType, round uint64, headerHash protocol.Hash, to []protocol.MemberID) packet {
	statement := l.view.buildStatement(statementType, round, headerHash)
	return l.buildPacket(&wire.Vote{Statement: statement, Share: l.view.signVote(l.config.Self, statement)}, to...)
}

// drawVariant returns a header hash that the whole coalition uses for one variant of round.
func (l *Liar) drawVariant(round uint64, variantIndex int) protocol.Hash {
	return l.drawHash("variant", round<<8|uint64(variantIndex))
}

// roundTrigger fires on the engine's first vote in each round.
type roundTrigger struct {
	latest protocol.Statement
}

func (trigger *roundTrigger) findFirstVote(p packet) *wire.Vote {
	vote, isVote := p.message.Body.(*wire.Vote)
	if !isVote || vote.Statement.Round <= trigger.latest.Round && vote.Statement.MemberSetHash == trigger.latest.MemberSetHash {
		return nil
	}
	trigger.latest = vote.Statement
	return vote
}

// equivocatingVoter adds variantCount votes for different headers to the
// engine's vote, and sends them alternately to the two halves.
type equivocatingVoter struct {
	roundTrigger
	variantCount int
}

func (voter *equivocatingVoter) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	vote := voter.findFirstVote(p)
	if vote == nil {
		return nil, false
	}
	packets, round := []packet{p}, vote.Statement.Round
	for index := range voter.variantCount {
		voteType := protocol.TypePrepare + protocol.StatementType(index/2%2)
		packets = append(packets, l.buildVote(voteType, round, l.drawVariant(round, index), l.view.halves[index%2]))
	}
	return packets, true
}

// commitAndSkipVoter sends a commit vote to one half and a skip vote to the other.
type commitAndSkipVoter struct{ roundTrigger }

func (voter *commitAndSkipVoter) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	vote := voter.findFirstVote(p)
	if vote == nil {
		return nil, false
	}
	round, headerHash := vote.Statement.Round, vote.Statement.HeaderHash
	if vote.Statement.Type.SkipsRound() {
		headerHash = l.drawVariant(round, 0)
	}
	return []packet{
		p,
		l.buildVote(protocol.TypeCommit, round, headerHash, l.view.halves[0]),
		l.buildVote(protocol.TypeSkip, round, protocol.Hash{}, l.view.halves[1]),
	}, true
}

// oneTimeEquivocator replaces its votes of one round with two prepare votes, each
// for one member of a half, and is honest from then on.
type oneTimeEquivocator struct {
	// round is 0 until the liar has equivocated.
	round uint64
}

func (voter *oneTimeEquivocator) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	vote, isVote := p.message.Body.(*wire.Vote)
	if !isVote || voter.round != 0 || vote.Statement.Type == protocol.TypeCommit {
		return nil, isVote && vote.Statement.Round == voter.round
	}
	voter.round = vote.Statement.Round
	var packets []packet
	for index := range l.view.halves {
		witness := l.drawWitness(index)
		packets = append(packets, l.buildVote(protocol.TypePrepare, voter.round, l.drawVariant(voter.round, index), witness))
	}
	return packets, true
}

func (l *Liar) buildOtherSeal(seal *wire.Seal, digest protocol.Hash) *wire.Seal {
	other := *seal
	other.Claim.Digest = digest
	statement, _ := FindStatement(&other)
	other.Claim.Signature = l.view.signIdentity(l.config.Self, statement)
	return &other
}

// sealTwice sends the second half a seal of another digest.
func sealTwice(l *Liar, p packet, seal *wire.Seal) ([]packet, bool) {
	first, second := intersectMembers(p.to, l.view.halves[0])
	return []packet{p.replaceReceivers(first...), p.replaceBody(l.buildOtherSeal(seal, l.drawHash("seal", seal.Batch))).replaceReceivers(second...)}, true
}
