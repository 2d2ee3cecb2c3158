package evidence

import (
	"iter"
	"slices"

	"laketon.example/laketon/protocol"
)

// maxSuspicionCount limits the subjects that wait to be checked for one member.
// The first with valid signatures convicts it.
const maxSuspicionCount = 256

// holding is a statement with all the signers that the node has for it. Exactly
// one of certificate and group is set.
type holding struct {
	statement   *protocol.Statement
	signers     protocol.Bitmap
	certificate *protocol.SignedStatement
	group       *group
}

// iterateHoldings yields the certificates about s, which need no check, and then the groups.
func (m *Machine) iterateHoldings(s subject, includesCertificates bool) iter.Seq[holding] {
	return func(yield func(holding) bool) {
		var certificates []*protocol.SignedStatement
		if includesCertificates {
			certificates = m.getCertificates(s)
		}
		for _, certificate := range certificates {
			if !yield(holding{statement: &certificate.Statement, signers: certificate.Signers, certificate: certificate}) {
				return
			}
		}
		for _, g := range m.store.groups[s] {
			if !yield(holding{statement: &g.statement, signers: g.signers, group: g}) {
				return
			}
		}
	}
}

// findConflictingSigners returns the unaccused among signers for which a held
// statement conflicts with statement, and whether there is one.
func (m *Machine) findConflictingSigners(verifier *protocol.Verifier, statement *protocol.Statement, signers protocol.Bitmap) (protocol.Bitmap, bool) {
	var conflicting protocol.Bitmap
	// Liars can give a subject a holding each, so the bitmap is read only once.
	indexes := slices.Collect(signers.IterateIndexes())
	for held := range m.iterateHoldings(getSubject(verifier, statement), statement.Type.IsVote()) {
		if len(indexes) == 1 && !held.signers.Contains(indexes[0]) || !held.statement.ConflictsWith(statement) {
			continue
		}
		for _, index := range indexes {
			if held.signers.Contains(index) && m.canAccuse(verifier, verifier.MemberSet.Members[index].ID) {
				if conflicting.GetSize() == 0 {
					conflicting = protocol.NewBitmap(verifier.GetMemberCount())
				}
				conflicting.Add(index)
			}
		}
	}
	return conflicting, conflicting.GetSize() > 0
}

func (m *Machine) raiseSuspicions(verifier *protocol.Verifier, statement *protocol.Statement, signers protocol.Bitmap) {
	conflicting, _ := m.findConflictingSigners(verifier, statement, signers)
	for index := range conflicting.IterateIndexes() {
		suspect := m.members.getSigner(verifier, index)
		suspect.suspicions = appendBounded(suspect.suspicions, getSubject(verifier, statement), maxSuspicionCount)
		m.members.busy.addMember(suspect)
	}
}

func (m *Machine) proveConflict(suspect *member) bool {
	return !suspect.isOffender && m.resolveSuspicion(suspect)
}

// checkOffender spends the offenders' budget on a conflict of offender, or on a statement that a peer has requested.
func (m *Machine) checkOffender(offender *member) bool {
	before := m.turn.checkCount
	hasWorked := offender.isOffender && (m.resolveSuspicion(offender) || m.verifyDeferred(offender))
	m.turn.offenderCheckCount += m.turn.checkCount - before
	return hasWorked
}

// resolveSuspicion takes one step towards a proof against suspect, and returns
// false if it has no conflict. The proof includes every accomplice that signed the same two statements.
func (m *Machine) resolveSuspicion(suspect *member) bool {
	for ; len(suspect.suspicions) > 0; suspect.suspicions = suspect.suspicions[1:] {
		s := suspect.suspicions[0]
		verifier := m.config.Trust.GetVerifier(s.setNumber)
		index, _ := verifier.MemberSet.FindIndex(suspect.id)
		if !m.canAccuse(verifier, suspect.id) {
			continue
		}
		pair, common := m.findWidestConflict(verifier, s, index)
		if common.GetSize() == 0 {
			continue
		}
		var halves [2]*protocol.SignedStatement
		for position, held := range pair {
			if halves[position] = held.findVerified(index, common); halves[position] == nil {
				m.verifySignatures(held.group, index, common)
				return true
			}
		}
		m.acceptProof(verifier, protocol.NewEvidence(halves[0], halves[1]))
		return true
	}
	suspect.suspicions = nil
	return false
}

