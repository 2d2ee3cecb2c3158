package adversary

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// listAvailabilityBehaviours returns the behaviours that need a member set with max_batch_mib > 0. [All] does not select them.
func listAvailabilityBehaviours() []entry {
	return []entry{
		{"unavailable_seals", groupSeals, forging, rewriteBody[*wire.Seal](sendUnavailableSeal)},
		{"unavailable_citations", groupAnchors, forging, rewriteBody[*wire.Anchor](citeUnavailableSeal)},
		{"unavailable_proposals", groupCoordinator, forging, editFunc(proposeUnavailableSeal)},
		{"stripped_availability", groupCollector, forging, rewriteBody[*wire.ForwardedProposal](stripAvailability)},
	}
}

// ListAvailabilityBehaviours returns the names of the behaviours that attack availability certificates.
func ListAvailabilityBehaviours() []string { return listNames(listAvailabilityBehaviours()) }

// buildUnavailableSeal returns nil unless a liar leads batch. The seal has the lowest digest, which no honest member stores.
// Its availability is missing, signed by the coalition alone, the same with every member named, or that of another digest, replayed.
func (l *Liar) buildUnavailableSeal(batch uint64, replayed *protocol.Availability) *wire.Seal {
	header, verifier := l.view.findBatch(batch), l.view.verifier
	if header == nil || !l.view.isLiar(header.Leader) || !verifier.MemberSet.Parameters.HasGateway() {
		return nil
	}
	statement := header.BuildSealStatement(protocol.Hash{})
	var shares []protocol.MemberShare
	for _, id := range l.view.liars {
		share := l.view.keys[id].SignVote(protocol.GatewayStorage.BuildMessage(verifier.NetworkID, batch, statement.Digest))
		shares = append(shares, protocol.MemberShare{SignerIndex: l.view.getIndex(id), Share: share})
	}
	availability, _ := verifier.AggregateAvailability(batch, statement.Digest, shares)
	switch l.drawIndex("availability", batch, 4) {
	case 0:
		availability = nil
	case 1:
		fillBitmap(availability.Signers)
	case 2:
		availability = replayed
	}
	return &wire.Seal{
		Batch: batch, MemberSetHash: header.MemberSetHash, HeaderHash: statement.HeaderHash, Availability: availability,
		Claim: protocol.SealClaim{Digest: statement.Digest, Signature: l.view.signIdentity(header.Leader, statement)},
	}
}

func sendUnavailableSeal(l *Liar, p packet, seal *wire.Seal) ([]packet, bool) {
	forged := l.buildUnavailableSeal(seal.Batch, seal.Availability)
	if forged == nil {
		return nil, false
	}
	if l.drawIndex("relay", seal.Batch, 2) == 0 {
		return []packet{p.replaceBody(&wire.RelayedSeals{Seals: []wire.Seal{*forged}})}, true
	}
	return []packet{p.replaceBody(forged)}, true
}

// citeUnavailableSeal tries to make an honest coordinator record the seal, with an anchor or a citation.
func citeUnavailableSeal(l *Liar, p packet, anchor *wire.Anchor) ([]packet, bool) {
	forged := l.buildUnavailableSeal(anchor.Batch-uint64(l.view.verifier.MemberSet.Parameters.SealLag), anchor.Availability)
	if forged == nil {
		return nil, false
	}
	if l.drawIndex("citation", anchor.Batch, 2) == 0 {
		return []packet{p.replaceBody(&wire.Citation{Batch: anchor.Batch, Seal: &forged.Claim, Availability: forged.Availability}), p}, true
	}
	citing := anchor.Anchor
	citing.Seal = &forged.Claim
	return []packet{p.replaceBody(&wire.Anchor{Anchor: l.view.signAnchor(citing), Availability: forged.Availability})}, true
}

func proposeUnavailableSeal(l *Liar, d draft) bool {
	if forged := l.buildUnavailableSeal(d.parent.Batch, d.proposal.EarlySealProofs[0].Availability); forged != nil && l.view.verifier.MemberSet.Parameters.CountEarlySeals() > 0 {
		d.header.EarlySeals[0], d.proposal.EarlySealProofs[0].Signature, d.proposal.EarlySealProofs[0].Availability = &forged.Claim.Digest, &forged.Claim.Signature, forged.Availability
		return true
	}
	forged := l.buildUnavailableSeal(d.header.Batch-uint64(l.view.verifier.MemberSet.Parameters.SealLag), d.proposal.Availability)
	if forged != nil {
		d.header.SealDigest, d.proposal.SealSignature, d.proposal.Availability = &forged.Claim.Digest, &forged.Claim.Signature, forged.Availability
	}
	return forged != nil
}

func stripAvailability(_ *Liar, p packet, forwarded *wire.ForwardedProposal) ([]packet, bool) {
	stripped := *forwarded
	stripped.Proposal.Availability, stripped.Proposal.EarlySealProofs[0].Availability = nil, nil
	return []packet{p.replaceBody(&stripped)}, forwarded.Proposal.Availability != nil || forwarded.Proposal.EarlySealProofs[0].Availability != nil
}
