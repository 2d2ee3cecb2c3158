package evidence

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/protocol"
)

// Intervals, as multiples of the period.
const (
	// requestInterval separates the waves of requests.
	requestInterval = 0.125
	// requestTimeout doubles with each request in a row that a peer leaves unanswered.
	requestTimeout = 2
)

const (
	// maxWaveRequestCount is before [Machine.scaleBudget].
	maxWaveRequestCount = 24
	// maxWaveCandidateCount limits the mismatches of one peer that a wave considers.
	maxWaveCandidateCount = 64
	// maxRedundancy limits the doubling of the peers that one wave asks about one member.
	maxRedundancy     = 4
	maxFailureBackoff = 6
	// maxTurnAnswerCount limits the answers to one peer in one turn.
	maxTurnAnswerCount = 8
	maxDeferredCount   = 64
)

// exchange holds the claims, requests and answers between the node and one peer.
type exchange struct {
	// parked holds the peer's claims about unsettled subjects in ascending order
	// of Number, and mismatches those that conflict with what is held.
	parked, mismatches []Claim
	// missing holds the claims of proposals and seals that the node lacks. They are requested after the mismatches.
	missing []Claim
	// unread holds the claims that wait for a read of the archive, of which readTurn has had readCount.
	unread    []Claim
	readTurn  uint64
	readCount int
	// offered holds the members against which only the peer has a proof.
	offered []protocol.MemberID

	// requested holds the mismatches that statementRequest asks for.
	requested                      []Claim
	statementRequest, proofRequest request
	isProofAwaited                 bool

	// These wait for their signature checks.
	receivedProofs     []protocol.Evidence
	receivedStatements []protocol.SignedStatement
	receivedFork       *Fork

	// answer, if set, collects the statements for the claims in unanswered.
	answer       *Frame
	unanswered   []Claim
	answeredTurn uint64
	answerCount  int
}

// getQueueLength returns the length of the longer queue of claims to request.
func (e *exchange) getQueueLength() int { return max(len(e.mismatches), len(e.missing)) }

func (e *exchange) needsStatements() bool { return e.getQueueLength()+len(e.requested) > 0 }

func (e *exchange) needsRequest() bool { return len(e.offered) > 0 || e.needsStatements() }

// request holds the timeout of one kind of request to one peer.
type request struct {
	retryAt      time.Duration
	failureCount int
	// number is that of the latest request, which orders the peers in a wave.
	number uint64
}

func (r *request) resetTimeout() { *r = request{number: r.number} }

func (m *Machine) startTimeout(r *request) {
	r.retryAt = m.now + m.scalePeriod(requestTimeout)<<min(r.failureCount, maxFailureBackoff)
	r.failureCount++
	m.requests.lastNumber++
	r.number = m.requests.lastNumber
}

type requestState struct {
	nextWaveAt time.Duration
	// A wave asks 1<<redundancy peers about each member. It grows with each wave
	// that brings no proof, so peers that make false offers delay one for a few waves.
	redundancy int
	lastNumber uint64
}

// wave counts the peers that one wave has asked about each member, and for each missing statement.
type wave struct {
	claimCounts map[claimKey]int
	counts      map[protocol.MemberID]int
	limit       int
}

type claimKey struct {
	subject          subject
	content          protocol.Hash
	firstSignerIndex int
}

// takeMember reports whether one more peer may be asked about id.
func (w wave) takeMember(id protocol.MemberID) bool {
	w.counts[id]++
	return w.counts[id] <= w.limit
}

// sendRequests asks for missing proofs, and for the signatures behind mismatches.
// It waits while earlier answers are unchecked, since they may make that unnecessary.
func (m *Machine) sendRequests() {
	hasNeed, hasBacklog := false, false
	for peer := range m.members.busy.iterateFrom(0) {
		hasBacklog = hasBacklog || len(peer.receivedProofs)+len(peer.receivedStatements) > 0 || len(peer.suspicions) > 0 && !peer.isOffender
		if peer.isLinked {
			needsProofs := len(peer.offered) > 0 && m.hasReached(peer.proofRequest.retryAt)
			needsStatements := peer.needsStatements() && m.hasReached(peer.statementRequest.retryAt)
			hasNeed = hasNeed || needsProofs || needsStatements
		}
	}
	if !hasNeed || hasBacklog || !m.hasReached(m.requests.nextWaveAt) {
		return
	}
	if m.now > m.requests.nextWaveAt+m.scalePeriod(requestTimeout) {
		m.requests.redundancy = 0
	}
	current := wave{counts: make(map[protocol.MemberID]int), claimCounts: make(map[claimKey]int), limit: 1 << m.requests.redundancy}
	if m.requests.redundancy == maxRedundancy {
		current.limit = m.scaleBudget(current.limit)
	}
	m.requests.redundancy = min(m.requests.redundancy+1, maxRedundancy)
	m.requests.nextWaveAt = m.now + m.scalePeriod(requestInterval)
	m.scheduleAt(m.requests.nextWaveAt)
	// Proofs go first, because a finished proof costs its sender no check.
	m.requestFromPeers(func(peer *member) *request { return &peer.proofRequest }, m.requestProofs, current)
	m.requestFromPeers(func(peer *member) *request { return &peer.statementRequest }, m.requestStatements, current)
}