// findWidestConflict returns the two conflicting holdings of the member at index that have the most unaccused signers in common.
func (m *Machine) findWidestConflict(verifier *protocol.Verifier, s subject, index int) (pair [2]holding, common protocol.Bitmap) {
	var signed []holding
	for held := range m.iterateHoldings(s, true) {
		if !held.signers.Contains(index) {
			continue
		}
		for _, earlier := range signed {
			if !held.statement.ConflictsWith(earlier.statement) {
				continue
			}
			if both := m.selectUnaccused(verifier, held.signers.Intersect(earlier.signers)); both.CountMembers() > common.CountMembers() {
				pair, common = [2]holding{earlier, held}, both
			}
		}
		signed = append(signed, held)
	}
	return pair, common
}

// findVerified returns the verified signature that includes the member at index and the most of preferred, or nil.
func (held holding) findVerified(index int, preferred protocol.Bitmap) *protocol.SignedStatement {
	if held.group == nil {
		return held.certificate
	}
	var best *protocol.SignedStatement
	bestCount := -1
	for _, r := range held.group.records {
		if r.aggregate != nil && r.hasSigner(index) {
			if count := r.aggregate.Signers.Intersect(preferred).CountMembers(); count > bestCount {
				best, bestCount = r.aggregate, count
			}
		}
	}
	return best
}

// verifySignatures makes one check in g, which has an unverified signature of
// the member at index: of the sum over signers if that may be valid, and otherwise of that signature alone.
func (m *Machine) verifySignatures(g *group, index int, signers protocol.Bitmap) {
	isOffender := m.members.getSigner(g.verifier, index).isOffender
	if g.statement.Type.IsVote() && !g.isSumInvalid && !isOffender && signers.CountMembers() > 1 {
		m.sumShares(g, signers)
		return
	}
	for _, r := range g.records {
		if r.signerIndex == index {
			m.verifyRecord(r)
			return
		}
	}
}

// sumShares holds and returns the sum of the shares that g has of signers,
// offenders excepted, if it is valid. That does not make any one share valid.
func (m *Machine) sumShares(g *group, signers protocol.Bitmap) *record {
	var shares []protocol.MemberShare
	remaining := signers.Clone()
	for _, r := range g.records {
		if remaining.Contains(r.signerIndex) && !m.members.getSigner(g.verifier, r.signerIndex).isOffender {
			remaining.Remove(r.signerIndex)
			shares = append(shares, protocol.MemberShare{SignerIndex: r.signerIndex, Share: r.signature})
		}
	}
	m.chargeChecks(1)
	sum, isValid := g.verifier.AggregateVotes(g.statement, shares)
	if g.isSumInvalid = !isValid; !isValid {
		return nil
	}
	return m.addAggregate(g.verifier, sum)
}

// verifyRecord reports whether one member's signature is valid, and otherwise removes it.
func (m *Machine) verifyRecord(r *record) bool {
	g := r.group
	signed := &protocol.SignedStatement{Statement: g.statement, Signers: protocol.NewBitmap(g.verifier.GetMemberCount(), r.signerIndex)}
	isPoint := true
	if g.statement.Type.IsVote() {
		signed.VoteSignature, isPoint = g.verifier.Scheme.AggregateShares([]protocol.VoteShare{r.signature})
	} else {
		copy(signed.Signature[:], r.signature[:])
	}
	if isPoint && m.verifyStatement(g.verifier, signed) {
		r.aggregate = signed
		return true
	}
	m.markOffender(m.members.getSigner(g.verifier, r.signerIndex))
	m.removeRecord(r)
	g.isSumInvalid = false
	return false
}

// verifyDeferred announces a requested statement of offender again if it is valid.
func (m *Machine) verifyDeferred(offender *member) bool {
	if len(offender.deferred) == 0 {
		return false
	}
	r := offender.deferred[0]
	offender.deferred = offender.deferred[1:]
	if r.group != nil && m.proofs[offender.id] == nil && (r.aggregate != nil || m.verifyRecord(r)) {
		m.announceRecord(r)
	}
	return true
}

// selectNeededSigners returns those of claim.Signers whose signature the node should fetch, and whether one of them is in conflict.
func (m *Machine) selectNeededSigners(verifier *protocol.Verifier, claim *Claim) (needed protocol.Bitmap, isConflicting bool) {
	statement := claim.buildStatement(verifier)
	if needed, isConflicting = m.findConflictingSigners(verifier, &statement, claim.Signers); claim.Type.IsVote() {
		return needed, isConflicting
	}
	if !isConflicting {
		needed = protocol.NewBitmap(verifier.GetMemberCount())
	}
	for index := range claim.Signers.IterateIndexes() {
		if m.needsCustody(verifier, &statement, index) {
			needed.Add(index)
		}
	}
	return needed, isConflicting
}
