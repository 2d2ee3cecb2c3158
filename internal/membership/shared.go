package membership

import (
	"time"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/wire"
)

// sharedState is what all parts of a manager use: the time, the member sets, the peers and the pending actions.
type sharedState struct {
	config Config
	now    protocol.Instant
	// verifier is that of the latest trusted member set. previous is that of the set before it, or nil.
	verifier, previous *protocol.Verifier
	// head is the engine's latest certificate, or the genesis header.
	head *protocol.LeaderCertificate
	// named is a certificate of verifier's set that names the next set, or nil.
	named        *protocol.LeaderCertificate
	candidates   candidateList
	peers        peerTable
	work         workQueue
	isStateDirty bool
	actions      Actions
}

// findMember returns member id of the current set or, if it is about to join, of the named one.
func (s *sharedState) findMember(id protocol.MemberID) *protocol.Member {
	member := s.verifier.MemberSet.FindMember(id)
	if named := s.GetNamedSet(); member == nil && named != nil {
		return named.MemberSet.FindMember(id)
	}
	return member
}

// listUnlinked returns the other members of verifier's set that have no link.
func (s *sharedState) listUnlinked(verifier *protocol.Verifier) (unlinked []protocol.MemberID) {
	for index := range verifier.MemberSet.Members {
		id := verifier.MemberSet.Members[index].ID
		if entry := s.peers[id]; id != s.config.Self && (entry == nil || !entry.isLinked) {
			unlinked = append(unlinked, id)
		}
	}
	return unlinked
}

// isNamedSetMissing reports whether a certified header names a set whose content this node lacks.
func (s *sharedState) isNamedSetMissing() bool { return s.named != nil && s.getNamedCandidate() == nil }

// isAwaitingSet reports whether the engine has stopped at a handover to a set that this node lacks.
func (s *sharedState) isAwaitingSet() bool {
	return s.head.Header.MemberSetHash == s.verifier.MemberSetHash && s.verifier.IsHandover(&s.head.Header) && s.getNamedCandidate() == nil
}

// getNamedCandidate returns the set that a certified header names as the next, if this node holds it.
func (s *sharedState) getNamedCandidate() *candidate {
	if s.named == nil {
		return nil
	}
	return s.candidates.findCandidate(s.named.Header.NextMemberSetHash)
}

// GetNamedSet returns the verifier of the set that takes office at the end of this epoch, or nil.
func (s *sharedState) GetNamedSet() *protocol.Verifier {
	if named := s.getNamedCandidate(); named != nil {
		return named.Verifier
	}
	return nil
}

// HasLeft reports whether this node's member was removed.
func (s *sharedState) HasLeft() bool {
	return s.config.Self < s.verifier.MemberSet.NextMemberID && s.verifier.MemberSet.FindMember(s.config.Self) == nil
}

func (s *sharedState) isOffender(entry *peer) bool {
	return s.config.Offenders.ContainsMember(s.now.Monotonic, entry.id)
}

func (s *sharedState) markOffender(entry *peer) {
	if entry.jobs, entry.jobCost = nil, 0; entry.id != NoMember {
		s.config.Offenders.AddMember(s.now.Monotonic, entry.id)
	}
}

// serveResponse sends the result of buildBodies unless recipient is over a period ahead of its budget.
func (s *sharedState) serveResponse(recipient *peer, buildBodies func() []wire.Body) {
	if recipient.responsePacer.GetBacklog(s.now.Monotonic) > s.scalePeriod(1) {
		return
	}
	for _, body := range buildBodies() {
		recipient.responsePacer.ChargeCost(s.now.Monotonic, s.scalePeriod(float64(len(codec.Encode(body)))/servedBytesPerPeriod))
		s.actions.sendMessage(body, recipient.id)
	}
}

func (s *sharedState) scalePeriod(factor float64) time.Duration {
	return time.Duration(factor * float64(s.verifier.MemberSet.Parameters.GetPeriod()))
}

// hasReached reports whether deadline has come, and otherwise schedules a call for it.
func (s *sharedState) hasReached(deadline time.Duration) bool {
	if s.now.Monotonic < deadline {
		s.actions.Deadline = min(s.actions.Deadline, deadline)
	}
	return s.now.Monotonic >= deadline
}

// scheduleAfter returns the deadline that is periodCount periods from now, and schedules a call for it.
func (s *sharedState) scheduleAfter(periodCount float64) time.Duration {
	deadline := s.now.Monotonic + s.scalePeriod(periodCount)
	s.hasReached(deadline)
	return deadline
}
