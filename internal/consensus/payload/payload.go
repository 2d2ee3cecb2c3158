// Package payload handles what a coordinator puts into a header: the ticket, the seal, stamp roots,
// convictions and the next member set. It lets a coordinator delay each of those, but not choose or censor it.
package payload

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// forwardedRoundCount is the number of following rounds whose coordinators get the inputs that a refused header has omitted.
const forwardedRoundCount = 4

// Verdict is the result of checking a proposal. A higher one overrides a lower.
type Verdict uint8

const (
	// VerdictValid allows a prepare vote.
	VerdictValid Verdict = iota
	// VerdictPending waits for an event.
	VerdictPending
	// VerdictInvalid refuses a proposal for good.
	VerdictInvalid
)

func refuseIfFinal(isFinal bool) Verdict {
	if isFinal {
		return VerdictInvalid
	}
	return VerdictPending
}

// Inputs holds a ticket and a seal, either of which may be nil.
type Inputs struct {
	Ticket *verify.Ticket
	Seal   *protocol.SealClaim
}

// AddInputs keeps the lower ticket and the lower seal.
func (inputs *Inputs) AddInputs(other Inputs) {
	if other.Ticket.IsLower(inputs.Ticket) {
		inputs.Ticket = other.Ticket
	}
	if other.Seal != nil && (inputs.Seal == nil || other.Seal.Digest.IsLower(inputs.Seal.Digest)) {
		inputs.Seal = other.Seal
	}
}

// areOmitted reports whether header, whose ticket is winner, passes over one of inputs.
func (inputs Inputs) areOmitted(header *protocol.Header, winner *verify.Ticket) bool {
	return inputs.Ticket.IsLower(winner) || inputs.Seal != nil && (header.SealDigest == nil || inputs.Seal.Digest.IsLower(*header.SealDigest))
}

// Payload holds one member's knowledge of the next header's content.
type Payload struct {
	member      *local.Member
	router      *delivery.Router
	Tickets     Tickets
	Seals       Seals
	Stamps      Stamps
	Convictions Convictions
	Successors  Successors

	// required is what this member holds against the current round's proposal, for an even and for an odd batch.
	required [2]Inputs
	// citedAt holds the round of each peer's latest citation.
	citedAt local.PeerMap[wire.Progress]
	audit   auditState
}

// New returns the payload of member. source may be nil.
func New(member *local.Member, router *delivery.Router, source StampSource) *Payload {
	p := &Payload{
		member: member, router: router,
		Tickets: Tickets{member: member, router: router, elections: make(map[uint64]*election)},
		Seals: Seals{
			member: member, router: router, verified: make(map[uint64][]protocol.SealClaim), available: make(map[sealKey]*protocol.Availability),
			heldSince: make(map[uint64]time.Duration), holds: make(map[uint64]sealHold),
		},
		Stamps:      Stamps{member: member, router: router, source: source, cuts: make(map[uint64]*batchStamps)},
		Convictions: Convictions{member: member, proofs: make(map[protocol.MemberID]*heldProof)},
		Successors:  Successors{member: member},
	}
	p.Tickets.seals = &p.Seals
	return p
}

// OfferOmitted follows a new tip. If its coordinator stays, it is offered what the tip had room for.
func (p *Payload) OfferOmitted() {
	coordinator := findIncumbent(p.member)
	if p.Successors.offerCandidate(coordinator); coordinator != nil {
		p.Convictions.offerProofs(coordinator)
	}
}

// GetHoldEnd returns when the next batch may first be anchored.
func (p *Payload) GetHoldEnd() time.Duration {
	batch := p.member.Child.Batch
	return max(p.Tickets.findElection(batch).holdEndsAt, p.Seals.getHoldEnd(batch))
}

// GetInputs returns the lowest ticket and seal that this member knows for the next header.
func (p *Payload) GetInputs() Inputs {
	lowest, _ := p.Tickets.GetLowest()
	return Inputs{lowest, p.Seals.GetLowestDue()}
}

