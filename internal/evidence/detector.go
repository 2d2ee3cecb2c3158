package evidence

import (
	"maps"
	"math/big"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
)

const (
	// maxUnverifiedCount limits the records that wait for a check at one member's expense. Beyond it, the oldest
	// that only a claim needs gives way. If there is none, the member is throttled.
	maxUnverifiedCount = 1024
	// maxRetainedClaimCount limits the claims that are retained about one round. A failed round has a few from each collector.
	maxRetainedClaimCount = 256
)

// detector compares records with each other and with claims, and verifies those that conflict.
type detector struct {
	*environment
	chain     *chainView
	store     *store
	proofs    *proofTable
	retention *retention
	announcer *announcer
	floods    *floodMeter
	// sendConflict gives claimant a verified record that conflicts with its claim.
	sendConflict func(claimant protocol.MemberID, r *record)

	claims      map[subject][]retainedClaim
	checkQueues map[protocol.MemberID]*checkQueue
	checkQuota  *admission.Quota
	// suspects holds the unverified records that conflict with another, for suspectJob.
	suspects   []*record
	suspectJob job
	// uncompared holds the records that comparisonJob has yet to compare with refetched certificates.
	uncompared    []*record
	comparisonJob job
}

// checkQueue holds the records that job verifies at one member's expense.
type checkQueue struct {
	records []*record
	job     job
}

func (d *detector) getCheckQueue(payer protocol.MemberID) *checkQueue {
	queue := d.checkQueues[payer]
	if queue == nil {
		queue = &checkQueue{job: job{owner: payer, quota: d.checkQuota, performStep: func() bool { return d.verifyQueued(queue) }}}
		// An offender has lost its links, so its checks end. The last is left to the job's own turn, which needs one.
		queue.job.usesSpareTime = func() bool { return len(queue.records) > 1 && d.isOffender(payer) }
		d.checkQueues[payer] = queue
	}
	return queue
}

