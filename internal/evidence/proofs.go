package evidence

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
)

// catchUpTimeout is how long a node that is linked to an honest member takes to learn of a later header.
const catchUpTimeout = 3 * time.Second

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
	accused  protocol.Bitmap
	isLogged bool
}

// proofTable holds one proof for each member and member set. It keeps those on which a header has convicted permanently.
type proofTable struct {
	*environment
	// appendEntry passes a proof to the peers.
	appendEntry func(entry)
	chain       *chainView
	latest      *protocol.Verifier
	held        []*heldProof
	// unknown holds restored proofs of member sets that the node has yet to learn again.
	unknown []Proof
	// proved is the union of heldProof.accused for each set number.
	proved map[uint32]protocol.Bitmap
	// accusations holds the proof that the node publishes against each member.
	accusations map[protocol.MemberID]*heldProof
	// provisional holds the proofs that accuse nobody yet, because their keys may have expired.
	provisional []Proof
	// provedAge is the argument of [Machine.SetProvedAge].
	provedAge               *time.Duration
	needsReview, hasChanged bool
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
	if proof := table.accusations[id]; proof != nil && proof.verifier.MemberSet.Number < set.Number && isConvictedIn(table.config.Trust, table.chain.getHead(), set.Number-1, id) {
		return table.isReinstated(proof.verifier, id)
	}
	return !table.isVoid(verifier, id)
}

func (table *proofTable) canAccuseAny(verifier *protocol.Verifier, indexes protocol.Bitmap) bool {
	for index := range indexes.IterateIndexes() {
		if table.canAccuse(verifier, index) {
			return true
		}
	}
	return false
}

// isReinstated reports whether a member set after that of verifier has reinstated id.
func (table *proofTable) isReinstated(verifier *protocol.Verifier, id protocol.MemberID) bool {
	return table.config.Trust.FindReinstatement(id, verifier.MemberSet.Number) != 0
}

// isVoid reports whether a proof in verifier's member set has not convicted id, and no longer can.
func (table *proofTable) isVoid(verifier *protocol.Verifier, id protocol.MemberID) bool {
	head := table.chain.getHead()
	return verifier != table.latest && (table.isReinstated(verifier, id) || head != nil && protocol.IsTermExpired(table.config.Trust.GetTerm(verifier), head)) &&
		!HasConvicted(table.config.Trust, head, verifier, id)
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
		if int(number) >= len(handovers) || slices.Contains(handovers[number].Update.Reinstated, id) || protocol.IsTermExpired(term, &handovers[number].Certificate.Header) {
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
	accused = accused.Subtract(table.proved[number])
	if findFirst(accused) < 0 {
		return
	}
	table.proved[number], table.hasChanged = addAll(accused.Clone(), table.proved[number]), true
	table.held = append(table.held, &heldProof{evidence: evidence, verifier: verifier, accused: accused})
}

func (table *proofTable) restoreProof(stored Proof) {
	verifier, err := table.config.Trust.FindVerifier(stored.Evidence.First.MemberSetHash)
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

// mayHaveExpired reports whether the node may still be catching up, and last knew verifier's member set in office over protocol.RetentionTime ago.
func (table *proofTable) mayHaveExpired(verifier *protocol.Verifier) bool {
	headTime := table.config.Trust.GetGenesis().StartTimeUnixMillis
	if head := table.chain.getHead(); head != nil {
		headTime = head.TimeUnixMillis
	}
	inOfficeAt, isRetired := table.config.Trust.GetTerm(verifier).GetRetirementTime()
	if !isRetired {
		inOfficeAt = headTime
	}
	headAgeMillis := table.config.ReadUnixMillis() - headTime
	if table.provedAge != nil {
		headAgeMillis = min(headAgeMillis, table.provedAge.Milliseconds())
	}
	return table.now < table.chain.changedAt+catchUpTimeout && headAgeMillis >= time.Minute.Milliseconds() && headTime+headAgeMillis-inOfficeAt > protocol.RetentionTime.Milliseconds()
}

// reviewProof deletes proof for the members for which it is void, and accuses the others on it. It publishes the accusations that previous lacks.
func (table *proofTable) reviewProof(proof *heldProof, previous map[protocol.MemberID]*heldProof) {
	set := proof.verifier.MemberSet
	var added, withheld []protocol.MemberID
	for index := range proof.accused.IterateIndexes() {
		switch id := set.Members[index].ID; {
		case table.isVoid(proof.verifier, id):
			proof.accused.Remove(index)
			table.proved[set.Number].Remove(index)
			table.hasChanged = true
		case table.isAccused(id) || table.isReinstated(proof.verifier, id):
		case previous[id] == proof:
			table.accusations[id] = proof
		case !table.mayHaveExpired(proof.verifier) || HasConvicted(table.config.Trust, table.chain.getHead(), proof.verifier, id):
			table.accusations[id], added = proof, append(added, id)
		default:
			withheld = append(withheld, id)
		}
	}
	if len(withheld) > 0 {
		table.provisional = append(table.provisional, Proof{Evidence: proof.evidence, Accused: withheld})
	}
	if len(added) > 0 {
		table.output.Proofs = append(table.output.Proofs, Proof{Evidence: proof.evidence, Accused: added})
	}
	if !proof.isLogged || len(added) > 0 {
		proof.isLogged = true
		table.appendEntry(entry{log: LogProofs, proof: proof})
	}
}

// publishProofs derives the accusations anew after each new proof, and once in a tick.
func (table *proofTable) publishProofs() {
	if !table.needsReview && !table.hasChanged {
		return
	}
	previous := table.accusations
	table.provisional = nil
	table.accusations, table.needsReview = make(map[protocol.MemberID]*heldProof, len(previous)), false
	table.held = slices.DeleteFunc(table.held, func(proof *heldProof) bool {
		table.reviewProof(proof, previous)
		return findFirst(proof.accused) < 0
	})
	for id, proof := range previous {
		if table.accusations[id] != proof {
			table.output.Released = append(table.output.Released, id)
		}
	}
	slices.Sort(table.output.Released)
	table.isSampleCurrent = table.isSampleCurrent && len(table.output.Proofs)+len(table.output.Released) == 0
	table.output.HasProofChange, table.hasChanged = table.hasChanged, false
}

func (table *proofTable) listProofs() []Proof {
	proofs := make([]Proof, len(table.held))
	for index, proof := range table.held {
		proofs[index] = Proof{Evidence: proof.evidence, Accused: proof.verifier.MemberSet.ListIDs(proof.accused)}
	}
	return append(proofs, table.unknown...)
}

// isExpired reports whether each signer of r is proved faulty already, is reinstated, or signed with keys that have expired.
func (table *proofTable) isExpired(r *record) bool {
	return !table.canAccuseAny(r.verifier, listSigners(r))
}
