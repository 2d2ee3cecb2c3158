package evidence

import (
	"time"

	"laketon.example/laketon/internal/protocol"
)

// isSampled reports whether a node reads log only from its sample, apart from notices.
func (log Log) isSampled() bool { return log == LogProofs || log == LogStatements }

// reader is the node's progress in one log of one peer. It polls only once it has
// processed the last page, so a peer can never send more than the node has room for.
type reader struct {
	// page holds the unprocessed entries, and the cursor after them.
	page Page
	// pollNumber is that of the unanswered poll, or 0. A repeat keeps it, because the answer may be on its way.
	pollNumber uint64
	isPolling  bool
	// pollAt is the earliest time of the next poll.
	pollAt time.Duration
	// needsRewind is set if an entry was too far ahead of the node to be used.
	needsRewind bool
	// isNotified is set from a notice until LogProofs is read to its end.
	isNotified bool
}

// handlePages drops the pages that answer no poll of this process.
func (m *Machine) handlePages(peer *member, frame *Frame) {
	for _, page := range frame.Pages {
		r := &peer.readers[page.Log]
		isAnswer := page.PollNumber == r.pollNumber && r.pollNumber != 0
		// The poll of another process of this member may have replaced that of this one.
		if isAnswer || page.PollNumber-m.config.Session > m.pollCount {
			r.isPolling, r.pollAt = false, peer.computeNextExchange(m.now, page.Log)
		}
		if !isAnswer {
			r.isNotified = r.isNotified || page.Log == LogProofs && page.PollNumber == 0
			continue
		}
		r.isNotified = r.isNotified && len(page.Cursor.Gaps) > 0
		if r.page, r.pollNumber = page, 0; len(page.Cursor.Gaps) > 0 {
			r.pollAt = 0
		}
		if page.Log <= LogConflicts {
			m.scheduler.addJob(&peer.proofJob)
		}
	}
	for log := range peer.readers {
		peer.readers[log].isPolling = peer.readers[log].isPolling && !frame.IsPollRequested
	}
}

// addPolls adds the polls that are due for peer to frame. Those of claims join any page, because their writer keeps the interval.
func (m *Machine) addPolls(peer *member, frame *Frame) {
	for log := range logCount {
		r := &peer.readers[log]
		isRead := peer.isSampled || (r.isNotified || !log.isSampled() && (peer.hasSpoken || frame.IsPollRequested)) && !m.proofs.isAccused(peer.id)
		if !isRead || r.isPolling || r.page.countEntries() > 0 || (log < LogClaims || len(frame.Pages) == 0) && !m.scheduler.hasReached(&peer.exchangeJob, r.pollAt) {
			continue
		}
		if r.isPolling = true; r.pollNumber == 0 {
			m.pollCount++
			r.pollNumber = m.config.Session + m.pollCount
		}
		poll := Poll{Log: log, Number: r.pollNumber, Cursor: r.page.Cursor}
		if log == LogProofs {
			poll.SetNumber = m.proofs.latest.MemberSet.Number
			poll.Proved = m.proofs.proved[poll.SetNumber]
		}
		frame.Polls = append(frame.Polls, poll)
	}
}

// rewindReaders reads the logs again that had entries of a member set or round that the node had not reached.
func (m *Machine) rewindReaders() {
	for _, peer := range m.members {
		for log := range peer.readers {
			if peer.readers[log].needsRewind {
				peer.readers[log] = reader{isNotified: Log(log) == LogProofs}
				m.scheduler.addJob(&peer.exchangeJob)
			}
		}
	}
}

// findVerifier returns nil if the member set of signed, an entry of peer's log, is unknown, or its signers do not fit that set.
func (m *Machine) findVerifier(peer *member, log Log, signed *protocol.SignedStatement) *protocol.Verifier {
	verifier, err := m.config.Trust.FindVerifier(signed.MemberSetHash)
	if err != nil {
		peer.readers[log].needsRewind = true
		return nil
	}
	if signed.Signers.GetSize() != verifier.GetMemberCount() || findFirst(signed.Signers) < 0 {
		m.addOffender(peer.id)
		return nil
	}
	return verifier
}

// readUnmetered processes one batch of peer's LogProofs or one entry of its LogConflicts. One that proves nothing delays the next poll.
func (m *Machine) readUnmetered(peer *member) (hasMore bool) {
	proofs, conflicts := &peer.readers[LogProofs].page, &peer.readers[LogConflicts].page
	m.scheduler.cost += entryCost
	proofCount := len(m.proofs.held)
	switch {
	case m.isOffender(peer.id):
		peer.readers = [logCount]reader{}
	case proofs.Fork != nil:
		m.readFork(peer, proofs.Fork)
		proofs.Fork = nil
	case len(proofs.Proofs) > 0:
		m.readProofs(peer, proofs)
	case len(conflicts.Statements) > 0:
		m.readConflict(peer, new(takeFirst(&conflicts.Statements)))
	}
	if len(m.proofs.held) == proofCount {
		peer.exchangeJob.debt = min(peer.exchangeJob.debt+m.scheduler.cost, maxDebt)
	}
	if hasMore = proofs.countEntries()+conflicts.countEntries() > 0; !hasMore {
		m.scheduler.addJob(&peer.exchangeJob)
	}
	return hasMore
}

