package adversary

import "laketon.example/laketon/internal/protocol"

// listParentSealBehaviours returns the behaviours that need format version 2 or 3. [All] does not select them.
func listParentSealBehaviours() []entry {
	return []entry{
		{"forged_parent_seal", groupCoordinator, covert, editFunc(forgeParentSeal)},
		{"omitted_parent_seal", groupCoordinator, covert, editFunc(omitParentSeal)},
		{"substituted_parent_seal", groupCoordinator, provable, editFunc(substituteParentSeal)},
		{"contradicted_parent_seal", groupCoordinator, provable, editFunc(contradictParentSeal)},
	}
}

// ListParentSealBehaviours returns the names of the behaviours that attack early seals.
func ListParentSealBehaviours() []string { return listNames(listParentSealBehaviours()) }

// drawEarlySealIndex returns an index of the early seals that the encoding of d.header has, or 0.
func (d draft) drawEarlySealIndex(l *Liar) int {
	return l.drawIndex("early seal", d.header.Round, max(1, d.header.CountEarlySealFields()))
}

// findAncestor returns the header that is distance before d.header, or nil.
func (d draft) findAncestor(l *Liar, distance int) *protocol.Header {
	ancestor := d.parent
	for ; distance > 1 && ancestor != nil; distance-- {
		ancestor = l.view.findHeader(ancestor.ParentHash)
	}
	return ancestor
}

// signAsLyingLeader returns a signature of digest for the batch that is distance before d.header, or nil unless a liar led that.
func (d draft) signAsLyingLeader(l *Liar, distance int, digest protocol.Hash) *protocol.Signature {
	sealed := d.findAncestor(l, distance)
	if sealed == nil || sealed.Batch == 0 || !l.view.isLiar(sealed.Leader) {
		return nil
	}
	return new(l.view.signIdentity(sealed.Leader, sealed.BuildSealStatement(digest)))
}

// forgeParentSeal keeps the signature of the leader's digest, or sends none. In version 3 it may claim that the parent has the seal.
func forgeParentSeal(l *Liar, d draft) bool {
	index := d.drawEarlySealIndex(l)
	d.header.EarlySeals[index] = new(protocol.Hash)
	if l.drawIndex("parent seal", d.header.Round, 2) == 0 {
		d.proposal.EarlySealProofs[index].Signature = nil
	}
	if d.header.Format >= protocol.FormatV3 && l.drawIndex("repetition mark", d.header.Round, 2) == 0 {
		d.header.RepeatedSeals |= 1 << index
	}
	return d.header.CountEarlySealFields() > 0
}

func omitParentSeal(_ *Liar, d draft) bool {
	proposed := d.header.EarlySeals
	d.header.EarlySeals = d.child.EarlySeals
	clear(d.proposal.EarlySealProofs[:])
	for index, digest := range proposed {
		if digest != nil && d.header.EarlySeals[index] == nil {
			return true
		}
	}
	return false
}

// substituteParentSeal records a digest that a lying leader has shown to nobody, also with a seal lag that forbids early seals.
func substituteParentSeal(l *Liar, d draft) bool {
	index, digest := d.drawEarlySealIndex(l), protocol.Hash{0xff}
	signature := d.signAsLyingLeader(l, index+1, digest)
	if d.header.CountEarlySealFields() == 0 || signature == nil {
		return false
	}
	d.header.EarlySeals[index], d.proposal.EarlySealProofs[index].Signature = &digest, signature
	return true
}

// contradictParentSeal replaces a final outcome with a lower seal of its lying leader, or else with none.
func contradictParentSeal(l *Liar, d draft) bool {
	distance, isFinal := int(l.view.verifier.MemberSet.Parameters.SealLag), d.child.HasInheritedOutcome()
	digest, signature := &d.header.SealDigest, &d.proposal.SealSignature
	if index := d.drawEarlySealIndex(l); d.child.EarlySeals[index] != nil {
		distance, isFinal, digest, signature = index+1, true, &d.header.EarlySeals[index], &d.proposal.EarlySealProofs[index].Signature
	}
	*digest = nil
	if lower := d.signAsLyingLeader(l, distance, protocol.Hash{}); lower != nil {
		*digest, *signature = new(protocol.Hash), lower
	}
	return isFinal
}
