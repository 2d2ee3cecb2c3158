package sim

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// PropertyEvidence is that every conflict that reached honest members is proved to all of them.
const PropertyEvidence Property = "complete evidence"

const (
	proofTimeout = 10 * time.Second
	// lossyProofTimeout applies after frames were lost on links that stayed up, which TCP does not do. Retries then back off.
	lossyProofTimeout = 2 * time.Minute
	// durabilityDelay is how long a process must run after it has received a statement, to be sure to have stored it.
	durabilityDelay = 8 * time.Second
)

// heldStatement is a liar's validly signed statement that an honest process has received.
type heldStatement struct {
	protocol.Statement
	holder     *process
	receivedAt time.Duration
}

type heldKey struct {
	signer       protocol.MemberID
	round, batch uint64
}

func (s *Simulation) recordFirstHand(holder *process, from protocol.MemberID, body wire.Body) {
	signer, isSigned := body.(interface {
		BuildSigned(*protocol.Verifier, int) *protocol.SignedStatement
	})
	if !isSigned || !s.members[from].isLiar {
		return
	}
	if signed := signer.BuildSigned(s.verifier, int(from)); signed != nil && s.verifier.VerifyStatement(signed) == nil {
		s.recordHeld(holder, signed)
	}
}

func (s *Simulation) recordHeld(holder *process, signed *protocol.SignedStatement) {
	for index := range signed.Signers.IterateIndexes() {
		if m := s.members[index]; m.isLiar {
			key := heldKey{m.id, signed.Round, signed.Batch}
			s.coalition.held[key] = append(s.coalition.held[key], heldStatement{signed.Statement, holder, s.now})
		}
	}
}

// isLost reports whether a fault may have destroyed the statement, or made its holder one of the f.
func (held *heldStatement) isLost() bool {
	holder := held.holder
	return holder.isAtRisk || holder.storage != holder.disk ||
		holder.isKilled && holder.killedAt < max(held.receivedAt, holder.pausedUntil)+durabilityDelay
}

// listExposedLiars returns the liars with two conflicting statements that honest members still hold.
func (s *Simulation) listExposedLiars() []protocol.MemberID {
	var exposed []protocol.MemberID
	for key, all := range s.coalition.held {
		var distinct []protocol.Statement
		for _, held := range all {
			if held.isLost() || slices.Contains(distinct, held.Statement) || slices.Contains(exposed, key.signer) {
				continue
			}
			if slices.ContainsFunc(distinct, func(other protocol.Statement) bool { return other.ConflictsWith(&held.Statement) }) {
				exposed = append(exposed, key.signer)
			}
			distinct = append(distinct, held.Statement)
		}
	}
	slices.Sort(exposed)
	return exposed
}

func (s *Simulation) checkProof(holder *process, proof evidence.Proof) {
	s.counts["proof"]++
	proved, err := s.verifier.VerifyEvidence(proof.Evidence)
	if err != nil || slices.ContainsFunc(proof.Accused, func(id protocol.MemberID) bool { return !slices.Contains(proved, id) }) {
		s.reportViolation(PropertyConviction, "member=%d accuses %v on a proof against %v: %v", holder.id, proof.Accused, proved, err)
	}
	for _, id := range proved {
		if m := s.members[id]; m.isHonest() && !m.isAtRisk {
			s.reportViolation(PropertyConviction, "member=%d holds a proof against honest member=%d", holder.id, id)
		}
	}
}

// checkEvidence returns the time until every honest member holds a proof against each liar that is exposed now.
func (s *Simulation) checkEvidence() time.Duration {
	startTime, timeout := s.now, proofTimeout
	if s.scenario.Network.LossRate > 0 {
		timeout = lossyProofTimeout
	}
	exposed := s.listExposedLiars()
	s.counts["exposed liar"] += len(exposed)
	waiting := s.listMembers(func(m *member) bool { return m.isHonest() && len(m.processes) > 0 })
	for _, id := range exposed {
		remaining := waiting
		isDone := s.runUntil(startTime+timeout-s.now, func() bool {
			for len(remaining) > 0 && remaining[0].processes[0].evidence.accused[id] {
				remaining = remaining[1:]
			}
			return len(remaining) == 0
		})
		if !isDone {
			s.reportViolation(PropertyEvidence, "member=%d has no proof against liar=%d after timeout=%s", remaining[0].id, id, timeout)
			break
		}
	}
	return s.now - startTime
}
