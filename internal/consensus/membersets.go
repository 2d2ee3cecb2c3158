package consensus

import (
	"slices"

	"laketon.example/laketon/protocol"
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

// MissingSet is a member set that a proposal names and this member lacks.
type MissingSet struct {
	Hash        protocol.Hash
	Coordinator protocol.MemberID
}

type memberSets struct {
	trust      *protocol.TrustStore
	candidates []Candidate
	// end is the handover that retires the current set, if it is known before the head reaches it.
	end *protocol.Handover
	// missing is the last set that was reported as missing.
	missing MissingSet
}

func newMemberSets(config Config) memberSets {
	if config.Trust == nil {
		config.Trust = protocol.NewTrustStoreWithVerifier(nil, config.Genesis)
	}
	return memberSets{trust: config.Trust}
}

func (sets *memberSets) findCandidate(hash protocol.Hash) *Candidate {
	for index := range sets.candidates {
		if sets.candidates[index].Verifier.MemberSetHash == hash {
			return &sets.candidates[index]
		}
	}
	return nil
}

// SetCandidates replaces the candidates. The caller also uses it after it has
// added a handover to Config.Trust, and when Config.SelectKeys may have a new result.
func (e *Engine) SetCandidates(now Instant, candidates []Candidate) {
	e.setTime(now)
	e.sets.candidates = candidates
	e.sets.end = e.sets.trust.GetTerm(e.verifier).End
	if e.selfIndex < 0 {
		e.selectKeys()
	}
	if e.chain.isAwaitingSet {
		e.completeHandover()
	}
}

func (e *Engine) selectKeys() {
	e.selfIndex, e.isTicketKeyVerified = e.peers.getPeer(e.config.Self).index, false
	if e.selfIndex >= 0 && e.config.SelectKeys != nil && !e.config.SelectKeys(e.verifier) {
		e.selfIndex = -1
	}
}

// getAbsenceReason explains a negative selfIndex.
func (e *Engine) getAbsenceReason() Reason {
	if e.verifier.MemberSet.FindMember(e.config.Self) != nil {
		return ReasonKeysMissing
	}
	return ReasonNotMember
}

// hasLeft reports whether this member was removed, so that nobody sends it certificates.
func (e *Engine) hasLeft() bool {
	latest := e.sets.trust.GetLatestVerifier().MemberSet
	return e.config.Self < latest.NextMemberID && latest.FindMember(e.config.Self) == nil
}

// mayNameSet reports whether the next header, with the given time, may name candidate.
func (e *Engine) mayNameSet(candidate *Candidate, timeUnixMillis int64) bool {
	child := e.batch.child
	return candidate.Verifier.MemberSet.PreviousHash == child.MemberSetHash && e.isNamingAllowed() && timeUnixMillis < candidate.ExpiryUnixMillis
}

func (e *Engine) isNamingAllowed() bool {
	return e.batch.child.NextMemberSetHash == e.batch.child.MemberSetHash && e.verifier.CanNameNextSet(e.batch.child)
}

func (e *Engine) chooseNextSet(timeUnixMillis int64) protocol.Hash {
	for index := range e.sets.candidates {
		if candidate := &e.sets.candidates[index]; candidate.IsDisseminated && e.mayNameSet(candidate, timeUnixMillis) {
			return candidate.Verifier.MemberSetHash
		}
	}
	return e.batch.child.NextMemberSetHash
}

// checkNextSet decides on the set that a new header names, and asks for one that this member lacks.
func (e *Engine) checkNextSet(header *protocol.Header) verdict {
	if header.NextMemberSetHash == e.batch.child.NextMemberSetHash {
		return verdictValid
	}
	candidate := e.sets.findCandidate(header.NextMemberSetHash)
	switch {
	case candidate != nil && e.mayNameSet(candidate, header.TimeUnixMillis):
		return verdictValid
	case candidate != nil || !e.isNamingAllowed():
		return verdictInvalid
	}
	if missing := (MissingSet{Hash: header.NextMemberSetHash, Coordinator: header.Coordinator}); missing != e.sets.missing {
		e.sets.missing, e.actions.MissingSet = missing, &missing
	}
	return verdictPending
}

// applyKnownHandover commits the current set's last header once the head is its parent.
func (e *Engine) applyKnownHandover() {
	if end := e.sets.end; end != nil && end.Certificate.Header.Batch == e.chain.head.header.Batch+1 {
		e.applyCommit(&end.Certificate, true)
	}
}

// areRetiredCommitsLinked reports whether hashes link every certificate of a
// retired set in commits to that set's handover. Its keys may have leaked, so
// its signatures alone prove nothing.
func (e *Engine) areRetiredCommitsLinked(commits []protocol.LeaderCertificate) bool {
	var childParentHash protocol.Hash
	for index := range slices.Backward(commits) {
		header := &commits[index].Header
		verifier, err := e.sets.trust.FindVerifier(header.MemberSetHash)
		if err != nil {
			continue
		}
		if end := e.sets.trust.GetTerm(verifier).End; end != nil {
			if hash := header.ComputeHash(); hash != childParentHash && hash != end.Certificate.Header.ComputeHash() {
				return false
			}
			childParentHash = header.ParentHash
		}
	}
	return true
}

// completeHandover moves to the set that the head names, once it is known.
func (e *Engine) completeHandover() {
	head := e.chain.head
	if candidate := e.sets.findCandidate(head.header.NextMemberSetHash); candidate != nil {
		e.sets.trust.AddVerifiedHandover(head.certificate, candidate.Verifier)
	}
	end := e.sets.trust.GetTerm(head.verifier).End
	switch e.chain.isAwaitingSet = true; {
	case end == nil:
	case end.Certificate.Header.ComputeHash() != head.hash:
		e.reportFork(head, &end.Certificate)
	default:
		e.chain.isAwaitingSet = false
		e.enterMemberSet(e.sets.trust.GetVerifier(end.Update.Number))
		e.acceptEarlyTickets()
	}
}

// enterMemberSet starts verifier's set in the round after the one that proposed
// the head, whatever round committed it. No certificate of another set counts.
func (e *Engine) enterMemberSet(verifier *protocol.Verifier) {
	// After a jump the head is in the new set, and so above every horizon of an earlier one.
	isNewlyAtRisk := e.verifier != nil && (e.chain.head.verifier == verifier || !e.hadPassedHorizon(e.chain.head))
	e.verifier = verifier
	e.peers.setMembers(verifier.MemberSet, e.config.Self)
	e.selectKeys()
	e.sets.end, e.fanOut.current = e.sets.trust.GetTerm(verifier).End, nil
	e.rounds = make(map[uint64]*roundRecord)
	e.elections = make(map[uint64]*election)
	e.collectors = make(map[protocol.Statement]*collector)
	e.unverifiedCertificates = nil
	for _, id := range verifier.MemberSet.Reinstated {
		delete(e.convictions, id)
	}
	e.chain.baseRound = e.chain.head.header.Round
	e.enterRound(e.chain.baseRound + 1)
	e.startBatch()
	if isNewlyAtRisk {
		e.startRecovery()
	}
}
