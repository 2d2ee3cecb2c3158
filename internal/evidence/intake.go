package evidence

import (
	"slices"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

const (
	// maxSubjectRecordCount limits one member's statements about one subject. An
	// honest member has three; any more conflict or have an invalid signature.
	maxSubjectRecordCount = 8
	// One member's statements of ClassUntimely are admitted at untimelyRate in each turn, after a burst.
	untimelyRate  = 8
	untimelyBurst = 256
	// pendingTurnCount is how many turns a statement waits for a certificate that makes it expected.
	pendingTurnCount = 2
	// minFoldCount is the number of late votes from which one aggregate replaces them.
	minFoldCount = 8
)

type pendingRecord struct {
	*record
	dueTurn uint64
	// isNeverExpected is set if the subject had settled when the record arrived, and
	// for a proposal that a certificate would not show to have many holders.
	isNeverExpected bool
	isStored        bool
}

// CarriesStatement reports whether [Machine.HandleMessage] has a use for body.
func CarriesStatement(body wire.Body) bool {
	switch body := body.(type) {
	case *wire.Vote, *wire.Proposal, *wire.Seal:
		return true
	case *wire.Anchor:
		return body.Seal != nil
	default:
		return false
	}
}

// HandleMessage takes a message that the link has authenticated as sent by from.
// It verifies no vote, and is cheapest after the certificates of the message's round.
func (m *Machine) HandleMessage(from protocol.MemberID, body wire.Body) {
	switch body := body.(type) {
	case *wire.Vote:
		m.addStatement(from, &body.Statement, &body.Share, false)
	case *wire.Proposal:
		header := &body.Header
		isOriginal := header.Coordinator == from && header.Round == body.Statement.Round && header.ComputeHash() == body.Statement.HeaderHash
		m.addStatement(from, &body.Statement, padSignature(body.Signature), !isOriginal)
		if body.Header.SealDigest != nil && body.SealSignature != nil {
			m.addCitedSeal(from, body.Header.Batch, &protocol.SealClaim{Digest: *body.Header.SealDigest, Signature: *body.SealSignature})
		}
	case *wire.Seal:
		m.addStatement(from, &protocol.Statement{
			Type: protocol.TypeSeal, MemberSetHash: body.MemberSetHash, Batch: body.Batch, HeaderHash: body.HeaderHash, Digest: body.Claim.Digest,
		}, padSignature(body.Claim.Signature), false)
	case *wire.Anchor:
		if body.Seal != nil {
			m.addCitedSeal(from, body.Batch, body.Seal)
		}
	}
}

func padSignature(signature protocol.Signature) *protocol.VoteShare {
	var padded protocol.VoteShare
	copy(padded[:], signature[:])
	return &padded
}

func (m *Machine) addStatement(id protocol.MemberID, statement *protocol.Statement, signature *protocol.VoteShare, isNeverExpected bool) {
	verifier, err := m.config.Trust.FindVerifier(statement.MemberSetHash)
	if err != nil || !m.canAccuse(verifier, id) {
		return
	}
	s := getSubject(verifier, statement)
	index, isMember := verifier.MemberSet.FindIndex(id)
	if !isMember || m.isCovered(s, statement, index) || !m.hasRoom(s, statement, index, signature) {
		return
	}
	class := ClassTimely
	if !m.isTimely(s) {
		if class = ClassUntimely; !m.admitUntimely(m.members.getMember(id)) {
			return
		}
	}
	added := pendingRecord{
		record:          m.addRecord(verifier, statement, &record{signerIndex: index, signature: *signature, class: class}),
		dueTurn:         m.turn.number + 1 + pendingTurnCount,
		isNeverExpected: isNeverExpected || m.chain.settled.hasPassed(s),
	}
	if s.isSeal {
		added.dueTurn += uint64(verifier.MemberSet.Parameters.SealLag)
	} else if statement.Type.IsVote() && m.isDistant(s) && m.chain.position.round > 0 {
		// No certificate is near, and the slower sweep needs the time.
		added.dueTurn = m.turn.number + 1
	}
	m.store.pending = append(m.store.pending, added)
}

// hasRoom reports whether signature is new, and the member at index is within its limit for s.
func (m *Machine) hasRoom(s subject, statement *protocol.Statement, index int, signature *protocol.VoteShare) bool {
	count := 0
	for _, g := range m.store.groups[s] {
		if !g.signers.Contains(index) {
			continue
		}
		for _, r := range g.records {
			if !r.hasSigner(index) {
				continue
			}
			if g.statement == *statement && (r.aggregate != nil || r.signature == *signature) {
				return false
			}
			count++
		}
	}
	return count < maxSubjectRecordCount
}

func (m *Machine) hasUntimelyBudget(sender *member) bool {
	sender.untimelyDebt -= min(sender.untimelyDebt, (m.turn.number-sender.debtTurn)*untimelyRate)
	sender.debtTurn = m.turn.number
	return sender.untimelyDebt < untimelyBurst
}

func (m *Machine) admitUntimely(sender *member) bool {
	if !m.hasUntimelyBudget(sender) {
		return false
	}
	sender.untimelyDebt++
	return true
}

// addCitedSeal takes the seal that an anchor or proposal for batch cites. Unless
// it is already held it is verified at once, because its sender is not its signer.
func (m *Machine) addCitedSeal(from protocol.MemberID, batch uint64, claim *protocol.SealClaim) {
	sealedBatch := batch - uint64(m.verifier.MemberSet.Parameters.SealLag)
	header := m.chain.findHeader(sealedBatch)
	if header == nil {
		return
	}
	signature, sender := padSignature(claim.Signature), m.members.getMember(from)
	verifier, err := m.config.Trust.FindVerifier(header.MemberSetHash)
	if err != nil || sender.isOffender || !m.canAccuse(verifier, header.Leader) {
		return
	}
	for _, g := range m.store.groups[subject{setNumber: verifier.MemberSet.Number, isSeal: true, number: sealedBatch}] {
		if g.statement.Digest == claim.Digest && slices.ContainsFunc(g.records, func(r *record) bool { return r.signature == *signature }) {
			return
		}
	}
	if m.admitUntimely(sender) && verifier.VerifySeal(header, claim) == nil {
		m.addStatement(header.Leader, new(header.BuildSealStatement(claim.Digest)), signature, false)
	}
}

// classifyPending drops, keeps or announces each statement whose subject is decided or overdue.
func (m *Machine) classifyPending() {
	var covered []*group
	for _, pending := range takeSlice(&m.store.pending) {
		g := pending.group
		if g == nil || !m.canAccuse(g.verifier, g.verifier.MemberSet.Members[pending.signerIndex].ID) {
			continue
		}
		s := g.getSubject()
		isExpected := !pending.isNeverExpected && m.isExpected(s, &g.statement)
		if isExpected && s.isSeal {
			header := m.chain.findHeader(s.number)
			isExpected = header != nil && header.Leader == g.verifier.MemberSet.Members[pending.signerIndex].ID
		}
		switch {
		case m.isCovered(s, &g.statement, pending.signerIndex):
			covered = appendBounded(covered, g, maxCachedRoundCount)
		case isExpected && g.statement.Type.IsVote():
			m.store.unfolded = appendBounded(m.store.unfolded, g, maxCachedRoundCount)
		case isExpected:
			if len(g.records) == 1 {
				m.moveToShared(pending.record)
			}
			m.storeRecord(pending.record, false)
		default:
			isDue := m.turn.number >= pending.dueTurn
			// Every seal waits for several turns, so only an overdue one is stored as unexpected.
			if !pending.isStored && (isDue || !s.isSeal) {
				m.storeRecord(pending.record, true)
				pending.isStored = true
			}
			if isDue {
				m.announceRecord(pending.record)
			} else {
				m.store.pending = append(m.store.pending, pending)
			}
		}
	}
	for _, g := range covered {
		s := g.getSubject()
		m.removeRecords(g, func(r *record) bool { return r.signerIndex >= 0 && m.isCovered(s, &g.statement, r.signerIndex) })
	}
}

// foldLateVotes stores the expected votes of one group, as their sum if there are many and it is valid.
func (m *Machine) foldLateVotes() bool {
	if len(m.store.unfolded) == 0 {
		return false
	}
	g := m.store.unfolded[0]
	m.store.unfolded = m.store.unfolded[1:]
	isLateVote := func(r *record) bool { return r.signerIndex >= 0 && !r.isAnnounced }
	signers := protocol.NewBitmap(g.verifier.GetMemberCount())
	for _, r := range g.records {
		if isLateVote(r) {
			signers.Add(r.signerIndex)
		}
	}
	if signers.CountMembers() >= minFoldCount {
		if sum := m.sumShares(g, signers); sum != nil {
			m.storeRecord(sum, false)
			m.removeRecords(g, func(r *record) bool { return isLateVote(r) && sum.hasSigner(r.signerIndex) })
		}
	}
	for _, r := range g.records {
		if isLateVote(r) {
			m.storeRecord(r, false)
		}
	}
	return true
}

func takeSlice[T any](queue *[]T) []T {
	taken := *queue
	*queue = nil
	return taken
}
