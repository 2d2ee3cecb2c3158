package adversary

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// draft is a new header that the engine has built and a behaviour alters.
type draft struct {
	*ballot
	header, parent *protocol.Header
	// child holds the fields that parent determines.
	child *protocol.Header
}

// editFunc is a planner that alters the engine's new header for everyone. It
// returns false if the header offers no opportunity.
type editFunc func(l *Liar, d draft) bool

func (edit editFunc) planBallots(l *Liar, template *wire.Proposal) []*ballot {
	b := l.newBallot(template, l.view.honest)
	d := draft{ballot: b, header: &b.proposal.Header, parent: l.view.findHeader(template.Header.ParentHash)}
	if d.child = l.view.deriveChild(d.parent); d.child == nil || isRepeat(template) || !edit(l, d) {
		return nil
	}
	return []*ballot{b}
}

// setDistantTime chooses a past time if failed rounds have left room for one
// after the parent's slot, and otherwise a future time.
func setDistantTime(l *Liar, d draft) bool {
	distanceMillis := l.view.scaleBoundMillis(1.5)
	if earliest := l.view.verifier.ComputeNextSlotStart(d.parent); earliest+distanceMillis < d.header.TimeUnixMillis {
		d.header.TimeUnixMillis = earliest
	} else {
		d.header.TimeUnixMillis += distanceMillis << l.drawIndex("distance", d.header.Round, 14)
	}
	return true
}

// setParentSlotTime chooses the last millisecond of the parent's slot, which every clock confirms.
func setParentSlotTime(l *Liar, d draft) bool {
	d.header.TimeUnixMillis = l.view.verifier.ComputeNextSlotStart(d.parent) - 1
	return true
}

// postdateProposal chooses nearly the latest time for which the voters wait before they complain.
func postdateProposal(l *Liar, d draft) bool {
	d.header.TimeUnixMillis += l.view.scaleBoundMillis(0.95) + l.getPhaseTimeout().Milliseconds()
	return true
}

// holdUntil holds the proposal until the liar's wall clock shows unixMillis.
func (d draft) holdUntil(l *Liar, unixMillis int64) {
	delayMillis := min(unixMillis-l.now.GetUnixMillis(), l.view.scaleBoundMillis(3))
	d.proposeAt = l.now.Monotonic + time.Duration(delayMillis)*time.Millisecond
}

// delayStaleProposal chooses the earliest time that the anchors confirm, and
// sends it when the clocks no longer do.
func delayStaleProposal(l *Liar, d draft) bool {
	d.header.TimeUnixMillis = max(l.view.verifier.ComputeNextSlotStart(d.parent), d.header.TimeUnixMillis-l.view.scaleBoundMillis(0.9))
	d.holdUntil(l, d.header.TimeUnixMillis+l.view.scaleBoundMillis(1.05+0.1*float64(l.drawIndex("age", d.header.Round, 10))))
	return true
}

// delayFutureProposal chooses a time that no anchor confirms, and sends it as
// soon as the clocks do.
func delayFutureProposal(l *Liar, d draft) bool {
	d.header.TimeUnixMillis += l.view.scaleBoundMillis(1.1 + 0.1*float64(l.drawIndex("lead", d.header.Round, 10)))
	d.holdUntil(l, d.header.TimeUnixMillis-l.view.scaleBoundMillis(0.95))
	return true
}

func (d draft) setLeader(l *Liar, claim protocol.TicketClaim, ticket protocol.Ticket) {
	d.header.Leader, d.header.TicketProof = claim.Member, claim.Proof
	d.header.SeedMix = l.view.verifier.ComputeSeedMix(d.child, ticket)
}

// electLiar names the first liar whose conviction equals isConvicted as the leader, with its valid ticket.
func (d draft) electLiar(l *Liar, isConvicted bool) bool {
	index := slices.IndexFunc(l.view.liars, func(id protocol.MemberID) bool {
		return id != d.header.Leader && d.child.Convicted.Contains(l.view.getIndex(id)) == isConvicted
	})
	if index < 0 {
		return false
	}
	claim, ticket := d.drawTicket(l, l.view.liars[index])
	d.setLeader(l, claim, ticket)
	return true
}

func (d draft) drawTicket(l *Liar, id protocol.MemberID) (protocol.TicketClaim, protocol.Ticket) {
	claim := protocol.TicketClaim{Member: id, Proof: l.view.keys[id].ProveTicket(l.view.verifier.BuildTicketInput(d.child.Seed, d.child.Batch))}
	ticket, _ := l.view.verifier.Scheme.ReadTicket(claim.Proof)
	return claim, ticket
}

