package adversary

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// eagerAbstainer abstains in every round, whatever else it votes for, and never skips. That is no evidence.
type eagerAbstainer struct{ roundTrigger }

func (voter *eagerAbstainer) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	if vote := voter.findFirstVote(p); vote != nil && !vote.Statement.Type.SkipsRound() {
		return []packet{p, l.buildVote(protocol.TypeAbstain, vote.Statement.Round, protocol.Hash{}, l.view.honest)}, true
	}
	return replaceSkipVote(l, p)
}

// replaceSkipVote sends an abstention instead of a skip vote.
func replaceSkipVote(l *Liar, p packet) ([]packet, bool) {
	vote, isVote := p.message.Body.(*wire.Vote)
	if !isVote || vote.Statement.Type != protocol.TypeSkip {
		return nil, false
	}
	return []packet{p.replaceBody(l.buildVote(protocol.TypeAbstain, vote.Statement.Round, protocol.Hash{}, nil).message.Body)}, true
}

// abstainingCoordinator has only the first half commit its header, while the coalition ends that round with the
// second half by abstentions. Enough liars thus fork the chain, and sign no two statements that conflict.
type abstainingCoordinator struct{}

func (abstainingCoordinator) planBallots(l *Liar, template *wire.Proposal) []*ballot {
	b := l.newBallot(template, nil)
	b.setRecipients(l.view.halves[0])
	return []*ballot{b}
}

func (abstainingCoordinator) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	return replaceSkipVote(l, p)
}

// interceptMessage keeps the liar's engine on the second half's branch.
func (abstainingCoordinator) interceptMessage(l *Liar, from protocol.MemberID, message *wire.Message) bool {
	switch message.Body.(type) {
	case *wire.Certificate, *wire.Chain:
		return slices.Contains(l.view.halves[0], from)
	default:
		return false
	}
}
