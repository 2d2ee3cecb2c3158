package payload

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
)

// Candidate is a valid successor of the current member set. The caller has
// stored it durably, so that a set that is named survives a power loss everywhere.
type Candidate struct {
	Verifier *protocol.Verifier
	// ExpiryUnixMillis is the time from which its approvals no longer count.
	ExpiryUnixMillis int64
	// IsDisseminated lets this member name the set as coordinator: the others hold it too.
	IsDisseminated bool
}

// Successors gets an approved member set named.
type Successors struct {
	member     *local.Member
	Candidates []Candidate
	// missing is the last set that was reported as missing.
	missing local.MissingSet
	// offer concerns the candidate offeredHash.
	offer       offer
	offeredHash protocol.Hash
	// offerTimeout is how long the coordinator has to act on offer.
	offerTimeout time.Duration
	// omissionCount is the number of consecutive heads that have left a candidate unnamed.
	omissionCount int
}

func (s *Successors) findCandidate(isSelected func(Candidate) bool) *Candidate {
	if index := slices.IndexFunc(s.Candidates, isSelected); index >= 0 {
		return &s.Candidates[index]
	}
	return nil
}

// FindByHash returns the candidate whose member set has hash, or nil.
func (s *Successors) FindByHash(hash protocol.Hash) *Candidate {
	return s.findCandidate(func(candidate Candidate) bool { return candidate.Verifier.MemberSetHash == hash })
}

func (s *Successors) isNamingAllowed() bool {
	child := s.member.Child
	return child.NextMemberSetHash == child.MemberSetHash && s.member.Verifier.CanNameNextSet(child)
}

// mayName reports whether the next header, with the given time, may name candidate, which may be nil.
func (s *Successors) mayName(candidate *Candidate, timeUnixMillis int64) bool {
	return candidate != nil && candidate.Verifier.MemberSet.PreviousHash == s.member.Child.MemberSetHash && s.isNamingAllowed() && timeUnixMillis < candidate.ExpiryUnixMillis
}

// ChooseNextSet returns the NextMemberSetHash for a next header with the given time. While every batch needs retries, the
// coordinator that has disseminated a set never certifies one, so the later ones name the set that their requests produce. The change
// that would end the retries can then pass. Byzantine members can give each coordinator requests whose set the voters refuse.
// So it is named only in every second attempt, as in the one that certified the head, and not after maxUnofferedAttempt.
// Members that acknowledged a set may be gone, and the others may refuse it, so no set is named once a batch has taken maxExtraAttemptCount more attempts than the head.
func (s *Successors) ChooseNextSet(timeUnixMillis int64) protocol.Hash {
	const maxUnofferedAttempt, maxExtraAttemptCount = 16, 4
	headAttempt, attempt := s.member.Tip.Header.Round-s.member.Tip.Header.ParentRound, s.member.GetAttempt()
	areRetriesUsual := headAttempt > 1 && attempt > 1 && attempt%2 == headAttempt%2 && attempt <= maxUnofferedAttempt
	if chosen := s.findCandidate(func(candidate Candidate) bool {
		return (candidate.IsDisseminated || areRetriesUsual) && attempt <= headAttempt+maxExtraAttemptCount && s.mayName(&candidate, timeUnixMillis)
	}); chosen != nil {
		return chosen.Verifier.MemberSetHash
	}
	return s.member.Child.NextMemberSetHash
}

// computeOfferLimits returns the number of heads that may omit a candidate before an offer, and the offer's timeout. Both shrink
// with the batches that can still name a set, so that a replaced coordinator's successor has time to. In a quarter
// epoch of at most one full timeout that would only replace honest coordinators.
func (s *Successors) computeOfferLimits() (delayCount int, timeout time.Duration) {
	m := s.member
	windowLength, fullTimeout := uint64(m.GetParameters().EpochLength/4), max(minOfferAge, m.ScalePeriod(offerPeriodCount))
	if m.ScalePeriod(float64(windowLength)) <= fullTimeout {
		return offerDelay, fullTimeout
	}
	remaining := m.ScalePeriod(float64(m.Child.EpochStart + windowLength - m.Child.Batch))
	return min(offerDelay, int(windowLength/16)), min(fullTimeout, max(fullTimeout/4, remaining/3))
}

func (s *Successors) isOfferOverdue() bool {
	return s.offer.coordinator == s.member.GetCoordinatorPeer() && s.member.Now.Monotonic > s.offer.firstSentAt+s.offerTimeout
}

// offerCandidate follows a head that named no set. coordinator is its proposer if that stays, or nil.
func (s *Successors) offerCandidate(coordinator *local.Peer) {
	m, headTime := s.member, s.member.Tip.Header.TimeUnixMillis
	if !s.mayName(s.FindByHash(s.offeredHash), headTime) {
		s.offer = offer{}
	} else if s.offer.isDelivered(m) {
		return
	}
	omitted := s.findCandidate(func(candidate Candidate) bool { return s.mayName(&candidate, headTime) })
	if s.omissionCount++; omitted == nil {
		s.omissionCount = 0
	} else if delayCount, timeout := s.computeOfferLimits(); coordinator != nil && s.omissionCount > delayCount {
		if s.offer.coordinator != coordinator {
			s.offerTimeout = timeout
		}
		s.offer.recordSend(coordinator, m.Now.Monotonic)
		s.offeredHash = omitted.Verifier.MemberSetHash
		m.Actions.OmittedSet = &local.MissingSet{Hash: s.offeredHash, Coordinator: coordinator.ID}
	}
}

// checkHeader decides on the set that a new header names or leaves out, and asks for one that this member lacks.
func (s *Successors) checkHeader(header *protocol.Header) Verdict {
	m, candidate := s.member, s.FindByHash(header.NextMemberSetHash)
	switch isUnchanged := header.NextMemberSetHash == m.Child.NextMemberSetHash; {
	case isUnchanged && s.isOfferOverdue() && s.mayName(s.FindByHash(s.offeredHash), header.TimeUnixMillis):
		return VerdictInvalid
	case isUnchanged || s.mayName(candidate, header.TimeUnixMillis):
		return VerdictValid
	case candidate != nil || !s.isNamingAllowed():
		return VerdictInvalid
	}
	if missing := (local.MissingSet{Hash: header.NextMemberSetHash, Coordinator: header.Coordinator}); missing != s.missing {
		s.missing, m.Actions.MissingSet = missing, &missing
	}
	return VerdictPending
}
