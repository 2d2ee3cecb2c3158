package evidence

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
)

const (
	// maxSubjectRecordCount limits one member's statements about one subject. An
	// honest member has three; any more conflict or have an invalid signature.
	maxSubjectRecordCount = 8
)

// maxThrottleDuration limits how long one excess keeps a sender throttled. The allowance of floodMeter limits the total.
const maxThrottleDuration = 5 * time.Second

// Source is the way in which a statement has arrived.
type Source uint8

// The sources.
const (
	// SourceLink is that of an unrequested message.
	SourceLink Source = iota
	// SourceRequested is a response to a [wire.SyncRequest]. It counts against no rate of entries.
	SourceRequested
	// SourceRefetched is like SourceRequested for a response to a [wire.HistoryRequest], which may be of any age.
	SourceRefetched
	// SourceDelayed has waited for this node, and so counts against no rate or allowance.
	SourceDelayed
	// sourceRestored does neither, and is never late, because a new process reads all claims.
	sourceRestored
	// sourceUploaded is never late either, because the leaver reads all claims.
	sourceUploaded
)

// intake turns peers' messages into records, and charges them to their senders.
type intake struct {
	*environment
	chain      *chainView
	store      *store
	proofs     *proofTable
	retention  *retention
	detector   *detector
	classifier *classifier
	floods     *floodMeter

	entryQuota, checkQuota *admission.Quota
	// readyAt holds when each sender's messages are within its rates again, and checkReadyAt when its checks are.
	readyAt, checkReadyAt map[protocol.MemberID]time.Duration
	// source is that of the current call.
	source Source
	// random selects the requested certificates that are checked at once.
	random     *rand.Rand
	earlySeals sealScan
	// retriedSetNumber is the first member set that may have entries in unknownSetIndex, which retryJob reads from
	// retriedSequence on. It stops at retriedEnd, because a retry may add an entry that waits for a check.
	retriedSetNumber            uint32
	retriedSequence, retriedEnd uint64
	retryJob                    job
}

func (in *intake) addCarried(now time.Duration, source Source, from protocol.MemberID, statements []Carried) {
	in.now, in.source = now, source
	for _, carried := range statements {
		if carried.received == nil {
			in.addCitedSeal(from, carried)
			continue
		}
		if carried.isReturned && in.isOwn(carried.received.Certificate) {
			continue
		}
		received := *carried.received
		received.From = from
		in.addReceived(&received)
	}
}

// isOwn reports whether signed has no signer but this member. It is false for an unknown member set.
func (in *intake) isOwn(signed *protocol.SignedStatement) bool {
	verifier := in.findSignersVerifier(signed)
	return verifier != nil && signed.Signers.CountMembers() == 1 && verifier.MemberSet.ListIDs(signed.Signers)[0] == in.config.Self
}

func (in *intake) addReceived(received *Received) {
	verifier, err := in.config.Trust.FindVerifier(received.Statement.MemberSetHash)
	if err != nil {
		in.addUnknown(received, !in.isNodeBehind(received.From, subject{setNumber: in.proofs.latest.MemberSet.Number + 1}))
		return
	}
	s := getSubject(verifier, &received.Statement)
	_, isCached := in.store.subjects[s]
	added := in.buildNewRecord(verifier, received)
	// The recent rounds are in memory, and hold few entries of each sender.
	if !in.chain.isWithin(s, recentDistance) && (added != nil || !isCached) || added != nil && received.CitedSigner != nil {
		in.chargeEntry(received.From)
	}
	if added != nil && received.CitedSigner != nil {
		added = in.verifyCited(received.From, added)
	}
	if added != nil && !in.detector.isCovered(added) {
		in.meterRecord(received.From, added)
		in.admitRecord(added)
	}
}

// addUnknown stores a statement that has to wait. It returns the entry's key, or nil if the table has it already.
func (in *intake) addUnknown(received *Received, isUnusual bool) (key []byte) {
	if isUnusual {
		in.chargeEntry(received.From)
	}
	if in.config.Table.GetValue(received.buildDigestKey()) != nil {
		return nil
	}
	if isUnusual {
		in.chargeAllowance(received.From)
	} else if in.isMetered() {
		in.floods.chargeRetained(received.From)
	}
	key = in.store.addUnknown(received)
	in.retention.enforceQuota()
	return key
}

// chargeEntry postpones the end of [Machine.IsThrottled] for sender, if it has exceeded its rate.
func (in *intake) chargeEntry(sender protocol.MemberID) {
	if in.source == SourceLink {
		in.readyAt[sender] = in.now + min(in.entryQuota.ChargeCost(in.now, sender, 1), maxThrottleDuration)
	}
}

func (in *intake) isMetered() bool { return in.source != SourceDelayed && in.source != sourceRestored }

// isNodeBehind takes the sender of a statement far ahead of the node, and reports whether that is as usual as one about a recent round.
func (in *intake) isNodeBehind(sender protocol.MemberID, s subject) bool {
	return in.source != sourceUploaded && in.isMetered() && in.floods.noteAhead(sender, s)
}

// isUsual reports whether an honest sender's unrequested statements can be about s. maxDistance is that of the recent rounds.
func (in *intake) isUsual(sender protocol.MemberID, s subject, maxDistance int64) bool {
	return in.chain.isWithin(s, maxDistance) || in.chain.computeDistance(s) > 0 && in.isNodeBehind(sender, s)
}

