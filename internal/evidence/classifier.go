package evidence

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/curve"
	"laketon.example/laketon/internal/protocol"
)

const (
	// pendingTickCount is how many ticks a statement waits for a certificate that makes it expected.
	pendingTickCount = 3
	// From minFoldCount late votes, their sum replaces them, unless their round has maxSumCount sums.
	minFoldCount = 4
	maxSumCount  = 4
)

// pendingRecord is not yet known to be expected or unexpected.
type pendingRecord struct {
	*record
	dueTick uint64
	// isLate makes the record unexpected whatever is certified.
	isLate bool
}

// classifier stores records, and decides whether each is covered, expected or to be announced.
type classifier struct {
	*environment
	chain     *chainView
	store     *store
	proofs    *proofTable
	detector  *detector
	announcer *announcer
	floods    *floodMeter

	pending []pendingRecord
	// hasUnrestored is set if activeIndex has entries of a member set that the node has yet to learn again.
	hasUnrestored bool
}

func (c *classifier) addPending(added *record, isLate bool) {
	c.detector.holdRecord(added)
	c.queuePending(added, isLate)
}

func (c *classifier) queuePending(r *record, isLate bool) {
	dueTick := c.tickCount + pendingTickCount
	if parameters := r.verifier.MemberSet.Parameters; r.statement.Type == protocol.TypeSeal {
		dueTick += uint64(time.Duration(parameters.SealLag) * parameters.GetPeriod() / minTickInterval)
	}
	if r.state == stateAnnounced || isLate && r.class == ClassSigned && !c.chain.isWithin(r.getSubject(), timelyDistance) {
		dueTick = 0
	}
	c.pending = append(c.pending, pendingRecord{record: r, dueTick: dueTick, isLate: isLate})
}

// classifyRecord ends the wait of r.
func (c *classifier) classifyRecord(r *record, isUnexpected bool) {
	if r.isMetered {
		r.isMetered = false
		c.floods.chargeRetained(r.getOwnerID())
	}
	if isUnexpected {
		c.announcer.announceRecord(r)
	} else {
		c.store.setState(r, stateExpected)
	}
}

func (c *classifier) addAccepted(signed *protocol.SignedStatement) {
	verifier, err := c.config.Trust.FindVerifier(signed.MemberSetHash)
	if err != nil {
		return
	}
	added := newVerifiedRecord(verifier, signed, ClassAccepted)
	held := c.store.findVerified(added.getSubject(), signed)
	if held != nil && held.class == ClassAccepted || !c.proofs.canAccuse(verifier, findFirst(signed.Signers)) {
		return
	}
	if held != nil {
		c.store.removeRecord(held)
	}
	// The message that carried signed may have arrived first.
	for _, r := range slices.Clone(c.store.getRecords(added.getSubject()).selectSigner(added.signerIndex)) {
		if r.claimants == nil && r.signature == added.signature && *r.statement == *added.statement {
			c.store.removeRecord(r)
		}
	}
	c.addPending(added, c.detector.mayHaveMissedClaim(added.getSubject()))
}

// classifyPending drops, stores or announces each statement that is expected, or whose wait has ended.
func (c *classifier) classifyPending() {
	var lateVotes, certificates []*record
	for _, pending := range takeSlice(&c.pending) {
		r, s := pending.record, pending.getSubject()
		switch {
		case r.isRemoved || r.log != 0:
		case c.proofs.isExpired(r) || c.detector.isCovered(r):
			c.store.removeRecord(r)
		case c.tickCount < pending.dueTick && !c.chain.isExpected(s, r.statement):
			c.pending = append(c.pending, pending)
		case r.state == stateAnnounced || pending.isLate || !c.chain.isExpected(s, r.statement):
			c.classifyRecord(r, true)
		case s.kind.IsVote() && !r.isSum() && !c.isOffender(r.getSignerID()):
			lateVotes = append(lateVotes, r)
		case r.relayed != nil && r.relayed.Certificate.IsCertificate() && !c.isOffender(r.getSignerID()):
			certificates = append(certificates, r)
		default:
			c.classifyRecord(r, false)
		}
	}
	canShare := func(*record) bool { return true }
	for _, votes := range groupByStatement(lateVotes, canShare) {
		c.foldVotes(votes, votes[0], len(votes))
	}
	// Each aggregator of the turnout sends every member about the same sum.
	for _, copies := range groupByStatement(certificates, canShare) {
		largest := slices.MaxFunc(copies, func(a, b *record) int { return listSigners(a).CountMembers() - listSigners(b).CountMembers() })
		contained := slices.DeleteFunc(slices.Clone(copies), func(r *record) bool { return findFirst(listSigners(r).Subtract(listSigners(largest))) >= 0 })
		c.foldVotes(copies, largest, len(contained))
	}
}

