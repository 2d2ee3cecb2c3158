// Package votingmodel searches every execution of the voting rules of package safety, for 4 members with a quorum of 3.
//
// The faulty member signs everything and coordinates every round, so a certificate exists once 2 honest members have voted.
// An honest member may use any existing certificate at any time. A certificate is logged once an honest vote that needs it
// is in a vote log. Only logged certificates survive a power loss after which the faulty member is silent.
//
// Anchors, time, seals and the choice between a child and a repeat are not modelled: they only remove executions.
package votingmodel

import (
	"cmp"
	"slices"
)

const (
	memberCount   = 4
	honestCount   = 3
	honestQuorum  = 2
	maxRoundCount = 7
)

// header encodes the proposing round, the parent's proposing round and one of two contents. 0 is the genesis header.
type header uint8

func newHeader(round, parentRound, content int) header {
	return header(round<<4 | parentRound<<1 | content)
}

func (h header) getRound() int       { return int(h >> 4) }
func (h header) getParentRound() int { return int(h>>1) & 7 }

// The kinds of certificates, as bits. An abstention certificate has kindSkip.
const (
	kindPrepare uint8 = 1 << iota
	kindCommit
	kindSkip
)

type roundState struct {
	// prepares holds the honest prepare votes in descending order, until prepared has a certificate.
	prepares                                [honestCount]header
	prepared                                header
	commitCount, skipCount, abstentionCount uint8
	// existingKinds and loggedKinds are the kinds of the round's certificates.
	existingKinds, loggedKinds uint8
}

// What a member has signed in its round, besides a prepare vote.
const (
	flagCommitted uint8 = 1 << iota
	flagSkipped
	flagAbstained
	// flagPreparedAhead is a prepare vote for the next round. Only its round matters, so it counts for no certificate.
	flagPreparedAhead
	// flagInNextSet is a vote in the next member set, after which the signer refuses every vote in the current one.
	flagInNextSet
)

// member is an honest member in the round of its latest vote, which is 0 before the first.
type member struct {
	round    uint8
	prepared header
	flags    uint8
}

func (m member) hasAny(flags uint8) bool { return m.flags&flags != 0 }

type state struct {
	rounds  [maxRoundCount + 1]roundState
	members [honestCount]member
}

func (s *state) hasCertificate(round int, kind uint8) bool {
	return s.rounds[round].existingKinds&kind != 0
}

func (s *state) getParent(h header) header { return s.rounds[h.getParentRound()].prepared }

func (s *state) getBatch(h header) (batch int) {
	for ; h != 0; h = s.getParent(h) {
		batch++
	}
	return batch
}

// isCommitted reports whether h has a commit certificate. The genesis header needs none.
func (s *state) isCommitted(h header) bool {
	return h == 0 || slices.ContainsFunc(s.rounds[:], func(r roundState) bool { return r.prepared == h && r.existingKinds&kindCommit != 0 })
}

// isCommitLogged is isCommitted for the logged certificates.
func (s *state) isCommitLogged(h header) bool {
	return h == 0 || slices.ContainsFunc(s.rounds[:], func(r roundState) bool { return r.prepared == h && r.loggedKinds&kindCommit != 0 })
}

// listWithLoggedCommit returns s once for each commit certificate of h, with that certificate logged.
func (s state) listWithLoggedCommit(h header) (results []state) {
	if h == 0 {
		return []state{s}
	}
	for round := range s.rounds {
		if s.rounds[round].prepared == h && s.hasCertificate(round, kindCommit) {
			result := s
			result.rounds[round].loggedKinds |= kindCommit
			results = append(results, result)
		}
	}
	return results
}

// normalizeState maps equivalent states to one: members are symmetric, and votes that can complete no new certificate are dropped.
func normalizeState(s state) state {
	slices.SortFunc(s.members[:], func(a, b member) int {
		return cmp.Or(cmp.Compare(a.round, b.round), cmp.Compare(a.prepared, b.prepared), cmp.Compare(a.flags, b.flags))
	})
	for round := range s.rounds {
		r, isLeft := &s.rounds[round], round < int(s.members[0].round)
		if isLeft || r.existingKinds&kindPrepare != 0 {
			r.prepares = [honestCount]header{}
		}
		if isLeft || r.existingKinds&kindCommit != 0 {
			r.commitCount = 0
		}
		if isLeft || r.existingKinds&kindSkip != 0 {
			r.skipCount, r.abstentionCount = 0, 0
		}
	}
	return s
}
