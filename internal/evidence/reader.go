package evidence

import (
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/protocol"
)

// isSampled reports whether a node reads log only from its sample, apart from notices.
func (log Log) isSampled() bool { return log == LogProofs || log == LogStatements }

// A notice can cost a failed check. Beyond a burst of followedNoticeBurst, each waits for its
// sender's turn, and the turns are followedNoticeInterval apart on average, at any member count.
const (
	followedNoticeInterval = 500 * time.Millisecond
	followedNoticeBurst    = 2
)

// pageReader polls the peers' logs, and passes each entry of their pages to the part that uses it.
type pageReader struct {
	*environment
	chain     *chainView
	store     *store
	proofs    *proofTable
	detector  *detector
	announcer *announcer
	forks     *forkTracker

	pollCount   uint64
	noticePacer admission.Pacer
	// forwardingQuota limits, by signer, the gossiped statements about old rounds that the node forwards.
	forwardingQuota *admission.Quota
}

// logReader is the node's progress in one log of one peer. It polls only once it has
// processed the last page, so a peer can never send more than the node has room for.
type logReader struct {
	// page holds the unprocessed entries, and the cursor after them.
	page Page
	// pollNumber is that of the unanswered poll, or 0. A repeat keeps it, because the answer may be on its way.
	pollNumber uint64
	isPolling  bool
	// pollAt is the earliest time of the next poll.
	pollAt time.Duration
	// needsRewind is set if an entry was too far ahead of the node to be used.
	needsRewind bool
	// isNotified is set from a notice until LogProofs is read to its end. That begins at noticeDueAt.
	isNotified  bool
	noticeDueAt time.Duration
}

// scheduleNotice returns when a notice of peer is followed by a poll.
func (reader *pageReader) scheduleNotice(peer *peerState) time.Duration {
	if reader.noticePacer.GetBacklog(reader.now) > (followedNoticeBurst-1)*followedNoticeInterval {
		return peer.computeNextTurn(reader.now, time.Duration(reader.proofs.latest.GetMemberCount())*followedNoticeInterval)
	}
	reader.noticePacer.ChargeCost(reader.now, followedNoticeInterval)
	return reader.now
}

// handlePages drops the pages that answer no poll of this process.
func (reader *pageReader) handlePages(peer *peerState, frame *Frame) {
	for _, page := range frame.Pages {
		r := &peer.readers[page.Log]
		isAnswer := page.PollNumber == r.pollNumber && r.pollNumber != 0
		// The poll of another process of this member may have replaced that of this one.
		if isAnswer || page.PollNumber-reader.config.Session > reader.pollCount {
			r.isPolling, r.pollAt = false, peer.computeNextExchange(reader.now, page.Log)
		}
		if !isAnswer {
			if page.Log == LogProofs && page.PollNumber == 0 && !r.isNotified {
				r.isNotified, r.noticeDueAt = true, reader.scheduleNotice(peer)
			}
			continue
		}
		r.isNotified = r.isNotified && len(page.Cursor.Gaps) > 0
		r.page, r.pollNumber = page, 0
		if len(page.Cursor.Gaps) > 0 {
			r.pollAt = 0
		}
		if page.Log <= LogConflicts {
			reader.scheduler.addJob(&peer.proofJob)
		}
	}
	for log := range peer.readers {
		peer.readers[log].isPolling = peer.readers[log].isPolling && !frame.IsPollRequested
	}
}

// addPolls adds the polls that are due for peer to frame. Those of claims join any page, because their writer keeps the interval.
func (reader *pageReader) addPolls(peer *peerState, frame *Frame) {
	for log := range logCount {
		r := &peer.readers[log]
		isNoticeDue := r.isNotified && reader.scheduler.hasReached(&peer.exchangeJob, r.noticeDueAt)
		isRead := peer.isSampled || (isNoticeDue || !log.isSampled() && (peer.hasSpoken || frame.IsPollRequested)) && !reader.proofs.isAccused(peer.id)
		if !isRead || r.isPolling || r.page.countEntries() > 0 || (log < LogClaims || len(frame.Pages) == 0) && !reader.scheduler.hasReached(&peer.exchangeJob, r.pollAt) {
			continue
		}
		r.isPolling = true
		if r.pollNumber == 0 {
			reader.pollCount++
			r.pollNumber = reader.config.Session + reader.pollCount
		}
		poll := Poll{Log: log, Number: r.pollNumber, Cursor: r.page.Cursor}
		if log == LogProofs {
			poll.SetNumber = reader.proofs.latest.MemberSet.Number
			poll.Proved = reader.proofs.proved[poll.SetNumber]
		}
		frame.Polls = append(frame.Polls, poll)
	}
}

