package evidence

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// RetentionTime is how long a statement is kept, and how long retired keys can convict, while batches are certified.
const RetentionTime = 24 * time.Hour

// catchUpTimeout is how long a node that is linked to an honest member takes to learn of a later header.
const catchUpTimeout = 3 * time.Second

func countRetainedBatches(parameters protocol.Parameters) int64 {
	return int64(RetentionTime / parameters.GetPeriod())
}

// IsTermExpired reports whether head follows the end of term by more than RetentionTime and by more than
// that time's count of batches. A shutdown or a wrong clock therefore expires no key.
func IsTermExpired(term protocol.Term, head *protocol.Header) bool {
	if term.End == nil {
		return false
	}
	last := &term.End.Certificate.Header
	return head.TimeUnixMillis-last.TimeUnixMillis > RetentionTime.Milliseconds() &&
		head.Batch > last.Batch+uint64(countRetainedBatches(term.End.Update.Parameters))
}

// Proof is verified evidence.
type Proof struct {
	Evidence *protocol.Evidence
	// Accused holds the members for which it is the machine's one proof in its member set.
	Accused []protocol.MemberID
}

// Transcode implements [codec.Value].
func (proof *Proof) Transcode(c *codec.Codec) {
	if c.IsDecoding() {
		proof.Evidence = new(protocol.Evidence)
	}
	proof.Evidence.Transcode(c)
	codec.Slice(c, &proof.Accused, protocol.MaxMemberCount)
}

type heldProof struct {
	evidence *protocol.Evidence
	verifier *protocol.Verifier
	// accused holds the indexes of [Proof.Accused].
	accused protocol.Bitmap
	// isFinal is set while only a new member set can change what the proof means.
	isLogged, isFinal bool
}

// proofTable holds one proof for each member and member set. It keeps those on which a header has convicted permanently.
type proofTable struct {
	trust  *protocol.TrustStore
	chain  *chainView
	latest *protocol.Verifier
	// reinstatements holds the number of the latest set that reinstated each member.
	reinstatements map[protocol.MemberID]uint32
	// Of held, those from reviewedCount are new. unknown holds restored proofs of member sets that the node has yet to learn again.
	held          []*heldProof
	reviewedCount int
	unknown       []Proof
	// proved is the union of heldProof.accused for each set number.
	proved map[uint32]protocol.Bitmap
	// accusations holds the proof that the node publishes against each member.
	accusations map[protocol.MemberID]*heldProof
	// hasWithheld is set while an accusation waits for the node to catch up.
	needsReview, hasWithheld, hasChanged bool
}

func (table *proofTable) followMemberSet(latest *protocol.Verifier) {
	for _, handover := range table.trust.ListHandovers()[:latest.MemberSet.Number] {
		for _, id := range handover.Update.Reinstated {
			table.reinstatements[id] = handover.Update.Number
		}
	}
	table.latest, table.needsReview = latest, true
	for _, proof := range table.held {
		proof.isFinal = false
	}
	for _, stored := range takeSlice(&table.unknown) {
		table.restoreProof(stored)
	}
}

func (table *proofTable) isAccused(id protocol.MemberID) bool { return table.accusations[id] != nil }

// canAccuse reports whether the node needs a proof in verifier's member set against the member at index.
func (table *proofTable) canAccuse(verifier *protocol.Verifier, index int) bool {
	set := verifier.MemberSet
	if table.proved[set.Number].Contains(index) {
		return false
	}
	id := set.Members[index].ID
	// A member gets no further proof in the sets that inherit its conviction.
	if proof := table.accusations[id]; proof != nil && proof.verifier.MemberSet.Number < set.Number && isConvictedIn(table.trust, table.chain.getHead(), set.Number-1, id) {
		return table.reinstatements[id] > proof.verifier.MemberSet.Number
	}
	return verifier == table.latest || table.canConvict(verifier, id) || HasConvicted(table.trust, table.chain.getHead(), verifier, id)
}