// listCoordinators returns the coordinators of the rounds from firstRound to forwardedRoundCount after the current one.
func (p *Payload) listCoordinators(firstRound uint64) (coordinators []*local.Peer) {
	for m, round := p.member, firstRound; round <= m.Round+forwardedRoundCount; round++ {
		if coordinator := m.GetPeer(m.GetCoordinator(round)); !slices.Contains(coordinators, coordinator) {
			coordinators = append(coordinators, coordinator)
		}
	}
	return coordinators
}

func (p *Payload) buildCitation(inputs Inputs) *wire.Citation {
	return &wire.Citation{Batch: p.member.Child.Batch, Ticket: inputs.Ticket.GetClaim(), Seal: inputs.Seal, Availability: p.Seals.FindDueAvailability(inputs.Seal)}
}

// HandleCitation takes one citation from each member in a round, if this member coordinates that round or one of the next.
func (p *Payload) HandleCitation(sender *local.Peer, citation *wire.Citation) {
	m, citedAt := p.member, p.citedAt.GetState(sender)
	if m.IsAwaitingSet || citation.Batch != m.Child.Batch || *citedAt == m.GetAttemptID() ||
		!slices.Contains(p.listCoordinators(m.Round), m.Self) {
		return
	}
	*citedAt = m.GetAttemptID()
	if ticket, verdict := p.verifyInputs(sender, citation.Ticket, citation.Seal, citation.Availability); verdict != VerdictInvalid {
		p.Tickets.findElection(citation.Batch).addTicket(ticket)
	} else {
		m.MarkOffender(sender)
	}
}

func (p *Payload) verifyInputs(sender *local.Peer, ticket *protocol.TicketClaim, seal *protocol.SealClaim, availability *protocol.Availability) (verified *verify.Ticket, verdict Verdict) {
	if ticket != nil {
		verified = p.Tickets.VerifyEligible(*ticket)
		if verified == nil {
			return nil, VerdictInvalid
		}
	}
	if seal == nil {
		return verified, VerdictValid
	}
	return verified, p.Seals.VerifyDue(sender, *seal, availability)
}

// BuildAnchor returns this member's unsigned anchor for round, which is the current one or the next.
func (p *Payload) BuildAnchor(round uint64) *protocol.Anchor {
	return p.buildAnchor(p.member.Child.Batch, round, p.GetInputs(), p.Stamps.GetRoot(round))
}

// BuildChainedAnchor returns this member's unsigned anchor in round for the child of parent, which is a header of the next batch.
// It is nil if parent convicts the holder of the lowest ticket, because the election then begins anew. It is also nil until
// the child's ticket hold has ended and the member has drawn its ticket. An anchor that cites the due seal
// cannot void it, and so does not wait for the seal hold.
func (p *Payload) BuildChainedAnchor(parent *protocol.Header, round uint64) *protocol.Anchor {
	m, batch := p.member, parent.Batch+1
	following := p.Tickets.findElection(batch)
	if following == nil || !m.HasReached(following.holdEndsAt) || !following.isDrawn || following.lowest == nil {
		return nil
	}
	if index, _ := m.Verifier.MemberSet.FindIndex(following.lowest.GetClaim().Member); parent.Convicted.Contains(index) {
		return nil
	}
	inputs, dueBatch := Inputs{Ticket: following.lowest}, p.Seals.getDueBatch()+1
	if held := p.Seals.verified[dueBatch]; len(held) > 0 && !m.IsOpenBatchMissing(dueBatch) {
		inputs.Seal = new(held[0])
	} else if !m.HasReached(p.Seals.getHoldEnd(batch)) {
		return nil
	}
	return p.buildAnchor(batch, round, inputs, p.Stamps.cutChainedTree(round))
}

func (p *Payload) buildAnchor(batch, round uint64, inputs Inputs, stampRoot *protocol.Hash) *protocol.Anchor {
	m := p.member
	if round == m.Round || batch > m.Child.Batch {
		p.required[batch%2] = inputs
	}
	return &protocol.Anchor{
		Member: m.Self.ID, Round: round, Batch: batch, TimeUnixMillis: m.Now.GetUnixMillis(),
		Ticket: inputs.Ticket.GetClaim(), Seal: inputs.Seal, StampRoot: stampRoot,
	}
}