// findVerifier returns nil if the member set of signed, an entry of peer's log, is unknown, or its signers do not fit that set.
func (reader *pageReader) findVerifier(peer *peerState, log Log, signed *protocol.SignedStatement) *protocol.Verifier {
	verifier, err := reader.config.Trust.FindVerifier(signed.MemberSetHash)
	if err != nil {
		peer.readers[log].needsRewind = true
		return nil
	}
	if signed.Signers.GetSize() != verifier.GetMemberCount() || findFirst(signed.Signers) < 0 {
		reader.addOffender(peer.id)
		return nil
	}
	return verifier
}

// readUnmetered processes one batch of peer's LogProofs or one entry of its LogConflicts. One that proves nothing delays the next poll.
func (reader *pageReader) readUnmetered(peer *peerState) (hasMore bool) {
	proofs, conflicts := &peer.readers[LogProofs].page, &peer.readers[LogConflicts].page
	reader.scheduler.cost += entryCost
	proofCount := len(reader.proofs.held)
	switch {
	case reader.isOffender(peer.id):
		peer.readers = [logCount]logReader{}
	case proofs.Fork != nil:
		reader.readFork(peer, proofs.Fork)
		proofs.Fork = nil
	case len(proofs.Proofs) > 0:
		reader.readProofs(peer, proofs)
	case len(conflicts.Statements) > 0:
		reader.readConflict(peer, new(takeFirst(&conflicts.Statements)))
	}
	if len(reader.proofs.held) == proofCount {
		peer.exchangeJob.debt = min(peer.exchangeJob.debt+reader.scheduler.cost, maxDebt)
	}
	hasMore = proofs.countEntries()+conflicts.countEntries() > 0
	if !hasMore {
		reader.scheduler.addJob(&peer.exchangeJob)
	}
	return hasMore
}

// maxProofBatchSize bounds one step.
const maxProofBatchSize = 8

// readProofs verifies together the first proofs of page that belong to one member set and each accuse another member.
func (reader *pageReader) readProofs(peer *peerState, page *Page) {
	var batch []*protocol.Evidence
	var verifier *protocol.Verifier
	var covered protocol.Bitmap
	// An offender's one invalid batch costs at most one proof, or as much as its valid proofs did.
	earnedSize := max(1, peer.validProofCount)
	for len(page.Proofs) > 0 && len(batch) < maxProofBatchSize && len(batch) < earnedSize && (verifier == nil || page.Proofs[0].First.MemberSetHash == verifier.MemberSetHash) {
		proof := takeFirst(&page.Proofs)
		reader.scheduler.cost += entryCost
		if found := reader.findVerifier(peer, LogProofs, &proof.First); found != nil {
			if accused := reader.proofs.selectAccusable(found, &proof); findFirst(accused.Subtract(covered)) >= 0 {
				batch, verifier, covered = append(batch, &proof), found, addAll(accused, covered)
			}
		}
	}
	if verifier == nil {
		return
	}
	reader.countChecks(1 + len(batch))
	if !verifier.VerifyEvidenceBatch(batch) {
		reader.addOffender(peer.id)
		return
	}
	peer.validProofCount += len(batch)
	for _, proof := range batch {
		reader.proofs.addProof(verifier, proof)
	}
}

// readConflict builds the proofs of which signed, peer's answer to a claim, is a half.
func (reader *pageReader) readConflict(peer *peerState, signed *protocol.SignedStatement) {
	verifier := reader.findVerifier(peer, LogConflicts, signed)
	if verifier == nil {
		return
	}
	isVerified := false
	for _, half := range reader.detector.findConflicts(verifier, &signed.Statement, signed.Signers) {
		// Many sums can contain the vote that an earlier half has just proved.
		if !reader.proofs.provesConflict(half, &signed.Statement, signed.Signers) {
			continue
		}
		if half.verified == nil && reader.isOffender(half.getSignerID()) {
			// If the half is valid, peer answers its next claim.
			reader.announcer.announceRecord(half)
			continue
		}
		isVerified = isVerified || reader.verifySignature(verifier, signed)
		if !isVerified {
			reader.addOffender(peer.id)
			return
		}
		reader.detector.verifyRecord(half)
		if half.verified != nil {
			reader.proofs.addProof(verifier, protocol.NewEvidence(half.verified, signed))
		}
	}
}

