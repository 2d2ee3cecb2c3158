package adversary

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// selectRecipients returns at most half of the recipients of p.
func (l *Liar) selectRecipients(p packet, batch uint64) packet {
	count := 1 + l.drawIndex("recipient count", batch, (len(p.to)+1)/2)
	return p.replaceReceivers(l.drawMembers("recipients", batch, p.to, count)...)
}

// deliverToLastAnchors delivers p, in the last fifth of the slot, to the half of its recipients that is farthest from the
// coordinator. The proposal is made before their anchors arrive, so they have to audit it. Round trips to the liar stand in for distances.
func (l *Liar) deliverToLastAnchors(p packet) []packet {
	progress := l.view.progress
	coordinatorDelay := l.view.delays[l.view.getOrder().GetCoordinator(progress.Batch+1, progress.Round)]
	ranked := slices.SortedStableFunc(slices.Values(p.to), func(a, b protocol.MemberID) int {
		return cmp.Compare((l.view.delays[b] - coordinatorDelay).Abs(), (l.view.delays[a] - coordinatorDelay).Abs())
	})
	lead := l.view.scalePeriod(0.02 * float64(1+l.drawIndex("lead", progress.Batch, 10)))
	return l.scheduleArrival(p.replaceReceivers(ranked[:len(ranked)/2]...), l.getNextSlotStart()-lead)
}

// selectiveAnnouncer shows its ticket to at most half of the honest members and
// cites no ticket of the coalition, so that those members may have to audit.
type selectiveAnnouncer struct{ isLate bool }

func (announcer selectiveAnnouncer) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	switch body := p.message.Body.(type) {
	case *wire.Ticket:
		if announcer.isLate {
			return l.deliverToLastAnchors(p), true
		}
		return []packet{l.selectRecipients(p, body.Batch)}, true
	case *wire.Citation:
		return nil, body.Ticket != nil && l.view.isLiar(body.Ticket.Member)
	case *wire.Anchor:
		return l.omitCitation(p, body)
	default:
		return nil, false
	}
}

// selectiveSealer shows its seal to at most half of the honest members, and cites no seal.
type selectiveSealer struct{}

func (selectiveSealer) rewritePacket(l *Liar, p packet) ([]packet, bool) {
	switch body := p.message.Body.(type) {
	case *wire.Seal:
		if l.drawIndex("late seal", body.Batch, 2) == 0 {
			return []packet{l.selectRecipients(p, body.Batch)}, true
		}
		packets, dueBatch := l.deliverToLastAnchors(p), body.Batch+uint64(l.view.verifier.MemberSet.Parameters.SealLag)
		for index := range packets {
			packets[index].sendAt += l.view.scalePeriod(max(0, float64(dueBatch)-float64(l.view.progress.Batch+1)))
		}
		return packets, true
	case *wire.Citation:
		return nil, body.Seal != nil
	case *wire.Anchor:
		if body.Seal != nil {
			stripped := body.Anchor
			stripped.Seal = nil
			return l.replaceAnchor(p, stripped)
		}
	}
	return nil, false
}