// canConvict reports whether a header may still convict id on a proof in verifier's member set.
func (table *proofTable) canConvict(verifier *protocol.Verifier, id protocol.MemberID) bool {
	head := table.chain.getHead()
	return table.reinstatements[id] <= verifier.MemberSet.Number && (head == nil || !IsTermExpired(table.trust.GetTerm(verifier), head))
}

// isConvictedIn reports whether the last known header of a member set lists id as convicted.
func isConvictedIn(trust *protocol.TrustStore, head *protocol.Header, setNumber uint32, id protocol.MemberID) bool {
	verifier, last := trust.GetVerifier(setNumber), head
	if end := trust.GetTerm(verifier).End; end != nil {
		last = &end.Certificate.Header
	}
	index, isMember := verifier.MemberSet.FindIndex(id)
	return isMember && last != nil && last.MemberSetHash == verifier.MemberSetHash && last.Convicted.Contains(index)
}

// HasConvicted reports whether id was convicted in a member set that began while a proof in verifier's set could convict it.
// head is the latest header, or nil.
func HasConvicted(trust *protocol.TrustStore, head *protocol.Header, verifier *protocol.Verifier, id protocol.MemberID) bool {
	term, handovers := trust.GetTerm(verifier), trust.ListHandovers()
	for number := verifier.MemberSet.Number; !isConvictedIn(trust, head, number, id); number++ {
		if int(number) >= len(handovers) || slices.Contains(handovers[number].Update.Reinstated, id) || IsTermExpired(term, &handovers[number].Certificate.Header) {
			return false
		}
	}
	return true
}

func (table *proofTable) selectAccusable(verifier *protocol.Verifier, evidence *protocol.Evidence) protocol.Bitmap {
	accused := evidence.ComputeAccused()
	for index := range accused.IterateIndexes() {
		if !table.canAccuse(verifier, index) {
			accused.Remove(index)
		}
	}
	return accused
}

// addProof holds evidence, which is verified, against the members that need one.
func (table *proofTable) addProof(verifier *protocol.Verifier, evidence *protocol.Evidence) {
	table.holdProof(verifier, evidence, table.selectAccusable(verifier, evidence))
}

func (table *proofTable) holdProof(verifier *protocol.Verifier, evidence *protocol.Evidence, accused protocol.Bitmap) {
	number := verifier.MemberSet.Number
	if accused = accused.Subtract(table.proved[number]); findFirst(accused) < 0 {
		return
	}
	table.proved[number], table.hasChanged = addAll(accused.Clone(), table.proved[number]), true
	table.held = append(table.held, &heldProof{evidence: evidence, verifier: verifier, accused: accused})
}

func (table *proofTable) restoreProof(stored Proof) {
	verifier, err := table.trust.FindVerifier(stored.Evidence.First.MemberSetHash)
	if err != nil {
		table.unknown = append(table.unknown, stored)
		return
	}
	accused := protocol.NewBitmap(verifier.GetMemberCount())
	for _, id := range stored.Accused {
		if index, isMember := verifier.MemberSet.FindIndex(id); isMember {
			accused.Add(index)
		}
	}
	table.holdProof(verifier, stored.Evidence, accused)
}

// releaseAccused ends the accusations on proof of reinstated members, and
// deletes proof for the members that it has not convicted and no longer can.
func (table *proofTable) releaseAccused(proof *heldProof) (released []protocol.MemberID) {
	set := proof.verifier.MemberSet
	for index := range proof.accused.IterateIndexes() {
		id := set.Members[index].ID
		isVoid := !table.canConvict(proof.verifier, id) && !HasConvicted(table.trust, table.chain.getHead(), proof.verifier, id)
		if isVoid {
			proof.accused.Remove(index)
			table.proved[set.Number].Remove(index)
			table.hasChanged = true
		}
		if table.accusations[id] == proof && (isVoid || table.reinstatements[id] > set.Number) {
			delete(table.accusations, id)
			released = append(released, id)
		}
	}
	return released
}