// requestFromPeers tries the peers that were asked longest ago first, so that those that answer with nothing cannot take every wave.
func (m *Machine) requestFromPeers(getRequest func(*member) *request, requestFrom func(*member, wave) bool, current wave) {
	start := m.config.Session >> 1 % uint64(len(m.members.ordered))
	peers := slices.Collect(m.members.busy.iterateFrom(int(start)))
	peers = slices.DeleteFunc(peers, func(peer *member) bool { return !peer.isLinked || !peer.needsRequest() })
	slices.SortStableFunc(peers, func(a, b *member) int { return cmp.Compare(getRequest(a).number, getRequest(b).number) })
	for index, requestCount := 0, 0; index < len(peers) && requestCount < m.scaleBudget(maxWaveRequestCount/2); index++ {
		if requestFrom(peers[index], current) {
			requestCount++
		}
	}
}

func (m *Machine) requestProofs(peer *member, current wave) bool {
	peer.offered = slices.DeleteFunc(peer.offered, func(id protocol.MemberID) bool { return m.proofs[id] != nil })
	if m.now < peer.proofRequest.retryAt {
		return false
	}
	frame := new(Frame)
	for _, id := range peer.offered {
		if len(frame.RequestedMembers) < MaxFrameProofCount && current.takeMember(id) {
			frame.RequestedMembers = append(frame.RequestedMembers, id)
		}
	}
	if len(frame.RequestedMembers) == 0 {
		return false
	}
	peer.isProofAwaited = true
	m.startTimeout(&peer.proofRequest)
	m.sendFrame(peer, frame)
	return true
}

func (m *Machine) requestStatements(peer *member, current wave) bool {
	if m.now < peer.statementRequest.retryAt {
		return false
	}
	// An unanswered request returns to the front, to be chosen again if it is still needed.
	peer.mismatches = append(takeSlice(&peer.requested), peer.mismatches...)
	m.requestMismatches(peer, current)
	m.requestMissing(peer, current)
	if len(peer.requested) == 0 {
		return false
	}
	m.startTimeout(&peer.statementRequest)
	m.sendFrame(peer, &Frame{RequestNumber: peer.statementRequest.number, RequestedClaims: peer.requested})
	return true
}

// takeCandidates removes the first claims of queue, and returns them with the signers that are still needed.
func (m *Machine) takeCandidates(queue *[]Claim) (candidates []Claim) {
	candidateCount := min(len(*queue), maxWaveCandidateCount)
	for _, claim := range (*queue)[:candidateCount] {
		verifier := m.config.Trust.GetVerifier(claim.SetNumber)
		// A vote is not compared again, which could read the archive.
		if claim.Signers = m.selectUnaccused(verifier, claim.Signers); !claim.Type.IsVote() {
			claim.Signers, _ = m.selectNeededSigners(verifier, &claim)
		}
		if findFirst(claim.Signers) >= 0 {
			candidates = append(candidates, claim)
		}
	}
	*queue = (*queue)[candidateCount:]
	return candidates
}

// requestMismatches adds one claim for each signer to peer.requested, because one conflict convicts it.
func (m *Machine) requestMismatches(peer *member, current wave) {
	asked := make(map[protocol.MemberID]bool)
	for _, claim := range m.takeCandidates(&peer.mismatches) {
		members, isNeeded := m.config.Trust.GetVerifier(claim.SetNumber).MemberSet.Members, false
		for index := range claim.Signers.IterateIndexes() {
			if id := members[index].ID; len(peer.requested) < maxRequestClaimCount && !asked[id] {
				asked[id], isNeeded = true, current.takeMember(id) || isNeeded
			}
		}
		if isNeeded {
			peer.requested = append(peer.requested, claim)
		} else {
			peer.mismatches = append(peer.mismatches, claim)
		}
	}
}

// requestMissing fills peer.requested with proposals and seals, first those for which the wave has asked the fewest peers.
func (m *Machine) requestMissing(peer *member, current wave) {
	getKey := func(claim Claim) claimKey {
		return claimKey{claim.getSubject(), claim.Content, findFirst(claim.Signers)}
	}
	candidates := m.takeCandidates(&peer.missing)
	slices.SortStableFunc(candidates, func(a, b Claim) int {
		return cmp.Compare(current.claimCounts[getKey(a)], current.claimCounts[getKey(b)])
	})
	var remaining []Claim
	for _, claim := range candidates {
		if key := getKey(claim); len(peer.requested) < maxRequestClaimCount && current.claimCounts[key] < current.limit {
			current.claimCounts[key]++
			peer.requested = append(peer.requested, claim)
		} else {
			remaining = append(remaining, claim)
		}
	}
	// They stay at the front, because the signer's rate limit may refuse the statements that are fetched last.
	peer.missing = slices.Insert(peer.missing, 0, remaining...)
}

