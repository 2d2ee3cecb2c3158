package recovery

import (
	"math"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/wire"
)

const (
	// In each announcementInterval, up to announcementCount peers that have not recorded the log nonce get an announcement.
	announcementInterval = time.Second
	announcementCount    = 16
	// The interval for one peer doubles up to maxAnnouncementBackoffCount times.
	maxAnnouncementBackoffCount = 4
)

// announcements tracks which peers have recorded this process's log nonce.
type announcements struct {
	peers  local.PeerMap[peerAnnouncement]
	nextAt time.Duration
	// isReleased is set once a halted process has released the nonce.
	isReleased bool
}

type peerAnnouncement struct {
	isRecorded bool
	sentCount  int
	nextAt     time.Duration
}

// getLogNonce returns 0 while this process cannot sign, so that its requests end no other process's record.
func (r *Recovery) getLogNonce() uint64 {
	if r.member.HaltReason != "" || r.Suspension != "" {
		return 0
	}
	return r.log.GetLogNonce()
}

// getConfirmedIDLimit makes every joiner's initial record match. The fence counts such a match only for the member sets with that joiner.
func (r *Recovery) getConfirmedIDLimit() protocol.MemberID { return math.MaxUint32 }

// mayAnnounce excludes the machine that lacks the current keys, of two that run side by side during a rotation.
func (r *Recovery) mayAnnounce() bool {
	m := r.member
	return r.getLogNonce() != 0 && r.fence.HasHorizon() && r.GetLogState() == restart.LogConfirmed && (m.HasKeys || !m.Self.IsMember())
}

func (r *Recovery) sendAnnouncement(peer *local.Peer, token uint64) {
	m, state := r.member, r.announcements.peers.GetState(peer)
	// The repetition with a token belongs to the same attempt.
	if token == 0 {
		state.nextAt = m.Now.Monotonic + announcementInterval<<min(state.sentCount, maxAnnouncementBackoffCount)
		state.sentCount++
	}
	m.SendStream(&wire.NonceAnnouncement{MemberSetHash: m.Verifier.MemberSetHash, LogNonce: r.getLogNonce(), Token: token, HasRemoteSigner: r.hasLease}, peer)
}

// announceOnNewLink tells a peer, which may have restarted or lost its records, which link has the log nonce.
func (r *Recovery) announceOnNewLink(peer *local.Peer) {
	*r.announcements.peers.GetState(peer) = peerAnnouncement{}
	if r.mayAnnounce() {
		r.sendAnnouncement(peer, 0)
	}
}

// exchangeNonces passes the waiting nonces of other members to the records, and announces or releases this process's.
func (r *Recovery) exchangeNonces() {
	m, own := r.member, &r.announcements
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
		m.SendStream(&wire.NonceRelease{LogNonce: r.log.GetLogNonce()}, m.Others...)
	case m.Now.Monotonic >= own.nextAt && r.mayAnnounce():
		own.nextAt = m.Now.Monotonic + announcementInterval
		isDue := func(peer *local.Peer) bool {
			state := own.peers.GetState(peer)
			return !state.isRecorded && m.Now.Monotonic >= state.nextAt
		}
		for _, peer := range m.SamplePeers(announcementCount, isDue) {
			r.sendAnnouncement(peer, 0)
		}
	}
}

func (r *Recovery) queueRequest(sender *local.Peer, logNonce uint64, confirmedIDLimit protocol.MemberID, hasRemoteSigner bool, request wire.Body) {
	presentation := restart.Presentation{Member: sender.ID, LogNonce: logNonce, Kind: restart.KindRequest}
	if r.member.Self.ID < confirmedIDLimit {
		presentation.Kind = restart.KindContinuingRequest
	}
	r.registrar.AddClaim(restart.Claim{Presentation: presentation, HasRemoteSigner: hasRemoteSigner, Message: request})
}

// HandleAnnouncement ignores an announcement for another member set, because holders of retired keys can confirm a log for theirs.
func (r *Recovery) HandleAnnouncement(sender *local.Peer, message *wire.NonceAnnouncement) {
	if message.MemberSetHash == r.member.Trust.GetLatestVerifier().MemberSetHash {
		presentation := restart.Presentation{Member: sender.ID, LogNonce: message.LogNonce, Kind: restart.KindAnnouncement}
		r.registrar.AddClaim(restart.Claim{Presentation: presentation, Token: message.Token, HasRemoteSigner: message.HasRemoteSigner})
	}
}

// HandleNonceBatch sends the responses that have waited for the records.
func (r *Recovery) HandleNonceBatch(batch *restart.Batch) {
	r.sendResponses(r.registrar.FinishBatch(r.member.Now.Monotonic, batch))
}

func (r *Recovery) sendResponses(responses []restart.Response) {
	for _, response := range responses {
		peer := r.member.GetPeer(response.Member)
		if response.Status.IsRefused || response.Kind == restart.KindAnnouncement {
			r.member.SendStream(&response.Status, peer)
			continue
		}
		switch request := response.Message.(type) {
		case *wire.RecoveryRequest:
			r.sendReply(peer, request, response.Status.IsMatch)
		case *wire.ReportRequest:
			r.requestReportSignature(peer.ID, request, response.Status.IsMatch)
		}
	}
}

// HandleNonceStatus notes whether sender has recorded the log nonce, and repeats an announcement with the sender's token.
func (r *Recovery) HandleNonceStatus(sender *local.Peer, status *wire.NonceStatus) {
	if status.LogNonce != r.getLogNonce() {
		return
	}
	state := r.announcements.peers.GetState(sender)
	state.isRecorded = status.IsMatch
	switch {
	case status.IsMatch:
		state.sentCount, state.nextAt = 0, 0
	case status.IsRefused && sender.IsMember():
		r.refusers[sender] = true
	case status.Token != 0 && r.mayAnnounce():
		r.sendAnnouncement(sender, status.Token)
	}
}

// HandleNonceRelease lets another process of sender replace one that has halted.
func (r *Recovery) HandleNonceRelease(sender *local.Peer, release *wire.NonceRelease) {
	r.registrar.ReleaseNonce(sender.ID, release.LogNonce)
}

// HandleLinks records the open links of peer.
func (r *Recovery) HandleLinks(peer protocol.MemberID, links wire.LinkSet) {
	r.registrar.SetLinks(peer, links)
}

// IsRefused reports whether an honest member withholds its reply, because it is linked to another process of this member.
func (r *Recovery) IsRefused() bool {
	return !r.fence.HasHorizon() && len(r.refusers) > protocol.ComputeFaultLimit(len(r.member.Members))
}
