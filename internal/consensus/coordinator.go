package consensus

import (
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
	"laketon.example/laketon/protocol"
)

// anchorBatchSize is how many anchors the coordinator verifies together while
// it waits for a quorum.
const anchorBatchSize = 32

// ownProposal is this member's proposal for the current round.
type ownProposal struct {
	message wire.Proposal
	// audit is nil for a repeat.
	audit *wire.AuditResponse
	// stampOwners is in ascending order, and stampOwners[i] sent audit.StampRoots[i].
	stampOwners []protocol.MemberID
	stampsTree  *protocol.Tree
	auditors    protocol.Bitmap
}

// proposeHeader asks the signer for a proposal once this member, as coordinator, has one.
func (e *Engine) proposeHeader(allowed justification) {
	if e.round.ownProposal != nil || e.getCoordinator(e.round.number) != e.config.Self || !e.maySign(protocol.TypeProposal) {
		return
	}
	var proposal *ownProposal
	if allowed.canExtend {
		proposal = e.buildNewProposal()
	} else if len(allowed.repeatable) > 0 && e.isCommitWaitOver(allowed) {
		proposal = &ownProposal{message: wire.Proposal{Header: *allowed.repeatable[0]}}
	}
	if proposal == nil {
		return
	}
	proposal.message.Statement = e.buildStatement(protocol.TypeProposal, proposal.message.Header.ComputeHash())
	e.round.ownProposal = proposal
	e.requestSignature(proposal.message.Statement, e.buildEntryChain())
}

// collectAnchors returns the verified anchors of this round once there may be a quorum of them.
func (e *Engine) collectAnchors() []protocol.Anchor {
	var current, unverified []*peer
	for _, entry := range e.peers.members {
		if e.isAnchorUsable(entry) {
			if current = append(current, entry); !entry.isAnchorVerified {
				unverified = append(unverified, entry)
			}
		}
	}
	isQuorum := len(current) >= e.verifier.QuorumSize
	if len(unverified) >= anchorBatchSize || isQuorum && len(unverified) > 0 {
		for position, isValid := range e.verifyAnchors(listAnchors(unverified)) {
			entry := unverified[position]
			if entry.isAnchorVerified = isValid; !isValid {
				entry.anchor = nil
				e.markOffender(entry)
			}
		}
	}
	if !isQuorum {
		return nil
	}
	return listAnchors(current)
}

func listAnchors(entries []*peer) []protocol.Anchor {
	anchors := make([]protocol.Anchor, 0, len(entries))
	for _, entry := range entries {
		if entry.anchor != nil {
			anchors = append(anchors, *entry.anchor)
		}
	}
	return anchors
}

// selectAnchors returns a quorum of anchors whose median voters can accept, or nil.
func (e *Engine) selectAnchors() []protocol.Anchor {
	anchors := e.collectAnchors()
	if len(anchors) < e.verifier.QuorumSize {
		return nil
	}
	maxError := e.verifier.MemberSet.Parameters.MaxTimeErrorMillis
	selected := selectWindow(anchors, maxError)
	median := protocol.ComputeMedianTime(selected)
	isUsable := len(selected) >= e.verifier.QuorumSize && median >= e.verifier.ComputeNextSlotStart(e.chain.head.header)
	// Among the first quorum, faulty members and one wrong clock can set the
	// median. If it is far from this member's anchor, more anchors correct it.
	// A time that this member's clock has passed since is not far: in a retry it enters the round first.
	own := e.round.anchor
	if isUsable && (own == nil || isWithin(median, own.TimeUnixMillis, maxError/2) || own.TimeUnixMillis <= median && median <= e.now.GetUnixMillis()) {
		return selected
	}
	if !e.batch.isSlotOpen || !e.hasReached(e.getRoundStart()+e.getPrepareTimeout()/3) {
		return nil
	}
	if isUsable {
		return selected
	}
	if !e.round.isClockNoticeSent {
		e.round.isClockNoticeSent = true
		e.noteClockDisagreement()
		e.broadcastMessage(&wire.ClockNotice{Round: e.round.number})
	}
	return nil
}

func (e *Engine) handleClockNotice(sender *peer, notice *wire.ClockNotice) {
	if notice.Round == e.round.number && sender.id == e.getCoordinator(notice.Round) {
		e.noteClockDisagreement()
	}
}

func (e *Engine) buildNewProposal() *ownProposal {
	anchors := e.selectAnchors()
	if anchors == nil {
		return nil
	}
	summary := e.summarizeAnchors(anchors)
	if summary.ticket == nil {
		return nil
	}
	proposal := &ownProposal{audit: &wire.AuditResponse{Anchors: anchors}, auditors: protocol.NewBitmap(e.verifier.GetMemberCount())}
	proposal.audit.StampRoots, proposal.stampOwners = e.listStampRoots()
	proposal.stampsTree = protocol.NewStampsTree(proposal.audit.StampRoots)

	header := e.deriveHeader(summary.ticket)
	header.TimeUnixMillis = summary.timeUnixMillis
	header.AnchorsRoot = summary.root
	header.StampsRoot = proposal.stampsTree.GetRoot()
	header.NextMemberSetHash = e.chooseNextSet(header.TimeUnixMillis)
	header.Convicted, proposal.message.Evidence = e.chooseConvictions()
	if summary.seal != nil {
		header.SealDigest, proposal.message.SealSignature = &summary.seal.Digest, &summary.seal.Signature
	}
	proposal.message.Header, proposal.audit.HeaderHash = header, header.ComputeHash()
	return proposal
}

// deriveHeader returns the fields of a new header that the head, the round and the winning ticket determine.
func (e *Engine) deriveHeader(winner *verifiedTicket) protocol.Header {
	header := *e.batch.child
	header.Round = e.round.number
	header.Coordinator = e.getCoordinator(header.Round)
	header.Leader, header.TicketProof = winner.claim.Member, winner.claim.Proof
	header.SeedMix = e.verifier.ComputeSeedMix(e.batch.child, winner.ticket)
	return header
}

// sendProposal opens the collectors for the signed proposal and sends it.
func (e *Engine) sendProposal(signed signer.Signed) {
	proposal := e.round.ownProposal
	if proposal == nil || proposal.message.Statement != signed.Statement {
		return
	}
	for _, voteType := range []protocol.StatementType{protocol.TypePrepare, protocol.TypeCommit} {
		e.openCollector(e.buildStatement(voteType, signed.Statement.HeaderHash))
	}
	proposal.message.Signature = signed.Signature
	e.startFanOut(proposal)
}