// readMetered processes peer's statements and claims for one step.
func (reader *pageReader) readMetered(peer *peerState) (hasMore bool) {
	for log := LogStatements; log < logCount; log++ {
		for page := &peer.readers[log].page; page.countEntries() > 0 && (log == LogStatements || len(peer.conflicts.entries) < maxUnreadConflictCount); {
			switch reader.scheduler.cost += entryCost; {
			case reader.scheduler.cost > stepCost:
				return true
			case log == LogStatements:
				reader.readStatement(peer, new(takeFirst(&page.Statements)))
			default:
				reader.readClaim(peer, log, new(takeFirst(&page.Claims)))
			}
		}
	}
	return false
}

// readStatement holds and forwards a proposal or seal.
// A signer has one for each recent subject unless it is convicted, so those need no rate limit, which it could exhaust to hide one.
func (reader *pageReader) readStatement(peer *peerState, signed *protocol.SignedStatement) {
	if signed.Type.IsVote() {
		reader.readConflict(peer, signed)
		return
	}
	verifier := reader.findVerifier(peer, LogStatements, signed)
	if verifier == nil || reader.store.findVerified(getSubject(verifier, &signed.Statement), signed) != nil {
		return
	}
	r := newVerifiedRecord(verifier, signed, ClassSigned)
	s := r.getSubject()
	if reader.proofs.isExpired(r) || reader.isOffender(peer.id) {
		return
	}
	// An expected statement needs no forwarding, because a conflicting one is forwarded to its holders.
	isNeeded := !reader.chain.isExpected(s, r.statement)
	if distance := reader.chain.computeDistance(s); distance > recentDistance {
		isNeeded = false
		peer.readers[LogStatements].needsRewind = true
	} else if distance < -recentDistance {
		// Its holder announces it to every peer by now.
		isNeeded = isNeeded && reader.forwardingQuota.AdmitCost(reader.now, r.getSignerID(), 1)
	}
	if !isNeeded && len(reader.detector.findConflicts(verifier, r.statement, signed.Signers)) == 0 {
		return
	}
	if !reader.verifySignature(verifier, signed) {
		reader.addOffender(peer.id)
		return
	}
	reader.detector.holdRecord(r)
	reader.announcer.announceRecord(r)
}

func (reader *pageReader) readClaim(peer *peerState, log Log, claim *Claim) {
	verifier := reader.config.Trust.GetVerifier(claim.SetNumber)
	if verifier == nil {
		peer.readers[log].needsRewind = true
		return
	}
	statement, signers := new(claim.buildStatement(verifier)), claim.listSigners(verifier)
	if signers.GetSize() != verifier.GetMemberCount() {
		reader.addOffender(peer.id)
		return
	}
	peer.recentClaims.addClaim(claim)
	for _, half := range reader.detector.findConflicts(verifier, statement, signers) {
		reader.detector.answerClaim(peer.id, half)
	}
	switch s := getSubject(verifier, statement); {
	case len(reader.detector.claims[s]) == maxRetainedClaimCount:
	case reader.chain.isWithin(s, recentDistance):
		reader.detector.claims[s] = append(reader.detector.claims[s], retainedClaim{statement, signers, peer.id})
	case log < LogDistantClaims && reader.chain.computeDistance(s) > 0:
		peer.readers[log].needsRewind = true
	}
}

// readFork takes the fork on which peer claims to have halted.
func (reader *pageReader) readFork(peer *peerState, fork *Fork) {
	latestHash := reader.proofs.latest.MemberSetHash
	if reader.forks.proof == nil && (fork.First.Header.MemberSetHash != latestHash || fork.Second.Header.MemberSetHash != latestHash) {
		peer.readers[LogProofs].needsRewind = true
		reader.forks.addForkReporter(peer.id)
	}
	if !reader.forks.checkFork(fork) {
		reader.addOffender(peer.id)
	}
}
