package evidence

import (
	"math/big"
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
)

const (
	// maxUnverifiedCount limits the records that wait for a check at one member's expense. The oldest gives way.
	maxUnverifiedCount = 1024
	// maxRetainedClaimCount limits the claims that are retained about one round. A failed round has a few from each collector.
	maxRetainedClaimCount = 256
)

// conflict is a held record with the signers that it has in common with a conflicting statement.
type conflict struct {
	*record
	signerIndexes []int
}

// findConflicts returns the records that conflict with claim for a member against which a proof is needed.
func (m *Machine) findConflicts(verifier *protocol.Verifier, claim *Claim) (conflicts []conflict) {
	statement := claim.buildStatement(verifier)
	s := getSubject(verifier, &statement)
	held := m.store.subjects[s]
	candidates := [3][]*record{held}
	if claim.Signers.GetSize() == 0 {
		if !m.proofs.canAccuse(verifier, int(claim.SignerIndex)) {
			return nil
		}
		candidates = [3][]*record{held.selectSigner(noSigner), held.selectSigner(int(claim.SignerIndex))}
	}
	candidates[2] = m.chain.readStored(s)
	for _, records := range slices.Backward(candidates[:]) {
		m.scheduler.cost += time.Duration(len(records)) * signerCost
		for _, r := range records {
			if indexes := m.proofs.listEquivocators(r, claim, &statement); len(indexes) > 0 {
				conflicts = append(conflicts, conflict{r, indexes})
			}
		}
	}
	return conflicts
}

// listEquivocators returns the members that r and claim, which is about statement, would newly prove faulty.
func (table *proofTable) listEquivocators(r *record, claim *Claim, statement *protocol.Statement) (indexes []int) {
	isSingle, claimed := claim.Signers.GetSize() == 0, int(claim.SignerIndex)
	switch {
	case !r.statement.ConflictsWith(statement):
	case r.signerIndex != noSigner:
		if isSingle && r.signerIndex == claimed || claim.Signers.Contains(r.signerIndex) {
			indexes = []int{r.signerIndex}
		}
	case !isSingle:
		indexes = slices.Collect(r.verified.Signers.Intersect(claim.Signers).IterateIndexes())
	case r.verified.Signers.Contains(claimed):
		indexes = []int{claimed}
	}
	*table.chain.cost += time.Duration(len(indexes)) * 4 * signerCost
	return slices.DeleteFunc(indexes, func(index int) bool { return !table.canAccuse(r.verifier, index) })
}

// compareRecord builds the proofs of which r is a half, or queues the checks that they need, and answers the retained claims.
func (m *Machine) compareRecord(r *record) {
	s := r.getSubject()
	for _, other := range m.findConflicts(r.verifier, buildClaim(r)) {
		if r.verified != nil && other.verified != nil {
			m.proofs.addProof(r.verifier, protocol.NewEvidence(r.verified, other.verified))
		}
		for _, half := range []*record{r, other.record} {
			if half.verified == nil && !half.isSuspect {
				half.isSuspect, m.suspects = true, append(m.suspects, half)
				m.scheduler.addJob(&m.suspectJob)
			}
		}
	}
	for _, retained := range m.claims[s] {
		if indexes := m.proofs.listEquivocators(r, &retained.Claim, new(retained.buildStatement(r.verifier))); len(indexes) > 0 {
			m.answerClaim(retained.peer, conflict{r, indexes})
		}
	}
}

// verifySuspect leaves the record of an offender to that member's own quota, because its check may prove nothing.
func (m *Machine) verifySuspect() (hasMore bool) {
	if r := takeFirst(&m.suspects); m.isOffender(r.getSignerID()) {
		m.queueVerification(m.getMember(r.getSignerID()), r)
	} else {
		m.verifyRecord(r)
	}
	return len(m.suspects) > 0
}

func (m *Machine) queueVerification(payer *member, r *record) {
	payer.unverified = appendBounded(payer.unverified, r, maxUnverifiedCount)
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
	if r.isRemoved || r.verified != nil || !m.proofs.canAccuse(r.verifier, r.signerIndex) {
		return
	}
	records := []*record{r}
	if r.statement.Type.IsVote() && !m.isOffender(r.getSignerID()) {
		for _, other := range m.store.subjects[r.getSubject()] {
			isNewSigner := other.signerIndex != r.signerIndex && other.signerIndex != records[len(records)-1].signerIndex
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
		m.addOffender(records[0].getSignerID())
		m.store.removeRecord(records[0])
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
	m.compareRecord(r)
	if r.isAnnouncementDue {
		m.announceRecord(r)
	}
	for position := 0; r.claimants != nil && position < r.claimants.BitLen(); position++ {
		if r.claimants.Bit(position) == 1 {
			m.answerClaim(m.members[position], conflict{r, []int{r.signerIndex}})
		}
	}
	r.claimants = nil
}

// answerClaim gives peer the half that conflicts with its claim, once that is verified. Both peer and
// the signer may pay for the check, so that neither can delay it by exhausting its own quota.
func (m *Machine) answerClaim(peer *member, half conflict) {
	r, log := half.record, &peer.conflicts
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
	isObsolete := func(e *entry) bool { return m.proofs.isObsolete(LogConflicts, e) }
	if last := len(log.entries) - 1; last >= 0 && log.entries[last].records[0].verified == r.verified && !isObsolete(&log.entries[last]) {
		// The records of one sum share an entry.
		if indexes := &log.entries[last].signerIndexes; len(*indexes) < r.verifier.GetMemberCount() {
			*indexes = append(*indexes, half.signerIndexes...)
			return
		}
	}
	if len(log.entries) < maxConflictCount {
		log.appendEntry(entry{records: []*record{r}, signerIndexes: half.signerIndexes}, isObsolete)
		m.scheduler.addJob(&peer.exchangeJob)
	}
}

// retainedClaim is a peer's claim about a recent round, for which a conflicting vote or certificate may yet arrive.
type retainedClaim struct {
	Claim
	peer *member
}

type claimTable map[subject][]*retainedClaim

// addClaim merges the claims of one peer about one statement.
func (table claimTable) addClaim(s subject, peer *member, claim *Claim, memberCount int) {
	if len(table[s]) == maxRetainedClaimCount {
		return
	}
	position := slices.IndexFunc(table[s], func(other *retainedClaim) bool {
		return other.peer == peer && other.Type == claim.Type && other.Content == claim.Content
	})
	if position < 0 {
		position, table[s] = len(table[s]), append(table[s], &retainedClaim{*claim, peer})
		table[s][position].Signers = protocol.NewBitmap(memberCount)
	}
	if signers := addAll(table[s][position].Signers, claim.Signers); claim.Signers.GetSize() == 0 {
		signers.Add(int(claim.SignerIndex))
	}
}

// mayHaveMissedClaim reports whether the node may have read a claim about s and not retained it.
// A statement that arrives then is announced even if it is expected.
func (m *Machine) mayHaveMissedClaim(s subject) bool {
	return !m.chain.isWithin(s, timelyDistance) || len(m.claims[s]) == maxRetainedClaimCount
}
