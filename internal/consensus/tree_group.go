package consensus

import (
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// This file is the part of the aggregators and their members in the tree that tree_root.go describes.

// groupDuty is an aggregator's progress on its latest assignment.
type groupDuty struct {
	*wire.GroupAssignment
	coordinator *peer
	memberIDs   []protocol.MemberID
	// isForwarded and isSummed are indexed by the type of the statement.
	isForwarded, isSummed map[protocol.StatementType]bool
}

// relayRoute holds the aggregator from which a coordinator's latest proposal came, and the votes sent to it.
type relayRoute struct {
	aggregator protocol.MemberID
	round      uint64
	sentVotes  []*wire.Vote
}

func (e *Engine) handleGroupAssignment(sender *peer, assignment *wire.GroupAssignment) {
	statement, memberCount := assignment.Statement, e.verifier.GetMemberCount()
	isRepeated := e.duty != nil && e.duty.Statement.MemberSetHash == statement.MemberSetHash && e.duty.Statement.Round >= statement.Round
	if isRepeated || statement.Type != protocol.TypeProposal || statement.MemberSetHash != e.verifier.MemberSetHash || statement.Round != e.round.number ||
		sender.id != e.getCoordinator(statement.Round) || assignment.Members.GetSize() != memberCount || assignment.Members.CountMembers() >= computeGroupSize(memberCount) {
		return
	}
	e.duty = &groupDuty{
		GroupAssignment: assignment, coordinator: sender, memberIDs: e.verifier.MemberSet.ListIDs(assignment.Members),
		isForwarded: make(map[protocol.StatementType]bool), isSummed: make(map[protocol.StatementType]bool),
	}
	if assignment.IsVoting {
		e.openCollector(e.buildStatement(protocol.TypePrepare, statement.HeaderHash))
		e.openCollector(e.buildStatement(protocol.TypeCommit, statement.HeaderHash))
	}
}

// serveGroup forwards only what this member has verified, because its members blame it for an invalid signature.
func (e *Engine) serveGroup() {
	duty := e.duty
	if duty == nil || duty.isForwarded[protocol.TypeCommit] {
		return
	}
	if head := e.chain.head; head.hash == duty.Statement.HeaderHash && head.certificate != nil {
		certificate := &wire.Certificate{SignedStatement: *head.certificate.BuildCommit()}
		if !duty.IsVoting || !duty.isForwarded[protocol.TypeProposal] {
			certificate.Header = head.header
		}
		e.forwardToGroup(protocol.TypeCommit, certificate)
		return
	}
	if !duty.IsVoting || duty.Statement.MemberSetHash != e.verifier.MemberSetHash {
		return
	}
	if proposal := duty.coordinator.proposal; !duty.isForwarded[protocol.TypeProposal] && proposal != nil && proposal.Statement == duty.Statement {
		if e.verifier.VerifyStatement(proposal.BuildSigned(e.verifier, duty.coordinator.index)) != nil {
			duty.isForwarded[protocol.TypeCommit] = true
			return
		}
		e.forwardToGroup(protocol.TypeProposal, &wire.RelayedProposal{Proposal: *proposal})
	}
	if record := e.rounds[duty.Statement.Round]; !duty.isForwarded[protocol.TypePrepare] && record != nil && record.quorum != nil {
		e.forwardToGroup(protocol.TypePrepare, &wire.Certificate{SignedStatement: record.quorum.SignedStatement})
	}
	e.sendGroupVote(protocol.TypePrepare)
	e.sendGroupVote(protocol.TypeCommit)
}

func (e *Engine) forwardToGroup(statementType protocol.StatementType, body wire.Body) {
	e.duty.isForwarded[statementType] = true
	e.sendMessage(body, e.duty.memberIDs...)
}

// sendGroupVote sends the sum once every member has voted. The coordinator verifies it.
func (e *Engine) sendGroupVote(voteType protocol.StatementType) {
	duty, statement := e.duty, e.duty.Statement
	statement.Type = voteType
	votes := e.collectors[statement]
	if duty.isSummed[voteType] || votes == nil || len(votes.shares) < len(duty.memberIDs) {
		return
	}
	var shares []protocol.VoteShare
	for _, vote := range votes.shares {
		if duty.Members.Contains(vote.SignerIndex) {
			shares = append(shares, vote.Share)
		}
	}
	if len(shares) == len(duty.memberIDs) {
		duty.isSummed[voteType] = true
		if sum, isPoint := e.verifier.Scheme.SumShares(shares); isPoint {
			e.sendMessage(&wire.GroupVote{Vote: wire.Vote{Statement: statement, Share: sum}}, duty.coordinator.id)
		}
	}
}

// handleRelayedProposal treats a proposal as the coordinator's own message if the coordinator signed it.
func (e *Engine) handleRelayedProposal(sender *peer, proposal *wire.Proposal) {
	statement := &proposal.Statement
	index, isMember := e.verifier.MemberSet.FindIndex(proposal.Header.Coordinator)
	if !isMember || statement.MemberSetHash != e.verifier.MemberSetHash {
		return
	}
	coordinator := e.peers.members[index]
	if index == e.selfIndex || e.isOffender(coordinator) || coordinator.proposal != nil && coordinator.proposal.Statement.Round >= statement.Round {
		return
	}
	if statement.HeaderHash != proposal.Header.ComputeHash() || e.verifier.VerifyStatement(proposal.BuildSigned(e.verifier, index)) != nil {
		e.markOffender(sender)
		return
	}
	coordinator.route = &relayRoute{aggregator: sender.id, round: statement.Round}
	e.handleProposal(coordinator, proposal)
}

// leaveTree is called for a proposal that came directly from coordinator. If it
// is the hedge of a relayed one, it sends again the votes that the aggregator received.
func (e *Engine) leaveTree(coordinator *peer, proposal *wire.Proposal) {
	route := coordinator.route
	if coordinator.route = nil; route == nil || route.round != proposal.Statement.Round {
		return
	}
	for _, vote := range route.sentVotes {
		e.sendMessage(vote, coordinator.id)
	}
	// The signature does not cover the evidence or the seal's signature, so a relayed copy may be refused for the aggregator's fault.
	if e.round.number == route.round && !e.round.isPrepared {
		coordinator.proposal = nil
	}
}

// routeVote sends a prepare or commit vote back along the path of its proposal.
func (e *Engine) routeVote(vote *wire.Vote) {
	coordinator := e.peers.getPeer(e.getCoordinator(vote.Statement.Round))
	receiver := coordinator.id
	if route := coordinator.route; route != nil && route.round == vote.Statement.Round {
		receiver, route.sentVotes = route.aggregator, append(route.sentVotes, vote)
	}
	e.sendMessage(vote, receiver)
}
