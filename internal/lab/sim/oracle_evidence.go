package sim

import (
	"maps"
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/lab/adversary"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/wire"
)

const (
	// PropertyEvidence is that every conflict that reached honest members is proved to all of them.
	PropertyEvidence Property = "complete evidence"
	// PropertyNoCensorship is that a member against which all honest members hold a proof gets convicted.
	PropertyNoCensorship Property = "conviction of proved members"
	// PropertyRetention is that every honest member holds the proof of every conviction.
	PropertyRetention Property = "retention of proofs"
)

const (
	proofTimeout = 10 * time.Second
	// lossyProofTimeout applies after frames were lost on links that stayed up, which TCP does not do. Retries then back off.
	lossyProofTimeout = 2 * time.Minute
	convictionTimeout = time.Minute
)

// heldKey groups the statements that can conflict.
type heldKey struct {
	memberSetHash protocol.Hash
	round, batch  uint64
}

// heldVersion is one statement, with the signers that each holder has seen.
type heldVersion struct {
	protocol.Statement
	copies []heldCopy
}

// heldCopy is a valid signature that an honest process has received.
type heldCopy struct {
	holder  *process
	signers protocol.Bitmap
}

func (s *Simulation) recordFirstHand(holder *process, from protocol.MemberID, body wire.Body) {
	if signed := s.oracle.verifyLyingStatement(from, body); signed != nil {
		s.oracle.recordStatement(holder, signed)
	}
	var certificates []*protocol.SignedStatement
	switch body := body.(type) {
	case *wire.Certificate:
		certificates = append(certificates, &body.SignedStatement)
	case *wire.Chain:
		for index := range body.Commits {
			certificates = append(certificates, body.Commits[index].BuildCommit())
		}
		for index := range body.Certificates {
			certificates = append(certificates, &body.Certificates[index].SignedStatement)
		}
	}
	for _, certificate := range certificates {
		if verifier := s.oracle.verifiers[certificate.MemberSetHash]; verifier != nil && s.oracle.isValidStatement(verifier, certificate) {
			s.oracle.recordStatement(holder, certificate)
		}
	}
}

// verifyLyingStatement returns the vote, proposal or seal in body, or nil unless the liar from has signed it.
func (o *oracle) verifyLyingStatement(from protocol.MemberID, body wire.Body) *protocol.SignedStatement {
	carrier, isSigned := body.(interface {
		BuildSigned(*protocol.Verifier, int) *protocol.SignedStatement
	})
	if !isSigned || !o.simulation.members[from].isLiar {
		return nil
	}
	statement, _ := adversary.FindStatement(body)
	if verifier := o.verifiers[statement.MemberSetHash]; verifier != nil {
		if index, isMember := verifier.MemberSet.FindIndex(from); isMember {
			if signed := carrier.BuildSigned(verifier, index); signed != nil && o.isValidStatement(verifier, signed) {
				return signed
			}
		}
	}
	return nil
}

// isValidStatement charges no member for the verification.
func (o *oracle) isValidStatement(verifier *protocol.Verifier, signed *protocol.SignedStatement) bool {
	defer o.simulation.verificationNanos.Store(o.simulation.verificationNanos.Load())
	return verifier.VerifyStatement(signed) == nil
}

func (o *oracle) recordStatement(holder *process, signed *protocol.SignedStatement) {
	key := heldKey{signed.MemberSetHash, signed.Round, signed.Batch}
	index := slices.IndexFunc(o.held[key], func(version heldVersion) bool { return version.Statement == signed.Statement })
	if index < 0 {
		index, o.held[key] = len(o.held[key]), append(o.held[key], heldVersion{Statement: signed.Statement})
	}
	version := &o.held[key][index]
	version.copies = append(version.copies, heldCopy{holder, signed.Signers})
}

