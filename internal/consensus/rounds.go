package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// compactionInterval is the number of consecutive skipped rounds after which
// the coordinator repeats the head. The repeat needs no clock, and its prepare
// certificate replaces the skip certificates, so they do not accumulate while
// clocks disagree.
const compactionInterval = 64

// commitCollectionRoundCount is the number of later rounds in which a coordinator still counts commit votes.
// The commit timeout has no backoff, so repeats follow each other at that interval until slow votes arrive.
const commitCollectionRoundCount = 64

// roundRecord holds the verified certificates of one round.
type roundRecord struct {
	skip *wire.Certificate
	// quorum is the commit certificate if there is one, else the prepare certificate.
	quorum *wire.Certificate
}

// roundState holds this member's progress in its current round.
type roundState struct {
	number    uint64
	enteredAt time.Duration

	anchor *protocol.Anchor
	// citedTicket is the ticket that anchor cites, if any.
	citedTicket *verifiedTicket
	audit       auditState
	// evaluated is the proposal that has been prepared or refused.
	evaluated  *wire.Proposal
	isPrepared bool
	// isSpent is set if the member has prepared a repeat whose batch has been certified
	// since. It can then neither prepare nor commit a new header in this round.
	isSpent bool
	// syncedPeer is the coordinator that was asked to justify its proposal.
	syncedPeer *peer
	// isProposalInvalid is set when the coordinator has shown itself faulty.
	isProposalInvalid bool

	ownProposal       *ownProposal
	isClockNoticeSent bool

	timers timerState
}

type receivedCertificate struct {
	sender      *peer
	certificate *wire.Certificate
}

// justification says which headers the held certificates allow in the current round.
type justification struct {
	// canExtend allows a new child of the head.
	canExtend bool
	// repeatable lists the headers that may be repeated, the latest first.
	repeatable []*protocol.Header
	// missingRound is the round whose lacking skip certificate rules out a new header.
	missingRound uint64
}

func (e *Engine) enterRound(number uint64) {
	e.round = roundState{number: number, enteredAt: e.now.Monotonic}
	maps.DeleteFunc(e.collectors, func(statement protocol.Statement, _ *collector) bool {
		return statement.Round < number && statement.Type != protocol.TypeCommit || statement.Round <= e.chain.baseRound ||
			statement.Round+commitCollectionRoundCount < number
	})
}

func (e *Engine) setBaseRound(round uint64) {
	e.chain.baseRound = round
	maps.DeleteFunc(e.rounds, func(number uint64, _ *roundRecord) bool { return number < round })
}

// findJustification follows the skip certificates back from the current round.
func (e *Engine) findJustification() justification {
	var result justification
	for round := e.round.number - 1; round > e.chain.baseRound; round-- {
		record := e.rounds[round]
		if record != nil && record.quorum != nil && record.quorum.Header != nil && record.quorum.Header.Batch == e.batch.child.Batch {
			result.repeatable = append(result.repeatable, record.quorum.Header)
		}
		if record == nil || record.skip == nil {
			result.missingRound = round
			return result
		}
	}
	if skipCount := e.round.number - 1 - e.chain.baseRound; skipCount > 0 && skipCount%compactionInterval == 0 {
		return justification{repeatable: []*protocol.Header{e.chain.head.header}}
	}
	result.canExtend = true
	return result
}

// handleCertificate queues a certificate from a member that collects such votes.
// From any other member it counts only as a claim of progress, which limits the
// pairing checks that faulty members can cause.
func (e *Engine) handleCertificate(sender *peer, certificate *wire.Certificate) {
	isExpected := certificate.Round <= e.round.number && !e.chain.isAwaitingSet
	if certificate.Type == protocol.TypeSkip {
		isExpected = isExpected && e.isSkipCollector(sender, certificate.Round)
	} else {
		isExpected = isExpected && sender.id == e.getCoordinator(certificate.Round)
	}
	if head := e.chain.head; certificate.Type == protocol.TypeCommit && certificate.HeaderHash == head.hash && sender.id == head.header.Coordinator {
		e.noteLateCopy()
	}
	if isExpected && e.isCertificateNew(certificate) {
		e.unverifiedCertificates = append(e.unverifiedCertificates, receivedCertificate{sender, certificate})
	}
}

