package consensus

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/consensus/catchup"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// HandleMessage processes a message that the link has authenticated as sent by from.
func (e *Engine) HandleMessage(now Instant, from protocol.MemberID, message *wire.Message) {
	e.setTime(now)
	if sender := e.member.GetPeer(from); sender != e.member.Self && e.member.HaltReason != ReasonFork {
		e.member.Activity.RecordActivity(sender)
		if !e.hasOnlyRetiredSets() {
			e.requester.NoteClaim(sender, message.Progress)
		} else if _, isRequest := message.Body.(*wire.SyncRequest); !isRequest {
			return
		}
		e.routeMessage(sender, message)
	}
}

// hasOnlyRetiredSets reports whether the trust store ends before Config.MinSetNumber, so that leaked keys can forge every certificate that it verifies.
func (e *Engine) hasOnlyRetiredSets() bool {
	return e.member.Verifier.MemberSet.Number < e.minSetNumber && e.member.Trust.GetLatestVerifier().MemberSet.Number < e.minSetNumber
}

func (e *Engine) routeMessage(sender *local.Peer, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.Status:
		e.recovery.ReturnProbe(sender, body.Probe)
		e.server.HandleStatus(sender, message.Progress, body, e.recovery.Probe)
	case *wire.SyncRequest:
		// After a restore, a member without a batch waits for everyone's reply. With part of the history, it would certify the rest again.
		if body.AfterBatch == 0 && e.isBehindArchive() {
			return
		}
		if e.server.HandleRequest(sender, message.Progress, body); body.IsSubscription {
			e.router.HandleRelaySubscription(sender)
		}
	case *wire.Certificate, *wire.ComplaintCertificate, *wire.Chain:
		if certificate, isSingle := body.(*wire.Certificate); isSingle {
			e.requester.NoteCertificate(sender, certificate)
			e.router.RecordCertificateCopy(sender)
		}
		e.intake.HandleMessage(catchup.Received{Sender: sender, Body: body, IsExpected: e.router.IsDistributing(sender)})
	case *wire.RecoveryRequest:
		// A member that is behind its own stores would understate its round.
		e.recovery.HandleRequest(sender, body, !e.IsRestoring() && e.server.AdmitRequest(sender))
	case *wire.ReportRequest:
		if !e.IsRestoring() && e.server.AdmitRequest(sender) {
			e.recovery.HandleReportRequest(sender, body)
		}
	case *wire.NonceAnnouncement:
		if e.server.AdmitRequest(sender) {
			e.recovery.HandleAnnouncement(sender, body)
		}
	case *wire.NonceStatus:
		e.recovery.HandleNonceStatus(sender, body)
	case *wire.NonceRelease:
		e.recovery.HandleNonceRelease(sender, body)
	case *wire.Probe:
		if body.ProcessID != e.recovery.Probe.ProcessID && e.server.AdmitRequest(sender) {
			e.recovery.HandleProbe(sender, body)
		}
	case *wire.ProbeReply:
		e.recovery.HandleProbeReply(sender, body)
	case *wire.Seal:
		e.payload.Seals.HandleSeal(sender, body)
	case *wire.RelayedSeals:
		for index := range body.Seals {
			e.payload.Seals.HandleSeal(sender, &body.Seals[index])
		}
	case *wire.Ticket:
		e.payload.Tickets.HandleTicket(sender, message.Progress.SetNumber, body)
	case *wire.Resignation:
		*e.resignation.positions.GetState(sender) = message.Progress
	case *wire.Subscription:
		e.router.HandleSubscription(sender, body)
	default:
		if !e.recovery.HandleLateRenewal(sender, message) && sender.IsMember() && !e.member.IsOffender(sender) {
			e.routeMemberMessage(sender, message)
		}
	}
	// A header that arrives after its certificate can move the head.
	e.followChanges(sender)
}

