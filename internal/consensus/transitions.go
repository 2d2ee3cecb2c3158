package consensus

import (
	"laketon.example/laketon/internal/consensus/catchup"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/verify"
	"laketon.example/laketon/internal/wire"
)

// reannouncementAttempt is the first attempt at a batch for which the lowest ticket is announced again.
const reannouncementAttempt = 4

func (e *Engine) acceptFormed(job *verify.AggregationJob) {
	if job.Complaint != nil {
		e.acceptComplaint(e.member.Self, job.GetComplaintCertificate())
	} else {
		e.acceptChain(e.member.Self, verify.Chain{Certificates: []verify.Certificate{job.GetCertificate()}})
	}
}

func (e *Engine) acceptReceived(received catchup.Received, chain verify.Chain) {
	defer e.requester.NoteProgress(received.Sender, e.progress.Batch)
	if certificate, isComplaint := received.Body.(*wire.ComplaintCertificate); isComplaint {
		e.acceptComplaint(received.Sender, certificate)
	} else {
		e.acceptChain(received.Sender, chain)
	}
}

func (e *Engine) acceptComplaint(source *local.Peer, certificate *wire.ComplaintCertificate) {
	if e.pacemaker.IsComplaintNew(certificate.Complaint) {
		e.pacemaker.AcceptComplaint(certificate.Complaint)
		e.router.SendComplaintCertificate(source, certificate)
	}
}

func (e *Engine) acceptChain(source *local.Peer, chain verify.Chain) {
	for index, certificate := range chain.Certificates {
		chain.Certificates[index] = certificate.AttachHeader(e.voter.FindHeader(source, certificate.GetMessage().HeaderHash))
	}
	e.continueRestoration()
	e.member.ApplyChain(chain)
	e.followChanges(source)
}

// followChanges moves every part to where the certificates from source have taken the member. source is nil for stored ones.
func (e *Engine) followChanges(source *local.Peer) {
	m := e.member
	if !m.HasChanges() {
		return
	}
	// A child of a header that needs a repeat would waste its round. A member that has begun one finishes it.
	m.SelectTip(m.HasUncommittedTip() || e.pacemaker.ExpectsCommit())
	changes := m.TakeChanges()
	isLate := m.Now.Monotonic > e.pacemaker.GetUncommittedSlot().GetTimeoutStart()+m.GetBaseDelayBound()
	for index, certificate := range changes.Certificates {
		m.Actions.Certificates = append(m.Actions.Certificates, RoundCertificate{SetNumber: certificate.Verifier.MemberSet.Number, SignedStatement: &certificate.SignedStatement})
		e.recovery.CheckStatement(certificate.Verifier, &certificate.SignedStatement)
		if certificate.Type.SkipsRound() && certificate.Round == e.progress.Round && len(changes.Batches) == 0 {
			e.reportLeaderless()
		}
		// Of the certificates of a catch-up, only the last can be news to anyone.
		if source != nil && index == len(changes.Certificates)-1 {
			e.router.SendCertificate(source, certificate.Certificate, isLate)
		}
	}
	for _, head := range changes.SetEntries {
		// After a jump the head is in the new set, and so above every horizon of an earlier one.
		e.startSet()
		if !head.Verifier.IsHandover(head.Header) || head.Verifier.MemberSet.Number != e.progress.SetNumber {
			e.recovery.StartRecovery()
		} else {
			e.recovery.FollowHandover(head.Header)
		}
	}
	if changes.Fork != nil {
		m.Actions.Fork, m.HaltReason = changes.Fork, ReasonFork
	}
	if changes.Prepared != nil {
		e.voter.RequestCommit(changes.Prepared)
		e.coordinator.Lead.RecordPrepareCertificate(changes.Prepared.Round)
	}
	for _, batch := range changes.Batches {
		m.Actions.Commits = append(m.Actions.Commits, Commit{Certificate: batch.Certificate})
		e.payload.Stamps.HandleBatch(batch)
	}
	wasSlow := len(changes.Batches) == 1 && !m.IsAwaitingSet && e.pacemaker.MeasureHead()
	isNewSet := len(changes.SetEntries) > 0
	if isNewSet || len(changes.Batches) > 0 {
		e.startHead()
	}
	if isNewTip := isNewSet || m.Tip.Hash != e.tipHash; isNewTip || m.Round != e.round {
		e.startAttempt(isNewSet || m.Round != e.round, isNewTip)
	}
	if wasSlow {
		e.voter.RequestComplaint()
	}
}

func (e *Engine) startSet() {
	e.member.SetMembers(e.member.Verifier.MemberSet)
	e.member.RefreshSummary()
	e.router.StartSet()
	e.refreshKeys()
}

func (e *Engine) refreshKeys() {
	m := e.member
	hasKeys := func(verifier *protocol.Verifier) bool { return e.selectKeys == nil || e.selectKeys(verifier) }
	m.HasKeys, m.KeyedSets = m.Self.IsMember() && hasKeys(m.Verifier), nil
	latest, isListed := m.Trust.GetLatestVerifier(), make(map[protocol.PublicKey]bool)
	e.lacksLatestKeys = latest.MemberSet.Number > m.Verifier.MemberSet.Number && latest.MemberSet.FindMember(m.Self.ID) != nil && !hasKeys(latest)
	for _, candidate := range append([]Candidate{{Verifier: latest}}, e.payload.Successors.Candidates...) {
		verifier := candidate.Verifier
		isRetired := verifier != latest && verifier.MemberSet.PreviousHash != latest.MemberSetHash
		if own := verifier.MemberSet.FindMember(m.Self.ID); own != nil && !isRetired && !isListed[own.IdentityKey] && hasKeys(verifier) {
			isListed[own.IdentityKey], m.KeyedSets = true, append(m.KeyedSets, verifier)
		}
	}
}

// startHead follows a new head or member set. The commit of the tip does not end the current attempt.
func (e *Engine) startHead() {
	m := e.member
	e.progress = m.GetProgress()
	e.voter.Clock.ConfirmClock(m.Now, m.Head.Header.TimeUnixMillis)
	e.collector.DropSettled()
	e.pacemaker.RecordHead()
	if !m.IsAwaitingSet {
		e.payload.Seals.StartBatch()
	}
}

// startAttempt follows a new round, a new tip, or both.
func (e *Engine) startAttempt(isNewRound, isNewBatch bool) {
	m := e.member
	e.progress, e.round, e.tipHash = m.GetProgress(), m.Round, m.Tip.Hash
	e.voter.StartAttempt(isNewRound, isNewBatch)
	e.collector.DropSettled()
	if isNewRound {
		e.pacemaker.StartRound()
	}
	switch {
	case m.IsAwaitingSet:
	case isNewBatch:
		e.payload.Tickets.StartBatch()
		e.pacemaker.StartBatch(e.payload.GetHoldEnd())
		e.router.SelectCollectors()
		e.payload.OfferOmitted()
	case m.GetAttempt() >= reannouncementAttempt:
		e.payload.Tickets.RepeatAnnouncement()
		e.router.SelectCollectors()
	}
}