// chooseLeader names the liar with the lowest ticket if most honest anchors precede the winner's announcement.
// The members that cited no lower ticket then prepare without an audit.
func chooseLeader(l *Liar, d draft) bool {
	uninformedExcess := 0
	for _, anchor := range l.view.anchors {
		switch {
		case anchor.Round != d.header.Round:
		case anchor.Ticket == nil || anchor.Ticket.Member != d.header.Leader:
			uninformedExcess++
		default:
			uninformedExcess--
		}
	}
	if uninformedExcess <= 0 || l.view.isLiar(d.header.Leader) {
		return false
	}
	var lowest *protocol.Ticket
	for _, id := range l.view.liars {
		if claim, ticket := d.drawTicket(l, id); !d.child.Convicted.Contains(l.view.getIndex(id)) && (lowest == nil || ticket.IsLower(lowest)) {
			lowest = &ticket
			d.setLeader(l, claim, ticket)
		}
	}
	return lowest != nil
}

func dropHonestTicket(l *Liar, d draft) bool {
	return !l.view.isLiar(d.header.Leader) && d.electLiar(l, false)
}

func electConvictedLiar(l *Liar, d draft) bool { return d.electLiar(l, true) }

// forgeTicket claims the lowest possible ticket, with the proof for another batch.
func forgeTicket(l *Liar, d draft) bool {
	proof := l.view.keys[l.config.Self].ProveTicket(l.view.verifier.BuildTicketInput(d.child.Seed, d.child.Batch+1))
	d.setLeader(l, protocol.TicketClaim{Member: l.config.Self, Proof: proof}, protocol.Ticket{})
	return true
}

func alterDerivedField(l *Liar, d draft) bool {
	header, random := d.header, l.drawHash("field value", d.header.Round)
	edits := []func(){
		func() { header.Batch++ },
		func() { header.ParentRound++ },
		func() { header.ParentHash = random },
		func() { header.Coordinator = l.view.honest[0] },
		func() { header.EpochStart++ },
		func() { header.Seed = random },
		func() { header.SeedMix = random },
		func() { header.MemberSetHash = random },
		func() { header.HistoryRoot = random },
		func() { header.Excluded = toggleMember(header.Excluded, l.view.getIndex(l.view.honest[0])) },
	}
	edits[l.drawIndex("field", header.Round, len(edits))]()
	return true
}

func toggleMember(bitmap protocol.Bitmap, index int) protocol.Bitmap {
	toggled := bitmap.Clone()
	if toggled.Contains(index) {
		toggled.Remove(index)
	} else {
		toggled.Add(index)
	}
	return toggled
}

func nameUnapprovedSet(l *Liar, d draft) bool {
	d.header.NextMemberSetHash = l.drawHash("member set", d.header.Round)
	return true
}

// convictHonestMember attaches no proof, a forged one, or a valid one against the coalition.
func convictHonestMember(l *Liar, d draft) bool {
	round := d.header.Round
	accused := l.drawMembers("accused", round, l.view.honest, 1)[0]
	d.header.Convicted, d.proposal.Evidence = toggleMember(d.child.Convicted, l.view.getIndex(accused)), nil
	if variant := l.drawIndex("proof", round, 3); variant > 0 {
		d.proposal.Evidence = []protocol.Evidence{*l.buildCoalitionProof(round, variant == 1)}
	}
	return true
}

// buildCoalitionProof returns a valid proof against the coalition, or with isPadded a forged one against everyone.
func (l *Liar) buildCoalitionProof(round uint64, isPadded bool) *protocol.Evidence {
	forgeVote := func(index int) *protocol.SignedStatement {
		return new(l.view.forgeCertificate(l.view.buildStatement(protocol.TypePrepare, round, l.drawVariant(round, index)), isPadded))
	}
	return protocol.NewEvidence(forgeVote(0), forgeVote(1))
}

// censoringCoordinator keeps offered proofs from its engine, and leaves out a next member set. It is otherwise prompt.
type censoringCoordinator struct{ editFunc }

func (censoringCoordinator) interceptMessage(_ *Liar, _ protocol.MemberID, message *wire.Message) bool {
	_, isOffer := message.Body.(*wire.ProofOffer)
	return isOffer
}

