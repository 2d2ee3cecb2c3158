package payload

import (
	"maps"
	"math"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/pacemaker"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// announcerCount is the expected number of tickets that are low enough to be
// announced. With probability e^-10 there is none, and anchors cite their own.
const announcerCount = 10

// The lowest possible ticket is announced announcementWindow periods before the highest. A datagram is sent
// announcementCopyCount times, at intervals of announcementSpacing, while its ticket is the lowest.
const (
	announcementWindow    = 0.2
	announcementSpacing   = 0.08
	announcementCopyCount = 3
)

// getTicketHold returns the least time from learning a batch's seed to anchoring it. Tickets are announced
// meanwhile, so a coordinator cannot get anchors without them by ending batches late.
// The certificate that reveals the seed takes up to two trips to an announcer, and its ticket one more.
func (t *Tickets) getTicketHold() time.Duration {
	return max(t.member.ScalePeriod(0.7), 3*t.member.GetAssumedTrip())
}

// getAnnouncementLead returns how long before its batch opens the lowest possible ticket is announced.
// The highest then still has time for a trip and its announcer's clock lag.
func (t *Tickets) getAnnouncementLead() time.Duration {
	const maxClockLag = 0.2
	return t.member.ScalePeriod(announcementWindow+maxClockLag) + max(t.member.ScalePeriod(0.1), t.member.GetAssumedTrip())
}

// election holds the tickets for one batch.
type election struct {
	input signer.TicketInput
	// holdEndsAt is when the batch may first be anchored.
	holdEndsAt time.Duration
	// lowest is the lowest known ticket of a member that was unconvicted on its arrival.
	lowest, own *verify.Ticket
	// cache maps each checked claim to its ticket, or to nil if it is invalid.
	cache      map[protocol.TicketClaim]*verify.Ticket
	announcers protocol.Bitmap
	// drawnInRound is the round in which own was last requested from the signer.
	drawnInRound uint64
	isDrawn      bool
	copyCount    int
	nextCopyAt   time.Duration
	announcement delivery.Announcement
}

// earlyTicket is an announcement that overtook the certificate that opens its election.
type earlyTicket struct {
	setNumber uint32
	message   *wire.Ticket
}

// Tickets runs the elections of the next [safety.OpenElectionCount] batches.
type Tickets struct {
	member    *local.Member
	router    *delivery.Router
	seals     *Seals
	elections map[uint64]*election
	// early holds, for each peer, tickets by their batch modulo the array's length.
	early local.PeerMap[[safety.OpenElectionCount]earlyTicket]
	// verifiedKeySet is the member set in which a proof by the signer has verified.
	verifiedKeySet protocol.Hash
	// IsStandingOut keeps the tickets that this member draws from now on out of their elections.
	IsStandingOut bool
}

// findElection returns nil unless the election of batch is open.
func (t *Tickets) findElection(batch uint64) *election {
	m := t.member
	if existing := t.elections[batch]; existing != nil {
		return existing
	}
	input, isOpen := m.FindTicketInput(batch)
	if !isOpen {
		return nil
	}
	t.elections[batch] = &election{
		input: input, holdEndsAt: m.Now.Monotonic + t.getTicketHold(),
		cache: make(map[protocol.TicketClaim]*verify.Ticket), announcers: protocol.NewBitmap(len(m.Members)),
	}
	return t.elections[batch]
}

// StartBatch follows a new tip. An election begins anew if the tip convicts the holder of its lowest ticket, which has silenced the others.
func (t *Tickets) StartBatch() {
	m := t.member
	maps.DeleteFunc(t.elections, func(batch uint64, held *election) bool {
		// The election of an uncommitted tip stays, because another header may replace it.
		return batch <= m.Head.Header.Batch || batch >= m.Child.Batch && held.lowest != nil && m.IsConvicted(held.lowest.GetClaim().Member)
	})
	for offset := range uint64(safety.OpenElectionCount) {
		t.findElection(m.Child.Batch + offset)
	}
	for _, peer := range m.Others {
		for index, early := range t.early.GetState(peer) {
			if early.message != nil {
				t.early.GetState(peer)[index] = earlyTicket{}
				t.HandleTicket(peer, early.setNumber, early.message)
			}
		}
	}
}

func (t *Tickets) verifyClaim(current *election, claim protocol.TicketClaim) *verify.Ticket {
	verified, isCached := current.cache[claim]
	if !isCached {
		verified = verify.CheckTicket(t.member.Verifier, current.input.Seed, current.input.Batch, claim)
		// A member can make any number of valid proofs for its one ticket.
		if len(current.cache) < 2*len(t.member.Members) {
			current.cache[claim] = verified
		}
	}
	return verified
}

// VerifyEligible returns nil unless claim can win the next batch.
func (t *Tickets) VerifyEligible(claim protocol.TicketClaim) *verify.Ticket {
	if t.member.IsConvicted(claim.Member) {
		return nil
	}
	return t.verifyClaim(t.findElection(t.member.Child.Batch), claim)
}

// GetLowest returns the lowest known ticket for the next batch, or nil, and whether this member has drawn its own.
func (t *Tickets) GetLowest() (lowest *verify.Ticket, isDrawn bool) {
	current := t.findElection(t.member.Child.Batch)
	return current.lowest, current.isDrawn
}

// GetLastResort returns this member's own ticket for the next batch, even if it stands out, or nil if that cannot win.
// A coordinator uses it if no anchor cites a ticket, so that a batch always has a leader.
func (t *Tickets) GetLastResort() *verify.Ticket {
	if t.member.IsConvicted(t.member.Self.ID) {
		return nil
	}
	return t.findElection(t.member.Child.Batch).own
}

func (current *election) addTicket(ticket *verify.Ticket) {
	if ticket.IsLower(current.lowest) {
		current.lowest = ticket
	}
}

// HandleTicket takes an announcement from a peer that claims to be in the member set setNumber.
func (t *Tickets) HandleTicket(sender *local.Peer, setNumber uint32, message *wire.Ticket) {
	m, current := t.member, t.findElection(message.Batch)
	if message.Batch > m.Head.Header.Batch && (current == nil || setNumber > m.Verifier.MemberSet.Number) {
		t.early.GetState(sender)[message.Batch%safety.OpenElectionCount] = earlyTicket{setNumber, message}
		return
	}
	if current == nil || !sender.IsMember() || current.announcers.Contains(sender.Index) || m.IsConvicted(sender.ID) || m.IsOffender(sender) {
		return
	}
	if message.Prefix > t.getAnnouncementLimit() || current.lowest != nil && message.Prefix > current.lowest.GetPrefix() {
		// It counts if the next tip convicts the holder of the lowest.
		t.early.GetState(sender)[message.Batch%safety.OpenElectionCount] = earlyTicket{setNumber, message}
		return
	}
	current.announcers.Add(sender.Index)
	if verified := t.verifyClaim(current, protocol.TicketClaim{Member: sender.ID, Proof: message.Proof}); verified != nil && verified.GetPrefix() == message.Prefix {
		current.addTicket(verified)
		t.router.AnswerTicket(sender, message)
	} else {
		m.MarkOffender(sender)
	}
}

// getAnnouncementLimit returns the highest ticket prefix that is announced.
func (t *Tickets) getAnnouncementLimit() uint64 {
	eligibleCount := uint64(len(t.member.Members) - t.member.Child.Convicted.CountMembers())
	return math.MaxUint64 / max(eligibleCount, announcerCount) * announcerCount
}

// HandleProof takes this member's ticket, which is invalid if the member set lists another key than the signer's.
// Only the first proof in a set is verified, because that costs more than making it.
func (t *Tickets) HandleProof(result signer.UnloggedResult) {
	m, current := t.member, t.elections[result.Ticket.Batch]
	if current == nil || current.input != *result.Ticket {
		return
	}
	claim := protocol.TicketClaim{Member: m.Self.ID, Proof: result.Proof}
	if t.verifiedKeySet == result.MemberSetHash {
		current.cache[claim] = verify.TrustOwnTicket(m.Verifier, claim)
	}
	if current.own, current.isDrawn = t.verifyClaim(current, claim), true; current.own != nil && !m.IsConvicted(m.Self.ID) {
		if t.verifiedKeySet = result.MemberSetHash; !t.IsStandingOut && !t.seals.IsGatewayAbsent() {
			current.addTicket(current.own)
		}
	}
}

// AnnounceTickets draws this member's tickets ahead of their slots, and announces one if it is low. It reports whether it has begun a draw.
func (t *Tickets) AnnounceTickets(slot *pacemaker.Slot) (isDrawing bool) {
	m, parameters := t.member, t.member.GetParameters()
	// A coordinator can raise the lead up to its limit while an election is open.
	lead := m.GetLeadLimit()
	dueUnixMillis := m.Verifier.ComputeNextSlotStart(m.Tip.Header) - lead.Milliseconds()
	for offset := range int64(safety.OpenElectionCount) {
		// This is the earliest opening, however late the batches before it end.
		dueAt := min(m.ConvertToMonotonic(dueUnixMillis+offset*int64(parameters.PeriodMillis)), slot.StartsAt-lead+m.ScalePeriod(float64(offset)))
		isDrawing = t.announceTicket(m.Child.Batch+uint64(offset), dueAt-t.getAnnouncementLead()) || isDrawing
	}
	return isDrawing
}

// announceTicket sends lower tickets earlier. They silence the higher ones, so a local network carries about one announcement for each batch.
func (t *Tickets) announceTicket(batch uint64, windowStart time.Duration) (isDrawing bool) {
	m, current := t.member, t.findElection(batch)
	switch {
	case current == nil || !m.HasReached(windowStart):
	case !current.isDrawn && current.drawnInRound != m.Round:
		current.drawnInRound = m.Round
		m.RequestUnlogged(signer.UnloggedRequest{Ticket: &current.input})
		return true
	case current.own != nil && current.own == current.lowest && current.copyCount < announcementCopyCount:
		prefix, limit := current.own.GetPrefix(), t.getAnnouncementLimit()
		// The lowest ticket is most likely near 0, so the tickets there get most of the window. With exponent 1/2
		// in the expected rank, the fewest other tickets are announced while the lowest is still on its way.
		windowShare := 1 - math.Exp(-announcerCount*float64(prefix)/float64(limit)/2)
		if prefix <= limit && m.HasReached(max(current.nextCopyAt, windowStart+m.ScalePeriod(announcementWindow*windowShare))) {
			ticket := wire.Ticket{Batch: batch, Prefix: prefix, Proof: current.own.GetClaim().Proof}
			t.router.SendTicket(&current.announcement, ticket, current.copyCount)
			current.copyCount, current.nextCopyAt = current.copyCount+1, m.ScheduleAfter(m.ScalePeriod(announcementSpacing)+m.GetCongestionDelay())
		}
	}
	return false
}

// RepeatAnnouncement announces the lowest ticket again, in case links were down. Otherwise
// every anchor cites another ticket, and checking those makes the proposal stale.
func (t *Tickets) RepeatAnnouncement() { t.findElection(t.member.Child.Batch).copyCount = 0 }

// HandleRepeatRequest takes the report that sender lacked the first copy of an announcement.
func (t *Tickets) HandleRepeatRequest(sender *local.Peer) {
	for offset := range uint64(safety.OpenElectionCount) {
		if current := t.elections[t.member.Child.Batch+offset]; current != nil && current.own == current.lowest {
			t.router.HandleTicketMiss(&current.announcement, sender)
		}
	}
}
