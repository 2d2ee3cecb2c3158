package adversary

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// planFunc is a planner without state.
type planFunc func(l *Liar, template *wire.Proposal) []*ballot

func (plan planFunc) planBallots(l *Liar, template *wire.Proposal) []*ballot {
	return plan(l, template)
}

func isRepeat(proposal *wire.Proposal) bool { return proposal.Header.Round != proposal.Statement.Round }

// dropProposal is silent as a coordinator only, so that members wait for their timeout.
func dropProposal(*Liar, packet, *wire.Proposal) ([]packet, bool) { return nil, true }

// invalidateProposal sends the engine's header with a signature that would not prove who proposed it.
func invalidateProposal(_ *Liar, p packet, proposal *wire.Proposal) ([]packet, bool) {
	forged := *proposal
	forged.Signature[0] ^= 1
	p.isForged = true
	return []packet{p.replaceBody(&forged)}, true
}

// certificateWithholder keeps certificates, also those for catching up, from
// the n-q honest members without which it still has a quorum.
type certificateWithholder struct{}

func (certificateWithholder) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	switch p.message.Body.(type) {
	case *wire.Certificate, *wire.Chain:
		excludedCount := l.view.verifier.GetMemberCount() - l.view.verifier.QuorumSize
		excluded, served := intersectMembers(p.to, l.drawMembers("excluded", 0, l.view.honest, excludedCount))
		return []packet{p.replaceReceivers(served...)}, len(excluded) > 0
	default:
		return nil, false
	}
}

// endlessRepeater completes the prepare step and discards the commit votes, so
// that the next coordinator has to repeat the header.
type endlessRepeater struct{}

func (endlessRepeater) interceptMessage(_ *Liar, _ protocol.MemberID, message *wire.Message) bool {
	vote, isVote := message.Body.(*wire.Vote)
	return isVote && vote.Statement.Type == protocol.TypeCommit
}

// equivocatingCoordinator proposes variantCount valid headers, which differ in
// their time, alternately to the two halves.
type equivocatingCoordinator struct {
	variantCount int
	// missingVoteCount is how far below the quorum it assembles certificates.
	missingVoteCount int
}

func (coordinator equivocatingCoordinator) planBallots(l *Liar, template *wire.Proposal) []*ballot {
	ballots := make([]*ballot, coordinator.variantCount)
	for index := range ballots {
		b := l.newBallot(template, l.view.halves[index%2])
		if index > 0 || coordinator.missingVoteCount > 0 {
			b.setRecipients(l.view.halves[index%2])
		}
		b.proposal.Header.TimeUnixMillis += int64(index)
		b.threshold -= coordinator.missingVoteCount
		b.isSentAsChain = coordinator.missingVoteCount > 0 && l.drawIndex("chain", template.Statement.Round, 2) == 0
		ballots[index] = b
	}
	return ballots
}

// hideCommit sends the commit certificate to one honest member only.
func hideCommit(l *Liar, template *wire.Proposal) []*ballot {
	b := l.newBallot(template, l.view.honest)
	b.commitRecipients = l.drawMembers("witness", template.Statement.Round, l.view.honest, 1)
	return []*ballot{b}
}

// delayPastTimeout releases the prepare certificate as honest members sign
// their skip votes, to obtain a commit and a skip certificate for one round.
func delayPastTimeout(l *Liar, template *wire.Proposal) []*ballot {
	ballots := hideCommit(l, template)
	ballots[0].prepareAt = l.computeDeadlines(l.view.getRound(template.Statement.Round), &template.Header).skipAt
	return ballots
}

// forgeCommit sends one honest member a commit certificate, invalid in its
// signature or its signer count, for another header than the others prepare.
func forgeCommit(l *Liar, p packet, proposal *wire.Proposal) ([]packet, bool) {
	header, round := proposal.Header, proposal.Statement.Round
	target, _ := intersectMembers(p.to, l.drawMembers("target", round, l.view.honest, 1))
	if len(target) == 0 || p.delivery == wire.DeliveryRetransmission {
		return nil, false
	}
	header.TimeUnixMillis++
	statement := l.view.buildStatement(protocol.TypeCommit, round, header.ComputeHash())
	forged := &wire.Certificate{SignedStatement: l.view.forgeCertificate(statement, l.drawIndex("padding", round, 2) == 0), Header: &header}
	return []packet{l.buildPacket(forged, target...), p}, true
}