func omitChanges(_ *Liar, d draft) bool {
	hasChange := !d.header.Convicted.Equal(d.child.Convicted) || d.header.NextMemberSetHash != d.child.NextMemberSetHash
	d.header.Convicted, d.header.NextMemberSetHash, d.proposal.Evidence = d.child.Convicted, d.child.NextMemberSetHash, nil
	return hasChange
}

func clearConvictions(l *Liar, d draft) bool {
	d.header.Convicted, d.proposal.Evidence = protocol.NewBitmap(l.view.verifier.GetMemberCount()), nil
	return d.child.Convicted.CountMembers() > 0
}

func voidSeal(_ *Liar, d draft) bool {
	isSealed := d.header.SealDigest != nil
	d.header.SealDigest, d.proposal.SealSignature = nil, nil
	return isSealed
}

// forgeSeal records the lowest digest, so that no member has a reason to audit.
func forgeSeal(_ *Liar, d draft) bool {
	d.header.SealDigest = new(protocol.Hash)
	if d.proposal.SealSignature == nil {
		d.proposal.SealSignature = new(protocol.Signature)
	}
	return true
}

func omitStampRoots(_ *Liar, d draft) bool {
	original := d.header.StampsRoot
	d.header.StampsRoot = protocol.NewStampsTree(nil).GetRoot()
	return d.header.StampsRoot != original
}

// forgeAudit voids a seal or drops an honest ticket, and supports that with
// anchors that are too few, repeated, or altered after an honest member signed them.
func forgeAudit(l *Liar, d draft) bool {
	isVoided := l.drawIndex("omission", d.header.Round, 2) == 0 && voidSeal(l, d)
	if !isVoided && !dropHonestTicket(l, d) {
		return false
	}
	header, quorumSize := d.header, l.view.verifier.QuorumSize
	forged := protocol.Anchor{
		Round: header.Round, Batch: header.Batch, TimeUnixMillis: header.TimeUnixMillis,
		Ticket: &protocol.TicketClaim{Member: header.Leader, Proof: header.TicketProof},
	}
	if header.SealDigest != nil && d.proposal.SealSignature != nil {
		forged.Seal = &protocol.SealClaim{Digest: *header.SealDigest, Signature: *d.proposal.SealSignature}
	}
	var anchors []protocol.Anchor
	variant := l.drawIndex("audit", header.Round, 3)
	for _, member := range l.view.verifier.MemberSet.Members {
		forged.Member = member.ID
		if l.view.isLiar(member.ID) {
			anchors = append(anchors, l.view.signAnchor(forged))
		} else if genuine := l.view.anchors[member.ID]; variant == 0 && genuine != nil {
			forged.Signature = genuine.Signature
			anchors = append(anchors, forged)
		}
	}
	for variant == 1 && len(anchors) < quorumSize {
		anchors = append(anchors, anchors[len(anchors)-1])
	}
	header.AnchorsRoot, header.StampsRoot = protocol.ComputeAnchorsRoot(anchors), protocol.NewStampsTree(nil).GetRoot()
	d.audit = &wire.AuditResponse{Anchors: anchors}
	return true
}

// repeatWithoutCertificate presents as a repeat either the committed parent or
// a header with a distant time that was never prepared.
func repeatWithoutCertificate(l *Liar, d draft) bool {
	if d.parent.Batch > 0 && l.drawIndex("repeat", d.header.Round, 3) == 0 {
		*d.header = *d.parent
		return true
	}
	d.header.Round--
	return setDistantTime(l, d)
}

// proposeSibling proposes a new header for a batch that has a prepared or a
// committed one. In half of its other rounds it hides the commit certificate,
// which gives the next coordinator a header that is both.
func proposeSibling(l *Liar, template *wire.Proposal) []*ballot {
	round, ignored := template.Statement.Round, &template.Header
	if !isRepeat(template) {
		ignored = l.view.findHeader(template.Header.ParentHash)
		if ignored == nil || ignored.Batch == 0 || l.drawIndex("sibling", round, 2) == 0 {
			return hideCommit(l, template)
		}
	}
	sibling := &wire.Proposal{Statement: template.Statement, Header: *ignored}
	sibling.Header.Round, sibling.Header.Coordinator, sibling.Header.TimeUnixMillis = round, l.config.Self, l.now.GetUnixMillis()
	sibling.Header.SealDigest = nil
	return []*ballot{l.newBallot(sibling, l.view.honest)}
}