// routeMemberMessage takes the messages that only a current member may send.
func (e *Engine) routeMemberMessage(sender *local.Peer, message *wire.Message) {
	m := e.member
	switch body := message.Body.(type) {
	case *wire.Vote:
		if e.recovery.NoteVote(sender, body); !e.collector.HandleVote(sender, body) {
			e.router.AnswerRetransmission(sender, message.Progress.Batch, body.Statement.Round)
		}
	case *wire.GroupSum:
		if !e.collector.HandleSum(sender, body) {
			e.router.AnswerRetransmission(sender, message.Progress.Batch, body.Round)
		}
	case *wire.RepeatRequest:
		e.router.HandleRepeatRequest(sender)
		e.payload.Tickets.HandleRepeatRequest(sender)
	case *wire.Complaint:
		if !e.collector.HandleComplaint(sender, body) {
			e.router.AnswerRetransmission(sender, message.Progress.Batch, body.Complaint.Round)
		}
	case *wire.Anchor:
		e.coordinator.HandleAnchor(sender, body, message.Progress.Round)
		e.router.AnswerAnchor(sender, message.Progress, body)
	case *wire.AnchorBundle:
		e.coordinator.HandleBundle(sender, body)
	case *wire.ProposalRequest:
		e.router.AnswerProposalRequest(sender, message.Progress.Batch, body)
	case *wire.Proposal:
		e.handleProposal(sender, body)
	case *wire.ForwardedProposal:
		e.voter.HandleForwarded(sender, body)
	case *wire.StampRoot:
		e.coordinator.HandleStampRoot(sender, body)
	case *wire.Citation:
		e.payload.HandleCitation(sender, body)
	case *wire.ProofOffer:
		e.payload.Convictions.HandleProof(sender, &body.Evidence)
	case *wire.AuditRequest:
		e.coordinator.Audits.HandleRequest(sender, body)
	case *wire.AuditResponse:
		e.payload.HandleAuditResponse(sender, body)
	case *wire.RecoveryReply:
		e.recovery.HandleReply(sender, message.Progress, body)
	case *wire.ReservationRenewal:
		e.recovery.HandleRenewal(sender, message.Progress, body)
	case *wire.ReservationRelay:
		if e.server.AdmitRequest(sender) || e.recovery.AdmitRelayExcess(sender) {
			e.recovery.HandleRelayRequest(sender, body)
		}
	case *protocol.RoundReport:
		if body.Nonce != 0 || body.Member == sender.ID && body.Requester == m.Self.ID {
			e.recovery.HandleReport(sender, body)
		} else if e.server.AdmitRequest(sender) || e.recovery.AdmitRelayExcess(sender) {
			e.recovery.HandleRelayedRenewal(sender, body)
		}
	case *wire.ClockNotice:
		if body.Round == m.Round && sender == m.GetCoordinatorPeer() {
			e.voter.NoteTimeFailure(ReasonClockDisagreement)
		}
	}
}

func (e *Engine) handleProposal(sender *local.Peer, proposal *wire.Proposal) {
	if !e.voter.HandleProposal(sender, proposal) {
		return
	}
	e.recovery.NoteProposal(sender, proposal)
	if m, batch, round := e.member, proposal.Header.Batch, proposal.Statement.Round; batch <= m.Head.Header.Batch && round >= m.Round && sender.ID != m.GetCoordinator(round) {
		// The sender repeats a header for lack of its commit certificate.
		e.server.HandleRequest(sender, m.GetProgress(), &wire.SyncRequest{AfterBatch: batch - 1})
	}
}

// HandleSigned sends a statement that is durable in the vote log.
func (e *Engine) HandleSigned(now Instant, signed signer.Signed) {
	switch e.setTime(now); {
	case e.member.HaltReason != "":
	case signed.Statement.Type == protocol.TypeSeal:
		e.payload.Seals.SendSeal(signed)
	case signed.Statement.MemberSetHash != e.member.Verifier.MemberSetHash:
	case signed.Statement.Type == protocol.TypeProposal:
		e.router.SendProposal(signed)
	default:
		vote := &wire.Vote{Statement: signed.Statement, Share: signed.Share}
		e.member.Actions.Votes = append(e.member.Actions.Votes, e.member.BuildMessage(vote))
		e.pacemaker.NoteSigned(&vote.Statement)
		e.recovery.NoteLoggedVote(signed.Position)
		e.voter.HandleLoggedVote(vote)
	}
}

// HandleUnlogged takes the result of one of Actions.UnloggedRequests.
func (e *Engine) HandleUnlogged(now Instant, result signer.UnloggedResult) {
	switch e.setTime(now); {
	case e.member.HaltReason != "":
	case result.ProbeAnswer != nil:
		e.recovery.SendProbeReply(result)
	case result.MemberSetHash != e.member.Verifier.MemberSetHash || e.member.IsAwaitingSet:
	case result.RoundReport != nil:
		e.recovery.SendReport(result)
	case result.Replacement != nil:
		e.recovery.SendReplacement(result)
	case result.Anchor != nil:
		e.voter.SendAnchor(result)
	case result.Ticket != nil:
		e.payload.Tickets.HandleProof(result)
	case result.Complaint != nil:
		e.voter.SendComplaint(result)
	}
}

// HandleNonceBatch takes Actions.NonceBatch with its outcomes, or without them after a failure.
func (e *Engine) HandleNonceBatch(now Instant, batch *restart.Batch) {
	e.setTime(now)
	e.recovery.HandleNonceBatch(batch)
}

// HandleVerified takes one of Actions.Jobs after it has run.
func (e *Engine) HandleVerified(now Instant, job verify.Job) {
	continuation := e.member.Continuations[job]
	delete(e.member.Continuations, job)
	if e.setTime(now); e.member.HaltReason != ReasonFork {
		continuation()
		e.followChanges(nil)
	}
}

// HandleLinkPath records the path to a member: before the HandleLinkState of each new link, and when it changes.
func (e *Engine) HandleLinkPath(now Instant, id protocol.MemberID, path wire.Path) {
	if e.setTime(now); id != e.member.Self.ID {
		peer := e.member.EditPeer(id)
		peer.Path, peer.IsPathKnown = path, true
		e.recovery.HandleLinks(id, path.Links)
	}
}

