package recovery

import (
	"slices"
	"time"

	"laketon.example/laketon/internal/admission"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// Voting needs no route between each two members of a quorum, so one that lacks reservations asks for them through a third.
// Those renewals are signed. Nothing else is trusted: a false request only reserves rounds for a log that may not exist.

const (
	// A member repeats its request every relayRequestInterval, through relayCount peers. Each request lasts for relayLifetime.
	relayRequestInterval = time.Second
	relayCount           = 2
	relayLifetime        = 4 * time.Second
	// A relay passes a request on to maxRelayTargetCount members, and one request in each relayForwardingCost, after a burst of a second.
	// It passes on no more of one requester than an honest one sends.
	maxRelayTargetCount = 4
	relayForwardingCost = 30 * time.Millisecond
)

// relaying is the state of this member as a requester and as a relay.
type relaying struct {
	requestedAt, nextRequestAt time.Duration
	// receivedAt is the time of the latest valid renewal that came through a relay, or 0.
	receivedAt time.Duration
	forwarding admission.Pacer
}

// hasDirectReservation reports whether peer has reserved the current round on its link.
func (r *Recovery) hasDirectReservation(peer *local.Peer) bool {
	return r.peers.GetState(peer).directLastRound >= r.member.Round
}

// requestRelays asks for the reservations that have not come directly: during a lapse, and for as long as relays supply some.
func (r *Recovery) requestRelays() {
	m, own := r.member, &r.relaying
	isSupplied := own.receivedAt != 0 && m.Now.Monotonic < own.receivedAt+max(relayLifetime, m.ScalePeriod(float64(restart.CountReservedRounds(len(m.Members)))))
	if !r.IsReservationOverdue() && !isSupplied || r.getLogNonce() == 0 || !m.HasReached(own.nextRequestAt) {
		return
	}
	own.requestedAt, own.nextRequestAt = m.Now.Monotonic, m.ScheduleAfter(relayRequestInterval)
	request := &wire.ReservationRelay{Requester: m.Self.ID, LogNonce: r.getLogNonce()}
	for _, peer := range m.Others {
		if !r.hasDirectReservation(peer) {
			request.Targets = append(request.Targets, peer.ID)
		}
	}
	if len(request.Targets) > 0 {
		m.SendStream(request, m.SamplePeers(relayCount, func(peer *local.Peer) bool { return peer.IsMember() && r.hasDirectReservation(peer) })...)
	}
}

// HandleRelayRequest passes on a request of sender, or notes one that sender has passed on.
func (r *Recovery) HandleRelayRequest(sender *local.Peer, request *wire.ReservationRelay) {
	m, own, senderPacer := r.member, &r.relaying, &r.peers.GetState(sender).forwarding
	switch {
	case request.Requester == m.Self.ID || m.Verifier.MemberSet.FindMember(request.Requester) == nil && request.Requester != sender.ID:
	case request.Requester != sender.ID:
		r.registrar.AddRelay(request.Requester, restart.Relay{ID: sender.ID, LogNonce: request.LogNonce, ExpiresAt: m.Now.Monotonic + relayLifetime})
	case own.forwarding.GetBacklog(m.Now.Monotonic) < time.Second && senderPacer.GetBacklog(m.Now.Monotonic) < relayRequestInterval:
		own.forwarding.ChargeCost(m.Now.Monotonic, relayForwardingCost)
		senderPacer.ChargeCost(m.Now.Monotonic, relayRequestInterval)
		isTarget := func(peer *local.Peer) bool {
			_, isListed := slices.BinarySearch(request.Targets, peer.ID)
			return isListed && peer != sender
		}
		// The request also lists each silent member, so those that reserve rounds for this one go first.
		targets := m.SamplePeers(maxRelayTargetCount, func(peer *local.Peer) bool { return isTarget(peer) && r.hasDirectReservation(peer) })
		targets = append(targets, m.SamplePeers(maxRelayTargetCount-len(targets), func(peer *local.Peer) bool { return isTarget(peer) && !r.hasDirectReservation(peer) })...)
		m.SendStream(&wire.ReservationRelay{Requester: sender.ID, LogNonce: request.LogNonce}, targets...)
	}
}

// isPastOrCurrentNonce excludes a higher related nonce, which a relay has forged. To its signer, this log's own ballot can be a rival's.
func (r *Recovery) isPastOrCurrentNonce(logNonce uint64) bool {
	return logNonce <= r.log.GetLogNonce() && signer.AreNoncesRelated(logNonce, r.log.GetLogNonce())
}

// HandleRelayedRenewal passes on a renewal of sender for another member, or counts one for this member that sender has passed on.
// An invalid one blames nobody, because a relay does not verify it.
func (r *Recovery) HandleRelayedRenewal(sender *local.Peer, report *protocol.RoundReport) {
	m, own := r.member, &r.relaying
	index, isMember := m.Verifier.MemberSet.FindIndex(report.Member)
	requesterIndex, isForMember := m.Verifier.MemberSet.FindIndex(report.Requester)
	switch {
	case report.Nonce != 0 || !isMember || !isForMember || report.Member == m.Self.ID || report.MemberSetHash != m.Verifier.MemberSetHash:
	case report.Requester != m.Self.ID:
		if report.Member == sender.ID {
			m.SendStream(report, m.Members[requesterIndex])
		}
	case own.requestedAt == 0 || m.Now.Monotonic > own.requestedAt+relayLifetime || !r.isPastOrCurrentNonce(report.LogNonce):
	case m.Verifier.VerifyIdentitySignature(index, report.BuildMessage(m.Verifier.NetworkID), report.Signature):
		if r.fence.AddReservation(report.Member, report.Reservation); report.Reservation.LastRound >= m.Round {
			own.receivedAt = m.Now.Monotonic
		}
		if r.hasLease {
			m.Actions.RoundReports = append(m.Actions.RoundReports, report)
		}
	}
}
