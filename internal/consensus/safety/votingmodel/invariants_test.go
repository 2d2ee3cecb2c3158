package votingmodel

import "slices"

// violation names a broken invariant.
type violation string

const (
	violationFork              violation = "two committed headers for one batch"
	violationUncertifiedParent violation = "a committed header whose parent has no commit certificate"
	violationDeadlock          violation = "no further batch after a power loss, with the faulty member silent"
	violationHorizon           violation = "a vote that a member with a lost log could contradict"
	violationUnreserved        violation = "a vote for a round that no other honest member can have reserved"
)

// listViolations returns the invariants that s breaks. The result may have duplicates.
func (x *search) listViolations(s *state) []violation {
	violations := slices.Concat(x.checkChain(s), x.checkSignedRounds(s))
	if !x.canProgressAfterAnyRelease(*s, 1) {
		violations = append(violations, violationDeadlock)
	}
	return violations
}

// checkChain requires one chain of commit certificates, in which every parent has its own.
func (x *search) checkChain(s *state) (violations []violation) {
	var committed [maxRoundCount + 1]header
	for round, r := range s.rounds {
		if !s.hasCertificate(round, kindCommit) {
			continue
		}
		if !s.isCommitted(s.getParent(r.prepared)) {
			violations = append(violations, violationUncertifiedParent)
		}
		for h := r.prepared; h != 0; h = s.getParent(h) {
			batch := s.getBatch(h)
			if committed[batch] != 0 && committed[batch] != h {
				violations = append(violations, violationFork)
			}
			committed[batch] = h
		}
	}
	return violations
}

// checkSignedRounds takes each member's horizon and reservations from the latest votes of the other honest members, because
// the faulty member claims round 0. A member with a lost log prepares and commits above its horizon, and skips from it on.
func (x *search) checkSignedRounds(s *state) (violations []violation) {
	for index, m := range s.members {
		witnessedRound := int(max(s.members[(index+1)%honestCount].round, s.members[(index+2)%honestCount].round))
		horizon, signedRound := max(1, witnessedRound)+x.horizonMargin, int(m.round)
		if m.hasAny(flagPreparedAhead) {
			signedRound++
		}
		if signedRound > horizon || m.hasAny(flagCommitted) && int(m.round) >= horizon {
			violations = append(violations, violationHorizon)
		}
		if signedRound > witnessedRound+x.reservedRoundCount {
			violations = append(violations, violationUnreserved)
		}
	}
	return violations
}

// canProgressAfterAnyRelease tries each subset of the unlogged certificates from round on that the faulty member can release last.
func (x *search) canProgressAfterAnyRelease(s state, round int) bool {
	if round > x.roundCount {
		return x.canProgress(&s)
	}
	logged := s.rounds[round].loggedKinds
	unlogged := s.rounds[round].existingKinds &^ logged
	for released := unlogged; ; released = (released - 1) & unlogged {
		s.rounds[round].loggedKinds = logged | released
		if !x.canProgressAfterAnyRelease(s, round+1) {
			return false
		}
		if released == 0 {
			return true
		}
	}
}

// canProgress reports whether the honest members, with only the logged certificates, can enter the next member set, or
// can all skip one round and then justify a proposal.
func (x *search) canProgress(s *state) bool {
	head := findLoggedHead(s)
	if x.isHandover(s, head) {
		return true
	}
	round := x.findRestoredRound(s, s.members[0])
	for _, m := range s.members {
		if m.hasAny(flagInNextSet) || x.findRestoredRound(s, m) != round {
			return false
		}
	}
	if !x.canAllReserve(s, round) {
		return false
	}
	for _, r := range slices.Backward(s.rounds[1:round]) {
		if r.loggedKinds&(kindPrepare|kindCommit) != 0 && (r.prepared == head || s.getParent(r.prepared) == head) {
			return true
		}
		if r.loggedKinds&kindSkip == 0 {
			return false
		}
	}
	return head == 0
}

func findLoggedHead(s *state) (head header) {
	// A child is committed in a later round than its parent was proposed, but the parent may be committed later still.
	for range s.rounds {
		for _, r := range s.rounds {
			if r.loggedKinds&kindCommit != 0 && s.getParent(r.prepared) == head {
				head = r.prepared
			}
		}
	}
	return head
}

// findRestoredRound returns the round of m once it holds every logged certificate.
func (x *search) findRestoredRound(s *state, m member) int {
	current := max(1, int(m.round))
	if m.hasAny(flagCommitted) {
		current++
	}
	for round := x.roundCount; round >= current; round-- {
		r := s.rounds[round]
		isDeferred := x.mustDefer() && (!x.defersOnlyInCurrentRound || round == current) && !s.isCommitLogged(s.getParent(r.prepared))
		if r.loggedKinds&(kindCommit|kindSkip) != 0 || r.loggedKinds&kindPrepare != 0 && !isDeferred {
			return round + 1
		}
	}
	return current
}

// canAllReserve reports whether every honest member gets reservations for round from both others. One that has them
// votes in round, and thereby reserves it for the others. So two members must reserve it by their earlier votes.
func (x *search) canAllReserve(s *state, round int) bool {
	reservingCount := 0
	for _, m := range s.members {
		if int(m.round)+x.reservedRoundCount >= round {
			reservingCount++
		}
	}
	return reservingCount >= honestQuorum
}