// handleExchange takes the status, requests and answers in frame. Whatever the node has not asked for is dropped.
func (m *Machine) handleExchange(peer *member, frame *Frame) {
	if peer.offered = nil; m.proofs[peer.id] == nil {
		peer.offered = slices.DeleteFunc(slices.Compact(frame.Accused), func(id protocol.MemberID) bool {
			return m.proofs[id] != nil || id >= m.verifier.MemberSet.NextMemberID
		})
	}
	if len(frame.Proofs) > 0 && peer.isProofAwaited {
		peer.isProofAwaited, peer.receivedProofs = false, frame.Proofs
	}
	if frame.AnswerNumber == peer.statementRequest.number && len(peer.requested) > 0 {
		if len(frame.Statements) == maxFrameStatementCount {
			peer.mismatches = append(peer.mismatches, peer.requested[:min(len(peer.requested), max(0, maxMismatchCount-len(peer.mismatches)))]...)
		}
		peer.receivedStatements = slices.DeleteFunc(frame.Statements, func(signed protocol.SignedStatement) bool {
			return !slices.ContainsFunc(peer.requested, func(claim Claim) bool { return claim.matchesStatement(&signed.Statement) })
		})
		peer.requested = nil
		peer.statementRequest.resetTimeout()
	}
	if len(frame.RequestedMembers) == 0 && frame.RequestNumber == 0 {
		return
	}
	if peer.answeredTurn != m.turn.number {
		peer.answeredTurn, peer.answerCount = m.turn.number, 0
	}
	if peer.answerCount++; peer.answerCount > maxTurnAnswerCount {
		return
	}
	m.sendProofs(peer, frame.RequestedMembers)
	if frame.RequestNumber != 0 {
		peer.answer, peer.unanswered = &Frame{AnswerNumber: frame.RequestNumber}, frame.RequestedClaims
	}
}

func (m *Machine) sendProofs(peer *member, ids []protocol.MemberID) {
	var frame Frame
	isListed := make(map[*protocol.Evidence]bool)
	for _, id := range ids {
		if proof := m.proofs[id]; proof != nil && !isListed[proof] {
			isListed[proof], frame.Proofs = true, append(frame.Proofs, *proof)
		}
	}
	if len(frame.Proofs) > 0 {
		m.sendFrame(peer, &frame)
	}
}

// prepareAnswer makes one check for peer's request, or sends the answer. It serves only verified signatures.
func (m *Machine) prepareAnswer(peer *member) bool {
	answer := peer.answer
	if answer == nil {
		return false
	}
	for len(peer.unanswered) > 0 && len(answer.Statements) < maxFrameStatementCount {
		claim := &peer.unanswered[0]
		verifier := m.config.Trust.GetVerifier(claim.SetNumber)
		if verifier != nil && claim.Signers.GetSize() == verifier.GetMemberCount() {
			// The answer's status offers the proof against an accused signer instead.
			claim.Signers = m.selectUnaccused(verifier, claim.Signers)
		} else {
			claim.Signers = protocol.Bitmap{}
		}
		index := findFirst(claim.Signers)
		if index < 0 {
			peer.unanswered = peer.unanswered[1:]
			continue
		}
		g := m.findAnnouncedGroup(claim, index)
		if g == nil {
			claim.Signers.Remove(index)
		} else if signed := (holding{group: g}).findVerified(index, claim.Signers); signed != nil {
			answer.Statements, claim.Signers = append(answer.Statements, *signed), claim.Signers.Subtract(signed.Signers)
		} else if signer := m.members.getSigner(verifier, index); signer.isOffender {
			signer.deferRecords(g, index)
			m.members.busy.addMember(signer)
			claim.Signers.Remove(index)
		} else {
			m.verifySignatures(g, index, claim.Signers)
			return true
		}
	}
	peer.answer, peer.unanswered = nil, nil
	m.sendFrame(peer, answer)
	return true
}

// findAnnouncedGroup returns the group that claim describes if the node has announced the signature of the member at index in it.
func (m *Machine) findAnnouncedGroup(claim *Claim, index int) *group {
	for _, g := range m.store.groups[claim.getSubject()] {
		if g.signers.Contains(index) && claim.matchesStatement(&g.statement) &&
			slices.ContainsFunc(g.records, func(r *record) bool { return r.isAnnounced && r.hasSigner(index) }) {
			return g
		}
	}
	return nil
}

func (offender *member) deferRecords(g *group, index int) {
	for _, r := range g.records {
		if r.signerIndex == index {
			offender.deferred = appendBounded(offender.deferred, r, maxDeferredCount)
		}
	}
}