// addAccusations returns the members that the node newly accuses on proof. Unless isCaughtUp is
// set, a member set that was last known in office over RetentionTime ago may have expired since.
func (table *proofTable) addAccusations(proof *heldProof, isCaughtUp bool, nowUnixMillis int64) (accused []protocol.MemberID) {
	set := proof.verifier.MemberSet
	inOfficeAt, isRetired := table.trust.GetTerm(proof.verifier).GetRetirementTime()
	if head := table.chain.getHead(); head == nil {
		inOfficeAt = table.trust.GetGenesis().StartTimeUnixMillis
	} else if isCaughtUp = isCaughtUp || nowUnixMillis-head.TimeUnixMillis < time.Minute.Milliseconds(); !isRetired {
		inOfficeAt = head.TimeUnixMillis
	}
	proof.isFinal = true
	for _, id := range set.ListIDs(proof.accused) {
		if table.reinstatements[id] > set.Number {
			continue
		}
		isConvicted := HasConvicted(table.trust, table.chain.getHead(), proof.verifier, id)
		switch {
		case table.isAccused(id):
		case isConvicted || isCaughtUp || nowUnixMillis-inOfficeAt <= RetentionTime.Milliseconds():
			table.accusations[id], accused = proof, append(accused, id)
		default:
			table.hasWithheld = true
		}
		proof.isFinal = proof.isFinal && isConvicted && table.accusations[id] == proof
	}
	return accused
}

// publishProofs reviews the new proofs and, once in a tick, all that the chain may still change.
func (m *Machine) publishProofs() {
	table := &m.proofs
	if head := m.chain.getHead(); head != m.chain.datedHead || m.linkCount <= protocol.ComputeFaultLimit(table.latest.GetMemberCount()) {
		m.chain.changedAt, m.chain.datedHead = m.now, head
	}
	if table.needsReview {
		table.reviewedCount, table.needsReview, table.hasWithheld = 0, false, false
	}
	open := slices.DeleteFunc(slices.Clone(table.held[table.reviewedCount:]), func(proof *heldProof) bool { return proof.isFinal })
	for _, proof := range open {
		m.output.Released = append(m.output.Released, table.releaseAccused(proof)...)
	}
	end := m.logs[LogProofs].end
	for _, proof := range open {
		accused := table.addAccusations(proof, m.now >= m.chain.changedAt+catchUpTimeout, m.config.ReadUnixMillis())
		if len(accused) > 0 {
			m.output.Proofs = append(m.output.Proofs, Proof{Evidence: proof.evidence, Accused: accused})
		}
		if !proof.isLogged || len(accused) > 0 {
			proof.isLogged = true
			m.appendEntry(LogProofs, entry{proof: proof})
		}
	}
	if m.logs[LogProofs].end > end || len(m.output.Released) > 0 {
		m.isSampleCurrent = false
		m.wakeReaders()
	}
	if m.output.HasProofChange, table.hasChanged = table.hasChanged, false; m.output.HasProofChange {
		table.held = slices.DeleteFunc(table.held, func(proof *heldProof) bool { return findFirst(proof.accused) < 0 })
	}
	table.reviewedCount = len(table.held)
}

// HandleProof takes a verified proof that the node acts on.
func (m *Machine) HandleProof(proof *protocol.Evidence) {
	if verifier, err := m.config.Trust.FindVerifier(proof.First.MemberSetHash); err == nil {
		m.proofs.addProof(verifier, proof)
	}
}

// RestoreProof takes a proof that an earlier process stored. It verifies nothing. The next output has its accusations.
func (m *Machine) RestoreProof(stored Proof) { m.proofs.restoreProof(stored) }

// ListProofs returns all proofs that the node keeps, in order of arrival. They
// include that of every conviction, also of members since removed or reinstated.
func (m *Machine) ListProofs() []Proof {
	proofs := make([]Proof, len(m.proofs.held))
	for index, proof := range m.proofs.held {
		proofs[index] = Proof{Evidence: proof.evidence, Accused: proof.verifier.MemberSet.ListIDs(proof.accused)}
	}
	return append(proofs, m.proofs.unknown...)
}
