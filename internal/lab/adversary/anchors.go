package adversary

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

func (l *Liar) replaceAnchor(p packet, anchor protocol.Anchor) ([]packet, bool) {
	replacement := &wire.Anchor{Anchor: l.view.signAnchor(anchor)}
	if original, isAnchor := p.message.Body.(*wire.Anchor); isAnchor {
		replacement.Availability = original.Availability
	}
	return []packet{p.replaceBody(replacement)}, true
}

// skewAnchor moves the time of the whole coalition in one direction.
func (l *Liar) skewAnchor(p packet, anchor protocol.Anchor, skewMillis int64) ([]packet, bool) {
	anchor.TimeUnixMillis += skewMillis * int64(1-2*l.drawIndex("direction", anchor.Round, 2))
	return l.replaceAnchor(p, anchor)
}

func skewAnchorBySeconds(l *Liar, p packet, anchor *wire.Anchor) ([]packet, bool) {
	return l.skewAnchor(p, anchor.Anchor, int64(1000+l.drawIndex("skew", anchor.Round, 9000)))
}

// skewAnchorWithinBound leaves the anchor just inside a window with the honest ones.
func skewAnchorWithinBound(l *Liar, p packet, anchor *wire.Anchor) ([]packet, bool) {
	return l.skewAnchor(p, anchor.Anchor, l.view.scaleBoundMillis(0.8+0.01*float64(l.drawIndex("skew", anchor.Round, 20))))
}

// skewAnchorsBy returns a behaviour that moves every anchor by the same multiple of the time bound.
func skewAnchorsBy(factor float64) rewriteBody[*wire.Anchor] {
	return func(l *Liar, p packet, anchor *wire.Anchor) ([]packet, bool) {
		skewed := anchor.Anchor
		skewed.TimeUnixMillis += l.view.scaleBoundMillis(factor)
		return l.replaceAnchor(p, skewed)
	}
}

// anchorReplayer sends its previous anchor, or that anchor's time for the current round.
type anchorReplayer struct {
	previous, latest *wire.Anchor
}

func (replayer *anchorReplayer) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	anchor, isAnchor := p.message.Body.(*wire.Anchor)
	if !isAnchor {
		return nil, false
	}
	if replayer.latest == nil || replayer.latest.Round != anchor.Round {
		replayer.previous, replayer.latest = replayer.latest, anchor
	}
	previous := replayer.previous
	if previous == nil {
		return nil, false
	}
	if l.drawIndex("replay", anchor.Round, 2) == 0 {
		return []packet{p.replaceBody(previous)}, true
	}
	stale := anchor.Anchor
	stale.TimeUnixMillis = previous.TimeUnixMillis
	return l.replaceAnchor(p, stale)
}

// invalidateAnchor cites a forged ticket or seal, or breaks the signature.
func invalidateAnchor(l *Liar, p packet, anchor *wire.Anchor) ([]packet, bool) {
	forged := anchor.Anchor
	switch l.random.IntN(3) {
	case 0:
		forged.Ticket = &protocol.TicketClaim{Member: l.config.Self}
	case 1:
		forged.Seal = new(protocol.SealClaim)
	default:
		forged.TimeUnixMillis++
		return []packet{p.replaceBody(&wire.Anchor{Anchor: forged})}, true
	}
	return l.replaceAnchor(p, forged)
}

// omitCitation removes the liar's own ticket from the anchor in p.
func (l *Liar) omitCitation(p packet, anchor *wire.Anchor) ([]packet, bool) {
	if anchor.Ticket == nil || !l.view.isLiar(anchor.Ticket.Member) {
		return nil, false
	}
	stripped := anchor.Anchor
	stripped.Ticket = nil
	return l.replaceAnchor(p, stripped)
}

// seedGrinder withholds a ticket that would enter the seed mix, unless the seed
// that results from it makes a liar the next epoch's first coordinator.
type seedGrinder struct{}

func (seedGrinder) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	switch body := p.message.Body.(type) {
	case *wire.Ticket:
		return nil, l.isTicketUnfavourable(body.Batch, protocol.TicketClaim{Member: l.config.Self, Proof: body.Proof})
	case *wire.Citation:
		return nil, body.Ticket != nil && l.view.isLiar(body.Ticket.Member) && l.isTicketUnfavourable(body.Batch, *body.Ticket)
	case *wire.Anchor:
		if body.Ticket != nil && l.view.isLiar(body.Ticket.Member) && l.isTicketUnfavourable(body.Batch, *body.Ticket) {
			return l.omitCitation(p, body)
		}
	}
	return nil, false
}

func (l *Liar) isTicketUnfavourable(batch uint64, claim protocol.TicketClaim) bool {
	verifier, child := l.view.verifier, l.view.deriveChild(l.view.findBatch(batch-1))
	if child == nil {
		return false
	}
	ticket, err := verifier.VerifyTicket(child.Seed, batch, claim)
	mix := verifier.ComputeSeedMix(child, ticket)
	if err != nil || mix == child.SeedMix {
		return false
	}
	failedCount := l.view.progress.Round - l.view.progress.Batch - 1
	child.Seed = protocol.DomainEpochSeed.ComputeHash(&child.Seed, &mix)
	return !l.view.isLiar(verifier.ComputeCoordinatorOrder(child).GetCoordinator(0, failedCount))
}