// recordActedOn notes the certificates that p accepted, the seals that it published and the proposals that it prepared.
// It does not rely on Actions.Statements, which is the engine's own account of those.
func (o *oracle) recordActedOn(p *process, actions *consensus.Actions) {
	for _, certificate := range actions.Certificates {
		o.recordStatement(p, certificate.SignedStatement)
	}
	for _, seal := range actions.Seals {
		o.recordStatement(p, o.attributeStatement(seal.Header.BuildSealStatement(seal.Claim.Digest), seal.Header.Leader))
	}
	for _, request := range actions.SignRequests {
		proposal := request.Statement
		proposal.Type = protocol.TypeProposal
		if proposer, isLying := o.lyingProposers[proposal]; isLying && request.Statement.Type == protocol.TypePrepare && !slices.Contains(p.observed.restored, request.Statement) {
			o.recordStatement(p, o.attributeStatement(proposal, proposer))
		}
	}
}

func (o *oracle) attributeStatement(statement protocol.Statement, signer protocol.MemberID) *protocol.SignedStatement {
	set := o.verifiers[statement.MemberSetHash].MemberSet
	index, _ := set.FindIndex(signer)
	return &protocol.SignedStatement{Statement: statement, Signers: protocol.NewBitmap(len(set.Members), index)}
}

// isLost reports whether the holder's disk was replaced, or the holder is one of the f or no member. A kill loses nothing.
func (held *heldCopy) isLost() bool {
	return held.holder.isAtRisk || held.holder.storage != held.holder.disk || !held.holder.isInOffice()
}

// listSigners returns the members whose signature of the statement honest members still hold.
func (version *heldVersion) listSigners(memberCount int) protocol.Bitmap {
	signers := protocol.NewBitmap(memberCount)
	for _, held := range version.copies {
		if !held.isLost() {
			for index := range held.signers.IterateIndexes() {
				signers.Add(index)
			}
		}
	}
	return signers
}

// findExposedLiars returns the liars with two conflicting statements that honest members
// still hold, each with the number of the latest member set in which it signed such a pair.
func (o *oracle) findExposedLiars() map[protocol.MemberID]uint32 {
	exposed := make(map[protocol.MemberID]uint32)
	for key, versions := range o.held {
		set := o.verifiers[key.memberSetHash].MemberSet
		for index, first := range versions {
			for _, second := range versions[:index] {
				if !isConflict(first.Statement, second.Statement) && !isConflict(second.Statement, first.Statement) {
					continue
				}
				for _, id := range set.ListIDs(first.listSigners(len(set.Members)).Intersect(second.listSigners(len(set.Members)))) {
					if o.simulation.members[id].isLiar {
						exposed[id] = max(exposed[id], set.Number)
					}
				}
			}
		}
	}
	return exposed
}

// findReinstatement returns the number of the latest member set, up to lastNumber, that reinstated id, or 0.
func (o *oracle) findReinstatement(id protocol.MemberID, lastNumber uint32) uint32 {
	for lastNumber > 0 && !slices.Contains(o.sets[lastNumber].Reinstated, id) {
		lastNumber--
	}
	return lastNumber
}

// isLiable reports whether id is a member, and has not been reinstated since the member set setNumber.
func (o *oracle) isLiable(id protocol.MemberID, setNumber uint32) bool {
	return o.simulation.members[id].isInOffice() && o.findReinstatement(id, uint32(len(o.sets)-1)) <= setNumber
}

func (s *Simulation) checkProof(holder *process, proof evidence.Proof) {
	s.counts["proof"]++
	proved, err := s.oracle.verifiers[proof.Evidence.First.MemberSetHash].VerifyEvidence(proof.Evidence)
	if err != nil || slices.ContainsFunc(proof.Accused, func(id protocol.MemberID) bool { return !slices.Contains(proved, id) }) {
		s.reportViolation(PropertyConviction, "member=%d accuses %v on a proof against %v: %v", holder.id, proof.Accused, proved, err)
	}
	for _, id := range proved {
		if m := s.members[id]; m.isHonest() && !m.isAtRisk {
			s.reportViolation(PropertyConviction, "member=%d holds a proof against honest member=%d", holder.id, id)
		}
	}
}

