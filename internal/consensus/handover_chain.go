package consensus

import "laketon.example/laketon/internal/wire"

// BuildHandoverChain returns what the next member set needs to continue from the head, or nil unless the latest stored batch is a handover.
func (e *Engine) BuildHandoverChain() *wire.Chain {
	if head := e.member.Head; !head.Verifier.IsHandover(head.Header) || e.isBehindArchive() {
		return nil
	}
	return e.member.BuildCommits(0)
}

// HandleHandoverChain verifies and applies the commit certificates of chain, which an unauthenticated source has sent.
func (e *Engine) HandleHandoverChain(now Instant, chain *wire.Chain) {
	if e.hasOnlyRetiredSets() {
		return
	}
	e.setTime(now)
	e.intake.NoteChain(chain)
	job := e.member.SelectNew(&wire.Chain{Frontier: chain.Frontier, Commits: chain.Commits})
	if job == nil {
		return
	}
	e.member.StartJob(job, func() {
		if verified, isValid := job.GetResult(); isValid {
			e.acceptChain(nil, verified)
			// The rest of chain may belong to the member set that its start has led to.
			e.HandleHandoverChain(e.member.Now, chain)
		}
	})
}
