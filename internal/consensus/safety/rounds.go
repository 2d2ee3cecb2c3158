package safety

import (
	"maps"
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// CompactionThreshold is the number of consecutive skipped rounds from which the head may be repeated.
// The repeat needs no clock, and its prepare certificate replaces the skip certificates.
const CompactionThreshold = 64

// Justification says which headers rule 2 allows in the current round.
type Justification struct {
	// CanExtend allows a new child of the tip.
	CanExtend bool
	// Repeatable lists the prepared children of the head that may be repeated, the latest first.
	Repeatable []*protocol.Header
	// CanCompact allows a repeat of the head.
	CanCompact bool
	// MissingRound is the round whose lacking skip certificate rules out a new header.
	MissingRound uint64
}

// FindJustification follows the skip certificates back from the current round.
func (s *State) FindJustification() *Justification {
	if s.justification != nil {
		return s.justification
	}
	result := new(Justification)
	s.justification = result
	if s.HasUncommittedTip() {
		result.CanExtend = true
		return result
	}
	for round := s.Round - 1; round > s.BaseRound; round-- {
		if quorum := s.quorums[round].GetMessage(); quorum != nil && quorum.Header != nil && quorum.Header.Batch == s.Child.Batch {
			result.Repeatable = append(result.Repeatable, quorum.Header)
		}
		if s.skips[round].GetMessage() == nil {
			result.MissingRound = round
			return result
		}
	}
	result.CanExtend, result.CanCompact = true, s.Round-1-s.BaseRound >= CompactionThreshold
	return result
}

// IsNew reports whether a certificate for vote would add to the state.
func (s *State) IsNew(vote *protocol.Statement) bool {
	if vote.MemberSetHash != s.Verifier.MemberSetHash || vote.Round <= s.BaseRound || s.IsAwaitingSet || s.End != nil || s.isForked {
		return false
	}
	if vote.Type.SkipsRound() {
		return s.skips[vote.Round].GetMessage() == nil
	}
	held := s.quorums[vote.Round].GetMessage()
	return held == nil || held.Type < vote.Type
}

func (s *State) acceptCertificate(verified verify.Certificate) {
	if !s.IsNew(&verified.GetMessage().Statement) {
		return
	}
	verified = verified.AttachHeader(s.prepared)
	for _, held := range s.quorums {
		if other := held.GetMessage(); other.HeaderHash == verified.GetMessage().HeaderHash {
			verified = verified.AttachHeader(other.Header)
		}
	}
	certificate := AcceptedCertificate{verified.GetMessage(), s.Verifier}
	s.changes.Certificates, s.justification = append(s.changes.Certificates, certificate), nil
	s.leaveRound(certificate.Certificate)
	if certificate.Type.SkipsRound() {
		s.skips[certificate.Round] = verified
		s.SelectTip(s.HasUncommittedTip())
		return
	}
	s.quorums[certificate.Round] = verified
	if certificate.HeaderHash == s.Head.Hash {
		s.setBaseRound(certificate.Round)
	}
	s.applyStoredCertificates()
}

// leaveRound applies rules 1 and 3 to certificate, unless it is deferred.
func (s *State) leaveRound(certificate *wire.Certificate) {
	if certificate.Round < s.Round || s.mustDefer(certificate) {
		return
	}
	if certificate.Type == protocol.TypePrepare && certificate.Round == s.Round {
		s.changes.Prepared = &AcceptedCertificate{certificate, s.Verifier}
	}
	s.Round, s.justification, s.changes.HasMoved = certificate.Round+1, nil, true
	s.SelectTip(false)
}

func (s *State) setBaseRound(baseRound uint64) {
	s.BaseRound, s.Round, s.justification = baseRound, max(s.Round, baseRound+1), nil
	isEarlier := func(round uint64, _ verify.Certificate) bool { return round < baseRound }
	maps.DeleteFunc(s.quorums, isEarlier)
	maps.DeleteFunc(s.skips, isEarlier)
}

// AttachHeader completes the certificates for header that arrived without it. header need not be verified.
func (s *State) AttachHeader(header *protocol.Header) {
	isChanged := false
	for round, held := range s.quorums {
		if completed := held.AttachHeader(header); completed != held {
			s.quorums[round], s.justification, isChanged = completed, nil, true
		}
	}
	if isChanged {
		s.applyStoredCertificates()
	}
}

// applyStoredCertificates moves the head over the commit certificates that continue it, and then applies the deferred ones.
func (s *State) applyStoredCertificates() {
	for _, round := range slices.Sorted(maps.Keys(s.quorums)) {
		held := s.quorums[round]
		commit, isCommit := held.BuildCommit(s.Verifier)
		if isCommit && held.GetMessage().Header.Batch == s.Head.Header.Batch+1 && !s.IsAwaitingSet && !s.isForked {
			s.appendCommit(commit)
		}
	}
	s.applyDeferred()
}

// FindCertificate returns the certificate that best ends round: one of round, or the head's if round is settled. It may return nil.
func (s *State) FindCertificate(round uint64) *wire.Certificate {
	quorum, skip := s.quorums[round].GetMessage(), s.skips[round].GetMessage()
	switch head := s.Head; {
	case round <= s.BaseRound && head.Certificate != nil:
		return head.BuildCertificate()
	case skip != nil:
		return skip
	default:
		return quorum
	}
}

// ListCertificates returns the certificates of rounds fromRound to toRound in ascending order, or the last
// maxCount of them. It leaves out the head's own, unless that is from a repeat: another member may
// hold the head with the certificate of an earlier round, and has no other way past the repeat's round.
func (s *State) ListCertificates(fromRound, toRound uint64, maxCount int) (certificates []wire.Certificate) {
	// A member that is catching up can hold certificates whose rounds are years apart.
	head, rounds := s.Head.Certificate, slices.AppendSeq(slices.AppendSeq([]uint64{s.BaseRound}, maps.Keys(s.quorums)), maps.Keys(s.skips))
	rounds = slices.DeleteFunc(rounds, func(round uint64) bool { return round < fromRound || round > toRound })
	slices.Sort(rounds)
	for _, round := range slices.Compact(rounds) {
		if head == nil || s.Head.Verifier != s.Verifier || round != head.VoteRound {
			for _, held := range []*wire.Certificate{s.quorums[round].GetMessage(), s.skips[round].GetMessage()} {
				if held != nil {
					certificates = append(certificates, *held)
				}
			}
		} else if round > head.Header.Round {
			certificates = append(certificates, wire.Certificate{SignedStatement: *head.BuildCommit()})
		}
	}
	return certificates[max(0, len(certificates)-maxCount):]
}