// Review is a new header of the current round, with what this member has received beside it.
type Review struct {
	Proposal verify.Proposal
	Winner   *verify.Ticket
	// Anchor is this member's.
	Anchor *protocol.Anchor
	// HasValidSeal means that a copy of the proposal had the proofs of the header's seals.
	HasValidSeal bool
	// OwnCopy is the coordinator's message to this member, if it has arrived. A collector may have removed
	// the unsigned parts of another copy, so only their absence from this one counts against the coordinator.
	OwnCopy *wire.Proposal
}

// CheckHeader decides on the fields that the coordinator has chosen, other than the time.
func (p *Payload) CheckHeader(review *Review) Verdict {
	required := &p.required[p.member.Child.Batch%2]
	header, hasOwnCopy := review.Proposal.GetHeader(), review.OwnCopy != nil
	verdict := max(p.Successors.checkHeader(header), p.Convictions.checkHeader(header, hasOwnCopy))
	if p.Seals.isDueSealFinal() {
		required.Seal = nil // The anchor may be older than the tip.
	}
	if p.Seals.NeedsProof(header) && !review.HasValidSeal {
		verdict = max(verdict, p.checkOwnCopySeal(review))
	}
	isOwnPath := func(path *protocol.Path) bool {
		return review.Anchor.StampRoot != nil && path.LinksStampRoot(*review.Anchor.StampRoot, header)
	}
	stamps := p.Stamps.getNext()
	lacksPath := stamps.isCarrying && !slices.ContainsFunc(stamps.paths, isOwnPath)
	m, slotStart := p.member, p.member.Verifier.ComputeSlotStart(header.TimeUnixMillis)
	isLate := m.GetAttempt() > 1 || slotStart > m.Verifier.ComputeNextSlotStart(m.Tip.Header)
	if openingTime := p.computeOpeningTime(header.TimeUnixMillis); isLate && review.Anchor.TimeUnixMillis < openingTime {
		// The anchor does not show what this member held at the opening. A seal that arrived after the opening is late for this header.
		held := p.GetInputs()
		if required.Ticket = held.Ticket; p.Seals.heldSince[p.Seals.getDueBatch()] <= m.ConvertToMonotonic(openingTime) {
			required.Seal = held.Seal
		}
	}
	// A faulty leader can sign ever lower seals, so any of them will do.
	isHidden := required.Ticket.IsLower(review.Winner) || required.Seal != nil && header.SealDigest == nil
	switch {
	case verdict == VerdictInvalid:
	case required.areOmitted(header, review.Winner) || lacksPath && hasOwnCopy:
		if verdict = max(verdict, p.auditHeader(review)); isHidden && isLate && p.audit.hasAnchorBeforeSlot {
			// Such anchors do not show what a quorum held when the slot's batch opened. The coordinator may be honest, so its successors get the inputs.
			m.SendStream(p.buildCitation(p.GetInputs()), p.listCoordinators(m.Round+1)...)
			return VerdictInvalid
		}
	case lacksPath:
		return VerdictPending
	}
	return verdict
}

// IsSealAwaited reports whether a header with timeUnixMillis would skip a slot and void a seal that can still reach the voters in time.
// They would refuse it, so its coordinator waits for the opening of that slot.
func (p *Payload) IsSealAwaited(timeUnixMillis int64) bool {
	m := p.member
	return m.Verifier.ComputeSlotStart(timeUnixMillis) > m.Verifier.ComputeNextSlotStart(m.Tip.Header) &&
		p.Seals.GetLowestDue() == nil && !p.Seals.isDueSealFinal() && !m.HasReached(m.ConvertToMonotonic(p.computeOpeningTime(timeUnixMillis)))
}

// checkOwnCopySeal decides on a seal that was invalid or pending in every copy of the proposal when that arrived.
func (p *Payload) checkOwnCopySeal(review *Review) Verdict {
	if review.OwnCopy == nil {
		return VerdictPending
	}
	return p.Seals.VerifyProofs(p.member.GetCoordinatorPeer(), review.Proposal.GetHeader(), review.OwnCopy)
}
