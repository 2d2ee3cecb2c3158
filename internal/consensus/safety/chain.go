package safety

import (
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// ApplyChain accepts what is new in chain, the result of a job from [State.SelectNew] or of an aggregation.
func (s *State) ApplyChain(chain verify.Chain) {
	if chain.Frontier != nil {
		s.jumpToCommits(*chain.Frontier, chain.Commits)
	}
	for _, commit := range chain.Commits {
		s.applyCommit(commit)
	}
	for _, certificate := range chain.Certificates {
		s.acceptCertificate(certificate)
	}
	s.applyKnownHandover()
}

func (s *State) applyCommit(commit verify.Commit) {
	certificate, verifier := commit.GetContent()
	if s.findOpenBatchVerifier(&certificate.Header) == verifier {
		s.addOpenBatch(commit)
		return
	}
	if s.findRequiredVerifier(&certificate.Header, s.Head.Header.Batch+1) != verifier {
		return
	}
	s.noteCommit(commit)
	if held := s.FindBatch(certificate.Header.Batch); held != nil {
		s.reportFork(held, certificate)
	} else {
		s.appendCommit(commit)
		s.applyStoredCertificates()
	}
}

// findRequiredVerifier returns nil unless header is of nextBatch or differs from a recent one. Only the set that
// was in office for a batch can extend or fork the chain there, because the keys of a retired set may have leaked.
func (s *State) findRequiredVerifier(header *protocol.Header, nextBatch uint64) *protocol.Verifier {
	switch held := s.FindBatch(header.Batch); {
	case s.isForked:
	case held != nil && held.Verifier.MemberSetHash == header.MemberSetHash && held.Hash != header.ComputeHash():
		return held.Verifier
	case header.Batch == nextBatch && !s.IsAwaitingSet && s.Verifier.MemberSetHash == header.MemberSetHash:
		return s.Verifier
	}
	return nil
}

func (s *State) noteCommit(commit verify.Commit) {
	certificate, verifier := commit.GetContent()
	s.changes.Certificates = append(s.changes.Certificates,
		AcceptedCertificate{&wire.Certificate{SignedStatement: *certificate.BuildCommit(), Header: &certificate.Header}, verifier})
}

func (s *State) reportFork(held *Batch, received *protocol.LeaderCertificate) {
	s.isForked, s.changes.Fork = true, &Fork{Held: held.Certificate, Received: received}
}

// jumpToCommits continues from commits, leaving a gap after the head. history is the tree before the last of them.
func (s *State) jumpToCommits(history protocol.Frontier, commits []verify.Commit) {
	if first, verifier := commits[0].GetContent(); s.isForked || first.Header.Batch <= s.Head.Header.Batch+1 || verifier.MemberSet.Number < s.Verifier.MemberSet.Number {
		return
	}
	s.recent = nil
	for _, commit := range commits {
		s.noteCommit(commit)
		s.recordCommit(commit)
	}
	s.startAfterHead(history)
	s.applyStoredCertificates()
}

// appendCommit makes commit, which is for the batch after the head, the new head.
func (s *State) appendCommit(commit verify.Commit) {
	if certificate, _ := commit.GetContent(); certificate.Header.ParentHash != s.Head.Hash {
		s.reportFork(s.Head, certificate)
		return
	}
	s.recordCommit(commit)
	s.startAfterHead(s.history)
}

func newBatch(commit verify.Commit) *Batch {
	certificate, verifier := commit.GetContent()
	return &Batch{Header: &certificate.Header, Hash: certificate.Header.ComputeHash(), Certificate: certificate, Verifier: verifier}
}

func (s *State) recordCommit(commit verify.Commit) {
	head := newBatch(commit)
	s.Head, s.Tip = head, head
	s.recent = append(s.recent[max(0, len(s.recent)+1-wire.MaxChainCommitCount):], head)
	s.changes.Batches = append(s.changes.Batches, head)
}

// startAfterHead discards what the new head supersedes and begins the next batch. parentHistory is the tree before the head.
func (s *State) startAfterHead(parentHistory protocol.Frontier) {
	head := s.Head
	s.parentHistory, s.history = parentHistory, parentHistory.AppendHeader(head.Hash)
	if head.Verifier != s.Verifier {
		s.enterMemberSet(head.Verifier)
	}
	if s.IsAwaitingSet = head.Verifier.IsHandover(head.Header); s.IsAwaitingSet {
		s.completeHandover()
		return
	}
	baseRound := head.Certificate.VoteRound
	for round, held := range s.quorums {
		if held.GetMessage().HeaderHash == head.Hash {
			baseRound = max(baseRound, round)
		}
	}
	s.setBaseRound(baseRound)
	s.deriveChild()
}

func (s *State) deriveChild() {
	child, history := s.Verifier.DeriveChild(s.Tip.Header, s.Tip.Verifier), s.history
	if s.HasUncommittedTip() {
		history = history.AppendHeader(s.Tip.Hash)
	}
	child.HistoryRoot = history.ComputeRoot()
	// Two headers for the last batch of an epoch give their children one seed, but may exclude different members.
	if s.Child == nil || s.Child.Seed != child.Seed || s.Child.MemberSetHash != child.MemberSetHash ||
		!s.Child.Excluded.Equal(child.Excluded) {
		s.Order = s.Verifier.ComputeCoordinatorOrder(child)
	}
	s.Child, s.justification, s.changes.HasMoved = child, nil, true
	if s.prepared != nil && s.prepared.Batch <= s.Head.Header.Batch {
		s.prepared = nil
	}
}

// RefreshSets follows a new handover in Trust, or a new candidate.
func (s *State) RefreshSets() {
	s.End = s.Trust.GetTerm(s.Verifier).End
	if s.IsAwaitingSet && !s.isForked {
		s.completeHandover()
	}
	s.applyKnownHandover()
}

// applyKnownHandover commits the current set's last header once the head is its parent.
func (s *State) applyKnownHandover() {
	if s.End != nil && s.End.Certificate.Header.Batch == s.Head.Header.Batch+1 {
		stored := verify.ChainJob{Commits: []verify.UnverifiedCommit{{Certificate: &s.End.Certificate, Verifier: s.Verifier}}}
		s.applyCommit(stored.TrustStored().Commits[0])
	}
}

// completeHandover moves to the set that the head names, once it is known.
func (s *State) completeHandover() {
	head := s.Head
	if candidate := s.findCandidate(head.Header.NextMemberSetHash); candidate != nil {
		s.Trust.AddVerifiedHandover(head.Certificate, candidate)
	}
	switch end := s.Trust.GetTerm(head.Verifier).End; {
	case end == nil:
	case end.Certificate.Header.ComputeHash() != head.Hash:
		s.reportFork(head, &end.Certificate)
	default:
		s.IsAwaitingSet = false
		s.enterMemberSet(s.Trust.GetVerifier(end.Update.Number))
	}
}

// enterMemberSet starts verifier's set in the round after the one that proposed
// the head, whatever round committed it. No certificate of another set counts.
func (s *State) enterMemberSet(verifier *protocol.Verifier) {
	s.dropUnlinkedBatches()
	s.Verifier, s.End, s.Round, s.Tip = verifier, s.Trust.GetTerm(verifier).End, 0, s.Head
	s.quorums, s.skips = make(map[uint64]verify.Certificate), make(map[uint64]verify.Certificate)
	s.changes.SetEntries, s.changes.Prepared = append(s.changes.SetEntries, s.Head), nil
	s.setBaseRound(s.Head.Header.Round)
	s.deriveChild()
}
