package evidence

import (
	"math/rand/v2"
	"slices"

	"laketon.example/laketon/protocol"
)

// A node gossips to its sample: the first sampleSize peers, in a secret order, that are linked
// and not known to be faulty. All of them are faulty with probability 3^-32.
const (
	sampleSize = 32
	// statusSampleSize of them hear of a new proof at once.
	statusSampleSize = 16
)

func (m *Machine) drawSampleOrder() {
	members := m.verifier.MemberSet.Members
	m.sampleOrder, m.isSampleCurrent = rand.New(rand.NewChaCha8(m.config.Secret)).Perm(len(members)), false
}

func (m *Machine) selectSample() {
	for _, peer := range takeSlice(&m.sample) {
		peer.isSampled, peer.isStatusSampled = false, false
	}
	for _, index := range m.sampleOrder {
		if len(m.sample) == sampleSize {
			break
		}
		if peer := m.members.getSigner(m.verifier, index); peer.isLinked && !peer.isOffender && m.proofs[peer.id] == nil {
			peer.isSampled, peer.isStatusSampled = true, len(m.sample) < statusSampleSize
			m.sample = append(m.sample, peer)
			peer.rewindToOmitted()
			m.members.visitable.addMember(peer)
		}
	}
	m.isSampleCurrent = true
}

// needsCustody reports whether the node should fetch statement, a proposal or seal of
// the member at index, so that it can compare it with later claims. It first checks the signatures that it holds.
func (m *Machine) needsCustody(verifier *protocol.Verifier, statement *protocol.Statement, index int) bool {
	if statement.Type.IsVote() || index < 0 || !m.canAccuse(verifier, verifier.MemberSet.Members[index].ID) {
		return false
	}
	claim := buildClaim(verifier.MemberSet.Number, statement, protocol.Bitmap{})
	s := claim.getSubject()
	// Without a limit on age, nodes that restart would pass a statement back and forth for good.
	if m.chain.isFarAhead(s) || !m.isRetained(s) || !m.isRecent(s) && !m.hasUntimelyBudget(m.members.getSigner(verifier, index)) {
		return false
	}
	// An expected statement needs no forwarding, because a conflicting one is forwarded to its holders.
	if !m.chain.needsRead(s) && m.isExpected(s, statement) {
		return false
	}
	var held []*record
	for _, g := range m.store.groups[s] {
		if g.signers.Contains(index) && claim.matchesStatement(&g.statement) {
			held = append(held, g.records...)
		}
	}
	return !slices.ContainsFunc(held, func(r *record) bool { return r.hasSigner(index) && (r.aggregate != nil || m.verifyRecord(r)) })
}

// takeCustody holds and forwards signed, a verified proposal or seal. It is not stored, because its holders announce it again to a new process.
// A signer has one for each recent subject unless it is convicted, so those need no rate limit, which it could exhaust to hide one.
func (m *Machine) takeCustody(verifier *protocol.Verifier, signed *protocol.SignedStatement) {
	s, index, class := getSubject(verifier, &signed.Statement), findFirst(signed.Signers), ClassTimely
	if !m.isRecent(s) {
		if class = ClassUntimely; !m.admitUntimely(m.members.getSigner(verifier, index)) {
			return
		}
	}
	added := m.addRecord(verifier, &signed.Statement, &record{aggregate: signed, signerIndex: index, signature: *padSignature(signed.Signature), class: class})
	m.announcements.appendGossip(added)
}

// openRecord is an announced record whose subject has not ended, and which peers may not hold: a vote, or a distant proposal or seal.
type openRecord struct {
	*record
	subject subject
}

// announceRecord makes r due for the peers that may hold a conflicting statement.
//
// A vote has few holders, which tell every peer. A failed round's proposal or a late seal has
// hundreds, which tell only their samples. Those fetch and forward it, so it reaches every node.
// One that arrives far from its round is no honest member's, and peers may refuse it, so it is announced like a vote.
func (m *Machine) announceRecord(r *record) {
	log := &m.announcements
	s, isVote := r.group.getSubject(), r.group.statement.Type.IsVote()
	switch {
	case !isVote && m.chain.position.round == 0:
		log.appendGossip(r)
		log.early = append(log.early, r)
	case !isVote && !m.chain.isFarAhead(s) && !m.chain.isBehind(s, recentRoundCount):
		log.appendGossip(r)
	case !isVote || m.isDistant(s):
		log.distantSequence = log.appendEntry(r)
	default:
		log.urgentSequence = log.appendEntry(r)
	}
	if isVote && !m.chain.settled.hasPassed(s) || m.chain.position.round > 0 && m.isDistant(s) {
		log.open = append(log.open, openRecord{r, s})
	}
}

// reviewOpenRecords announces again the unexpected records whose subject has settled, because an expected half may have arrived somewhere since.
func (m *Machine) reviewOpenRecords() {
	log := &m.announcements
	log.open = slices.DeleteFunc(log.open, func(open openRecord) bool {
		if !m.chain.settled.hasPassed(open.subject) {
			return false
		}
		switch g := open.group; {
		case g == nil || m.isExpected(open.subject, &g.statement):
		case g.statement.Type.IsVote():
			log.urgentSequence = log.appendEntry(open.record)
		default:
			log.appendGossip(open.record)
		}
		return true
	})
}

// reviewEarlyRecords announces again the proposals and seals that the node's first certificate shows to be distant, or, in a retired member set, far ahead.
func (m *Machine) reviewEarlyRecords() {
	if m.chain.position.round == 0 {
		return
	}
	for _, r := range takeSlice(&m.announcements.early) {
		if g := r.group; g != nil && (m.isDistant(g.getSubject()) || m.chain.isFarAhead(g.getSubject())) {
			m.announceRecord(r)
		}
	}
}

// announceStatus gossips a new proof or fork: at once to part of the sample, and to the others at a low rate.
func (m *Machine) announceStatus() {
	log := &m.announcements
	log.sequence++
	log.statusSequence, m.isSampleCurrent = log.sequence, false
}
