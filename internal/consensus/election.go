package consensus

import (
	"encoding/binary"
	"math"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// announcerCount is the expected number of tickets that are low enough to be
// announced. With probability e^-10 there is none, and anchors cite their own.
const announcerCount = 10

type verifiedTicket struct {
	claim  protocol.TicketClaim
	ticket protocol.Ticket
}

func (t *verifiedTicket) getPrefix() uint64 { return binary.BigEndian.Uint64(t.ticket[:]) }

// election holds the tickets for one batch.
type election struct {
	batch uint64
	seed  protocol.Hash
	// verified holds this member's ticket and the announced ones that were the lowest on arrival.
	verified []*verifiedTicket
	// cache maps each checked claim to its ticket, or to nil if it is invalid.
	cache       map[protocol.TicketClaim]*verifiedTicket
	announcers  protocol.Bitmap
	own         *verifiedTicket
	isAnnounced bool
}

// getElection returns nil unless batch is one of the next two and in the current member set.
func (e *Engine) getElection(batch uint64) *election {
	if existing := e.elections[batch]; existing != nil {
		return existing
	}
	header := e.batch.child
	if batch == header.Batch+1 && !e.verifier.IsHandover(header) {
		header = e.verifier.DeriveChild(header, e.verifier)
	}
	if batch != header.Batch || e.chain.isAwaitingSet {
		return nil
	}
	e.elections[batch] = &election{
		batch: batch, seed: header.Seed,
		cache:      make(map[protocol.TicketClaim]*verifiedTicket),
		announcers: protocol.NewBitmap(e.verifier.GetMemberCount()),
	}
	return e.elections[batch]
}

// verifyTicket returns nil if claim is invalid.
func (e *Engine) verifyTicket(current *election, claim protocol.TicketClaim) *verifiedTicket {
	verified, isCached := current.cache[claim]
	if isCached {
		return verified
	}
	if ticket, err := e.verifier.VerifyTicket(current.seed, current.batch, claim); err == nil {
		verified = &verifiedTicket{claim: claim, ticket: ticket}
	}
	// A member can make any number of valid proofs for its one ticket.
	if len(current.cache) < 2*e.verifier.GetMemberCount() {
		current.cache[claim] = verified
	}
	return verified
}

// verifyEligibleTicket returns nil unless claim can win the batch after the head.
func (e *Engine) verifyEligibleTicket(claim protocol.TicketClaim) *verifiedTicket {
	if e.isConvicted(claim.Member) {
		return nil
	}
	return e.verifyTicket(e.getElection(e.batch.child.Batch), claim)
}

func (e *Engine) isConvicted(id protocol.MemberID) bool {
	index, isMember := e.verifier.MemberSet.FindIndex(id)
	return isMember && e.batch.child.Convicted.Contains(index)
}

func (e *Engine) findLowestTicket(current *election) *verifiedTicket {
	var lowest *verifiedTicket
	for _, candidate := range current.verified {
		if !e.isConvicted(candidate.claim.Member) && (lowest == nil || candidate.ticket.IsLower(&lowest.ticket)) {
			lowest = candidate
		}
	}
	return lowest
}

func (e *Engine) handleTicket(sender *peer, message *wire.Ticket) {
	current := e.getElection(message.Batch)
	if current == nil || current.announcers.Contains(sender.index) || e.isConvicted(sender.id) {
		return
	}
	current.announcers.Add(sender.index)
	if lowest := e.findLowestTicket(current); message.Prefix > e.getAnnouncementLimit() || lowest != nil && message.Prefix > lowest.getPrefix() {
		return
	}
	verified := e.verifyTicket(current, protocol.TicketClaim{Member: sender.id, Proof: message.Proof})
	if verified == nil || verified.getPrefix() != message.Prefix {
		e.markOffender(sender)
		return
	}
	current.verified = append(current.verified, verified)
}

// earlyTicket is an announcement that overtook the handover to its member set.
type earlyTicket struct {
	setNumber uint32
	message   *wire.Ticket
}

// acceptEarlyTickets follows a handover.
func (e *Engine) acceptEarlyTickets() {
	for _, entry := range e.peers.members {
		for _, early := range entry.earlyTickets {
			if early.setNumber == e.verifier.MemberSet.Number {
				e.handleRoundMessage(entry, early.message)
			}
		}
	}
}

// getAnnouncementLimit returns the highest ticket prefix that is announced.
func (e *Engine) getAnnouncementLimit() uint64 {
	eligibleCount := uint64(e.verifier.GetMemberCount() - e.batch.child.Convicted.CountMembers())
	if eligibleCount <= announcerCount {
		return math.MaxUint64
	}
	return math.MaxUint64 / eligibleCount * announcerCount
}

// computeWindowShare returns the part of the announcement window that precedes a ticket. The lowest
// ticket is most likely near 0, so the tickets there get most of the window. With exponent 1/2 in the
// expected rank, the fewest other tickets are announced while the lowest is still on its way.
func computeWindowShare(prefix, limit uint64) float64 {
	return 1 - math.Exp(-announcerCount*float64(prefix)/float64(limit)/2)
}

// drawTicket returns nil if the member set lists another ticket key than the signer's.
// Only the first proof in a set is verified, because that costs more than making it.
func (e *Engine) drawTicket(current *election) *verifiedTicket {
	claim := protocol.TicketClaim{Member: e.config.Self, Proof: e.config.Signer.ProveTicket(e.verifier.BuildTicketInput(current.seed, current.batch))}
	if e.isTicketKeyVerified {
		if ticket, isWellFormed := e.verifier.Scheme.ReadTicket(claim.Proof); isWellFormed {
			current.cache[claim] = &verifiedTicket{claim: claim, ticket: ticket}
		}
	}
	own := e.verifyTicket(current, claim)
	e.isTicketKeyVerified = own != nil
	return own
}

// announceTicket draws this member's ticket for batch ahead of slotStart and
// announces it if it is low. Lower tickets go out earlier and silence the higher
// ones, so a LAN carries about one announcement for each batch.
func (e *Engine) announceTicket(batch uint64, slotStart time.Duration) {
	windowStart := slotStart - e.scalePeriod(announcementLead)
	if !e.hasReached(windowStart) {
		return
	}
	current := e.getElection(batch)
	if current == nil || current.isAnnounced {
		return
	}
	if current.own == nil {
		// The process is awake and no round is open, so this is the cheapest moment for a status.
		e.sendStatus()
		if current.own = e.drawTicket(current); current.own == nil {
			current.isAnnounced = true
			return
		}
		current.verified = append(current.verified, current.own)
	}
	prefix, limit := current.own.getPrefix(), e.getAnnouncementLimit()
	if prefix > limit || e.findLowestTicket(current) != current.own {
		current.isAnnounced = true
	} else if e.hasReached(windowStart + e.scalePeriod(announcementWindow*computeWindowShare(prefix, limit))) {
		current.isAnnounced = true
		e.broadcastMessage(&wire.Ticket{Batch: batch, Prefix: prefix, Proof: current.own.claim.Proof})
	}
}
