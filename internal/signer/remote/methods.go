package remote

import (
	"errors"
	"time"

	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/guard"
)

func (s *server) checkLease(session *serverSession, call *request) error {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	if call.method.needsLease() && s.lease.holder != &session.contender {
		return errNotHolder
	}
	return nil
}

func (s *server) getPeriod() time.Duration {
	return s.trust.GetLatestVerifier().MemberSet.Parameters.GetPeriod()
}

func (s *server) performImmediate(session *serverSession, call *request, result *response) (err error) {
	if err := s.checkLease(session, call); err != nil {
		return err
	}
	switch call.method {
	case methodHeartbeat:
		s.handleHeartbeat(session, call, result)
	case methodPublishPage, methodReadPage, methodReportReach, methodReportQueryDuration:
		s.exchangeNodeState(session, call, result)
	case methodListKeys:
		result.keys = s.listKeys()
	case methodCheckCredentials:
		s.checkCredentials(result)
	case methodCheckApplicant:
		err = s.checkApplicant(call.identityKey, call.checksums, call.needsMarker)
	case methodShowCertificate:
		if _, err = s.trust.VerifyCertificate(call.certificate); err == nil {
			s.leaseMutex.Lock()
			defer s.leaseMutex.Unlock()
			s.lease.noteCertificate(time.Now(), call.certificate.Header.Batch)
		}
	case methodSignHandshake:
		result.signature, err = s.keyring.SignHandshake(call.identityKey, []byte(call.text))
	case methodSignPreamble:
		result.signature, err = s.keyring.SignPreamble(call.identityKey, call.from, call.to)
	case methodSignAddress:
		result.address, err = s.keyring.SignAddress(call.identityKey, call.text, call.minSequence, s.readWallClock())
	case methodSignUpload:
		result.signature, err = s.keyring.SignUpload(call.identityKey, call.transferHash)
	case methodSignReadiness:
		result.signature, err = s.keyring.SignReadiness(call.identityKey, call.readiness)
	}
	return err
}

func (s *server) recordNonces(session *serverSession, call *request, result *response) (err error) {
	s.noncesMutex.Lock()
	defer s.noncesMutex.Unlock()
	// The check is under noncesMutex, so that no announcement through the previous holder follows a request through the next.
	if err := s.checkLease(session, call); err != nil {
		return err
	}
	result.outcomes, err = s.guard.RecordPresentations(call.presentations)
	return err
}

func (s *server) exchangeNodeState(session *serverSession, call *request, result *response) {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	switch call.method {
	case methodPublishPage:
		s.boards[call.topic].putPage(&session.contender, call.pageNumber, call.text)
		if call.topic == TopicMember && call.pageNumber == SealsPage && s.lease.holder == &session.contender {
			s.seals.setContent(call.text)
		}
	case methodReadPage:
		next := s.boards[call.topic].findNextPage(&session.contender, call.afterVersion)
		result.pageVersion, result.pageContent, result.hasOtherSession = next.version, next.content, len(s.sessions) > 1
	case methodReportReach:
		session.reach = new(call.reach)
	case methodReportQueryDuration:
		session.queryDuration = time.Duration(call.queryMillis) * time.Millisecond
	}
}

func (s *server) handleHeartbeat(session *serverSession, call *request, result *response) {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	if !session.report.IsStarted {
		s.lease.restoration.addReport(session.certificate, call.nodeReport)
	}
	if session.setReport(time.Now(), call.nodeReport); s.lease.restoration.awaitsNodes() {
		s.restorationWarnings.Do(func() {
			s.logger.Warn("no node gets the lease, because an absent one may hold an imported history; start it, or remove it from node_certificates_file and restart the signer",
				"absent_subject", s.lease.restoration.absentNodes[0].Subject.String())
		})
	}
	reason, previous := s.lease.handleHeartbeat(time.Now(), &session.contender, call.hasLinks, s.getPeriod())
	if reason != "" {
		session.logger.Info("node takes the lease", "reason", reason)
	}
	if previous != nil {
		s.sessions[previous].closeConnection()
	}
	switch result.progress, result.unixMillis = s.lease.progress, s.readWallClock().UnixMilli(); {
	case errors.Is(s.haltCause, guard.ErrSecondProcess):
		result.role = RoleHaltedBySecondProcess
	case s.haltCause != nil:
		result.role = RoleHaltedByFork
	case s.lease.holder == &session.contender:
		result.role = RoleHolder
	case s.lease.isHeldByOther(&session.contender):
		result.role = RoleStandby
	}
}

