package evidence

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
)

const (
	// A peer of version 1 compares 448 claims a second with its archive, so it gets maxV1SentClaimCount of a log in each idleTickInterval.
	maxV1SentClaimCount = 256
	// maxV1UnreadClaimCount limits one peer's claims that wait for their comparison. It repeats the others on request.
	maxV1UnreadClaimCount = 2 * maxV1ClaimCount
)

// claimExchangeV1 is the state of the claims between the node and a peer of version 1, which requests the signature behind
// each claim that conflicts with a statement of its own. So the node sends it claims of the announced
// statements and of those that conflict with the peer's claims, answers its requests, and fetches the proof that it builds.
type claimExchangeV1 struct {
	// cursors holds what has been sent of each log on this link, and claimFrameCount counts the frames with claims.
	cursors         [logCount]Cursor
	claimFrameCount uint64
	// needsRewind is set while the peer has to be asked for its announcements after exchangeV1.sequence.
	needsRewind bool
	// refusedSequence ends the latest frame that set needsRewind. An acknowledgement that only repeats it does not.
	refusedSequence uint64
	// deferred is the nearest subject of a claim that was too far ahead to be retained, or nil.
	deferred *subject
	// lacksMemberSet is set if a claim was of an unknown member set.
	lacksMemberSet bool
	// offeredHalves holds the latest records of the peer's LogConflicts that were sent as claims. They need not be in the store.
	offeredHalves []*record

	// answer collects the statements for the peer's request requestNumber, of which unanswered remains.
	requestNumber uint64
	unanswered    []ClaimV1
	answer        []protocol.SignedStatement
}

// restartExchange repeats all announcements in both directions, of which any may have been lost.
func (exchange *exchangeV1) restartExchange() {
	exchange.sentSequence, exchange.refusedSequence, exchange.cursors = 0, 0, [logCount]Cursor{}
	exchange.requestAllClaims()
}

func (exchange *exchangeV1) requestAllClaims() {
	exchange.needsRewind = exchange.needsRewind || exchange.sequence > 0
	exchange.sequence, exchange.deferred, exchange.lacksMemberSet = 0, nil, false
}

func (peer *member) handleClaimsV1(frame *FrameV1) {
	exchange, page := &peer.exchangeV1, &peer.readers[LogClaims].page
	if frame.IsRewindRequested || frame.Session != exchange.session && exchange.session != 0 {
		exchange.restartExchange()
	}
	if frame.Session != exchange.session {
		exchange.session, exchange.sequence, exchange.needsRewind = frame.Session, 0, false
	}
	if frame.RequestNumber != 0 {
		exchange.requestNumber, exchange.unanswered, exchange.answer = frame.RequestNumber, frame.RequestedClaims, nil
	}
	hasRoom := len(page.Claims)+len(frame.Claims) <= maxV1UnreadClaimCount
	for index := 0; hasRoom && index < len(frame.Claims); index++ {
		page.Claims = append(page.Claims, Claim(frame.Claims[index]))
	}
	if hasRoom && frame.FromSequence <= exchange.sequence {
		exchange.sequence = max(exchange.sequence, frame.ToSequence)
	} else if frame.FromSequence < frame.ToSequence || frame.ToSequence != exchange.refusedSequence {
		exchange.needsRewind, exchange.refusedSequence = true, frame.ToSequence
	}
}

// deferClaimV1 notes when to rewind. Version 1 has one log, so rewinding for each distant claim would repeat all claims without end.
func (m *Machine) deferClaimV1(peer *member, claim *Claim) {
	s, nearest := subject{setNumber: claim.SetNumber, kind: claim.Type, number: claim.Number}, peer.exchangeV1.deferred
	if nearest == nil || m.chain.computeDistance(s) < m.chain.computeDistance(*nearest) {
		peer.exchangeV1.deferred = &s
	}
	peer.exchangeV1.lacksMemberSet = peer.exchangeV1.lacksMemberSet || m.config.Trust.GetVerifier(claim.SetNumber) == nil
}

func (m *Machine) rewindClaimsV1(peer *member) {
	if exchange := &peer.exchangeV1; exchange.lacksMemberSet || exchange.deferred != nil && m.chain.computeDistance(*exchange.deferred) <= recentDistance {
		exchange.requestAllClaims()
		m.scheduler.addJob(&peer.exchangeJob)
	}
}