// HandleLinkState records how many processes are linked under the key of member id.
func (e *Engine) HandleLinkState(now Instant, id protocol.MemberID, processCount int) {
	if e.setTime(now); id == e.member.Self.ID {
		return
	}
	peer := e.member.EditPeer(id)
	if processCount == 0 {
		e.recovery.HandleLinks(id, wire.LinkSet{})
	}
	isNewLink := processCount > 0 && processCount >= peer.ProcessCount
	if peer.ProcessCount, peer.LinkChangedAt = processCount, now.Monotonic; isNewLink {
		e.member.Activity.RecordActivity(peer)
		e.recovery.HandleNewLink(peer)
		e.payload.Seals.OfferSeals(peer)
		e.payload.RepeatAuditRequest(peer)
		e.router.HandleNewLink(peer)
		e.coordinator.Audits.HandleNewLink(peer)
	}
}

// SetCandidates replaces the candidates. The caller also uses it after it has
// added a handover to Config.Trust, and when Config.SelectKeys may have a new result.
func (e *Engine) SetCandidates(now Instant, candidates []Candidate) {
	e.setTime(now)
	hadKeys := e.member.HasKeys
	e.payload.Successors.Candidates = candidates
	if e.refreshKeys(); e.member.HasKeys && !hadKeys {
		// Another process may be voting with these keys.
		e.recovery.StartRecovery()
	}
	e.member.RefreshSets()
	e.followChanges(nil)
}

// SetStandingOut stops or resumes the announcement of this member's tickets. It changes no validity rule.
func (e *Engine) SetStandingOut(isStandingOut bool) { e.payload.Tickets.IsStandingOut = isStandingOut }

// AddConviction supplies a verified proof against accused.
func (e *Engine) AddConviction(now Instant, accused protocol.MemberID, evidence *protocol.Evidence) {
	e.setTime(now)
	e.payload.Convictions.AddProof(accused, evidence)
}

// HaltSigning stops all signing permanently. Unless reason is ReasonFork, the engine keeps following certificates.
func (e *Engine) HaltSigning(reason Reason) {
	if e.member.HaltReason != ReasonFork {
		e.member.HaltReason = reason
	}
}

// RestoreChain applies a chain that this member has verified before, without verifying it.
func (e *Engine) RestoreChain(chain *wire.Chain) {
	e.member.RestoreChain(chain)
	// The process that prepared the proposal may have ended before it had stored it as evidence.
	if proposal := chain.Proposal; proposal != nil && proposal.Type == protocol.TypeProposal {
		if verifier, err := e.member.Trust.FindVerifier(proposal.MemberSetHash); err == nil && verifier.VerifyStatement(proposal) == nil {
			e.member.Actions.Statements = append(e.member.Actions.Statements, proposal)
		}
	}
	e.followChanges(nil)
}

// RestoreVote supplies a logged statement, oldest first.
func (e *Engine) RestoreVote(request signer.Request) { e.recovery.RestoreStatement(request) }

// RestoreSeal supplies one of the Actions.Seals of an earlier process, after RestoreChain.
func (e *Engine) RestoreSeal(seal VerifiedSeal) {
	e.payload.Seals.HandleSeal(e.member.GetPeer(seal.Header.Leader), &wire.Seal{Batch: seal.Header.Batch, Claim: seal.Claim, Availability: seal.Availability})
}

// BuildCheckpoint returns the state that RestoreChain needs. Once it is durable, the vote log's earlier attachments are not needed.
func (e *Engine) BuildCheckpoint() *wire.Chain { return e.member.BuildCheckpoint() }

// Refusals of [Engine.RequestSeal].
var (
	ErrBatchUncertified = errors.New("batch has no certificate yet")
	ErrNotLeader        = errors.New("this member is not the batch's leader")
	ErrSealTooLate      = errors.New("the header that records the batch's seal is already certified")
	ErrCannotSign       = errors.New("this node may not sign")
)

// RequestSeal asks the signer to seal batch with digest. The signer refuses a second digest; a signed seal goes to everyone.
// The error is [protocol.ErrNoAvailability] if the member set of batch requires availability and it is nil or invalid.
func (e *Engine) RequestSeal(now Instant, batch uint64, digest protocol.Hash, availability *protocol.Availability) error {
	e.setTime(now)
	headBatch, committed := e.member.Head.Header.Batch, e.payload.Seals.FindOpenBatch(batch)
	var refusal error
	switch {
	case batch > headBatch:
		refusal = ErrBatchUncertified
	case committed == nil:
		refusal = ErrSealTooLate
	case committed.Header.Leader != e.member.Self.ID:
		refusal = ErrNotLeader
	case !e.recovery.MaySignAt(committed.GetPosition()):
		refusal = ErrCannotSign
	default:
		if refusal = e.payload.Seals.AddAvailability(committed, digest, availability); refusal == nil {
			e.member.RequestSignature(signer.Request{Position: committed.GetPosition(), Statement: committed.Header.BuildSealStatement(digest)})
			return nil
		}
	}
	return fmt.Errorf("seal batch %d: latestBatch=%d: %w", batch, headBatch, refusal)
}
