package adversary

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// listPipelineBehaviours returns the behaviours that attack the pipelined round. [All] does not select them.
func listPipelineBehaviours() []entry {
	return []entry{
		{"withheld_parent_commit", groupCoordinator, covert, parentCommitWithholder{}},
		{"selective_parent_commit", groupCoordinator, covert, parentCommitWithholder{witnessCount: 1}},
		{"headerless_certificates", groupCoordinator, covert, headerWithholder{}},
		{"abandoned_parent", groupCoordinator, covert, parentSplitter{}},
		{"child_of_repeated_header", groupCoordinator, covert, planFunc(proposeChildInsteadOfRepeat)},
		{"divergent_parents", groupCoordinator, provable, planFunc(proposeDivergentParents)},
	}
}

// ListPipelineBehaviours returns the names of the behaviours that attack the pipelined round.
func ListPipelineBehaviours() []string { return listNames(listPipelineBehaviours()) }

// parentCommitWithholder gives all but witnessCount honest members no commit vote or commit certificate. The coalition's
// engines have them and continue, so honest members get prepare certificates for children of headers that they cannot commit.
type parentCommitWithholder struct{ witnessCount int }

func (withholder parentCommitWithholder) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	// The witnesses stay the same for a few rounds, so that they get both a parent's and its child's certificate.
	const witnessRoundCount = 4
	witnesses := l.drawMembers("witness", l.view.progress.Round/witnessRoundCount, l.view.honest, withholder.witnessCount)
	served, excluded := splitMembers(p.to, func(id protocol.MemberID) bool { return l.view.isLiar(id) || slices.Contains(witnesses, id) })
	packets := []packet{p.replaceReceivers(served...)}
	if chain, isChain := p.message.Body.(*wire.Chain); isChain {
		isCommit := func(certificate wire.Certificate) bool { return certificate.Type == protocol.TypeCommit }
		censored := &wire.Chain{Certificates: slices.DeleteFunc(slices.Clone(chain.Certificates), isCommit)}
		return append(packets, p.replaceBody(censored).replaceReceivers(excluded...)), len(excluded) > 0
	}
	statement, _ := FindStatement(p.message.Body)
	return packets, statement.Type == protocol.TypeCommit && len(excluded) > 0
}

// headerWithholder gives the smaller half of the honest members no proposal, and prepare certificates without their headers.
type headerWithholder struct{}

func (headerWithholder) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	excluded, served := intersectMembers(p.to, l.view.halves[1])
	packets := []packet{p.replaceReceivers(served...)}
	switch body := p.message.Body.(type) {
	case *wire.Proposal, *wire.ForwardedProposal, *wire.Chain:
	case *wire.Certificate:
		packets = append(packets, p.replaceBody(&wire.Certificate{SignedStatement: body.SignedStatement}).replaceReceivers(excluded...))
	default:
		return nil, false
	}
	return packets, len(excluded) > 0
}

// parentSplitter sends the prepare certificate to one half at once, and to the other just after that has skipped the round. The first
// half then prepares a child of a header that the second half wants repeated, and that the coalition's skip votes can void.
type parentSplitter struct{}

func (parentSplitter) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	switch body := p.message.Body.(type) {
	case *wire.Certificate:
		round := l.view.getRound(body.Round)
		if body.Type != protocol.TypePrepare || body.Header == nil || !round.isLying {
			return nil, false
		}
		lateIDs, earlyIDs := intersectMembers(p.to, l.view.halves[l.drawIndex("late half", body.Round, 2)])
		late := l.scheduleArrival(p.replaceReceivers(lateIDs...), l.computeDeadlines(round, body.Header).skipAt+l.getPhaseTimeout()/2)
		return append(late, p.replaceReceivers(earlyIDs...)), len(lateIDs) > 0
	case *wire.Vote:
		if body.Statement.Type != protocol.TypeCommit || !l.view.getRound(body.Statement.Round).isLying {
			return nil, false
		}
		// The commit vote stays within the coalition, so the skip vote leaves no proof.
		skip := l.view.buildStatement(protocol.TypeSkip, body.Statement.Round, protocol.Hash{})
		vote := &wire.Vote{Statement: skip, Share: l.view.signVote(l.config.Self, skip)}
		return []packet{p.replaceBody(vote).replaceReceivers(l.view.honest...)}, true
	}
	return nil, false
}

// proposeChildInsteadOfRepeat proposes the child from a skipped round again, where only a repeat of its parent is allowed.
// In its other rounds it forms no commit certificate, which makes such repeats necessary.
func proposeChildInsteadOfRepeat(l *Liar, template *wire.Proposal) []*ballot {
	b := l.newBallot(template, l.view.honest)
	child := l.view.findBatch(template.Header.Batch + 1)
	if !isRepeat(template) {
		b.commitRecipients = nil
		return []*ballot{b}
	}
	if child == nil || child.ParentHash != template.Statement.HeaderHash {
		return nil
	}
	b.proposal.Header = *child
	b.proposal.Header.Round, b.proposal.Header.Coordinator = template.Statement.Round, l.config.Self
	return []*ballot{b}
}

// proposeDivergentParents gives the smaller half of the honest members a header without the new convictions of the one
// that gets prepared. Their anchors for its child may then cite the ticket of a member that the real parent convicts.
func proposeDivergentParents(l *Liar, template *wire.Proposal) []*ballot {
	ballots := equivocatingCoordinator{variantCount: 2}.planBallots(l, template)
	if child := l.view.deriveChild(l.view.findHeader(template.Header.ParentHash)); child != nil {
		ballots[1].proposal.Header.Convicted, ballots[1].proposal.Evidence = child.Convicted, nil
	}
	return ballots
}