// addClaimsV1 adds the claims, the answer and the request for a rewind that are due, and reports whether there was one.
func (m *Machine) addClaimsV1(peer *member, frame *FrameV1) (hasContent bool) {
	exchange := &peer.exchangeV1
	if m.proofs.isAccused(peer.id) {
		return false
	}
	for log := LogConflicts; log < logCount; log++ {
		m.addLogClaimsV1(peer, log, frame)
	}
	if len(frame.Claims) > 0 {
		exchange.claimFrameCount++
	}
	frame.ToSequence += exchange.claimFrameCount
	if exchange.needsRewind && len(peer.readers[LogClaims].page.Claims) <= maxV1UnreadClaimCount-maxV1ClaimCount {
		frame.IsRewindRequested, exchange.needsRewind = true, false
	}
	if len(exchange.unanswered) == 0 {
		frame.AnswerNumber, frame.Statements, exchange.requestNumber = exchange.requestNumber, takeSlice(&exchange.answer), 0
	}
	return len(frame.Claims) > 0 || frame.IsRewindRequested || frame.AnswerNumber != 0
}

func (m *Machine) addLogClaimsV1(peer *member, log Log, frame *FrameV1) {
	exchange, source := &peer.exchangeV1, m.getLog(peer, log)
	cursor := &exchange.cursors[log]
	if cursor.End == source.end && len(cursor.Gaps) == 0 || !m.scheduler.hasReached(&peer.exchangeJob, peer.pageAt[log]) {
		return
	}
	maxCount := len(frame.Claims) + min(maxPageLengths[log], maxV1SentClaimCount)
	source.readEntries(cursor, func(e *entry) bool {
		if m.scheduler.cost += entryCost; !m.proofs.isObsolete(e) {
			if frame.Claims = append(frame.Claims, buildClaimV1(e)); log == LogConflicts {
				exchange.offeredHalves = appendBounded(exchange.offeredHalves, e.records[0], maxUnreadConflictCount)
			}
		}
		return len(frame.Claims) < maxCount
	})
	if peer.pageAt[log] = peer.computeNextExchange(m.now, log); len(cursor.Gaps) > 0 && (log != LogDistantClaims || m.now <= peer.linkedAt+pollTimeout) {
		peer.pageAt[log] = m.now + idleTickInterval
	}
	if log == LogConflicts {
		source.removeRead(cursor)
	}
	m.scheduler.scheduleJob(&peer.exchangeJob, peer.pageAt[log])
}

func buildClaimV1(e *entry) ClaimV1 {
	claim := ClaimV1(*buildClaim(e.records))
	if claim.Signers, claim.SignerIndex = listSigners(e.records...), 0; e.log == LogConflicts {
		claim.Signers = e.records[0].verified.Signers
	}
	return claim
}

// prepareAnswerV1 does one step of the answer to peer's request. It serves only verified signatures.
func (m *Machine) prepareAnswerV1(peer *member) (hasMore bool) {
	exchange := &peer.exchangeV1
	for maxCost := m.scheduler.cost + stepCost; len(exchange.unanswered) > 0; {
		if m.scheduler.cost += entryCost; m.scheduler.cost > maxCost {
			return true
		}
		claim := &exchange.unanswered[0]
		verifier, index := m.config.Trust.GetVerifier(claim.SetNumber), findFirst(claim.Signers)
		if verifier == nil || claim.Signers.GetSize() != verifier.GetMemberCount() || index < 0 || len(exchange.answer) == maxV1StatementCount {
			takeFirst(&exchange.unanswered)
			continue
		}
		switch r := m.findRequestedRecord(peer, verifier, new((*Claim)(claim).buildStatement(verifier)), index); {
		case r == nil || !m.proofs.canAccuse(verifier, index):
			claim.Signers.Remove(index)
		case r.verified == nil:
			m.verifyRecord(r)
		default:
			exchange.answer, claim.Signers = append(exchange.answer, *r.verified), claim.Signers.Subtract(r.verified.Signers)
		}
	}
	return false
}

// findRequestedRecord returns a record of statement with the signature of the member at index, or nil.
func (m *Machine) findRequestedRecord(peer *member, verifier *protocol.Verifier, statement *protocol.Statement, index int) *record {
	s := getSubject(verifier, statement)
	held := m.store.subjects[s]
	for _, r := range slices.Concat(m.chain.readStored(s), held.selectSigner(noSigner), held.selectSigner(relayedSigners), peer.exchangeV1.offeredHalves, held.selectSigner(index)) {
		m.scheduler.cost += signerCost
		if r.getSubject() == s && r.hasContent(statement) && (r.signerIndex == index || r.verified != nil && r.verified.Signers.Contains(index)) {
			return r
		}
	}
	return nil
}
