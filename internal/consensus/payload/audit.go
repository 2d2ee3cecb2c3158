package payload

import (
	"cmp"
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

type auditState struct {
	// headerHash names the proposal whose anchors were requested.
	headerHash protocol.Hash
	response   *wire.AuditResponse
	verdict    Verdict
	// hasAnchorBeforeSlot is set if the anchors are valid, and one is older than the opening of the header's slot.
	hasAnchorBeforeSlot bool
}

// VerifyAnchors reports for each anchor whether a member signed it for the current round, and whether what it cites is valid.
// No anchor may be pending. availabilities holds what came with each anchor, and is nil in an audit.
func (p *Payload) VerifyAnchors(anchors []protocol.Anchor, availabilities []*protocol.Availability) []bool {
	m, checks := p.member, make([]protocol.SignatureCheck, len(anchors))
	for position := range anchors {
		anchor := &anchors[position]
		index, isMember := m.Verifier.MemberSet.FindIndex(anchor.Member)
		if !isMember {
			return make([]bool, len(anchors))
		}
		checks[position] = protocol.SignatureCheck{SignerIndex: index, Message: anchor.BuildMessage(m.Verifier.NetworkID, m.Verifier.MemberSetHash), Signature: anchor.Signature}
	}
	results := m.Verifier.Scheme.VerifySignatures(checks)
	for position, anchor := range anchors {
		if results[position] = results[position] && anchor.Round == m.Round && anchor.Batch == m.Child.Batch; results[position] {
			citer := m.GetPeer(anchor.Member)
			if availabilities == nil {
				_, verdict := p.verifyInputs(citer, anchor.Ticket, nil, nil)
				results[position] = verdict == VerdictValid && (anchor.Seal == nil || p.Seals.verifyAudited(citer, *anchor.Seal))
			} else {
				_, verdict := p.verifyInputs(citer, anchor.Ticket, anchor.Seal, availabilities[position])
				results[position] = verdict == VerdictValid
			}
		}
	}
	return results
}

// IsAnchorPending reports whether anchor cites a seal that this member cannot verify yet.
func (p *Payload) IsAnchorPending(anchor protocol.Anchor) bool {
	return anchor.Seal != nil && p.Seals.IsDueBatchMissing()
}

// FindLowestInputs returns the lowest ticket and seal that verified anchors cite.
func (p *Payload) FindLowestInputs(anchors []protocol.Anchor) (lowest Inputs) {
	for _, anchor := range anchors {
		cited := Inputs{Seal: anchor.Seal}
		if p.Seals.isDueSealFinal() {
			cited.Seal = nil
		}
		if anchor.Ticket != nil {
			cited.Ticket = p.Tickets.VerifyEligible(*anchor.Ticket)
		}
		lowest.AddInputs(cited)
	}
	return lowest
}

// HandleAuditResponse takes the anchors that auditHeader has requested.
func (p *Payload) HandleAuditResponse(sender *local.Peer, response *wire.AuditResponse) {
	if sender == p.member.GetCoordinatorPeer() && response.HeaderHash == p.audit.headerHash && p.audit.verdict == VerdictPending {
		p.audit.response = response
	}
}

// RepeatAuditRequest follows a new link to peer. The previous one may have lost the request or its response.
func (p *Payload) RepeatAuditRequest(peer *local.Peer) {
	if audit := &p.audit; !audit.headerHash.IsZero() && audit.verdict == VerdictPending && peer == p.member.GetCoordinatorPeer() {
		p.member.SendStream(&wire.AuditRequest{HeaderHash: audit.headerHash}, peer)
	}
}

// auditHeader fetches the selected anchors. They must show that a quorum cited nothing that the header omits.
func (p *Payload) auditHeader(review *Review) Verdict {
	audit := &p.audit
	if hash := review.Proposal.GetStatement().HeaderHash; audit.headerHash != hash {
		*audit = auditState{headerHash: hash, verdict: VerdictPending}
		p.member.SendStream(&wire.AuditRequest{HeaderHash: hash}, p.member.GetCoordinatorPeer())
	}
	if response := audit.response; response != nil && slices.ContainsFunc(response.Anchors, p.IsAnchorPending) {
		p.Seals.RequestOpenBatches(p.member.GetCoordinatorPeer())
	} else if response != nil {
		if audit.response, audit.verdict = nil, VerdictInvalid; p.auditAnchors(response.Anchors, review) && p.auditStampRoots(response, review) {
			earliest, _ := FindTimeRange(response.Anchors)
			audit.verdict, audit.hasAnchorBeforeSlot = VerdictValid, earliest < p.computeOpeningTime(review.Proposal.GetHeader().TimeUnixMillis)
		}
	}
	return audit.verdict
}

// computeOpeningTime returns the time from which an anchor belongs to the slot of timeUnixMillis.
func (p *Payload) computeOpeningTime(timeUnixMillis int64) (unixMillis int64) {
	return p.member.Verifier.ComputeSlotStart(timeUnixMillis) - int64(p.member.GetParameters().RoundLeadMillis)
}

func (p *Payload) auditAnchors(anchors []protocol.Anchor, review *Review) bool {
	header, rule := review.Proposal.GetHeader(), p.member.GetTimeRule()
	if len(anchors) < p.member.Verifier.QuorumSize || !hasAscendingMembers(anchors) || slices.Contains(p.VerifyAnchors(anchors, nil), false) {
		return false
	}
	// A member signs early anchors throughout a stall. An old one would hide what reached the member since.
	if earliest, latest := FindTimeRange(anchors); !safety.IsAtMostAfter(latest, earliest, rule.GetMaxSpan()) {
		return false
	}
	return protocol.ComputeAnchorsRoot(anchors) == header.AnchorsRoot && rule.FitsMedian(header.TimeUnixMillis, protocol.ComputeMedianTime(anchors)) &&
		!p.FindLowestInputs(anchors).areOmitted(header, review.Winner)
}

// FindTimeRange returns the lowest and the highest time of anchors, which must not be empty.
func FindTimeRange(anchors []protocol.Anchor) (earliest, latest int64) {
	compareTimes := func(a, b protocol.Anchor) int { return cmp.Compare(a.TimeUnixMillis, b.TimeUnixMillis) }
	return slices.MinFunc(anchors, compareTimes).TimeUnixMillis, slices.MaxFunc(anchors, compareTimes).TimeUnixMillis
}

func hasAscendingMembers(anchors []protocol.Anchor) bool {
	for position := 1; position < len(anchors); position++ {
		if anchors[position].Member <= anchors[position-1].Member {
			return false
		}
	}
	return true
}

// auditStampRoots checks that the header covers the root of every selected
// anchor, and keeps this member's own path if its root is among the leaves.
func (p *Payload) auditStampRoots(response *wire.AuditResponse, review *Review) bool {
	header, tree := review.Proposal.GetHeader(), protocol.NewStampsTree(response.StampRoots)
	isOmitted := func(anchor protocol.Anchor) bool {
		return anchor.StampRoot != nil && !slices.Contains(response.StampRoots, *anchor.StampRoot)
	}
	if tree.GetRoot() != header.StampsRoot || slices.ContainsFunc(response.Anchors, isOmitted) {
		return false
	}
	if own := review.Anchor.StampRoot; own != nil {
		if leafIndex := slices.Index(response.StampRoots, *own); leafIndex >= 0 {
			stamps := p.Stamps.getNext()
			stamps.auditedPath = new(tree.BuildPath(leafIndex))
			p.Stamps.KeepPath(stamps.auditedPath, header, response.HeaderHash)
		}
	}
	return true
}