// waitForEveryMember returns nil once isDone has held for each running honest member, or at deadline one for which it does not.
func (s *Simulation) waitForEveryMember(deadline time.Duration, isDone func(*process) bool) *member {
	remaining := s.listMembers((*member).isHonest)
	s.runUntil(deadline-s.now, func() bool {
		for len(remaining) > 0 && (len(remaining[0].processes) == 0 || !remaining[0].isInOffice() || isDone(remaining[0].processes[0])) {
			remaining = remaining[1:]
		}
		return len(remaining) == 0
	})
	if len(remaining) == 0 {
		return nil
	}
	return remaining[0]
}

func (s *Simulation) getProofTimeout() time.Duration {
	if s.scenario.Network.LossRate > 0 {
		return lossyProofTimeout
	}
	return proofTimeout
}

// checkEvidence returns the time until every honest member holds a proof against each liar that is exposed now.
func (s *Simulation) checkEvidence() time.Duration {
	startTime, exposed := s.now, s.oracle.findExposedLiars()
	s.counts["exposed liar"] += len(exposed)
	for _, id := range slices.Sorted(maps.Keys(exposed)) {
		isProved := func(p *process) bool { return p.evidence.accused[id] || !s.oracle.isLiable(id, exposed[id]) }
		if lacking := s.waitForEveryMember(startTime+s.getProofTimeout(), isProved); lacking != nil {
			s.reportViolation(PropertyEvidence, "member=%d has no proof against liar=%d after timeout=%s", lacking.id, id, s.getProofTimeout())
		}
	}
	return s.now - startTime
}

// checkNoCensorship returns the time until a header has convicted each liar that is exposed now.
func (s *Simulation) checkNoCensorship() time.Duration {
	o, startTime, exposed := s.oracle, s.now, s.oracle.findExposedLiars()
	deadline := startTime + s.scaleTimeout(convictionTimeout)*time.Duration(1+len(exposed)/100)
	for _, id := range slices.Sorted(maps.Keys(exposed)) {
		isConvicted := func() bool {
			return !o.isLiable(id, exposed[id]) ||
				slices.ContainsFunc(o.convictions, func(made conviction) bool { return made.id == id && o.isLiable(id, made.setNumber) })
		}
		if !s.runUntil(deadline-s.now, isConvicted) {
			s.reportViolation(PropertyNoCensorship, "liar=%d is not convicted after timeout=%s", id, deadline-startTime)
		}
	}
	return s.now - startTime
}

// conviction is a member that the header of batch adds to the convicted bitmap.
type conviction struct {
	id        protocol.MemberID
	batch     uint64
	setNumber uint32
}

func (o *oracle) recordConvictions(header *protocol.Header) {
	verifier, parent := o.verifiers[header.MemberSetHash], o.chain[header.Batch-1].header
	for _, id := range verifier.MemberSet.ListIDs(header.Convicted.Subtract(verifier.DeriveChild(parent, o.verifiers[parent.MemberSetHash]).Convicted)) {
		o.convictions = append(o.convictions, conviction{id, header.Batch, verifier.MemberSet.Number})
	}
}

// checkRetention requires on every honest disk, for each conviction, a proof that no earlier reinstatement had answered.
func (s *Simulation) checkRetention() {
	deadline := s.now + s.getProofTimeout()
	for _, made := range s.oracle.convictions {
		firstNumber := s.oracle.findReinstatement(made.id, made.setNumber)
		isProof := func(proof evidence.Proof) bool {
			set := s.oracle.verifiers[proof.Evidence.First.MemberSetHash].MemberSet
			return firstNumber <= set.Number && set.Number <= made.setNumber && slices.Contains(set.ListIDs(proof.Evidence.ComputeAccused()), made.id)
		}
		s.counts["retained conviction"]++
		if lacking := s.waitForEveryMember(deadline, func(p *process) bool { return slices.ContainsFunc(p.storage.evidence.proofs, isProof) }); lacking != nil {
			s.reportViolation(PropertyRetention, "member=%d lacks the proof on which batch=%d of set=%d convicted member=%d", lacking.id, made.batch, made.setNumber, made.id)
		}
	}
}
