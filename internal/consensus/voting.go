package consensus

import (
	"slices"

	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
	"laketon.example/laketon/protocol/codec"
)

func (e *Engine) buildStatement(statementType protocol.StatementType, headerHash protocol.Hash) protocol.Statement {
	return protocol.Statement{Type: statementType, MemberSetHash: e.verifier.MemberSetHash, Round: e.round.number, HeaderHash: headerHash}
}

func (e *Engine) getPosition() signer.Position {
	return signer.Position{SetNumber: e.verifier.MemberSet.Number, Round: e.round.number}
}

// requestSignature asks for a statement of the current round. attachment is
// logged with it, so that the cluster can resume after a power loss everywhere.
func (e *Engine) requestSignature(statement protocol.Statement, attachment *wire.Chain) {
	request := signer.Request{Position: e.getPosition(), Statement: statement, Attachment: codec.Encode(attachment)}
	e.actions.SignRequests = append(e.actions.SignRequests, request)
}

// buildEntryChain returns the head and the certificates on which this member entered its round.
func (e *Engine) buildEntryChain() *wire.Chain {
	chain := e.buildCommits(0)
	chain.Certificates = e.listCertificates(e.round.number-1, e.round.number-1, 2)
	return chain
}

// handleProposal keeps the sender's first proposal for its latest round.
func (e *Engine) handleProposal(sender *peer, proposal *wire.Proposal) {
	statement := &proposal.Statement
	if statement.MemberSetHash != e.verifier.MemberSetHash || sender.proposal != nil && sender.proposal.Statement.Round >= statement.Round {
		return
	}
	if statement.HeaderHash != proposal.Header.ComputeHash() {
		e.markOffender(sender)
		return
	}
	sender.proposal = proposal
	if sender.id == e.getCoordinator(statement.Round) {
		e.keepStampPath(proposal.StampPath, &proposal.Header)
	}
	e.attachHeader(&proposal.Header, statement.HeaderHash)
	if batch := proposal.Header.Batch; batch <= e.chain.head.header.Batch && statement.Round >= e.round.number && sender.id != e.getCoordinator(statement.Round) {
		// The sender repeats a header for lack of its commit certificate.
		e.serveChain(sender, func() *wire.Chain { return e.buildCommits(batch - 1) })
	}
}

// prepareProposal votes for the coordinator's proposal once every condition holds.
func (e *Engine) prepareProposal(allowed justification) {
	coordinator := e.peers.getPeer(e.getCoordinator(e.round.number))
	proposal := coordinator.proposal
	if proposal == nil || proposal == e.round.evaluated || proposal.Statement.Round != e.round.number || !e.maySign(protocol.TypePrepare) {
		return
	}
	var result verdict
	if proposal.Header.Round == e.round.number {
		result = e.checkNewHeader(proposal, allowed)
	} else {
		result = e.checkRepeat(proposal, allowed)
	}
	if result == verdictUnjustified {
		e.requestSyncOnce(coordinator, allowed)
	}
	if result == verdictUnjustified || result == verdictPending {
		return
	}
	e.round.evaluated = proposal
	if result == verdictValid && e.verifier.VerifyStatement(proposal.BuildSigned(e.verifier, coordinator.index)) != nil {
		result = verdictInvalid
	}
	switch result {
	case verdictValid:
		e.round.isPrepared = true
		e.batch.prepared = &proposal.Header
		attachment := e.buildEntryChain()
		attachment.Prepared = &proposal.Header
		e.requestSignature(e.buildStatement(protocol.TypePrepare, proposal.Statement.HeaderHash), attachment)
	case verdictUntimely:
		e.noteClockDisagreement()
	default:
		// A relayed copy may have been altered, so it proves nothing against the coordinator.
		e.round.isProposalInvalid = coordinator.route == nil
	}
}

// checkRepeat needs no check of the header itself: its prepare certificate vouches for it.
func (e *Engine) checkRepeat(proposal *wire.Proposal, allowed justification) verdict {
	isProposed := func(header *protocol.Header) bool { return header.ComputeHash() == proposal.Statement.HeaderHash }
	if !slices.ContainsFunc(allowed.repeatable, isProposed) {
		return verdictUnjustified
	}
	if !e.isCommitWaitOver(allowed) {
		return verdictPending
	}
	return verdictValid
}

// requestCommit is called as the member leaves its round on a prepare certificate.
func (e *Engine) requestCommit(prepared *wire.Certificate) {
	if e.maySign(protocol.TypeCommit) {
		statement := e.buildStatement(protocol.TypeCommit, prepared.HeaderHash)
		e.requestSignature(statement, &wire.Chain{Certificates: []wire.Certificate{*prepared}})
	}
}

// sendVote sends a logged vote to its collectors, unless its round is settled.
func (e *Engine) sendVote(vote *wire.Vote) {
	switch round := vote.Statement.Round; {
	case vote.Statement.Type == protocol.TypeSkip:
		if round == e.round.number {
			e.round.timers.skipVote = vote
			e.sendSkipVote()
		}
	case round > e.chain.baseRound && !e.chain.isAwaitingSet:
		e.routeVote(vote)
	}
}