func (in *intake) chargeAllowance(sender protocol.MemberID) {
	if in.isMetered() {
		in.floods.chargeAllowance(sender)
	}
}

// meterRecord charges sender for added, which is about to be stored: at once if an honest member rarely sends the like, and otherwise once it is retained.
func (in *intake) meterRecord(sender protocol.MemberID, added *record) {
	// Honest messages are as late under a shorter period, and so more rounds behind.
	maxDistance := recentDistance * max(1, int64(referencePeriod/in.proofs.latest.MemberSet.Parameters.GetPeriod()))
	switch {
	case !in.isMetered() || added.getOwnerID() != sender:
	case in.isRequestedCertificate(added):
		in.sampleRequested(added)
	case in.source != sourceUploaded && in.isUsual(sender, added.getSubject(), maxDistance):
		added.isMetered = true
	default:
		in.floods.chargeAllowance(sender)
	}
}

// buildNewRecord returns nil if received is held, or can prove nothing new against its signer.
func (in *intake) buildNewRecord(verifier *protocol.Verifier, received *Received) *record {
	if received.Certificate != nil {
		return in.buildRelayedRecord(verifier, received)
	}
	statement := &received.Statement
	s := getSubject(verifier, statement)
	index, isMember := verifier.MemberSet.FindIndex(*cmp.Or(received.CitedSigner, &received.From))
	isHeld := func(r *record) bool {
		return r.verified != nil && r.hasContent(statement) || r.signature == received.Signature && *r.statement == *statement
	}
	if !isMember || !in.proofs.canAccuse(verifier, index) || slices.ContainsFunc(in.store.getRecords(s).selectSigner(index), isHeld) {
		return nil
	}
	return &record{verifier: verifier, statement: statement, signerIndex: index, signature: received.Signature}
}

// verifyCited returns the record to store for cited, which from has forwarded, or nil.
// An invalid one blames nobody, because an honest member may have forwarded it.
func (in *intake) verifyCited(from protocol.MemberID, cited *record) *record {
	signed, _ := sumSignatures([]*record{cited})
	if !in.verifySignature(cited.verifier, signed) {
		return nil
	}
	// A signer can have any number of distant statements, so their forwarders must not be able to fill its quota.
	if !in.chain.isWithin(cited.getSubject(), recentDistance) {
		cited = in.buildRelayedRecord(cited.verifier, &Received{From: from, Statement: signed.Statement, Certificate: signed})
	}
	if cited != nil {
		cited.verified = signed
	}
	return cited
}

func (in *intake) admitRecord(added *record) {
	s := added.getSubject()
	isLate := in.source < sourceRestored && in.detector.mayHaveMissedClaim(s)
	if added.relayed != nil {
		// The engine is about to verify a certificate that is ahead of the node, and the claims about its round are read again.
		in.admitRelayed(added, isLate && in.chain.computeDistance(s) <= timelyDistance)
		return
	}
	in.limitUnverified(in.store.getRecords(s).selectSigner(added.signerIndex), maxSubjectRecordCount)
	in.classifier.addPending(added, isLate)
}

// limitUnverified precedes a further entry beside held, which are one sender's about one subject. From maxCount on, it checks
// the oldest unverified one at the sender's expense. An offender has lost its link, so its checks can wait.
func (in *intake) limitUnverified(held []*record, maxCount int) {
	if len(held) < maxCount {
		return
	}
	sender := held[0].getSignerID()
	in.chargeEntry(sender)
	// The further certificate of an honest member that is both a collector and an aggregator of the turnout is no flood.
	if len(held) >= maxCount+2 {
		in.chargeAllowance(sender)
	}
	position := slices.IndexFunc(held, func(r *record) bool { return r.verified == nil })
	if position >= 0 && !in.isOffender(sender) && !in.verifyNow(held[position]) {
		in.detector.queueVerification(sender, held[position])
	}
}

// verifyNow checks r at its sender's expense, unless that sender has yet to repay an earlier check.
func (in *intake) verifyNow(r *record) (isChecked bool) {
	sender := r.getSignerID()
	if in.now < in.checkReadyAt[sender] || in.isOffender(sender) {
		return false
	}
	in.checkReadyAt[sender] = in.now + in.checkQuota.ChargeCost(in.now, sender, int(pairingCost))
	in.detector.verifySum([]*record{r})
	return true
}

// retryUnknown takes one statement of a member set that the node has learned since its arrival, or whose check an earlier process has left.
func (in *intake) retryUnknown() (hasMore bool) {
	verifier := in.config.Trust.GetVerifier(in.retriedSetNumber)
	if verifier == nil {
		return false
	}
	in.scheduler.cost += scanCost
	if in.retriedSequence == 0 {
		in.retriedEnd = in.store.nextSequence
	}
	received, sequence := in.store.takeUnknown(verifier.MemberSetHash, in.retriedSequence, in.retriedEnd)
	if in.retriedSequence = sequence; received == nil {
		in.retriedSetNumber++
		return true
	}
	// The entry may be one with Carried.isReturned, and this member's own statement is no evidence that an honest node needs.
	if in.source = SourceDelayed; received.Certificate == nil || !in.isOwn(received.Certificate) {
		in.addReceived(received)
	}
	return true
}
