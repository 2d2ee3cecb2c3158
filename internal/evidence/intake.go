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

// untimelyRate admits one member's statements of ClassUntimely.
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
	untimelyQuota *admission.Quota
	pending       []pendingRecord
	// restored holds the latest accepted records of the previous process, which may not have classified them.
	restored []*record
	// announced holds the records for the next entries, and open those whose log may change with the node's round.
	announced, open []*record
}

// CarriesStatement reports whether [Machine.HandleMessage] has a use for body.
func CarriesStatement(body wire.Body) bool {
	switch body := body.(type) {
	case *wire.Vote, *wire.Proposal, *wire.ForwardedProposal, *wire.Seal:
		return true
	case *wire.Anchor:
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
	case *wire.Anchor:
		if body.Seal != nil {
			m.addCitedSeal(from, body.Batch-uint64(m.proofs.latest.MemberSet.Parameters.SealLag), body.Seal)
		}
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

// addStatement holds a statement of from or, if set, of citedSigner. It verifies a cited
// signature first and blames nobody for it, because an honest member may have forwarded it.
func (m *Machine) addStatement(from protocol.MemberID, citedSigner *protocol.MemberID, statement *protocol.Statement, signature protocol.VoteShare) {
	verifier, err := m.config.Trust.FindVerifier(statement.MemberSetHash)
	if err != nil {
		sender := m.getMember(from)
		sender.retries = appendBounded(sender.retries, func() { m.addStatement(from, citedSigner, statement, signature) }, maxRetryCount)
		return
	}
	s := getSubject(verifier, statement)
	index, isMember := verifier.MemberSet.FindIndex(*cmp.Or(citedSigner, &from))
	isHeld := func(r *record) bool {
		return r.verified != nil && r.hasContent(statement) || r.signature == signature && *r.statement == *statement
	}
	if !isMember || !m.proofs.canAccuse(verifier, index) || slices.ContainsFunc(m.store.subjects[s].selectSigner(index), isHeld) {
		return
	}
	isTimely := m.chain.isWithin(s, timelyDistance)
	if (!isTimely || citedSigner != nil) && !m.intake.untimelyQuota.AdmitCost(m.now, from, 1) || m.isCovered(s, statement, index) {
		return
	}
	added := &record{verifier: verifier, statement: statement, signerIndex: index, signature: signature}
	if !isTimely {
		added.class = ClassUntimely
	}
	if citedSigner != nil {
		if added.verified, _ = sumSignatures([]*record{added}); !m.verifySignature(verifier, added.verified) {
			return
		}
	}
	m.makeRoom(s, index)
	m.addPending(added, m.mayHaveMissedClaim(s))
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
	m.store.addRecord(added)
	m.compareRecord(added)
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
		case r.isRemoved || r.log != 0:
		case m.isExpired(r) || m.isCovered(s, r.statement, r.signerIndex):
			m.store.removeRecord(r)
		case m.tickCount < pending.dueTick && !m.chain.isExpected(s, r.statement):
			m.intake.pending = append(m.intake.pending, pending)
		case pending.isStored:
			m.announceRecord(r)
		case pending.isLate || !m.chain.isExpected(s, r.statement):
			m.storeRecord(r, true)
		case s.kind.IsVote() && r.signerIndex != noSigner && !m.isOffender(r.getSignerID()):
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
		if position, isKnown := positions[*r.statement]; isKnown && r.signerIndex != noSigner {
			groups[position] = append(groups[position], r)
		} else if groups = append(groups, []*record{r}); r.signerIndex != noSigner && r.statement.Type.IsVote() {
			positions[*r.statement] = len(groups) - 1
		}
	}
	return groups
}

// storeRecord asks the caller to keep r on disk, and announces r if isUnexpected is set.
func (m *Machine) storeRecord(r *record, isUnexpected bool) {
	stored := Record{Statement: *r.statement, Class: r.class, IsUnexpected: isUnexpected}
	if r.signerIndex == noSigner {
		stored.Aggregate = r.verified
	} else {
		stored.SignerIndex, stored.Signature = uint16(r.signerIndex), r.signature
	}
	if m.output.Records = append(m.output.Records, stored); isUnexpected {
		m.announceRecord(r)
	}
}

// TakeUnstoredRecords is for the end of the process. It ends every wait for a certificate, and returns the records that no output has had.
func (m *Machine) TakeUnstoredRecords() []Record {
	for index := range m.intake.pending {
		m.intake.pending[index].dueTick = 0
	}
	m.classifyPending()
	return takeSlice(&m.output.Records)
}

// RestoreRecord takes a record that an earlier process stored.
func (m *Machine) RestoreRecord(stored *Record) {
	verifier, err := m.config.Trust.FindVerifier(stored.Statement.MemberSetHash)
	if err != nil {
		return
	}
	r, intake := stored.buildRecord(verifier), &m.intake
	if r == nil || m.isExpired(r) {
		return
	}
	held := m.store.subjects[r.getSubject()].selectSigner(r.signerIndex)
	if position := slices.IndexFunc(held, func(other *record) bool {
		return r.signerIndex != noSigner && other.class == r.class && other.signature == r.signature && *other.statement == *r.statement
	}); position >= 0 {
		r = held[position]
	} else {
		m.makeRoom(r.getSubject(), r.signerIndex)
		m.store.addRecord(r)
		m.compareRecord(r)
	}
	if stored.IsUnexpected {
		intake.pending = append(intake.pending, pendingRecord{record: r, isStored: true})
		// A log on disk can hold many more records than the store.
		if len(intake.pending) > 4*MaxClassRecordCount {
			intake.pending = slices.DeleteFunc(intake.pending, func(pending pendingRecord) bool { return pending.isRemoved })
		}
	} else if r.class == ClassAccepted {
		intake.restored = appendBounded(intake.restored, r, maxUnclassifiedCount)
	}
}
