package votingmodel

import (
	"cmp"
	"slices"
)

// rules selects what the members do. The numbers are those of package safety.
type rules struct {
	// isPipelined enables rules 4 to 6.
	isPipelined bool
	// abstentionThreshold, unless 0, enables abstentions and is the number of signers of their certificate.
	// One honest member has a rolled-back vote log, so it may abstain in any round, like the faulty one.
	abstentionThreshold int
	// handoverBatch, unless 0, is the last batch of the member set.
	handoverBatch int
	// horizonMargin is how far a horizon lies above the highest round of the witnesses.
	horizonMargin int
	// reservedRoundCount is the number of rounds that a member reserves after its latest vote.
	reservedRoundCount int

	// Each of these removes a part of one rule.
	omitsDeferral, defersOnlyInCurrentRound, omitsHeadFromCommitRecord, extendsAnyPrepared, extendsHandover bool
	// preparesAhead lets a member prepare a child of the header that it has voted for, before it leaves that header's round.
	preparesAhead bool
}

func (x *search) mustDefer() bool { return x.isPipelined && !x.omitsDeferral }

func (x *search) isHandover(s *state, h header) bool {
	return x.handoverBatch != 0 && s.getBatch(h) == x.handoverBatch
}

// addSuccessors adds every state that one honest vote leads to.
func (x *search) addSuccessors(s state) {
	for index, m := range s.members {
		if m.hasAny(flagInNextSet) || index > 0 && m == s.members[index-1] {
			continue
		}
		for round := max(1, int(m.round)); round <= x.roundCount; round++ {
			for _, entered := range x.listEntries(s, index, round) {
				x.addPrepares(entered, index)
				x.addCommit(entered, index)
				x.addSkips(entered, index)
			}
		}
	}
}

// listEntries applies rules 1 and 5: it returns each way in which the member at index can be in round.
func (x *search) listEntries(s state, index, round int) (results []state) {
	previousRound := int(s.members[index].round)
	if previousRound == round {
		return []state{s}
	}
	s.members[index] = member{round: uint8(round)}
	if round == 1 {
		return []state{s}
	}
	for _, kind := range []uint8{kindPrepare, kindCommit, kindSkip} {
		if !s.hasCertificate(round-1, kind) {
			continue
		}
		entered := s
		entered.rounds[round-1].loggedKinds |= kind
		if kind == kindPrepare && x.mustDefer() && (!x.defersOnlyInCurrentRound || previousRound == round-1) {
			results = append(results, entered.listWithLoggedCommit(s.getParent(s.rounds[round-1].prepared))...)
		} else {
			results = append(results, entered)
		}
	}
	return results
}

// addPrepares applies rules 2 and 4.
func (x *search) addPrepares(s state, index int) {
	m := s.members[index]
	round := int(m.round)
	if x.preparesAhead && m.prepared.getRound() == round {
		ahead := s
		ahead.members[index].flags |= flagPreparedAhead
		x.addState(ahead)
	}
	if m.prepared != 0 || m.hasAny(flagCommitted) {
		return
	}
	if tip := s.rounds[round-1].prepared; x.isPipelined && tip != 0 && tip.getRound() == round-1 {
		extended := s
		extended.rounds[round-1].loggedKinds |= kindPrepare
		for _, next := range extended.listWithLoggedCommit(s.getParent(tip)) {
			x.addChildren(next, index, tip)
			if x.extendsHandover && x.isHandover(&next, tip) {
				next.members[index].flags |= flagInNextSet
				x.addState(next)
			}
		}
	}
	for earlier := round - 1; earlier >= 0; earlier-- {
		x.addJustifiedPrepares(s, index, earlier)
		if s.hasCertificate(earlier, kindSkip) {
			s.rounds[earlier].loggedKinds |= kindSkip
		} else if !x.extendsAnyPrepared {
			return
		}
	}
}

// addJustifiedPrepares adds the repeat and the children of the header that round prepared. Round 0 stands for the genesis.
func (x *search) addJustifiedPrepares(s state, index, round int) {
	prepared := s.rounds[round].prepared
	if prepared == 0 && round > 0 {
		return
	}
	if prepared != 0 {
		s.rounds[round].loggedKinds |= kindPrepare
		for _, next := range s.listWithLoggedCommit(s.getParent(prepared)) {
			x.addPrepare(next, index, prepared)
		}
	}
	for _, next := range s.listWithLoggedCommit(prepared) {
		x.addChildren(next, index, prepared)
	}
	if x.extendsAnyPrepared {
		x.addChildren(s, index, prepared)
	}
}

// addChildren adds none for a handover: its child is the first header of a new search.
func (x *search) addChildren(s state, index int, parent header) {
	if x.isHandover(&s, parent) {
		return
	}
	round := int(s.members[index].round)
	first := newHeader(round, parent.getRound(), 0)
	x.addPrepare(s, index, first)
	// The two contents are symmetric, so the second needs a vote for the first.
	if r := &s.rounds[round]; r.prepared == first || slices.Contains(r.prepares[:], first) {
		x.addPrepare(s, index, newHeader(round, parent.getRound(), 1))
	}
}

func (x *search) addPrepare(s state, index int, h header) {
	r := &s.rounds[s.members[index].round]
	if r.prepared == 0 && slices.Contains(r.prepares[:], h) {
		r.prepared, r.existingKinds = h, r.existingKinds|kindPrepare
	}
	s.members[index].prepared, r.prepares[honestCount-1] = h, h
	slices.SortFunc(r.prepares[:], func(a, b header) int { return cmp.Compare(b, a) })
	x.addState(s)
}

// addCommit applies rules 3, 5 and 6.
func (x *search) addCommit(s state, index int) {
	m := &s.members[index]
	r := &s.rounds[m.round]
	if r.prepared == 0 || m.hasAny(flagCommitted|flagSkipped|flagAbstained) || m.prepared != 0 && m.prepared != r.prepared {
		return
	}
	parent := s.getParent(r.prepared)
	if x.mustDefer() && !s.isCommitted(parent) {
		return
	}
	m.flags |= flagCommitted
	r.loggedKinds |= kindPrepare
	r.commitCount++
	if r.commitCount >= honestQuorum {
		r.existingKinds |= kindCommit
	}
	results := []state{s}
	if x.mustDefer() && !x.omitsHeadFromCommitRecord {
		results = s.listWithLoggedCommit(parent)
	}
	for _, next := range results {
		x.addState(next)
	}
}

// addSkips adds the skip vote and the abstention.
func (x *search) addSkips(s state, index int) {
	// The faulty member and the one with the rolled-back log sign every abstention certificate.
	const unconditionalAbstentionCount = 2
	m := s.members[index]
	for _, flag := range []uint8{flagSkipped, flagAbstained} {
		if m.hasAny(flagCommitted|flag) || flag == flagAbstained && x.abstentionThreshold == 0 {
			continue
		}
		next := s
		next.members[index].flags |= flag
		r := &next.rounds[m.round]
		count, threshold := &r.skipCount, honestQuorum
		if flag == flagAbstained {
			count, threshold = &r.abstentionCount, x.abstentionThreshold-unconditionalAbstentionCount
		}
		*count++
		if int(*count) >= threshold {
			r.existingKinds |= kindSkip
		}
		x.addState(next)
	}
}