// maxProofBatchSize bounds one step, and what an offender's one invalid batch costs.
const maxProofBatchSize = 8

// readProofs verifies together the first proofs of page that belong to one member set and each accuse another member.
func (m *Machine) readProofs(peer *member, page *Page) {
	var batch []*protocol.Evidence
	var verifier *protocol.Verifier
	var covered protocol.Bitmap
	for len(page.Proofs) > 0 && len(batch) < maxProofBatchSize && (verifier == nil || page.Proofs[0].First.MemberSetHash == verifier.MemberSetHash) {
		proof := takeFirst(&page.Proofs)
		m.scheduler.cost += entryCost
		if found := m.findVerifier(peer, LogProofs, &proof.First); found != nil {
			if accused := m.proofs.selectAccusable(found, &proof); findFirst(accused.Subtract(covered)) >= 0 {
				batch, verifier, covered = append(batch, &proof), found, addAll(accused, covered)
			}
		}
	}
	if verifier == nil {
		return
	}
	if m.countChecks(1 + len(batch)); !verifier.VerifyEvidenceBatch(batch) {
		m.addOffender(peer.id)
		return
	}
	for _, proof := range batch {
		m.proofs.addProof(verifier, proof)
	}
}

// readConflict builds the proofs of which signed, peer's answer to a claim, is a half.
func (m *Machine) readConflict(peer *member, signed *protocol.SignedStatement) {
	verifier := m.findVerifier(peer, LogConflicts, signed)
	if verifier == nil {
		return
	}
	isVerified := false
	for _, half := range m.findConflicts(verifier, &signed.Statement, signed.Signers) {
		if half.verified == nil && m.isOffender(half.getSignerID()) {
			// If the half is valid, peer answers its next claim.
			m.announceRecord(half)
			continue
		}
		if isVerified = isVerified || m.verifySignature(verifier, signed); !isVerified {
			m.addOffender(peer.id)
			return
		}
		if m.verifyRecord(half); half.verified != nil {
			m.proofs.addProof(verifier, protocol.NewEvidence(half.verified, signed))
		}
	}
}

// readMetered processes peer's statements and claims for one step.
func (m *Machine) readMetered(peer *member) (hasMore bool) {
	for log := LogStatements; log < logCount; log++ {
		for page := &peer.readers[log].page; page.countEntries() > 0 && (log == LogStatements || len(peer.conflicts.entries) < maxUnreadConflictCount); {
			switch m.scheduler.cost += entryCost; {
			case m.scheduler.cost > stepCost:
				return true
			case log == LogStatements:
				m.readStatement(peer, new(takeFirst(&page.Statements)))
			default:
				m.readClaim(peer, log, new(takeFirst(&page.Claims)))
			}
		}
	}
	return false
}

// readStatement holds and forwards a proposal or seal.
// A signer has one for each recent subject unless it is convicted, so those need no rate limit, which it could exhaust to hide one.
func (m *Machine) readStatement(peer *member, signed *protocol.SignedStatement) {
	verifier := m.findVerifier(peer, LogStatements, signed)
	if verifier == nil || signed.Type.IsVote() || m.store.findVerified(getSubject(verifier, &signed.Statement), signed) != nil {
		return
	}
	r := newVerifiedRecord(verifier, signed, ClassSigned)
	s := r.getSubject()
	if m.isExpired(r) || m.isOffender(peer.id) {
		return
	}
	// An expected statement needs no forwarding, because a conflicting one is forwarded to its holders.
	isNeeded := !m.chain.isExpected(s, r.statement)
	if distance := m.chain.computeDistance(s); distance > recentDistance {
		isNeeded = false
		peer.readers[LogStatements].needsRewind = true
	} else if distance < -recentDistance {
		// Its holder announces it to every peer by now.
		isNeeded = isNeeded && m.intake.forwardingQuota.AdmitCost(m.now, r.getSignerID(), 1)
	}
	if !isNeeded && len(m.findConflicts(verifier, r.statement, signed.Signers)) == 0 {
		return
	}
	if !m.verifySignature(verifier, signed) {
		m.addOffender(peer.id)
		return
	}
	m.holdRecord(r)
	m.announceRecord(r)
}

func (m *Machine) readClaim(peer *member, log Log, claim *Claim) {
	verifier := m.config.Trust.GetVerifier(claim.SetNumber)
	if verifier == nil {
		m.deferClaim(peer, log, claim)
		return
	}
	statement, signers := new(claim.buildStatement(verifier)), claim.listSigners(verifier)
	if signers.GetSize() != verifier.GetMemberCount() {
		m.addOffender(peer.id)
		return
	}
	peer.recentClaims.addClaim(claim)
	for _, half := range m.findConflicts(verifier, statement, signers) {
		m.answerClaim(peer, half)
	}
	switch s := getSubject(verifier, statement); {
	case len(m.claims[s]) == maxRetainedClaimCount:
	case m.chain.isWithin(s, recentDistance):
		m.claims[s] = append(m.claims[s], retainedClaim{statement, signers, peer})
	case log < LogDistantClaims && m.chain.computeDistance(s) > 0:
		m.deferClaim(peer, log, claim)
	}
}

// deferClaim makes the node read claim again, whose member set or round it has not reached.
func (m *Machine) deferClaim(peer *member, log Log, claim *Claim) {
	peer.readers[log].needsRewind = true
}