// needsProposal reports whether session holds the lease, and can decode a chain with a proposal.
func (s *server) needsProposal(session *serverSession) bool {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	return s.lease.holder == &session.contender
}

// publishGuardState needs guardMutex.
func (s *server) publishGuardState() {
	s.leaseMutex.Lock()
	defer s.leaseMutex.Unlock()
	s.lease.setProgress(time.Now(), s.guard.GetProgress())
	if cause := s.guard.GetHaltCause(); cause != nil && s.haltCause == nil {
		s.haltCause = cause
		s.logger.Error("this signer stops signing", "error", cause)
	}
}

func (s *server) performOrdered(session *serverSession, call *request, result *response) (err error) {
	s.guardMutex.Lock()
	defer s.guardMutex.Unlock()
	// The check is under guardMutex, so that a grant lists every statement of the previous holder.
	if err := s.checkLease(session, call); err != nil {
		return err
	}
	defer s.publishGuardState()
	switch g := s.guard; call.method {
	case methodFollowChain:
		if handovers := s.trust.ListHandovers(); int64(call.progress.SetNumber) < int64(len(handovers)) {
			result.handover = handovers[call.progress.SetNumber]
		} else {
			result.chain = g.BuildChain(call.progress.Batch)
			if !s.needsProposal(session) {
				result.chain.Proposal = nil
			}
		}
	case methodBeginLease:
		result.grant, err = g.BeginLease()
		result.progress, result.setNumber = g.GetProgress(), s.trust.GetLatestVerifier().MemberSet.Number
	case methodAddHandover:
		err = g.AddHandover(call.handover)
	case methodAddChain:
		err = g.AddChain(call.chain)
		result.progress, result.logState, result.window = g.GetProgress(), g.GetLogState(), g.GetWindow()
	case methodAddNamedSet:
		err = g.AddNamedSet(call.memberSet)
	case methodSetHorizon:
		err = g.SetHorizon(call.nonce, call.horizon, call.floor)
		result.log = g.BuildSummary()
	case methodAddReceipt:
		err = g.AddReceipt(call.receipt)
		result.log = g.BuildSummary()
	case methodReportLostContact:
		g.HandleLostContact()
	case methodBuildSummary:
		result.log = g.BuildSummary()
	case methodNoteProposal:
		g.NoteProposal(call.headerHash)
	case methodSignStatement, methodAwaitRelease:
		result.signed, err = g.SignStatement(call.statement)
		// The node has waited for its own clock, which may be slightly ahead of this one.
		if early, isEarly := errors.AsType[*guard.EarlyError](err); isEarly && early.Delay <= min(s.getPeriod()/2, silenceTimeout) {
			time.Sleep(early.Delay + time.Millisecond)
			result.signed, err = g.SignStatement(call.statement)
		}
	case methodSignUnlogged:
		result.unlogged, err = g.SignUnlogged(call.unlogged)
	case methodAnswerProbe:
		result.probeReply, err = g.AnswerProbe(call.nonce)
	case methodSignRoundReport:
		result.unlogged, err = g.SignUnlogged(signer.UnloggedRequest{MemberSetHash: call.report.MemberSetHash, RoundReport: &call.report})
	case methodAddRoundReport:
		err = g.AddRoundReport(&call.report)
		result.progress, result.logState, result.window = g.GetProgress(), g.GetLogState(), g.GetWindow()
	case methodAddProbeReply:
		err = g.AddProbeReply(call.probeReply)
	}
	return err
}
