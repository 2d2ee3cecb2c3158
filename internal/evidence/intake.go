package evidence

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxSubjectRecordCount limits one member's statements about one subject. An
	// honest member has three; any more conflict or have an invalid signature.
	maxSubjectRecordCount = 8
)

// source is the way in which a statement has arrived.
type source uint8

const (
	sourceLink source = iota
	// sourceRequested counts against no rate of entries.
	sourceRequested
	// sourceRestored does neither, and is never late, because a new process reads all claims.
	sourceRestored
	// sourceUploaded is like sourceRestored, because the leaver reads all claims.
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

	entryQuota, checkQuota *admission.Quota
	// readyAt holds when each sender's messages are within its rates again.
	readyAt map[protocol.MemberID]time.Duration
	// source is that of the current call.
	source source
	// retriedSetNumber is the first member set that may have entries in unknownSetIndex, which retryJob reads.
	retriedSetNumber uint32
	retryJob         job
}

// CarriesStatement reports whether [Machine.HandleMessage] has a use for body.
func CarriesStatement(body wire.Body) bool {
	switch body := body.(type) {
	case *wire.Vote:
		return body.Statement.Type != protocol.TypeAbstain
	case *wire.Proposal, *wire.ForwardedProposal, *wire.Seal, *wire.RelayedSeals, *wire.Certificate, *wire.Chain:
		return true
	case *wire.Anchor:
		return body.Seal != nil
	case *wire.Citation:
		return body.Seal != nil
	default:
		return false
	}
}

func (in *intake) addMessage(now time.Duration, source source, from protocol.MemberID, body wire.Body) {
	in.now, in.source = now, source
	switch body := body.(type) {
	case *wire.Vote:
		in.addStatement(from, nil, &body.Statement, body.Share)
	case *wire.Proposal:
		in.addProposal(from, nil, body)
	case *wire.ForwardedProposal:
		in.addProposal(from, new(body.Coordinator), &body.Proposal)
	case *wire.Seal:
		in.addStatement(from, nil, &protocol.Statement{
			Type: protocol.TypeSeal, MemberSetHash: body.MemberSetHash, Batch: body.Batch, HeaderHash: body.HeaderHash, Digest: body.Claim.Digest,
		}, padSignature(body.Claim.Signature))
		in.addCitedSeal(from, body.Batch, &body.Claim)
	case *wire.RelayedSeals:
		for _, seal := range body.Seals {
			in.addCitedSeal(from, seal.Batch, &seal.Claim)
		}
	case *wire.Anchor:
		in.addDueSeal(from, body.Batch, body.Seal)
	case *wire.Citation:
		in.addDueSeal(from, body.Batch, body.Seal)
	case *wire.Certificate:
		in.addRelayed(from, body.SignedStatement)
	case *wire.Chain:
		in.addChain(from, body)
	}
}

// addDueSeal takes claim, unless it is nil, as a seal for the header of recordingBatch to record.
func (in *intake) addDueSeal(from protocol.MemberID, recordingBatch uint64, claim *protocol.SealClaim) {
	if claim != nil {
		in.addCitedSeal(from, recordingBatch-uint64(in.proofs.latest.MemberSet.Parameters.SealLag), claim)
	}
}

func (in *intake) addProposal(from protocol.MemberID, citedSigner *protocol.MemberID, proposal *wire.Proposal) {
	in.addStatement(from, citedSigner, new(proposal.Statement), padSignature(proposal.Signature))
	if header := &proposal.Header; header.SealDigest != nil && proposal.SealSignature != nil {
		sealedBatch := header.Batch - uint64(in.proofs.latest.MemberSet.Parameters.SealLag)
		in.addCitedSeal(from, sealedBatch, &protocol.SealClaim{Digest: *header.SealDigest, Signature: *proposal.SealSignature})
	}
	if header := &proposal.Header; header.ParentSeal != nil && proposal.ParentSealSignature != nil {
		in.addCitedSeal(from, header.Batch-1, &protocol.SealClaim{Digest: *header.ParentSeal, Signature: *proposal.ParentSealSignature})
	}
}

// addCitedSeal takes claim as a seal of the certified header of batch, as the voting rules do.
func (in *intake) addCitedSeal(from protocol.MemberID, batch uint64, claim *protocol.SealClaim) {
	if header := in.chain.findHeader(batch); header != nil {
		in.addStatement(from, &header.Leader, new(header.BuildSealStatement(claim.Digest)), padSignature(claim.Signature))
	}
}

// addStatement holds a statement of from or, if set, of citedSigner.
func (in *intake) addStatement(from protocol.MemberID, citedSigner *protocol.MemberID, statement *protocol.Statement, signature protocol.VoteShare) {
	in.addReceived(&Received{From: from, CitedSigner: citedSigner, Statement: *statement, Signature: signature})
}

func (in *intake) addReceived(received *Received) {
	if received.isPartialAbstention() {
		return
	}
	verifier, err := in.config.Trust.FindVerifier(received.Statement.MemberSetHash)
	if err != nil {
		in.addUnknown(received)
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
		in.admitRecord(added)
	}
}

// addUnknown stores a statement of a member set that the node has yet to learn, unless the table has it already.
func (in *intake) addUnknown(received *Received) {
	in.chargeEntry(received.From)
	if in.config.Table.GetValue(received.buildDigestKey()) != nil {
		return
	}
	in.store.addUnknown(received)
	in.retention.enforceQuota(received.From)
}

func (in *intake) chargeEntry(sender protocol.MemberID) {
	if in.source == sourceLink {
		in.chargeSender(sender, in.entryQuota, 1)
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
	if added.relayed == nil {
		in.limitUnverified(in.store.getRecords(s).selectSigner(added.signerIndex), maxSubjectRecordCount)
	} else {
		in.limitUnverified(in.listRelayed(s, added.relayed.From), maxSubjectRelayedCount)
		// The engine is about to verify a certificate that is ahead of the node, and the claims about its round are read again.
		isLate = isLate && in.chain.computeDistance(s) <= timelyDistance
	}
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
	position := slices.IndexFunc(held, func(r *record) bool { return r.verified == nil })
	if position >= 0 && !in.isOffender(sender) {
		in.chargeSender(sender, in.checkQuota, int(pairingCost))
		in.detector.verifySum([]*record{held[position]})
	}
}

// chargeSender postpones the end of [Machine.IsThrottled] for id, if cost exceeds its share of quota.
func (in *intake) chargeSender(id protocol.MemberID, quota *admission.Quota, cost int) {
	if delay := quota.ChargeCost(in.now, id, cost); delay > 0 {
		in.readyAt[id] = max(in.readyAt[id], in.now+delay)
	}
}

// retryUnknown takes one statement of a member set that the node has learned since its arrival.
func (in *intake) retryUnknown() (hasMore bool) {
	verifier := in.config.Trust.GetVerifier(in.retriedSetNumber)
	if verifier == nil {
		return false
	}
	in.scheduler.cost += scanCost
	received := in.store.takeUnknown(verifier.MemberSetHash)
	if received == nil {
		in.retriedSetNumber++
		return true
	}
	in.source = sourceRequested
	in.addReceived(received)
	return true
}
