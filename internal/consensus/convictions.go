package consensus

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

type conviction struct {
	evidence   *protocol.Evidence
	receivedAt time.Duration
}

// AddConviction supplies a verified proof against accused. As coordinator, the
// member convicts on it once the others have had time to obtain a proof too, so
// that they need no pairing check during the round.
func (e *Engine) AddConviction(now Instant, accused protocol.MemberID, evidence *protocol.Evidence) {
	e.setTime(now)
	if known, isKnown := e.convictions[accused]; !isKnown || known.evidence.First.MemberSetHash != evidence.First.MemberSetHash {
		e.convictions[accused] = conviction{evidence: evidence, receivedAt: now.Monotonic}
	}
}

// findConviction returns the proof against id, unless a later member set than the proof's has reinstated id.
func (e *Engine) findConviction(id protocol.MemberID) (conviction, bool) {
	known, isHeld := e.convictions[id]
	if !isHeld {
		return conviction{}, false
	}
	for set := e.verifier; set != nil; set = e.sets.trust.GetVerifier(set.MemberSet.Number - 1) {
		if set.MemberSetHash == known.evidence.First.MemberSetHash {
			return known, true
		}
		if slices.Contains(set.MemberSet.Reinstated, id) {
			break
		}
	}
	return conviction{}, false
}

// chooseConvictions returns the next header's convicted bitmap and the proofs for its new members.
func (e *Engine) chooseConvictions() (protocol.Bitmap, []protocol.Evidence) {
	convicted := e.batch.child.Convicted.Clone()
	var proofs []protocol.Evidence
	for index, entry := range e.peers.members {
		known, isAccused := e.findConviction(entry.id)
		if isAccused && !convicted.Contains(index) && e.isDisseminated(known.receivedAt) && !e.isProofExpired(known.evidence) && len(proofs) < wire.MaxNewConvictionCount {
			convicted.Add(index)
			proofs = append(proofs, *known.evidence)
		}
	}
	return convicted, proofs
}

// isProofExpired reports whether members that lack proof now refuse it, and with it a header that convicts on it.
func (e *Engine) isProofExpired(proof *protocol.Evidence) bool {
	verifier, err := e.sets.trust.FindVerifier(proof.First.MemberSetHash)
	return err != nil || evidence.IsTermExpired(e.sets.trust.GetTerm(verifier), e.chain.head.header)
}

// hasProvenConvictions reports whether the header keeps its parent's
// convictions and adds only a few, each with a held proof or an attached one of the current member set.
func (e *Engine) hasProvenConvictions(proposal *wire.Proposal) bool {
	inherited, proposed := e.batch.child.Convicted, proposal.Header.Convicted
	added := proposed.Subtract(inherited)
	if proposed.GetSize() != inherited.GetSize() || inherited.Subtract(proposed).CountMembers() > 0 || added.CountMembers() > wire.MaxNewConvictionCount {
		return false
	}
	for _, id := range e.verifier.MemberSet.ListIDs(added) {
		isProof := func(evidence protocol.Evidence) bool {
			accused, err := e.verifier.VerifyEvidence(&evidence)
			return err == nil && slices.Contains(accused, id)
		}
		if _, isHeld := e.findConviction(id); !isHeld && !slices.ContainsFunc(proposal.Evidence, isProof) {
			return false
		}
	}
	return true
}
