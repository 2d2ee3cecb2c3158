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
	// pendingTickCount is how many ticks a statement waits for a certificate that makes it expected.
	pendingTickCount = 3
	// From minFoldCount late votes, their sum replaces them, unless their round has maxSumCount sums.
	minFoldCount = 4
	maxSumCount  = 4
	// maxRetryCount limits one member's statements of member sets that the node has yet to learn.
	maxRetryCount = 32
	// maxUnclassifiedCount exceeds the accepted statements that can be pending when a process ends.
	maxUnclassifiedCount = 4 * (protocol.MaxSealLag + pendingTickCount)
)

// untimelyRate admits one member's statements of ClassUntimely, and separately those of ClassRelayed.
var untimelyRate = admission.Rate{PerSecond: 16, Burst: 256}

// pendingRecord is not yet known to be expected or unexpected.
type pendingRecord struct {
	*record
	dueTick uint64
	// isLate makes the record unexpected whatever is certified.
	isLate, isStored bool
}

// intake holds the records on their way into a log.
type intake struct {
	untimelyQuota, relayedQuota *admission.Quota
	pending                     []pendingRecord
	// restored holds the latest accepted records of the previous process, which may not have classified them.
	restored []*record
	// announced holds the records for the next entries, and open those whose log may change with the node's round.
	announced, open []*record
	// unknown holds restored records of member sets that the node has yet to learn again.
	unknown []restoredRecord
	// receivedCount is the length of the log of received statements.
	receivedCount int
	// storedCount counts the restored and output records that are not routine, and scannedCount is its value at the last scan of rewriteRecords.
	storedCount, scannedCount uint64
}

// CarriesStatement reports whether [Machine.HandleMessage] has a use for body.
func CarriesStatement(body wire.Body) bool {
	switch body := body.(type) {
	case *wire.Vote, *wire.Proposal, *wire.ForwardedProposal, *wire.Seal, *wire.RelayedSeals, *wire.Certificate, *wire.Chain:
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
	m.now = now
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
	verifier, err := m.config.Trust.FindVerifier(received.Statement.MemberSetHash)
	if err != nil {
		m.addRetry(received)
		m.logReceived(received)
		return
	}
	added := m.buildNewRecord(verifier, received)
	if added == nil {
		return
	}
	if isMetered := added.class == ClassUntimely || added.isCited; isMetered && !m.intake.untimelyQuota.AdmitCost(m.now, received.From, 1) {
		m.compareExcess(m.getMember(received.From), added)
	} else if !m.isCovered(added) && m.admitRecord(added, false) {
		m.logReceived(received)
	}
}

func (m *Machine) addRetry(received *Received) {
	sender := m.getMember(received.From)
	sender.retries = appendBounded(sender.retries, *received, maxRetryCount)
}

// buildNewRecord returns nil if received is in memory, or can prove nothing new against its signer.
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
	if !isMember || !m.proofs.canAccuse(verifier, index) || slices.ContainsFunc(m.store.subjects[s].selectSigner(index), isHeld) {
		return nil
	}
	built := &record{verifier: verifier, statement: statement, signerIndex: index, signature: received.Signature, isCited: received.CitedSigner != nil}
	if !m.chain.isWithin(s, timelyDistance) {
		built.class = ClassUntimely
	}
	return built
}

// admitRecord holds added, unless it is cited and invalid. That blames nobody, because an honest member may have forwarded it.
func (m *Machine) admitRecord(added *record, isRestored bool) (isHeld bool) {
	if added.relayed != nil {
		m.admitRelayed(added, isRestored)
		return true
	}
	if added.isCited {
		if added.verified, _ = sumSignatures([]*record{added}); !m.verifySignature(added.verifier, added.verified) {
			return false
		}
	}
	m.makeRoom(added.getSubject(), added.signerIndex)
	m.addPending(added, m.mayHaveMissedClaim(added.getSubject()))
	return true
}

