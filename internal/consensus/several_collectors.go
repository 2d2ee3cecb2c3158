package consensus

import (
	"slices"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// Prepare and commit votes go to the coordinator and to the members that follow
// it in the order. Each of these collectors sends its certificate to all members,
// not to a share of them: a member then gets it over the fastest of the paths,
// and a collector that is down or faulty delays nobody. A duplicate costs a
// message but no pairing check.

const collectorCount = 4

// listCollectors returns the collectors of round, its coordinator first.
func (e *Engine) listCollectors(round uint64) []protocol.MemberID {
	collectors := make([]protocol.MemberID, min(collectorCount, len(e.batch.order)))
	for offset := range collectors {
		collectors[offset] = e.getCoordinator(round + uint64(offset))
	}
	return collectors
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

// isFromCollector reports whether a prepare or commit certificate is accepted
// from sender. A member whose stamp path is outstanding takes the commit
// certificate only from the coordinator, which sends the path ahead of it.
func (e *Engine) isFromCollector(sender *peer, certificate *wire.Certificate) bool {
	position := slices.Index(e.listCollectors(certificate.Round), sender.id)
	isPathOutstanding := e.batch.stamps.root != nil && len(e.batch.stamps.paths) == 0 && certificate.Round == e.round.number
	return position == 0 || position > 0 && (certificate.Type == protocol.TypePrepare || !isPathOutstanding)
}

// sendAsCollector sends a certificate that this member formed for another
// member's proposal. Each collector starts at a different member index, so the
// first copies reach all members sooner than one sender's would.
func (e *Engine) sendAsCollector(certificate *wire.Certificate, position int) {
	var signers, others []protocol.MemberID
	memberCount := len(e.peers.members)
	for offset := range memberCount {
		entry := e.peers.members[(max(0, position)*memberCount/collectorCount+offset)%memberCount]
		switch {
		case entry.id == e.config.Self:
		case certificate.Signers.Contains(entry.index):
			signers = append(signers, entry.id)
		default:
			others = append(others, entry.id)
		}
	}
	e.sendToOthers(certificate, signers)
	if header := e.findHeader(certificate.HeaderHash); header != nil && certificate.Type == protocol.TypeCommit {
		e.sendToOthers(&wire.Certificate{SignedStatement: certificate.SignedStatement, Header: header}, others)
	}
}

// isOwnRound reports whether certificate is a prepare or commit certificate for this member's open proposal.
func (e *Engine) isOwnRound(certificate *wire.Certificate) bool {
	current := e.fanOut.current
	return current != nil && certificate.Type != protocol.TypeSkip && certificate.Round == current.proposal.message.Statement.Round
}