// foldVotes stores expected votes for one statement that its certificate lacks. The check of checked yields a sum of coveredCount
// of them, which replaces those if they are several.
func (c *classifier) foldVotes(votes []*record, checked *record, coveredCount int) {
	if coveredCount >= minFoldCount && len(c.store.getRecords(checked.getSubject()).selectSigner(noSigner)) < maxSumCount {
		c.detector.verifyRecord(checked)
		if checked.verified != nil {
			sum := newVerifiedRecord(checked.verifier, checked.verified, ClassShared)
			c.detector.holdRecord(sum)
			c.classifyRecord(sum, false)
			for _, r := range votes {
				if c.detector.isCovered(r) {
					c.store.removeRecord(r)
				}
			}
		}
	}
	for _, r := range votes {
		if !r.isRemoved {
			c.classifyRecord(r, false)
		}
	}
}

// groupByStatement groups the records with canShare by statement and log, in order of first occurrence. Any other record is a group by itself.
func groupByStatement(records []*record, canShare func(*record) bool) (groups [][]*record) {
	type groupKey struct {
		statement protocol.Statement
		log       Log
	}
	positions := make(map[groupKey]int)
	for _, r := range records {
		key := groupKey{*r.statement, r.log}
		switch position, isKnown := positions[key]; {
		case !canShare(r):
			groups = append(groups, []*record{r})
		case isKnown:
			groups[position] = append(groups[position], r)
		default:
			positions[key] = len(groups)
			groups = append(groups, []*record{r})
		}
	}
	return groups
}

func (c *classifier) addCertificate(certificate *protocol.SignedStatement) {
	verifier, err := c.config.Trust.FindVerifier(certificate.MemberSetHash)
	if err != nil {
		return
	}
	chain, added := c.chain, newVerifiedRecord(verifier, certificate, ClassAccepted)
	s := added.getSubject()
	if c.store.findVerified(s, certificate) != nil || slices.ContainsFunc(chain.stored[s], func(r *record) bool { return r.includesSigned(certificate) }) {
		// The cache may have read it from the archive, which compares nothing.
		c.detector.compareRecord(added)
		return
	}
	if s.number > chain.round {
		chain.evictStored()
		chain.stored[s] = chain.readStored(s)
		chain.round = s.number
	}
	stored := chain.readStored(s)
	position := slices.IndexFunc(stored, func(r *record) bool { return r.statement.Type == certificate.Type })
	if position < 0 {
		chain.stored[s] = append(stored, newVerifiedRecord(verifier, certificate, ClassAccepted))
	}
	c.detector.compareRecord(added)
	if isLate := c.detector.mayHaveMissedClaim(s); isLate || position >= 0 && !stored[position].includesSigned(certificate) {
		c.detector.holdRecord(added)
		c.classifyRecord(added, isLate)
	}
}

func (c *classifier) adoptStatement(signed *protocol.SignedStatement) {
	verifier := c.findSignersVerifier(signed)
	if verifier == nil {
		return
	}
	added := newVerifiedRecord(verifier, signed, ClassShared)
	if signed.Type.IsVote() && signed.Signers.CountMembers() == 1 {
		if points, isDecoded := curve.DecodeSignatures(signed.VoteSignature); isDecoded {
			added.signerIndex, added.signature = findFirst(signed.Signers), points[0].RawBytes()
		}
	}
	if added.signerIndex != noSigner {
		// It can then displace only its signer's statements.
		added.class = ClassSigned
	}
	switch held := c.store.findVerified(added.getSubject(), signed); {
	case c.proofs.isExpired(added):
	case held == nil:
		c.detector.holdRecord(added)
		c.classifyRecord(added, true)
	case held.log == 0:
		c.classifyRecord(held, true)
	}
}