// makeRoom verifies a member's statements about s once they reach their limit. That convicts
// it or makes it an offender, whose oldest unverified statement then gives way without a check.
func (m *Machine) makeRoom(s subject, signerIndex int) {
	for held := m.store.subjects[s].selectSigner(signerIndex); len(held) >= maxSubjectRecordCount; held = m.store.subjects[s].selectSigner(signerIndex) {
		position := slices.IndexFunc(held, func(r *record) bool { return r.verified == nil })
		if position < 0 {
			return
		}
		if oldest := held[position]; m.isOffender(oldest.getSignerID()) || !m.proofs.canAccuse(oldest.verifier, signerIndex) {
			m.store.removeRecord(oldest)
		} else {
			m.verifySum([]*record{oldest})
		}
	}
}

func (m *Machine) addPending(added *record, isLate bool) {
	m.holdRecord(added)
	dueTick := m.tickCount + pendingTickCount
	if parameters := added.verifier.MemberSet.Parameters; added.statement.Type == protocol.TypeSeal {
		dueTick += uint64(time.Duration(parameters.SealLag) * parameters.GetPeriod() / minTickInterval)
	}
	if added.class == ClassUntimely {
		dueTick = 0
	}
	m.intake.pending = append(m.intake.pending, pendingRecord{record: added, dueTick: dueTick, isLate: isLate})
}

// HandleStatement takes a verified proposal or seal that the node acts on. No quota applies to it, and the next output stores it.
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
	for _, r := range slices.Clone(m.store.subjects[added.getSubject()].selectSigner(added.signerIndex)) {
		if r.claimants == nil && r.signature == added.signature && *r.statement == *added.statement {
			m.store.removeRecord(r)
		}
	}
	m.addPending(added, m.mayHaveMissedClaim(added.getSubject()))
	m.storeRecord(added, false)
}

// classifyPending drops, stores or announces each statement that is expected, or whose wait has ended.
func (m *Machine) classifyPending() {
	for _, r := range takeSlice(&m.intake.restored) {
		m.intake.pending = append(m.intake.pending, pendingRecord{record: r})
	}
	var lateVotes []*record
	for _, pending := range takeSlice(&m.intake.pending) {
		r, s := pending.record, pending.getSubject()
		switch {
		case r.isRemoved || r.log != 0 && (r.storedSequence != 0 || r.class == ClassAccepted):
		case r.log != 0:
			m.outputRecord(r, true)
		case m.isExpired(r) || m.isCovered(r):
			m.store.removeRecord(r)
		case m.tickCount < pending.dueTick && !m.chain.isExpected(s, r.statement):
			m.intake.pending = append(m.intake.pending, pending)
		case pending.isStored:
			m.announceRecord(r)
		case pending.isLate || !m.chain.isExpected(s, r.statement):
			m.storeRecord(r, true)
		case s.kind.IsVote() && !r.isSum() && !m.isOffender(r.getSignerID()):
			lateVotes = append(lateVotes, r)
		case r.class != ClassAccepted:
			m.storeRecord(r, false)
		}
	}
	for _, votes := range groupByStatement(lateVotes) {
		m.foldVotes(votes)
	}
}

// foldVotes stores expected votes for one statement that its certificate lacks, as their sum if there are several.
func (m *Machine) foldVotes(votes []*record) {
	first := votes[0]
	if len(votes) >= minFoldCount && len(m.store.subjects[first.getSubject()].selectSigner(noSigner)) < maxSumCount {
		if m.verifyRecord(first); first.verified != nil {
			sum := newVerifiedRecord(first.verifier, first.verified, ClassShared)
			m.store.addRecord(sum)
			m.storeRecord(sum, false)
			for _, r := range votes {
				if sum.verified.Signers.Contains(r.signerIndex) {
					m.store.removeRecord(r)
				}
			}
		}
	}
	for _, r := range votes {
		if !r.isRemoved {
			m.storeRecord(r, false)
		}
	}
}

// groupByStatement keeps the order of first occurrence. A proposal, seal or sum of votes is a group by itself.
func groupByStatement(records []*record) (groups [][]*record) {
	positions := make(map[protocol.Statement]int)
	for _, r := range records {
		if position, isKnown := positions[*r.statement]; isKnown && !r.isSum() {
			groups[position] = append(groups[position], r)
		} else if groups = append(groups, []*record{r}); !r.isSum() && r.statement.Type.IsVote() {
			positions[*r.statement] = len(groups) - 1
		}
	}
	return groups
}
