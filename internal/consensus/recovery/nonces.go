package recovery

import (
	"cmp"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

const (
	// In each announcementInterval, up to announcementCount peers that have not recorded the log nonce get an announcement.
	announcementInterval = time.Second
	announcementCount    = 16
	// The interval for one peer doubles up to maxAnnouncementBackoffCount times.
	maxAnnouncementBackoffCount = 4
	// deadLinkTimeout exceeds the time for which a peer keeps the link of a process that has ended without closing it.
	deadLinkTimeout = 15 * time.Second
)

// announcements tracks which peers have recorded this process's log nonce.
type announcements struct {
	peers  local.PeerMap[peerAnnouncement]
	nextAt time.Duration
	// isReleased is set once a halted process has released the nonce.
	isReleased bool
}

type peerAnnouncement struct {
	// record is the latest that the peer has reported.
	record uint64
	// awaitsToken limits the peer to one signature for each attempt.
	awaitsToken bool
	sentCount   int
	nextAt      time.Duration
}

// getLogNonce returns 0 while this process cannot sign, so that its requests end no other process's record.
func (r *Recovery) getLogNonce() uint64 {
	if r.member.HaltReason != "" || r.Suspension != "" {
		return 0
	}
	return r.log.GetLogNonce()
}

func (r *Recovery) buildClaimant() wire.Claimant {
	return wire.Claimant{InstanceID: r.instanceID, HasRemoteSigner: r.hasLease, LacksKeys: r.member.Self.IsMember() && !r.member.HasKeys}
}

// mayAnnounce excludes the machine that lacks the current keys, of two that run side by side during a rotation.
func (r *Recovery) mayAnnounce() bool {
	m := r.member
	return r.getLogNonce() != 0 && r.fence.HasHorizon() && r.GetLogState() == restart.LogConfirmed && (m.HasKeys || !m.Self.IsMember())
}

func (r *Recovery) sendAnnouncement(peer *local.Peer) {
	m, state := r.member, r.announcements.peers.GetState(peer)
	state.nextAt, state.awaitsToken = m.Now.Monotonic+announcementInterval<<min(state.sentCount, maxAnnouncementBackoffCount), true
	state.sentCount++
	m.SendStream(&wire.NonceAnnouncement{MemberSetHash: m.Verifier.MemberSetHash, Claimant: r.buildClaimant(), LogNonce: r.getLogNonce()}, peer)
}

// SendReplacement repeats an announcement with its receiver's token and the signature.
func (r *Recovery) SendReplacement(result signer.UnloggedResult) {
	if signed := result.Replacement; r.mayAnnounce() {
		r.member.SendStream(&wire.NonceAnnouncement{
			MemberSetHash: signed.MemberSetHash, Claimant: r.buildClaimant(), LogNonce: signed.LogNonce, Token: signed.Token, Signature: result.Signature,
		}, r.member.GetPeer(signed.Receiver))
	}
}

// announceOnNewLink tells a peer, which may have restarted or lost its records, which link has the log nonce.
func (r *Recovery) announceOnNewLink(peer *local.Peer) {
	*r.announcements.peers.GetState(peer) = peerAnnouncement{}
	if r.mayAnnounce() {
		r.sendAnnouncement(peer)
	}
}

// exchangeNonces passes the waiting nonces of other members to the records, and announces or releases this process's.
func (r *Recovery) exchangeNonces() {
	m, own := r.member, &r.announcements
	if !r.reserving.hasEarlierRounds {
		r.reserving.hasEarlierRounds = true
		r.registrar.SetEarlierReservations(r.computeEarlierLastRound())
	}
	if deadline, isSet := r.registrar.GetDeadline(); isSet && r.Suspension == "" && m.HasReached(deadline) {
		batch, refusals := r.registrar.TakeBatch(m.Now.Monotonic)
		m.Actions.NonceBatch = batch
		r.sendResponses(refusals)
		if deadline, isSet = r.registrar.GetDeadline(); isSet {
			m.ScheduleAfter(deadline - m.Now.Monotonic)
		}
	}
	switch {
	case m.HaltReason != "" && !own.isReleased:
		own.isReleased = true
		m.SendStream(&wire.NonceRelease{InstanceID: r.instanceID}, m.Others...)
	case m.Now.Monotonic >= own.nextAt && r.mayAnnounce():
		own.nextAt = m.Now.Monotonic + announcementInterval
		logNonce := r.getLogNonce()
		isDue := func(peer *local.Peer) bool {
			state := own.peers.GetState(peer)
			return state.record != logNonce && m.Now.Monotonic >= state.nextAt
		}
		for _, peer := range m.SamplePeers(announcementCount, isDue) {
			r.sendAnnouncement(peer)
		}
	}
}

// queueRequest has message, which has the fields of request, answered once its nonce is recorded.
func (r *Recovery) queueRequest(sender *local.Peer, request *wire.RecoveryRequest, message wire.Body) {
	presentation := restart.Presentation{Member: sender.ID, LogNonce: request.LogNonce, Kind: restart.KindQuery}
	if restart.IsBallotPlausible(request.Ballot, r.member.GetPosition()) {
		presentation.Kind, presentation.Ballot = restart.GetRequestKind(request.IsFencing), request.Ballot
	}
	r.queueClaim(sender, restart.Claim{Presentation: presentation, Claimant: request.Claimant, Message: message})
}

func (r *Recovery) queueClaim(sender *local.Peer, claim restart.Claim) {
	// The old machine of a rotation keeps its link for a while after the handover.
	for index, instanceID := range sender.Links.ProcessIDs {
		if instanceID != 0 && instanceID != claim.InstanceID && restart.IsKeyRetired(r.member.Trust, sender.ID, sender.Links.IdentityKeys[index]) {
			r.registrar.ReleaseLink(sender.ID, instanceID)
		}
	}
	r.registrar.AddClaim(claim)
}

// HandleAnnouncement ignores an announcement for another member set, because holders of retired keys can confirm a log for theirs.
// A link shows only that a node can reach some signer of its member, so a token counts only with a signature.
func (r *Recovery) HandleAnnouncement(sender *local.Peer, message *wire.NonceAnnouncement) {
	m, verifier := r.member, r.member.Trust.GetLatestVerifier()
	if message.MemberSetHash != verifier.MemberSetHash {
		return
	}
	if message.Token != 0 {
		signed := protocol.RecordReplacement{MemberSetHash: message.MemberSetHash, Member: sender.ID, Receiver: m.Self.ID, LogNonce: message.LogNonce, Token: message.Token}
		index, isMember := verifier.MemberSet.FindIndex(sender.ID)
		if !isMember || !r.signatureChecks.AdmitCost(m.Now.Monotonic, sender.ID, 1) || !verifier.VerifyIdentitySignature(index, signed.BuildMessage(verifier.NetworkID), message.Signature) {
			return
		}
	}
	presentation := restart.Presentation{Member: sender.ID, LogNonce: message.LogNonce, Kind: restart.KindAnnouncement}
	r.queueClaim(sender, restart.Claim{Presentation: presentation, Token: message.Token, Claimant: message.Claimant})
}

// HandleNonceBatch sends the responses that have waited for the records.
func (r *Recovery) HandleNonceBatch(batch *restart.Batch) {
	r.sendResponses(r.registrar.FinishBatch(r.member.Now.Monotonic, batch))
}

func (r *Recovery) sendResponses(responses []restart.Response) {
	for _, response := range responses {
		peer := r.member.GetPeer(response.Member)
		_, isReportRequest := response.Message.(*wire.ReportRequest)
		if !response.Status.IsRefused && (response.Kind == restart.KindAnnouncement && response.Token == 0 || response.HasRemoteSigner && !isReportRequest) {
			r.registrar.RequestRenewal(response.Claim)
		}
		if response.Status.IsRefused || response.Kind == restart.KindAnnouncement {
			response.Status.IsOwnerSilent = response.Status.IsRefused && peer.ProcessCount < 2
			r.member.SendStream(&response.Status, peer)
			continue
		}
		isFencing, reservation := response.Kind == restart.KindRequest, r.reserveRounds(&response.Claim)
		switch request := response.Message.(type) {
		case *wire.RecoveryRequest:
			r.sendReply(peer, &wire.RecoveryReply{Nonce: request.Nonce, IsFencing: isFencing, Record: response.Status.Record, Reservation: reservation})
		case *wire.ReportRequest:
			r.requestReportSignature(peer.ID, &wire.ReportRequest{Probe: request.Probe, LogNonce: request.LogNonce, IsFencing: isFencing}, response.Status.Record, reservation)
		}
	}
}

// HandleNonceStatus notes the record of sender, and has an announcement with the sender's token signed.
func (r *Recovery) HandleNonceStatus(sender *local.Peer, status *wire.NonceStatus) {
	m, state := r.member, r.announcements.peers.GetState(sender)
	isOwn := status.LogNonce == r.getLogNonce()
	if isOwn || !status.IsRefused {
		state.record = status.Record
	}
	switch {
	case !isOwn:
	case status.IsRefused:
		if sender.IsMember() {
			r.refusers[sender], r.firstRefusedAt = !status.IsOwnerSilent, cmp.Or(r.firstRefusedAt, m.Now.Monotonic)
		}
	case status.Record == status.LogNonce:
		state.sentCount, state.nextAt = 0, 0
	case status.Token != 0 && state.awaitsToken && r.mayAnnounce() && m.HasKeys:
		state.awaitsToken = false
		m.RequestUnlogged(signer.UnloggedRequest{Replacement: &protocol.RecordReplacement{
			MemberSetHash: m.Verifier.MemberSetHash, Member: m.Self.ID, Receiver: sender.ID, LogNonce: status.LogNonce, Token: status.Token,
		}})
	}
}

// HandleNonceRelease lets another process of sender replace one that has halted.
func (r *Recovery) HandleNonceRelease(sender *local.Peer, release *wire.NonceRelease) {
	r.registrar.ReleaseProcess(sender.ID, release.InstanceID)
}

// HandleLinks records the open links of peer.
func (r *Recovery) HandleLinks(peer protocol.MemberID, links wire.LinkSet) {
	r.instanceID = cmp.Or(links.OwnID, r.instanceID)
	r.registrar.SetLinks(r.member.Now.Monotonic, peer, links)
}

// IsRefused reports whether an honest member withholds its reply, because it is linked to another process of this member.
func (r *Recovery) IsRefused() bool {
	return !r.fence.HasHorizon() && len(r.refusers) > protocol.ComputeFaultLimit(len(r.member.Members))
}

// IsAwaitingDeadLink reports whether the refusals may be due to an earlier process that has lost power. No honest peer has heard from a second one.
func (r *Recovery) IsAwaitingDeadLink() bool {
	if !r.IsRefused() {
		return false
	}
	respondingCount := 0
	for _, isOwnerResponding := range r.refusers {
		if isOwnerResponding {
			respondingCount++
		}
	}
	return respondingCount <= protocol.ComputeFaultLimit(len(r.member.Members)) && r.member.Now.Monotonic < r.firstRefusedAt+deadLinkTimeout
}