// findConflicts returns the records that conflict with statement for one of signers against which a proof is needed.
func (d *detector) findConflicts(verifier *protocol.Verifier, statement *protocol.Statement, signers protocol.Bitmap) []*record {
	s := getSubject(verifier, statement)
	held := d.store.getRecords(s)
	relayed := held.selectSigner(relayedSigners)
	d.scheduler.cost += time.Duration(len(relayed)) * entryCost
	candidates := slices.Concat(d.chain.readStored(s), held.selectSigner(noSigner), relayed)
	d.scheduler.cost += time.Duration(signers.CountMembers()) * signerCost
	conflicts := slices.DeleteFunc(candidates, func(r *record) bool { return !d.proofs.provesConflict(r, statement, signers) })
	for _, r := range held.selectCandidates(signers) {
		if d.proofs.provesConflict(r, statement, signers) {
			conflicts = append(conflicts, r)
		}
	}
	return conflicts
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
func (d *detector) holdRecord(r *record) {
	d.compareRecord(r)
	d.store.addRecord(r)
	d.retention.enforceQuota()
}

// addSuspect queues the check of half, which conflicts with other.
func (d *detector) addSuspect(half, other *record) {
	if half.verified != nil {
		return
	}
	// An offender can send any number of invalid statements that conflict with each other.
	isPaired := (half.counterpart == nil || half.counterpart.verified == nil) && (other.verified != nil || !half.hasCounterpart() && !d.isOffender(half.getSignerID()))
	if isPaired {
		half.counterpart = other
	}
	if !half.isSuspect || isPaired {
		half.isSuspect, d.suspects = true, append(d.suspects, half)
		d.scheduler.addJob(&d.suspectJob)
	}
}

// compareRecord builds the proofs of which r is a half, or queues the checks that they need, and answers the retained claims.
func (d *detector) compareRecord(r *record) {
	conflicts := d.findConflicts(r.verifier, r.statement, listSigners(r))
	if r.counterpart != nil {
		conflicts, r.counterpart = append(conflicts, r.counterpart), nil
	}
	for _, other := range conflicts {
		if r.verified != nil && other.verified != nil {
			d.proofs.addProof(r.verifier, protocol.NewEvidence(r.verified, other.verified))
		}
		d.addSuspect(r, other)
		d.addSuspect(other, r)
	}
	for _, retained := range d.claims[r.getSubject()] {
		if d.proofs.provesConflict(r, retained.statement, retained.signers) {
			d.answerClaim(retained.claimant, r)
		}
	}
}

// verifySuspect leaves the record of an offender to that member's own quota, because its check may prove nothing.
func (d *detector) verifySuspect() (hasMore bool) {
	if r := takeFirst(&d.suspects); d.isOffender(r.getSignerID()) {
		d.queueVerification(r.getSignerID(), r)
	} else if r.relayed == nil || d.hasDecisiveCheck(r) {
		d.verifyRecord(r)
	} else {
		r.isSuspect, r.counterpart = false, nil
	}
	return len(d.suspects) > 0
}

func (d *detector) queueVerification(payer protocol.MemberID, r *record) {
	queue := d.getCheckQueue(payer)
	if len(queue.records) >= maxUnverifiedCount {
		isOptional := func(queued *record) bool {
			return queued == r || queued.getSignerID() != payer || !queued.needsCheck()
		}
		if position := slices.IndexFunc(queue.records[:maxUnverifiedCount], isOptional); position >= 0 {
			queue.records = slices.Delete(queue.records, position, position+1)
		}
	}
	queue.records = append(queue.records, r)
	d.scheduler.addJob(&queue.job)
}

// verifyQueued checks the newest record of queue. A member's own statement precedes the relayed ones, of which one message can have thousands.
func (d *detector) verifyQueued(queue *checkQueue) (hasMore bool) {
	position := len(queue.records) - 1
	for index, r := range slices.Backward(queue.records) {
		if r.relayed == nil {
			position = index
			break
		}
	}
	next := queue.records[position]
	queue.records = slices.Delete(queue.records, position, position+1)
	if d.verifyRecord(next); next.finishCheck != nil {
		next.finishCheck()
	}
	return len(queue.records) > 0
}

// verifyRecord checks r if that is still of use. It checks a vote in one sum with the others for its statement, offenders excepted.
func (d *detector) verifyRecord(r *record) {
	if r.isRemoved && !r.hasCounterpart() || r.isInvalid || r.verified != nil || !d.proofs.canAccuseAny(r.verifier, listSigners(r)) {
		return
	}
	records := []*record{r}
	if r.statement.Type.IsVote() && !r.isSum() && !d.isOffender(r.getSignerID()) {
		for _, other := range d.store.getRecords(r.getSubject()) {
			isNewSigner := !other.isSum() && other.signerIndex != r.signerIndex && other.signerIndex != records[len(records)-1].signerIndex
			if other.verified == nil && isNewSigner && *other.statement == *r.statement && !d.isOffender(other.getSignerID()) {
				records = append(records, other)
			}
		}
	}
	d.verifySum(records)
}

// verifySum marks records as verified if their sum is valid, which does not make any one share valid. Otherwise it
// bisects them up to the first invalid one, and removes that. A search for all would stop all other work for seconds.
func (d *detector) verifySum(records []*record) (isValid bool) {
	signed, isWellFormed := sumSignatures(records)
	switch {
	case isWellFormed && d.verifySignature(records[0].verifier, signed):
		for _, r := range records {
			r.verified = signed
			d.handleVerified(r)
		}
		return true
	case len(records) == 1:
		invalid := records[0]
		invalid.isInvalid, invalid.counterpart = true, nil
		d.addOffender(invalid.getSignerID())
		d.store.removeRecord(invalid)
		return false
	default:
		return d.verifySum(records[:len(records)/2]) && d.verifySum(records[len(records)/2:])
	}
}

func (d *detector) handleVerified(r *record) {
	d.floods.noteVerified(r)
	current := d.store.resolveRecord(r)
	if current != nil {
		d.store.markChanged(current)
		if r.isAnnouncementDue {
			d.announcer.announceRecord(current)
		}
	}
	d.compareRecord(r)
	for id := 0; r.claimants != nil && id < r.claimants.BitLen(); id++ {
		if r.claimants.Bit(id) == 1 {
			d.answerClaim(protocol.MemberID(id), r)
		}
	}
	r.claimants = nil
}

// answerClaim gives claimant r, which conflicts with its claim, once that is verified. Both claimant and
// the signer may pay for the check, so that neither can delay it by exhausting its own quota.
func (d *detector) answerClaim(claimant protocol.MemberID, r *record) {
	if r.verified != nil {
		d.sendConflict(claimant, r)
		return
	}
	if r.claimants == nil {
		r.claimants = new(big.Int)
		d.queueVerification(r.getSignerID(), r)
	}
	if r.claimants.Bit(int(claimant)) == 0 {
		r.claimants.SetBit(r.claimants, int(claimant), 1)
		d.queueVerification(claimant, r)
	}
}

// retainedClaim is a peer's claim about a recent round, for which a conflicting vote or certificate may yet arrive.
type retainedClaim struct {
	statement *protocol.Statement
	signers   protocol.Bitmap
	claimant  protocol.MemberID
}

// mayHaveMissedClaim reports whether the node may have read a claim about s and not retained it.
// A statement that arrives then is announced even if it is expected.
func (d *detector) mayHaveMissedClaim(s subject) bool {
	return !d.chain.isWithin(s, timelyDistance) || len(d.claims[s]) == maxRetainedClaimCount
}

func (d *detector) releaseOldClaims() {
	maps.DeleteFunc(d.claims, func(s subject, _ []retainedClaim) bool { return !d.chain.isWithin(s, recentDistance) })
}

// isCovered reports whether certificates and sums of late votes can stand in for each vote of r in any proof.
func (d *detector) isCovered(r *record) bool {
	s := r.getSubject()
	if !s.kind.IsVote() || r.signerIndex == noSigner {
		return false
	}
	coversVotes := func(sum *record) bool {
		return sum.verified.Signers.Contains(r.signerIndex) && subsumesStatement(sum.statement, r.statement)
	}
	if r.relayed != nil {
		uncovered := listSigners(r)
		coversVotes = func(sum *record) bool {
			if subsumesStatement(sum.statement, r.statement) && hasRequiredThreshold(sum.verified, r.relayed.Certificate) {
				uncovered = uncovered.Subtract(sum.verified.Signers)
			}
			return findFirst(uncovered) < 0
		}
	}
	return slices.ContainsFunc(d.chain.readStored(s), coversVotes) || slices.ContainsFunc(d.store.getRecords(s).selectSigner(noSigner), coversVotes)
}

// hasDecisiveCheck reports whether the checks of the relayed certificate r and of a conflicting record
// convict a member or expose an offender. The sender of r need not be the member that has caused the conflict.
func (d *detector) hasDecisiveCheck(r *record) bool {
	signers := listSigners(r)
	isDecisive := func(other *record) bool {
		return (other.verified != nil || !d.isOffender(other.getSignerID())) && d.proofs.provesConflict(other, r.statement, signers)
	}
	return r.hasCounterpart() && isDecisive(r.counterpart) || slices.ContainsFunc(d.findConflicts(r.verifier, r.statement, signers), isDecisive)
}
