package safety

import (
	"slices"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// SelectNew returns a job for the certificates of a peer's chain that would change the state if they are valid, or nil.
// Those of a later member set are selected by a further call, after the job's result has been applied.
func (s *State) SelectNew(chain *wire.Chain) *verify.ChainJob {
	if !s.areRetiredCommitsLinked(chain.Commits) {
		return nil
	}
	return s.selectCertificates(chain, s.RequiresOpenBatches)
}

func (s *State) selectCertificates(chain *wire.Chain, requiresOpenBatches bool) *verify.ChainJob {
	if job := s.selectJump(chain); job != nil && (!requiresOpenBatches || s.hasOpenBatches(job)) {
		return job
	}
	job, nextBatch, settledRound := &verify.ChainJob{Verifier: s.Verifier}, s.Head.Header.Batch+1, uint64(0)
	for index := range chain.Commits {
		certificate := &chain.Commits[index]
		if verifier := s.findRequiredVerifier(&certificate.Header, nextBatch); verifier != nil {
			job.Commits = append(job.Commits, verify.UnverifiedCommit{Certificate: certificate, Verifier: verifier})
			nextBatch, settledRound = nextBatch+1, certificate.VoteRound
		} else if verifier := s.findOpenBatchVerifier(&certificate.Header); verifier != nil {
			job.Commits = append(job.Commits, verify.UnverifiedCommit{Certificate: certificate, Verifier: verifier})
		}
	}
	selected := make(map[protocol.Statement]bool)
	for index := range chain.Certificates {
		if certificate := &chain.Certificates[index]; certificate.Round > settledRound && s.IsNew(&certificate.Statement) && !selected[certificate.Statement] {
			job.Certificates, selected[certificate.Statement] = append(job.Certificates, certificate), true
		}
	}
	if len(job.Commits)+len(job.Certificates) == 0 {
		return nil
	}
	return job
}

// selectJump returns nil unless the last consecutive commits of chain can continue the state after a gap.
// The history root of one of them authenticates the frontier.
func (s *State) selectJump(chain *wire.Chain) *verify.ChainJob {
	commits := selectLastRun(chain.Commits, func(commit protocol.LeaderCertificate) uint64 { return commit.Header.Batch })
	if s.isForked || chain.Frontier == nil || len(commits) == 0 || commits[0].Header.Batch <= s.Head.Header.Batch+1 {
		return nil
	}
	history := *chain.Frontier
	nextIndex := slices.IndexFunc(commits, func(commit protocol.LeaderCertificate) bool { return commit.Header.Batch-1 == history.GetSize() })
	if nextIndex < 0 || history.ComputeRoot() != commits[nextIndex].Header.HistoryRoot {
		return nil
	}
	for _, commit := range commits[nextIndex+1:] {
		history = history.AppendHeader(commit.Header.ParentHash)
	}
	job := &verify.ChainJob{Frontier: &history}
	for index := range commits {
		header := &commits[index].Header
		verifier, err := s.Trust.CheckHeader(header)
		if err != nil || verifier.MemberSet.Number < s.Verifier.MemberSet.Number || index > 0 && header.ParentHash != commits[index-1].Header.ComputeHash() {
			return nil
		}
		job.Commits = append(job.Commits, verify.UnverifiedCommit{Certificate: &commits[index], Verifier: verifier})
	}
	return job
}

// areRetiredCommitsLinked reports whether hashes link every certificate of a retired set in
// commits to that set's handover. Its keys may have leaked, so its signatures alone prove nothing.
func (s *State) areRetiredCommitsLinked(commits []protocol.LeaderCertificate) bool {
	var childParentHash protocol.Hash
	for index := range slices.Backward(commits) {
		header := &commits[index].Header
		verifier, err := s.Trust.FindVerifier(header.MemberSetHash)
		if err != nil {
			continue
		}
		if end := s.Trust.GetTerm(verifier).End; end != nil {
			if hash := header.ComputeHash(); hash != childParentHash && hash != end.Certificate.Header.ParentHash && hash != end.Certificate.Header.ComputeHash() {
				return false
			}
			childParentHash = header.ParentHash
		}
	}
	return true
}

// RestoreChain applies a chain that this node has stored, without verifying it.
func (s *State) RestoreChain(chain *wire.Chain) {
	for job := s.selectCertificates(chain, false); job != nil; job = s.selectCertificates(chain, false) {
		s.ApplyChain(job.TrustStored())
	}
	for index := range chain.Certificates {
		s.AttachHeader(chain.Certificates[index].Header)
	}
	if chain.Proposal != nil {
		s.preparedProposal = chain.Proposal
	}
	if prepared := chain.Prepared; prepared != nil && prepared.Batch > s.Head.Header.Batch {
		s.prepared = prepared
		s.AttachHeader(prepared)
	}
}

// BuildCheckpoint returns the head and the latest wire.MaxChainCertificateCount certificates after it.
func (s *State) BuildCheckpoint() *wire.Chain {
	chain := s.BuildCommits(0)
	chain.Certificates, chain.Prepared = s.ListCertificates(0, s.Round, wire.MaxChainCertificateCount), s.prepared
	return chain
}

// BuildCommits returns the certificates after afterBatch if they are all recent,
// and otherwise those of the open batches with the frontier before the head.
func (s *State) BuildCommits(afterBatch uint64) *wire.Chain {
	chain, headBatch := new(wire.Chain), s.Head.Header.Batch
	if afterBatch >= headBatch {
		return chain
	}
	recent := s.listRecent(headBatch - afterBatch)
	if afterBatch == 0 || uint64(len(recent)) < headBatch-afterBatch {
		recent, chain.Frontier = s.listRecent(uint64(s.GetParameters().SealLag)), new(s.parentHistory)
	}
	for _, batch := range recent {
		chain.Commits = append(chain.Commits, *batch.Certificate)
	}
	return chain
}
