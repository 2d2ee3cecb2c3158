package evidence

import (
	"math/big"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

const (
	// maxUnverifiedCount limits the records that wait for a check at one member's expense. Beyond it, the oldest
	// that only a claim needs gives way. If there is none, the member is throttled.
	maxUnverifiedCount = 1024
	// maxRetainedClaimCount limits the claims that are retained about one round. A failed round has a few from each collector.
	maxRetainedClaimCount = 256
)

// findConflicts returns the records that conflict with statement for one of signers against which a proof is needed.
func (m *Machine) findConflicts(verifier *protocol.Verifier, statement *protocol.Statement, signers protocol.Bitmap) []*record {
	s := getSubject(verifier, statement)
	held := m.store.getRecords(s)
	relayed := held.selectSigner(relayedSigners)
	m.scheduler.cost += time.Duration(len(relayed)) * entryCost
	candidates := slices.Concat(m.chain.readStored(s), held.selectSigner(noSigner), relayed)
	for index := range signers.IterateIndexes() {
		m.scheduler.cost += signerCost
		candidates = append(candidates, held.selectSigner(index)...)
	}
	return slices.DeleteFunc(candidates, func(r *record) bool { return !m.proofs.provesConflict(r, statement, signers) })
}

// provesConflict reports whether r and the signatures of signers for statement would newly prove a member faulty.
func (table *proofTable) provesConflict(r *record, statement *protocol.Statement, signers protocol.Bitmap) bool {
	if !r.isSum() {
		return signers.Contains(r.signerIndex) && r.statement.ConflictsWith(statement) && table.canAccuse(r.verifier, r.signerIndex)
	}
	sum := protocol.SignedStatement{Statement: *r.statement, Signers: listSigners(r)}
	return sum.FormsEvidenceWith(&protocol.SignedStatement{Statement: *statement, Signers: signers}) && table.canAccuseAny(r.verifier, signers.Intersect(sum.Signers))
}

// holdRecord compares r before it joins its quota, from which it may displace the other half.
func (m *Machine) holdRecord(r *record) {
	m.compareRecord(r)
	m.store.addRecord(r)
	m.enforceQuota(r.getOwnerID())
}

// addSuspect queues the check of half, which conflicts with other.
func (m *Machine) addSuspect(half, other *record) {
	if half.verified != nil {
		return
	}
	// An offender can send any number of invalid statements that conflict with each other.
	isPaired := (half.counterpart == nil || half.counterpart.verified == nil) && (other.verified != nil || !half.hasCounterpart() && !m.isOffender(half.getSignerID()))
	if isPaired {
		half.counterpart = other
	}
	if !half.isSuspect || isPaired {
		half.isSuspect, m.suspects = true, append(m.suspects, half)
		m.scheduler.addJob(&m.suspectJob)
	}
}

// compareRecord builds the proofs of which r is a half, or queues the checks that they need, and answers the retained claims.
func (m *Machine) compareRecord(r *record) {
	conflicts := m.findConflicts(r.verifier, r.statement, listSigners(r))
	if r.counterpart != nil {
		conflicts, r.counterpart = append(conflicts, r.counterpart), nil
	}
	for _, other := range conflicts {
		if r.verified != nil && other.verified != nil {
			m.proofs.addProof(r.verifier, protocol.NewEvidence(r.verified, other.verified))
		}
		m.addSuspect(r, other)
		m.addSuspect(other, r)
	}
	for _, retained := range m.claims[r.getSubject()] {
		if m.proofs.provesConflict(r, retained.statement, retained.signers) {
			m.answerClaim(retained.peer, r)
		}
	}
}

// verifySuspect leaves the record of an offender to that member's own quota, because its check may prove nothing.
func (m *Machine) verifySuspect() (hasMore bool) {
	if r := takeFirst(&m.suspects); m.isOffender(r.getSignerID()) {
		m.queueVerification(m.getMember(r.getSignerID()), r)
	} else if r.relayed == nil || m.hasDecisiveCheck(r) {
		m.verifyRecord(r)
	} else {
		r.isSuspect, r.counterpart = false, nil
	}
	return len(m.suspects) > 0
}

func (m *Machine) queueVerification(payer *member, r *record) {
	if len(payer.unverified) >= maxUnverifiedCount {
		isOptional := func(queued *record) bool {
			return queued == r || queued.getSignerID() != payer.id || !queued.needsCheck()
		}
		if position := slices.IndexFunc(payer.unverified[:maxUnverifiedCount], isOptional); position >= 0 {
			payer.unverified = slices.Delete(payer.unverified, position, position+1)
		}
	}
	payer.unverified = append(payer.unverified, r)
	m.scheduler.addJob(&payer.verificationJob)
}

// verifyQueued checks the newest record that waits at payer's expense.
func (m *Machine) verifyQueued(payer *member) (hasMore bool) {
	last := len(payer.unverified) - 1
	newest := payer.unverified[last]
	payer.unverified = slices.Delete(payer.unverified, last, last+1)
	m.verifyRecord(newest)
	return len(payer.unverified) > 0
}

// verifyRecord checks r if that is still of use. It checks a vote in one sum with the others for its statement, offenders excepted.
func (m *Machine) verifyRecord(r *record) {
	if r.isRemoved && !r.hasCounterpart() || r.isInvalid || r.verified != nil || !m.proofs.canAccuseAny(r.verifier, listSigners(r)) {
		return
	}
	records := []*record{r}
	if r.statement.Type.IsVote() && !r.isSum() && !m.isOffender(r.getSignerID()) {
		for _, other := range m.store.getRecords(r.getSubject()) {
			isNewSigner := !other.isSum() && other.signerIndex != r.signerIndex && other.signerIndex != records[len(records)-1].signerIndex
			if other.verified == nil && isNewSigner && *other.statement == *r.statement && !m.isOffender(other.getSignerID()) {
				records = append(records, other)
			}
		}
	}
	m.verifySum(records)
}

// verifySum marks records as verified if their sum is valid, which does not make any one share valid. Otherwise it
// bisects them up to the first invalid one, and removes that. A search for all would stop all other work for seconds.
func (m *Machine) verifySum(records []*record) (isValid bool) {
	signed, isWellFormed := sumSignatures(records)
	switch {
	case isWellFormed && m.verifySignature(records[0].verifier, signed):
		for _, r := range records {
			r.verified = signed
			m.handleVerified(r)
		}
		return true
	case len(records) == 1:
		invalid := records[0]
		if invalid.isInvalid, invalid.counterpart = true, nil; !invalid.isCited {
			m.addOffender(invalid.getSignerID())
		}
		m.store.removeRecord(invalid)
		return false
	default:
		return m.verifySum(records[:len(records)/2]) && m.verifySum(records[len(records)/2:])
	}
}

func (m *Machine) countChecks(count int) {
	m.scheduler.cost += time.Duration(count) * pairingCost
	m.statistics.CheckCount += count
}

func (m *Machine) verifySignature(verifier *protocol.Verifier, signed *protocol.SignedStatement) bool {
	if signed.Type.IsVote() {
		m.countChecks(1)
	} else {
		m.scheduler.cost += ed25519Cost
	}
	return verifier.VerifyStatement(signed) == nil
}

func (m *Machine) handleVerified(r *record) {
	current := m.store.resolveRecord(r)
	if current != nil {
		m.store.markChanged(current)
		if r.isAnnouncementDue {
			m.announceRecord(current)
		}
	}
	m.compareRecord(r)
	for position := 0; r.claimants != nil && position < r.claimants.BitLen(); position++ {
		if r.claimants.Bit(position) == 1 {
			m.answerClaim(m.members[position], r)
		}
	}
	r.claimants = nil
}

// answerClaim gives peer r, which conflicts with its claim, once that is verified. Both peer and
// the signer may pay for the check, so that neither can delay it by exhausting its own quota.
func (m *Machine) answerClaim(peer *member, r *record) {
	if r.verified == nil {
		if r.claimants == nil {
			r.claimants = new(big.Int)
			m.queueVerification(m.getMember(r.getSignerID()), r)
		}
		if r.claimants.Bit(peer.position) == 0 {
			r.claimants.SetBit(r.claimants, peer.position, 1)
			m.queueVerification(peer, r)
		}
		return
	}
	// The records of one sum share an entry.
	entries := peer.conflicts.entries
	last := len(entries) - 1
	if isQueued := last >= 0 && !entries[last].isSent && entries[last].records[0].verified == r.verified; !isQueued && len(entries) < maxConflictCount {
		peer.conflicts.appendEntry(entry{log: LogConflicts, records: []*record{r}}, m.proofs.isObsolete)
		m.scheduler.addJob(&peer.exchangeJob)
	}
}

// retainedClaim is a peer's claim about a recent round, for which a conflicting vote or certificate may yet arrive.
type retainedClaim struct {
	statement *protocol.Statement
	signers   protocol.Bitmap
	peer      *member
}

// mayHaveMissedClaim reports whether the node may have read a claim about s and not retained it.
// A statement that arrives then is announced even if it is expected.
func (m *Machine) mayHaveMissedClaim(s subject) bool {
	return !m.chain.isWithin(s, timelyDistance) || len(m.claims[s]) == maxRetainedClaimCount
}
