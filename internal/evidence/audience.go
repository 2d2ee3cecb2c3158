package evidence

import (
	"math/rand/v2"
	"slices"

	"laketon.example/laketon/protocol"
)

// sampleSize is the number of secretly drawn peers that hear of a new proof first.
const sampleSize = 16

func (m *Machine) drawSample() {
	random, members := rand.NewChaCha8(m.config.Secret), m.verifier.MemberSet.Members
	m.sample = nil
	for len(m.sample) < min(sampleSize, len(members)) {
		m.sample = appendBounded(m.sample, members[random.Uint64()%uint64(len(members))].ID, sampleSize)
	}
}

// selectRendezvous marks the first f+1 members that are linked or the node itself.
// At most f of them are faulty, so among connected honest nodes the one with the
// lowest id is a rendezvous member of all.
func (m *Machine) selectRendezvous() {
	for _, peer := range m.members.ordered {
		peer.isRendezvous = false
	}
	remainingCount := protocol.ComputeFaultLimit(m.verifier.GetMemberCount()) + 1
	for index := 0; index < m.verifier.GetMemberCount() && remainingCount > 0; index++ {
		if peer := m.members.getSigner(m.verifier, index); peer.isLinked || peer.id == m.config.Self {
			peer.isRendezvous = true
			remainingCount--
		}
	}
	m.isRendezvousCurrent = true
}

// needsCustody reports whether the node should fetch statement, a proposal or seal of
// the member at index, so that it can compare it with later claims. It first checks the signatures that it holds.
func (m *Machine) needsCustody(verifier *protocol.Verifier, statement *protocol.Statement, index int) bool {
	if statement.Type.IsVote() || index < 0 || !m.canAccuse(verifier, verifier.MemberSet.Members[index].ID) {
		return false
	}
	claim := buildClaim(verifier.MemberSet.Number, statement, protocol.Bitmap{})
	var held []*record
	for _, g := range m.store.groups[claim.getSubject()] {
		if g.signers.Contains(index) && claim.matchesStatement(&g.statement) {
			held = append(held, g.records...)
		}
	}
	return !slices.ContainsFunc(held, func(r *record) bool { return r.hasSigner(index) && (r.aggregate != nil || m.verifyRecord(r)) })
}

// takeCustody holds signed, a verified proposal or seal. It is not stored, because its holders announce it again to a new process.
// A signer has one for each recent subject unless it is convicted, so those need no rate limit, which it could exhaust to hide one.
func (m *Machine) takeCustody(verifier *protocol.Verifier, signed *protocol.SignedStatement) {
	index, class := findFirst(signed.Signers), ClassTimely
	if !m.isRecent(getSubject(verifier, &signed.Statement)) {
		if class = ClassUntimely; !m.admitUntimely(m.members.getSigner(verifier, index)) {
			return
		}
	}
	m.addRecord(verifier, &signed.Statement, &record{aggregate: signed, signerIndex: index, signature: *padSignature(signed.Signature), class: class})
}

// openRecord is an announced record whose subject has not ended.
type openRecord struct {
	*record
	subject subject
}

// announceRecord makes r due for the peers that may hold a conflicting statement.
//
// A vote has few holders, which tell every peer. A failed round's proposal or a late
// seal has hundreds, which tell only the rendezvous members. Two unexpected halves meet
// there, and no expected one exists unless a certified header contradicts r.
func (m *Machine) announceRecord(r *record) {
	g, log := r.group, &m.announcements
	s, isVote, sequence := g.getSubject(), g.statement.Type.IsVote(), log.appendEntry(r)
	switch {
	case isVote && m.isDistant(s):
		log.distantSequence = sequence
	case isVote || m.isContradicted(s, &g.statement):
		log.urgentSequence = sequence
	default:
		log.rendezvousSequence = sequence
	}
	if isVote && !m.chain.settled.hasPassed(s) || !isVote && !m.isDecided(s) {
		log.open = append(log.open, openRecord{r, s})
	}
}

// reviewOpenRecords announces again the records whose subject has settled, if an expected half may have arrived somewhere since.
func (m *Machine) reviewOpenRecords() {
	log := &m.announcements
	log.open = slices.DeleteFunc(log.open, func(open openRecord) bool {
		if !m.chain.settled.hasPassed(open.subject) {
			return false
		}
		switch g := open.group; {
		case g == nil || g.statement.Type.IsVote() && m.isExpected(open.subject, &g.statement):
		case g.statement.Type.IsVote() || m.isContradicted(open.subject, &g.statement):
			log.urgentSequence = log.appendEntry(open.record)
		case !m.isDecided(open.subject):
			// The node has missed the outcome, which may have made the other half expected at f+1 honest members.
			log.sweepSequence = log.appendEntry(open.record)
		}
		return true
	})
}

// announceStatus gossips a new proof or fork: at once to the sample, and to the others at a low rate.
func (m *Machine) announceStatus() {
	log := &m.announcements
	log.sequence++
	log.statusSequence = log.sequence
	for _, id := range m.sample {
		m.members.getMember(id).prioritySequence = log.sequence
	}
}
