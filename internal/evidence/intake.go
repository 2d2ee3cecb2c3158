package evidence

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

const (
	// maxSubjectRecordCount limits one member's statements about one subject. An
	// honest member has three; any more conflict or have an invalid signature.
	maxSubjectRecordCount = 8
	// pendingTickCount is how many ticks a statement waits for a certificate that makes it expected.
	pendingTickCount = 3
	// From minFoldCount late votes, their sum replaces them, unless their round has maxSumCount sums.
	minFoldCount = 4
	maxSumCount  = 4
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

// pendingRecord is not yet known to be expected or unexpected.
type pendingRecord struct {
	*record
	dueTick uint64
	// isLate makes the record unexpected whatever is certified.
	isLate bool
}

// intake holds the records on their way into a log.
type intake struct {
	// entryQuota, checkQuota and priorityQuota are by sender, and forwardingQuota by signer.
	entryQuota, checkQuota, priorityQuota, forwardingQuota *admission.Quota
	// source is that of the current call.
	source  source
	pending []pendingRecord
	// announced holds the records for the next entries, and open those whose log may change with the node's round.
	announced, open []*record
	// announcedCount is the total length of [owner.announced].
	announcedCount int
	// scannedEnds holds, for each kind of subject, the number up to which announceNearBacklog has searched.
	scannedEnds map[protocol.StatementType]uint64
	// retriedSetNumber is the first member set that may have entries in unknownSetIndex.
	retriedSetNumber uint32
	// hasUnrestored is set if activeIndex has entries of a member set that the node has yet to learn again.
	hasUnrestored bool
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

// HandleMessage takes a message that the link has authenticated as sent by from, and retains body.
// It is cheapest after the certificates and the accepted statements of the message's round.
func (m *Machine) HandleMessage(now time.Duration, from protocol.MemberID, body wire.Body) {
	m.addMessage(now, sourceLink, from, body)
}

// HandleResponse is like HandleMessage for history that the node has requested, which throttles its sender only if it needs checks.
func (m *Machine) HandleResponse(now time.Duration, from protocol.MemberID, body wire.Body) {
	m.addMessage(now, sourceRequested, from, body)
}

// RestoreMessage is like HandleResponse for a message that an earlier process received.
func (m *Machine) RestoreMessage(now time.Duration, from protocol.MemberID, body wire.Body) {
	m.addMessage(now, sourceRestored, from, body)
}

func (m *Machine) addMessage(now time.Duration, source source, from protocol.MemberID, body wire.Body) {
	m.now, m.intake.source = now, source
	switch body := body.(type) {
	case *wire.Vote:
		m.addStatement(from, nil, &body.Statement, body.Share)
	case *wire.Proposal:
		m.addProposal(from, nil, body)
	case *wire.ForwardedProposal:
		m.addProposal(from, new(body.Coordinator), &body.Proposal)
	case *wire.Seal:
		m.addStatement(from, nil, &protocol.Statement{
			Type: protocol.TypeSeal, MemberSetHash: body.MemberSetHash, Batch: body.Batch, HeaderHash: body.HeaderHash, Digest: body.Claim.Digest,
		}, padSignature(body.Claim.Signature))
		m.addCitedSeal(from, body.Batch, &body.Claim)
	case *wire.RelayedSeals:
		for _, seal := range body.Seals {
			m.addCitedSeal(from, seal.Batch, &seal.Claim)
		}
	case *wire.Anchor:
		m.addDueSeal(from, body.Batch, body.Seal)
	case *wire.Citation:
		m.addDueSeal(from, body.Batch, body.Seal)
	case *wire.Certificate:
		m.addRelayed(from, body.SignedStatement)
	case *wire.Chain:
		m.addChain(from, body)
	}
}

// addDueSeal takes claim, unless it is nil, as a seal for the header of recordingBatch to record.
func (m *Machine) addDueSeal(from protocol.MemberID, recordingBatch uint64, claim *protocol.SealClaim) {
	if claim != nil {
		m.addCitedSeal(from, recordingBatch-uint64(m.proofs.latest.MemberSet.Parameters.SealLag), claim)
	}
}

func (m *Machine) addProposal(from protocol.MemberID, citedSigner *protocol.MemberID, proposal *wire.Proposal) {
	m.addStatement(from, citedSigner, new(proposal.Statement), padSignature(proposal.Signature))
	if header := &proposal.Header; header.SealDigest != nil && proposal.SealSignature != nil {
		sealedBatch := header.Batch - uint64(m.proofs.latest.MemberSet.Parameters.SealLag)
		m.addCitedSeal(from, sealedBatch, &protocol.SealClaim{Digest: *header.SealDigest, Signature: *proposal.SealSignature})
	}
}

// addCitedSeal takes claim as a seal of the certified header of batch, as the voting rules do.
func (m *Machine) addCitedSeal(from protocol.MemberID, batch uint64, claim *protocol.SealClaim) {
	if header := m.chain.findHeader(batch); header != nil {
		m.addStatement(from, &header.Leader, new(header.BuildSealStatement(claim.Digest)), padSignature(claim.Signature))
	}
}

// addStatement holds a statement of from or, if set, of citedSigner.
func (m *Machine) addStatement(from protocol.MemberID, citedSigner *protocol.MemberID, statement *protocol.Statement, signature protocol.VoteShare) {
	m.addReceived(&Received{From: from, CitedSigner: citedSigner, Statement: *statement, Signature: signature})
}

func (m *Machine) addReceived(received *Received) {
	if received.isPartialAbstention() {
		return
	}
	verifier, err := m.config.Trust.FindVerifier(received.Statement.MemberSetHash)
	if err != nil {
		m.addUnknown(received)
		return
	}
	s := getSubject(verifier, &received.Statement)
	_, isCached := m.store.subjects[s]
	added := m.buildNewRecord(verifier, received)
	// The recent rounds are in memory, and hold few entries of each sender.
	if !m.chain.isWithin(s, recentDistance) && (added != nil || !isCached) || added != nil && added.isCited {
		m.chargeEntry(received.From)
	}
	if added != nil && !m.isCovered(added) {
		m.admitRecord(added)
	}
}

// addUnknown stores a statement of a member set that the node has yet to learn, unless it is a retransmission.
func (m *Machine) addUnknown(received *Received) {
	sender, encoded := m.getMember(received.From), string(codec.Encode(received))
	if slices.Contains(sender.latestUnknown, encoded) {
		return
	}
	sender.latestUnknown = appendBounded(sender.latestUnknown, encoded, maxSubjectRecordCount)
	m.chargeEntry(received.From)
	m.store.addUnknown(received)
	m.enforceQuota(received.From)
}

func (m *Machine) chargeEntry(sender protocol.MemberID) {
	if m.intake.source == sourceLink {
		m.chargeSender(sender, m.intake.entryQuota, 1)
	}
}

// buildNewRecord returns nil if received is held, or can prove nothing new against its signer.
func (m *Machine) buildNewRecord(verifier *protocol.Verifier, received *Received) *record {
	if received.Certificate != nil {
		return m.buildRelayedRecord(verifier, received)
	}
	statement := &received.Statement
	s := getSubject(verifier, statement)
	index, isMember := verifier.MemberSet.FindIndex(*cmp.Or(received.CitedSigner, &received.From))
	isHeld := func(r *record) bool {
		return r.verified != nil && r.hasContent(statement) || r.signature == received.Signature && *r.statement == *statement
	}
	if !isMember || !m.proofs.canAccuse(verifier, index) || slices.ContainsFunc(m.store.getRecords(s).selectSigner(index), isHeld) {
		return nil
	}
	return &record{verifier: verifier, statement: statement, signerIndex: index, signature: received.Signature, isCited: received.CitedSigner != nil}
}

// admitRecord holds added, unless it is cited and invalid. That blames nobody, because an honest member may have forwarded it.
func (m *Machine) admitRecord(added *record) {
	if added.isCited {
		added.verified, _ = sumSignatures([]*record{added})
		if !m.verifySignature(added.verifier, added.verified) {
			return
		}
	}
	s := added.getSubject()
	isLate := m.intake.source < sourceRestored && m.mayHaveMissedClaim(s)
	if added.relayed == nil {
		m.limitUnverified(m.store.getRecords(s).selectSigner(added.signerIndex), maxSubjectRecordCount)
	} else {
		m.limitUnverified(m.listRelayed(s, added.relayed.From), maxSubjectRelayedCount)
		// The engine is about to verify a certificate that is ahead of the node, and the claims about its round are read again.
		isLate = isLate && m.chain.computeDistance(s) <= timelyDistance
	}
	m.addPending(added, isLate)
}

// limitUnverified precedes a further entry beside held, which are one sender's about one subject. From maxCount on, it checks
// the oldest unverified one at the sender's expense. An offender has lost its link, so its checks can wait.
func (m *Machine) limitUnverified(held []*record, maxCount int) {
	if len(held) < maxCount {
		return
	}
	sender := held[0].getSignerID()
	m.chargeEntry(sender)
	position := slices.IndexFunc(held, func(r *record) bool { return r.verified == nil })
	if position >= 0 && !m.isOffender(sender) {
		m.chargeSender(sender, m.intake.checkQuota, int(pairingCost))
		m.verifySum([]*record{held[position]})
	}
}

func (m *Machine) addPending(added *record, isLate bool) {
	m.holdRecord(added)
	m.queuePending(added, isLate)
}

func (m *Machine) queuePending(r *record, isLate bool) {
	dueTick := m.tickCount + pendingTickCount
	if parameters := r.verifier.MemberSet.Parameters; r.statement.Type == protocol.TypeSeal {
		dueTick += uint64(time.Duration(parameters.SealLag) * parameters.GetPeriod() / minTickInterval)
	}
	if r.state == stateAnnounced || isLate && r.class == ClassSigned && !m.chain.isWithin(r.getSubject(), timelyDistance) {
		dueTick = 0
	}
	m.intake.pending = append(m.intake.pending, pendingRecord{record: r, dueTick: dueTick, isLate: isLate})
}

// classifyRecord ends the wait of r.
func (m *Machine) classifyRecord(r *record, isUnexpected bool) {
	if isUnexpected {
		m.announceRecord(r)
	} else {
		m.store.setState(r, stateExpected)
	}
}

// HandleStatement takes a verified proposal or seal that the node acts on. No sender can displace it.
func (m *Machine) HandleStatement(signed *protocol.SignedStatement) {
	verifier, err := m.config.Trust.FindVerifier(signed.MemberSetHash)
	if err != nil {
		return
	}
	added := newVerifiedRecord(verifier, signed, ClassAccepted)
	held := m.store.findVerified(added.getSubject(), signed)
	if held != nil && held.class == ClassAccepted || !m.proofs.canAccuse(verifier, findFirst(signed.Signers)) {
		return
	}
	if held != nil {
		m.store.removeRecord(held)
	}
	// The message that carried signed may have arrived first.
	for _, r := range slices.Clone(m.store.getRecords(added.getSubject()).selectSigner(added.signerIndex)) {
		if r.claimants == nil && r.signature == added.signature && *r.statement == *added.statement {
			m.store.removeRecord(r)
		}
	}
	m.addPending(added, m.mayHaveMissedClaim(added.getSubject()))
}

// classifyPending drops, stores or announces each statement that is expected, or whose wait has ended.
func (m *Machine) classifyPending() {
	var lateVotes []*record
	for _, pending := range takeSlice(&m.intake.pending) {
		r, s := pending.record, pending.getSubject()
		switch {
		case r.isRemoved || r.log != 0:
		case m.isExpired(r) || m.isCovered(r):
			m.store.removeRecord(r)
		case m.tickCount < pending.dueTick && !m.chain.isExpected(s, r.statement):
			m.intake.pending = append(m.intake.pending, pending)
		case r.state == stateAnnounced || pending.isLate || !m.chain.isExpected(s, r.statement):
			m.classifyRecord(r, true)
		case s.kind.IsVote() && !r.isSum() && !m.isOffender(r.getSignerID()):
			lateVotes = append(lateVotes, r)
		default:
			m.classifyRecord(r, false)
		}
	}
	for _, votes := range groupByStatement(lateVotes) {
		m.foldVotes(votes)
	}
}

// foldVotes stores expected votes for one statement that its certificate lacks, as their sum if there are several.
func (m *Machine) foldVotes(votes []*record) {
	first := votes[0]
	if len(votes) >= minFoldCount && len(m.store.getRecords(first.getSubject()).selectSigner(noSigner)) < maxSumCount {
		if m.verifyRecord(first); first.verified != nil {
			sum := newVerifiedRecord(first.verifier, first.verified, ClassShared)
			m.holdRecord(sum)
			m.classifyRecord(sum, false)
			for _, r := range votes {
				if sum.verified.Signers.Contains(r.signerIndex) {
					m.store.removeRecord(r)
				}
			}
		}
	}
	for _, r := range votes {
		if !r.isRemoved {
			m.classifyRecord(r, false)
		}
	}
}

// groupByStatement groups the single votes for one statement and log, in order of first occurrence. Any other record is a group by itself.
func groupByStatement(records []*record) (groups [][]*record) {
	type groupKey struct {
		statement protocol.Statement
		log       Log
	}
	positions := make(map[groupKey]int)
	for _, r := range records {
		key := groupKey{*r.statement, r.log}
		switch position, isKnown := positions[key]; {
		case r.isSum() || !r.statement.Type.IsVote():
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
