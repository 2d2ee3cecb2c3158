package delivery

import (
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/wire"
)

// In a large set, an announcement's further copies go to repeatSampleSize random members. If minMissCount of
// them lacked the first, everyone gets another. A ticket is at risk only if half of the honest members lack it.
const (
	repeatSampleSize = 32
	minMissCount     = 4
)

// Announcement is the state of the copies of one ticket. The zero value has none.
type Announcement struct {
	ticket wire.Ticket
	// sample holds the recipients of the further copies that have not reported a miss, and missCount counts the others.
	sample    []*local.Peer
	missCount int
}

// SendTicket sends the copy of ticket at copyIndex, counted from 0. The first goes directly to everyone, so no collector can hide it.
func (r *Router) SendTicket(announcement *Announcement, ticket wire.Ticket, copyIndex int) {
	announcement.ticket = ticket
	switch m := r.member; {
	case copyIndex == 0:
		r.sender.sendOnce(&ticket, m.Others...)
	case !r.isLargeSet():
		r.sender.sendAgain(&ticket, m.Others...)
	default:
		if copyIndex == 1 {
			announcement.sample, announcement.missCount = m.SamplePeers(repeatSampleSize, (*local.Peer).IsMember), 0
		}
		ticket.IsSampled = true
		r.sender.sendAgain(&ticket, announcement.sample...)
	}
}

// AnswerTicket takes the first valid copy of an announcement by peer, and reports a miss if that is a sampled one.
func (r *Router) AnswerTicket(peer *local.Peer, ticket *wire.Ticket) {
	if ticket.IsSampled {
		r.sender.sendAgain(new(wire.RepeatRequest), peer)
	}
}

// HandleTicketMiss takes the report that peer lacked the first copy of announcement.
func (r *Router) HandleTicketMiss(announcement *Announcement, peer *local.Peer) {
	if !slices.Contains(announcement.sample, peer) {
		return
	}
	announcement.sample = subtractPeers(announcement.sample, []*local.Peer{peer})
	announcement.missCount++
	if announcement.missCount == minMissCount {
		r.sender.sendAgain(new(announcement.ticket), r.member.Others...)
	}
}

// SendStampRoot sends root to coordinator until isSuperseded, or once if that is nil.
func (r *Router) SendStampRoot(isSuperseded StopCondition, root *wire.StampRoot, coordinator *local.Peer) {
	if isSuperseded == nil {
		r.sender.sendOnce(root, coordinator)
	} else {
		r.sender.sendUntil(isSuperseded, root, coordinator)
	}
}

// CanAffordLateRoots reports whether a coordinator has the capacity for a second stamp root from each member.
func (r *Router) CanAffordLateRoots() bool { return !r.isLargeSet() }

// SendSeal repeats this member's seal to the current coordinator by datagram until isSuperseded,
// because a stream's retransmission of a lost packet would miss the next proposal.
func (r *Router) SendSeal(isSuperseded StopCondition, seal *wire.Seal) {
	if coordinator := r.member.GetCoordinatorPeer(); coordinator != r.member.Self {
		r.sender.sendUntil(isSuperseded, seal, coordinator)
	}
}
