package evidence

import (
	"slices"

	"laketon.example/laketon/protocol"
)

// canAccuse reports whether a proof in verifier's member set would be new and count against id.
func (m *Machine) canAccuse(verifier *protocol.Verifier, id protocol.MemberID) bool {
	return m.proofs[id] == nil && (verifier == m.verifier || !m.isReinstated(verifier, id) && !m.isExpired(verifier, id))
}

// isReinstated reports whether a set after verifier's has ended the convictions of id.
func (m *Machine) isReinstated(verifier *protocol.Verifier, id protocol.MemberID) bool {
	for number := verifier.MemberSet.Number + 1; number <= m.verifier.MemberSet.Number; number++ {
		if slices.Contains(m.config.Trust.GetVerifier(number).MemberSet.Reinstated, id) {
			return true
		}
	}
	return false
}

// isExpired reports whether verifier's set was retired so long ago that its keys
// may have leaked. That is no concern if a header has already convicted id.
func (m *Machine) isExpired(verifier *protocol.Verifier, id protocol.MemberID) bool {
	term := m.config.Trust.GetTerm(verifier)
	if term.End == nil {
		return false
	}
	head := m.chain.getHead()
	if head == nil {
		return true
	}
	current, err := m.config.Trust.FindVerifier(head.MemberSetHash)
	if err != nil {
		return true
	}
	index, isMember := current.MemberSet.FindIndex(id)
	return IsTermExpired(term, head) && (!isMember || !head.Convicted.Contains(index))
}

// IsTermExpired reports whether term ended more than RetentionTime before the time of head.
func IsTermExpired(term protocol.Term, head *protocol.Header) bool {
	retiredAtUnixMillis, isRetired := term.GetRetirementTime()
	return isRetired && head.TimeUnixMillis-retiredAtUnixMillis > RetentionTime.Milliseconds()
}

// followMemberSet releases the members that a new set reinstates.
func (m *Machine) followMemberSet() {
	latest := m.config.Trust.GetLatestVerifier()
	if latest == m.verifier {
		return
	}
	m.verifier = latest
	m.drawSampleOrder()
	m.accused = slices.DeleteFunc(m.accused, func(id protocol.MemberID) bool {
		verifier, err := m.config.Trust.FindVerifier(m.proofs[id].First.MemberSetHash)
		if err != nil || !m.isReinstated(verifier, id) {
			return false
		}
		delete(m.proofs, id)
		m.output.Released = append(m.output.Released, id)
		return true
	})
	// Whatever peers announced in this set was meaningless until now.
	for _, peer := range m.members.ordered {
		if m.members.visitable.addMember(peer); peer.receivedSequence > 0 {
			peer.receivedSequence, peer.needsRewind = 0, true
		}
	}
}

// acceptProof holds proof, which is verified, against the members that lack one.
func (m *Machine) acceptProof(verifier *protocol.Verifier, proof *protocol.Evidence) {
	m.holdProof(proof, verifier.MemberSet.ListIDs(m.selectUnaccused(verifier, proof.ComputeAccused())))
}

func (m *Machine) holdProof(proof *protocol.Evidence, accused []protocol.MemberID) {
	if len(accused) == 0 {
		return
	}
	for _, id := range accused {
		m.proofs[id] = proof
		// An accused member's offers and claims are ignored, since it is one of the f.
		peer := m.members.getMember(id)
		peer.offered, peer.parked, peer.mismatches, peer.missing, peer.requested, peer.unread = nil, nil, nil, nil, nil, nil
	}
	m.accused = append(m.accused, accused...)
	slices.Sort(m.accused)
	m.output.Proofs = append(m.output.Proofs, Proof{Evidence: proof, Accused: accused})
	m.announceStatus()
	m.requests.redundancy = 0
}

// RestoreProof takes a proof that an earlier process stored, and returns the
// members for which it is the machine's proof. It verifies nothing.
func (m *Machine) RestoreProof(stored Proof) []protocol.MemberID {
	m.followMemberSet()
	verifier, err := m.config.Trust.FindVerifier(stored.Evidence.First.MemberSetHash)
	if err != nil {
		return nil
	}
	accused := slices.DeleteFunc(slices.Clone(stored.Accused), func(id protocol.MemberID) bool {
		return m.proofs[id] != nil || m.isReinstated(verifier, id)
	})
	reported := m.output.Proofs
	m.holdProof(stored.Evidence, accused)
	m.output.Proofs = reported
	return accused
}

// verifyReceived checks one fork, proof or statement that peer has sent, unless it has become redundant.
func (m *Machine) verifyReceived(peer *member) bool {
	if peer.receivedFork != nil {
		m.verifyFork(peer)
		return true
	}
	for len(peer.receivedProofs) > 0 {
		proof := peer.receivedProofs[0]
		peer.receivedProofs = peer.receivedProofs[1:]
		verifier, isUseful := m.findVerifier(peer, &proof.First)
		if !isUseful || findFirst(m.selectUnaccused(verifier, proof.ComputeAccused())) < 0 {
			continue
		}
		m.chargeChecks(2)
		if _, err := verifier.VerifyEvidence(&proof); err != nil {
			m.markOffender(peer)
		} else {
			peer.proofRequest.resetTimeout()
			m.acceptProof(verifier, &proof)
		}
		return true
	}
	for len(peer.receivedStatements) > 0 {
		signed := peer.receivedStatements[0]
		peer.receivedStatements = peer.receivedStatements[1:]
		verifier, isUseful := m.findVerifier(peer, &signed)
		if !isUseful {
			continue
		}
		_, isConflicting := m.findConflictingSigners(verifier, &signed.Statement, signed.Signers)
		if !isConflicting && !m.needsCustody(verifier, &signed.Statement, findFirst(signed.Signers)) || m.isHeld(verifier, &signed) {
			continue
		}
		switch {
		case !m.verifyStatement(verifier, &signed):
			m.markOffender(peer)
		case isConflicting:
			m.addAggregate(verifier, &signed)
		default:
			m.takeCustody(verifier, &signed)
		}
		return true
	}
	return false
}

// findVerifier returns false if the member set of signed is unknown or its bitmap does not fit that set.
func (m *Machine) findVerifier(sender *member, signed *protocol.SignedStatement) (*protocol.Verifier, bool) {
	verifier, err := m.config.Trust.FindVerifier(signed.MemberSetHash)
	if err == nil && signed.Signers.GetSize() != verifier.GetMemberCount() {
		m.markOffender(sender)
	}
	return verifier, err == nil && !sender.isOffender
}

// isHeld reports whether a verified signature of the same statement includes all signers of signed.
func (m *Machine) isHeld(verifier *protocol.Verifier, signed *protocol.SignedStatement) bool {
	g := m.findGroup(getSubject(verifier, &signed.Statement), &signed.Statement)
	return g != nil && slices.ContainsFunc(g.records, func(r *record) bool {
		return r.aggregate != nil && findFirst(signed.Signers.Subtract(r.aggregate.Signers)) < 0
	})
}
