package evidence

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

// The engine verifies only the certificates that advance it, but another copy may have further signers.
// Such a copy is held in ClassRelayed, and verified only once it conflicts with a statement or claim, or must be announced.

// maxSubjectRelayedCount limits one sender's certificates of one round. An honest member has one of each vote type.
const maxSubjectRelayedCount = 4

// addChain stops at the first certificate beyond the rate of from, because each further one could cost an archive read.
func (m *Machine) addChain(from protocol.MemberID, chain *wire.Chain) {
	for index := range chain.Commits {
		if !m.addRelayed(from, *chain.Commits[index].BuildCommit()) {
			return
		}
	}
	for index := range chain.Certificates {
		if !m.addRelayed(from, chain.Certificates[index].SignedStatement) {
			return
		}
	}
}

// addRelayed takes an unverified certificate by value, so that it does not retain the message.
func (m *Machine) addRelayed(from protocol.MemberID, certificate protocol.SignedStatement) (isWithinRate bool) {
	received := &Received{From: from, Statement: certificate.Statement, Certificate: &certificate}
	var added *record
	if verifier, err := m.config.Trust.FindVerifier(certificate.MemberSetHash); err == nil {
		// The certificates of recent rounds are cached, so a plain duplicate is free.
		if added = m.buildNewRecord(verifier, received); added == nil || m.chain.isWithin(added.getSubject(), recentDistance) && m.isCovered(added) {
			return true
		}
	}
	if isWithinRate = m.intake.relayedQuota.AdmitCost(m.now, from, 1); isWithinRate {
		m.addReceived(received)
	} else if added != nil {
		m.compareExcess(m.getMember(from), added)
	}
	return isWithinRate
}

// listRelayed returns the certificates about s that the node holds from sender, oldest first.
func (m *Machine) listRelayed(s subject, sender protocol.MemberID) (records []*record) {
	for _, r := range m.store.subjects[s].selectSigner(relayedSigners) {
		if r.relayed.From == sender {
			records = append(records, r)
		}
	}
	return records
}

// buildRelayedRecord returns nil if the certificate in received is malformed, or is in its sender's queue.
// An equal one in another queue does not replace it, because that sender could displace it.
func (m *Machine) buildRelayedRecord(verifier *protocol.Verifier, received *Received) *record {
	certificate := received.Certificate
	isHeld := func(r *record) bool {
		held := r.relayed.Certificate
		return held.VoteSignature == certificate.VoteSignature && held.Statement == certificate.Statement && held.Signers.Equal(certificate.Signers)
	}
	if certificate.Signers.GetSize() != verifier.GetMemberCount() || slices.ContainsFunc(m.listRelayed(getSubject(verifier, &certificate.Statement), received.From), isHeld) {
		return nil
	}
	return &record{verifier: verifier, statement: &certificate.Statement, signerIndex: relayedSigners, relayed: received, class: ClassRelayed}
}

// admitRelayed holds added. One that is ahead of the node is not late: the engine is about to verify it, and the claims about its round are read again.
// Nor is a restored one, because a new process reads all claims.
func (m *Machine) admitRelayed(added *record, isRestored bool) {
	s := added.getSubject()
	m.addPending(added, !isRestored && m.chain.computeDistance(s) <= timelyDistance && m.mayHaveMissedClaim(s))
	if held := m.listRelayed(s, added.relayed.From); len(held) > maxSubjectRelayedCount {
		m.store.removeRecord(held[0])
	}
}

// hasDecisiveCheck reports whether the checks of the relayed certificate r and of a conflicting record
// convict a member or expose an offender. The sender of r need not be the member that has caused the conflict.
func (m *Machine) hasDecisiveCheck(r *record) bool {
	signers := listSigners(r)
	isDecisive := func(other *record) bool {
		return (other.verified != nil || !m.isOffender(other.getSignerID())) && m.proofs.provesConflict(other, r.statement, signers)
	}
	return r.hasCounterpart() && isDecisive(r.counterpart) || slices.ContainsFunc(m.findConflicts(r.verifier, r.statement, signers), isDecisive)
}
