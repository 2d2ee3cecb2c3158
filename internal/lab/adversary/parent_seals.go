package adversary

import "laketon.example/laketon/internal/protocol"

// listParentSealBehaviours returns the behaviours that need format version 2. [All] does not select them.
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

// forgeParentSeal keeps the signature of the leader's digest, or sends none.
func forgeParentSeal(l *Liar, d draft) bool {
	if d.header.EarlySeals[0] = new(protocol.Hash); l.drawIndex("parent seal", d.header.Round, 2) == 0 {
		d.proposal.EarlySealProofs[0].Signature = nil
	}
	return d.header.Format != protocol.FormatV1
}

func omitParentSeal(_ *Liar, d draft) bool {
	hasSeal := d.header.EarlySeals[0] != nil
	d.header.EarlySeals[0], d.proposal.EarlySealProofs[0].Signature, d.proposal.EarlySealProofs[0].Availability = nil, nil, nil
	return hasSeal
}

// substituteParentSeal records a digest that a lying leader has shown to nobody, also with a seal lag that forbids parent_seal.
func substituteParentSeal(l *Liar, d draft) bool {
	if d.header.Format == protocol.FormatV1 || d.parent.Batch == 0 || !l.view.isLiar(d.parent.Leader) {
		return false
	}
	statement := d.parent.BuildSealStatement(protocol.Hash{0xff})
	d.header.EarlySeals[0], d.proposal.EarlySealProofs[0].Signature = &statement.Digest, new(l.view.signIdentity(d.parent.Leader, statement))
	return true
}

// contradictParentSeal replaces a final seal with a lower one of its lying leader, or else with void.
func contradictParentSeal(l *Liar, d draft) bool {
	d.header.SealDigest = nil
	if sealed := l.view.findHeader(d.parent.ParentHash); sealed != nil && l.view.isLiar(sealed.Leader) {
		statement := sealed.BuildSealStatement(protocol.Hash{})
		d.header.SealDigest, d.proposal.SealSignature = &statement.Digest, new(l.view.signIdentity(sealed.Leader, statement))
	}
	return d.parent.EarlySeals[0] != nil
}