// verifyCertificates takes commit certificates first: a member that is late
// then skips the prepare certificate and its own commit vote.
func (e *Engine) verifyCertificates() {
	queue := takeSlice(&e.unverifiedCertificates)
	isCommit := func(received receivedCertificate) int {
		if received.certificate.Type == protocol.TypeCommit {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(queue, func(a, b receivedCertificate) int { return cmp.Compare(isCommit(b), isCommit(a)) })
	for _, received := range queue {
		if e.isOffender(received.sender) {
			continue
		}
		sample := e.takeLatencySample()
		if !e.applyCertificate(received.certificate, false) {
			e.markOffender(received.sender)
		} else {
			e.recordLatency(sample, received.certificate)
			e.noteDirectCertificate(received.certificate)
		}
	}
}

func (e *Engine) isCertificateNew(certificate *wire.Certificate) bool {
	if certificate.MemberSetHash != e.verifier.MemberSetHash || certificate.Round <= e.chain.baseRound || e.chain.isAwaitingSet || e.sets.end != nil {
		return false
	}
	record := e.rounds[certificate.Round]
	switch {
	case record == nil:
		return true
	case certificate.Type == protocol.TypeSkip:
		return record.skip == nil
	default:
		return record.quorum == nil || record.quorum.Type < certificate.Type
	}
}

// applyCertificate accepts certificate if it is new, and returns false if it is invalid.
func (e *Engine) applyCertificate(certificate *wire.Certificate, isTrusted bool) bool {
	header := certificate.Header
	if header != nil && header.ComputeHash() != certificate.HeaderHash {
		return false
	}
	if !e.isCertificateNew(certificate) {
		if header != nil {
			e.attachHeader(header, certificate.HeaderHash)
		}
		return true
	}
	if !isTrusted && e.verifier.VerifyQuorum(&certificate.SignedStatement) != nil {
		return false
	}
	if header == nil && certificate.Type != protocol.TypeSkip {
		header = e.findHeader(certificate.HeaderHash)
	}
	e.acceptCertificate(&wire.Certificate{SignedStatement: certificate.SignedStatement, Header: header})
	return true
}

func (e *Engine) acceptCertificate(certificate *wire.Certificate) {
	round := certificate.Round
	record := e.rounds[round]
	if record == nil {
		record = new(roundRecord)
		e.rounds[round] = record
	}
	e.noteCertificate(e.verifier, &certificate.SignedStatement)
	if certificate.Type == protocol.TypeSkip {
		record.skip = certificate
		if round == e.round.number {
			e.reportLeaderless()
			if e.batch.isSlotOpen {
				e.postponeLateRound()
			}
		}
	} else {
		record.quorum = certificate
	}
	if certificate.Type == protocol.TypePrepare && round == e.round.number {
		e.requestCommit(certificate)
	}
	if round >= e.round.number {
		e.detectOutage()
		e.enterRound(round + 1)
	}
	if certificate.Type != protocol.TypeSkip && certificate.HeaderHash == e.chain.head.hash {
		e.setBaseRound(round)
	}
	switch certificate.Type {
	case protocol.TypeCommit:
		e.applyStoredCommits()
	case protocol.TypePrepare:
		e.pushPrepared(certificate)
	default:
	}
}

// noteCertificate reports a verified certificate and holds it against the vote log.
func (e *Engine) noteCertificate(verifier *protocol.Verifier, certificate *protocol.SignedStatement) {
	e.actions.Certificates = append(e.actions.Certificates, RoundCertificate{verifier.MemberSet.Number, certificate})
	if e.isUnlogged(verifier, certificate) {
		e.recovery.isLogContradicted = true
	}
}

// attachHeader completes the certificates that arrived without their header.
func (e *Engine) attachHeader(header *protocol.Header, hash protocol.Hash) {
	for _, record := range e.rounds {
		if record.quorum != nil && record.quorum.Header == nil && record.quorum.HeaderHash == hash {
			record.quorum = &wire.Certificate{SignedStatement: record.quorum.SignedStatement, Header: header}
		}
	}
	e.applyStoredCommits()
}

func (e *Engine) findHeader(hash protocol.Hash) *protocol.Header {
	if prepared := e.batch.prepared; prepared != nil && prepared.ComputeHash() == hash {
		return prepared
	}
	for _, record := range e.rounds {
		if record.quorum != nil && record.quorum.Header != nil && record.quorum.HeaderHash == hash {
			return record.quorum.Header
		}
	}
	for _, entry := range e.peers.members {
		if entry.proposal != nil && entry.proposal.Statement.HeaderHash == hash {
			return &entry.proposal.Header
		}
	}
	return nil
}

// applyStoredCommits moves the head over the commit certificates that continue it.
func (e *Engine) applyStoredCommits() {
	for _, round := range slices.Sorted(maps.Keys(e.rounds)) {
		record := e.rounds[round]
		if record == nil || record.quorum == nil || e.chain.isAwaitingSet || e.haltReason == ReasonFork {
			continue
		}
		commit := record.quorum
		if commit.Type == protocol.TypeCommit && commit.Header != nil && commit.Header.Batch == e.batch.child.Batch {
			e.appendCommit(&protocol.LeaderCertificate{
				Header: *commit.Header, VoteRound: round, Signers: commit.Signers, Signature: commit.VoteSignature,
			}, e.verifier)
		}
	}
}

// listCertificates returns the certificates of rounds fromRound to toRound in
// ascending order, or the last maxCount of them. It leaves out the head's own,
// unless that is from a repeat: another member may hold the head with the
// certificate of an earlier round, and has no other way past the repeat's round.
func (e *Engine) listCertificates(fromRound, toRound uint64, maxCount int) []wire.Certificate {
	var certificates []wire.Certificate
	var headRound uint64
	if head := e.chain.head.certificate; head != nil && head.Header.MemberSetHash == e.verifier.MemberSetHash {
		headRound = head.VoteRound
		if headRound > head.Header.Round && headRound == e.chain.baseRound && fromRound <= headRound && headRound <= toRound {
			certificates = append(certificates, wire.Certificate{SignedStatement: *head.BuildCommit()})
		}
	}
	for _, round := range slices.Sorted(maps.Keys(e.rounds)) {
		if round < fromRound || round > toRound || round == headRound {
			continue
		}
		for _, certificate := range []*wire.Certificate{e.rounds[round].quorum, e.rounds[round].skip} {
			if certificate != nil {
				certificates = append(certificates, *certificate)
			}
		}
	}
	return certificates[max(0, len(certificates)-maxCount):]
}
