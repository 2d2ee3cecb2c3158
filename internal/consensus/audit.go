package consensus

import (
	"slices"

	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

type auditState struct {
	// headerHash names the proposal whose anchors were requested.
	headerHash protocol.Hash
	response   *wire.AuditResponse
}

// isAuditNeeded reports whether the header leaves out something that this
// member's anchor cited. The anchors then have to show that no selected one cited it.
func (e *Engine) isAuditNeeded(proposal *wire.Proposal, winner *verifiedTicket) bool {
	if cited := e.round.citedTicket; cited != nil && cited.ticket.IsLower(&winner.ticket) {
		return true
	}
	if cited, recorded := e.round.anchor.Seal, proposal.Header.SealDigest; cited != nil && (recorded == nil || cited.Digest.IsLower(*recorded)) {
		return true
	}
	return e.batch.stamps.isCarrying && !e.isStampPathValid(proposal.StampPath, &proposal.Header)
}

// auditProposal fetches the selected anchors and recomputes the header from them.
func (e *Engine) auditProposal(proposal *wire.Proposal, winner *verifiedTicket) verdict {
	header, hash := &proposal.Header, proposal.Statement.HeaderHash
	if e.round.audit.headerHash != hash {
		e.round.audit = auditState{headerHash: hash}
		e.sendMessage(&wire.AuditRequest{HeaderHash: hash}, header.Coordinator)
	}
	response := e.round.audit.response
	if response == nil {
		return verdictPending
	}
	anchors := response.Anchors
	if len(anchors) < e.verifier.QuorumSize || !hasAscendingMembers(anchors) || slices.Contains(e.verifyAnchors(anchors), false) {
		return verdictInvalid
	}
	// A member signs early anchors throughout a stall. An old one would hide what reached the member since.
	if len(selectWindow(slices.Clone(anchors), e.verifier.MemberSet.Parameters.MaxTimeErrorMillis)) < len(anchors) {
		return verdictInvalid
	}
	summary := e.summarizeAnchors(anchors)
	if summary.root != header.AnchorsRoot || summary.timeUnixMillis != header.TimeUnixMillis {
		return verdictInvalid
	}
	if summary.ticket == nil || summary.ticket.ticket != winner.ticket {
		return verdictInvalid
	}
	if (summary.seal == nil) != (header.SealDigest == nil) || summary.seal != nil && summary.seal.Digest != *header.SealDigest {
		return verdictInvalid
	}
	if !e.auditStampRoots(response, header) {
		return verdictInvalid
	}
	return verdictValid
}

func hasAscendingMembers(anchors []protocol.Anchor) bool {
	for position := 1; position < len(anchors); position++ {
		if anchors[position].Member <= anchors[position-1].Member {
			return false
		}
	}
	return true
}

// handleAuditRequest answers each member once, because the response is large.
func (e *Engine) handleAuditRequest(sender *peer, request *wire.AuditRequest) {
	proposal := e.round.ownProposal
	if proposal != nil && proposal.audit != nil && proposal.audit.HeaderHash == request.HeaderHash && !proposal.auditors.Contains(sender.index) {
		proposal.auditors.Add(sender.index)
		e.sendMessage(proposal.audit, sender.id)
	}
}

func (e *Engine) handleAuditResponse(sender *peer, response *wire.AuditResponse) {
	if sender.id == e.getCoordinator(e.round.number) && response.HeaderHash == e.round.audit.headerHash {
		e.round.audit.response = response
	}
}
