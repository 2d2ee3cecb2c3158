package consensus

import (
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// committedBatch is a header with a commit certificate, or the genesis header.
type committedBatch struct {
	header      *protocol.Header
	hash        protocol.Hash
	certificate *protocol.LeaderCertificate
	verifier    *protocol.Verifier
	// history is the tree of the headers before this one.
	history protocol.Frontier
	// seals holds at most two verified seals, the lowest digest first.
	seals []protocol.SealClaim
}

type chainState struct {
	head *committedBatch
	// recent holds consecutive batches up to the head: at least SealLag of them,
	// or all since the genesis.
	recent []*committedBatch
	// history is the tree of the headers up to the head.
	history protocol.Frontier
	// baseRound is the highest round with a prepare or commit certificate for
	// the head. Certificates of earlier rounds are not needed.
	baseRound uint64
	// isAwaitingSet is set while the head is a handover to an unknown member set.
	isAwaitingSet bool
}

func (chain *chainState) findBatch(batch uint64) *committedBatch {
	if age := chain.head.header.Batch - batch; batch <= chain.head.header.Batch && age < uint64(len(chain.recent)) {
		return chain.recent[len(chain.recent)-1-int(age)]
	}
	return nil
}

// appendCommit makes certificate, which is verified and for the batch after the
// head, the new head.
func (e *Engine) appendCommit(certificate *protocol.LeaderCertificate, verifier *protocol.Verifier) {
	if certificate.Header.ParentHash != e.chain.head.hash {
		e.reportFork(e.chain.head, certificate)
		return
	}
	e.assessTerm(certificate)
	e.assessTimeouts()
	e.recordCommit(certificate, verifier)
	e.startAfterHead()
}

func (e *Engine) recordCommit(certificate *protocol.LeaderCertificate, verifier *protocol.Verifier) {
	header := &certificate.Header
	head := &committedBatch{header: header, hash: header.ComputeHash(), certificate: certificate, verifier: verifier, history: e.chain.history}
	e.chain.head, e.chain.history = head, head.history.AppendHeader(head.hash)
	e.chain.recent = append(e.chain.recent[max(0, len(e.chain.recent)+1-wire.MaxChainCommitCount):], head)
	e.actions.Commits = append(e.actions.Commits, e.buildCommit(head))
}

// startAfterHead discards what the new head supersedes and begins the next batch.
func (e *Engine) startAfterHead() {
	head := e.chain.head
	e.pushCommit(head.certificate)
	if head.verifier != e.verifier {
		e.enterMemberSet(head.verifier)
	}
	if head.verifier.IsHandover(head.header) {
		e.completeHandover()
		return
	}
	e.chain.isAwaitingSet = false
	baseRound := head.certificate.VoteRound
	for round, record := range e.rounds {
		if record.quorum != nil && record.quorum.HeaderHash == head.hash {
			baseRound = max(baseRound, round)
		}
	}
	e.setBaseRound(baseRound)
	if e.round.number <= baseRound {
		e.enterRound(baseRound + 1)
	}
	e.startBatch()
}

func (e *Engine) reportFork(held *committedBatch, received *protocol.LeaderCertificate) {
	e.actions.Fork = &Fork{Held: held.certificate, Received: received}
	e.HaltSigning(ReasonFork)
}

// RestoreChain applies a stored chain without verifying it. The caller passes the
// archive's checkpoint, then the vote log's attachments, oldest first.
func (e *Engine) RestoreChain(chain *wire.Chain) {
	e.applyChain(chain, true)
	if prepared := chain.Prepared; prepared != nil && prepared.Batch == e.batch.child.Batch {
		e.batch.prepared = prepared
		e.attachHeader(prepared, prepared.ComputeHash())
	}
}

// BuildCheckpoint returns the state that RestoreChain needs. Once it is durable, the
// vote log's earlier attachments are not needed.
func (e *Engine) BuildCheckpoint() *wire.Chain {
	chain := e.buildCommits(0)
	chain.Certificates = e.listCertificates(0, e.round.number, wire.MaxChainCertificateCount)
	chain.Prepared = e.batch.prepared
	return chain
}

// buildCommits returns the certificates after afterBatch if they are all recent,
// and otherwise the last SealLag with the frontier before them.
func (e *Engine) buildCommits(afterBatch uint64) *wire.Chain {
	chain := new(wire.Chain)
	headBatch, recent := e.chain.head.header.Batch, e.chain.recent
	if afterBatch >= headBatch {
		return chain
	}
	if count := headBatch - afterBatch; afterBatch > 0 && count <= uint64(len(recent)) {
		recent = recent[len(recent)-int(count):]
	} else {
		recent = recent[max(0, len(recent)-int(e.verifier.MemberSet.Parameters.SealLag)):]
		chain.Frontier = &recent[0].history
	}
	for _, batch := range recent {
		chain.Commits = append(chain.Commits, *batch.certificate)
	}
	return chain
}

// applyChain accepts what is new in chain. It returns false if any of that is
// invalid, and leaves out what belongs to a member set that is not yet known.
func (e *Engine) applyChain(chain *wire.Chain, isTrusted bool) bool {
	if !isTrusted && !e.areRetiredCommitsLinked(chain.Commits) {
		return true
	}
	isJump := len(chain.Commits) > 0 && chain.Commits[0].Header.Batch > e.chain.head.header.Batch+1
	if isJump && chain.Frontier != nil && !e.jumpToCommits(*chain.Frontier, chain.Commits, isTrusted) {
		return false
	}
	for index := range chain.Commits {
		if e.haltReason != ReasonFork && !e.applyCommit(&chain.Commits[index], isTrusted) {
			return false
		}
	}
	for index := range chain.Certificates {
		if e.haltReason != ReasonFork && !e.applyCertificate(&chain.Certificates[index], isTrusted) {
			return false
		}
	}
	return true
}

func (e *Engine) applyCommit(certificate *protocol.LeaderCertificate, isTrusted bool) bool {
	header := &certificate.Header
	held := e.chain.findBatch(header.Batch)
	isNext := header.Batch == e.chain.head.header.Batch+1
	isDivergent := held != nil && held.hash != header.ComputeHash()
	// Only the set that was in office for a batch can extend or fork the chain
	// there, because the keys of a retired set may have leaked.
	verifier := e.verifier
	if held != nil {
		verifier = held.verifier
	}
	if !isDivergent && (!isNext || e.chain.isAwaitingSet) || header.MemberSetHash != verifier.MemberSetHash {
		return true
	}
	if !isTrusted && verifier.VerifyCertificate(certificate) != nil {
		return false
	}
	e.noteCertificate(verifier, certificate.BuildCommit())
	if isDivergent {
		e.reportFork(held, certificate)
	} else {
		e.appendCommit(certificate, verifier)
		e.applyStoredCommits()
	}
	return true
}

// jumpToCommits continues from commits, leaving a gap after the head. The first
// header's history root authenticates history.
func (e *Engine) jumpToCommits(history protocol.Frontier, commits []protocol.LeaderCertificate, isTrusted bool) bool {
	first := &commits[0].Header
	if len(commits) < int(e.verifier.MemberSet.Parameters.SealLag) || history.GetSize() != first.Batch-1 || history.ComputeRoot() != first.HistoryRoot {
		return false
	}
	verifiers := make([]*protocol.Verifier, len(commits))
	for index := range commits {
		header := &commits[index].Header
		var err error
		if verifiers[index], err = e.sets.trust.CheckHeader(header); err != nil || verifiers[index].MemberSet.Number < e.verifier.MemberSet.Number {
			return true
		}
		if index > 0 && header.ParentHash != commits[index-1].Header.ComputeHash() {
			return false
		}
	}
	// Signatures come last, so that a chain which costs a pairing check is accepted or marks its sender.
	for index := range commits {
		if !isTrusted && verifiers[index].VerifyCertificate(&commits[index]) != nil {
			return false
		}
	}
	e.chain.recent, e.chain.history = nil, history
	for index := range commits {
		e.noteCertificate(verifiers[index], commits[index].BuildCommit())
		e.recordCommit(&commits[index], verifiers[index])
	}
	e.startAfterHead()
	e.applyStoredCommits()
	return true
}
