package recovery

import (
	"cmp"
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
	// A member repeats its request every relayRequestInterval, through relayCount peers and one more for each maxRelayTargetCount targets. Each request lasts for relayLifetime.
	relayRequestInterval = time.Second
	relayCount           = 2
	relayLifetime        = 4 * time.Second
	// Once its next round has been unreserved for expiryTimeout, it also tries trialRelayCount peers that have supplied nothing, because few may have a route to the targets.
	expiryTimeout   = 250 * time.Millisecond
	trialRelayCount = 16
	// A relay passes a request on to maxRelayTargetCount members, and one request in each relayForwardingCost, after a burst of a second.
	// It passes on no more of one requester than an honest one sends.
	maxRelayTargetCount = 16
	relayForwardingCost = 30 * time.Millisecond
	// Other members can cause linkRelayRate messages on one link, divided by the member count, in a period, or in maxLinkRelayInterval if that is shorter.
	// That is at most half of what the receiver takes for a flood.
	linkRelayRate        = 4096
	maxLinkRelayInterval = 500 * time.Millisecond
	// All peers together may exceed their request budgets by one message in each excessCost, after a burst of relayLifetime.
	excessCost = 4 * time.Millisecond
)

// relaying is the state of this member as a requester and as a relay.
type relaying struct {
	requestedAt, nextRequestAt time.Duration
	// receivedAt is the time of the latest valid renewal that came through a relay, or 0.
	receivedAt time.Duration
	// expiringAt is the time since which the next round is not reserved, or 0.
	expiringAt         time.Duration
	forwarding, excess admission.Pacer
}

// AdmitRelayExcess admits a relay's message beyond the request budget of sender. Few links may carry the renewals between two sites.
func (r *Recovery) AdmitRelayExcess(sender *local.Peer) bool {
	return !r.member.IsOffender(sender) && admitCost(&r.relaying.excess, r.member.Now.Monotonic, excessCost)
}

// admitRelayedSend charges a message to receiver that a third member has caused, and reports whether it may be sent.
func (r *Recovery) admitRelayedSend(receiver *local.Peer) bool {
	m := r.member
	cost := min(m.ScalePeriod(1), maxLinkRelayInterval) * time.Duration(len(m.Members)) / linkRelayRate
	return admitCost(&r.peers.GetState(receiver).relayedSends, m.Now.Monotonic, cost)
}

// admitCost charges cost to pacer, unless its backlog has reached relayLifetime.
func admitCost(pacer *admission.Pacer, now, cost time.Duration) bool {
	isAdmitted := pacer.GetBacklog(now) < relayLifetime
	if isAdmitted {
		pacer.ChargeCost(now, cost)
	}
	return isAdmitted
}

// hasDirectReservation reports whether peer has reserved the current round on its link.
func (r *Recovery) hasDirectReservation(peer *local.Peer) bool {
	return r.peers.GetState(peer).directLastRound >= r.member.Round
}

// isRenewalRecent reports whether a renewal that was relayed at receivedAt, which may be 0, can still be needed.
func (r *Recovery) isRenewalRecent(receivedAt time.Duration) bool {
	m := r.member
	return receivedAt != 0 && m.Now.Monotonic < receivedAt+max(relayLifetime, m.ScalePeriod(float64(restart.CountReservedRounds(len(m.Members)))))
}

// areReservationsExpiring reports whether the next round has been unreserved for expiryTimeout. A lapse could cost the only coordinator that reaches a quorum its role.
func (r *Recovery) areReservationsExpiring() bool {
	m, own := r.member, &r.relaying
	next := m.GetPosition()
	if next.Round++; !r.IsPast || !m.HasKeys || m.IsAwaitingSet || r.fence.IsReserved(next) {
		own.expiringAt = 0
		return false
	}
	own.expiringAt = cmp.Or(own.expiringAt, m.Now.Monotonic)
	return m.HasReached(own.expiringAt + expiryTimeout)
}

// requestRelays asks for the reservations that have not come directly: before and during a lapse, and for as long as relays supply some.
func (r *Recovery) requestRelays() {
	m, own := r.member, &r.relaying
	isExpiring := r.areReservationsExpiring()
	if !isExpiring && !r.isRenewalRecent(own.receivedAt) || r.getLogNonce() == 0 || !m.HasReached(own.nextRequestAt) {
		return
	}
	own.requestedAt, own.nextRequestAt = m.Now.Monotonic, m.ScheduleAfter(relayRequestInterval)
	targets := r.listRelayTargets()
	if len(targets) == 0 {
		return
	}
	count := relayCount + len(targets)/maxRelayTargetCount
	relays := r.sampleRelays(count, true)
	// The relays get different targets, because duplicate renewals would use up the request budgets of their links.
	supplierCount := cmp.Or(len(relays), count)
	shareSize := min(len(targets), max(maxRelayTargetCount, (len(targets)+supplierCount-1)/supplierCount))
	if isExpiring {
		count = max(count, len(relays)+trialRelayCount)
	}
	m.Random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	wrapped := slices.Repeat(targets, 2)
	for index, relay := range append(relays, r.sampleRelays(count-len(relays), false)...) {
		share := slices.Sorted(slices.Values(wrapped[index*shareSize%len(targets):][:shareSize]))
		m.SendStream(&wire.ReservationRelay{Requester: m.Self.ID, LogNonce: r.getLogNonce(), Targets: share}, relay)
	}
}

// listRelayTargets returns the members whose direct reservation omits the next round, unless a relayed one leaves time for several requests.
func (r *Recovery) listRelayTargets() (targets []protocol.MemberID) {
	m := r.member
	sufficient := m.GetPosition()
	sufficient.Round += 2 + max(restart.CountReservedRounds(len(m.Members))/2, uint64(relayLifetime/m.ScalePeriod(1)))
	for _, peer := range m.Others {
		if r.peers.GetState(peer).directLastRound <= m.Round && r.lastRelayed[peer].IsBefore(sufficient) {
			targets = append(targets, peer.ID)
		}
	}
	return targets
}

// sampleRelays returns up to count directly connected members that have lately supplied renewals, or that have not.
func (r *Recovery) sampleRelays(count int, hasSupplied bool) []*local.Peer {
	return r.member.SamplePeers(count, func(peer *local.Peer) bool {
		return peer.IsMember() && r.hasDirectReservation(peer) && r.isRenewalRecent(r.peers.GetState(peer).suppliedAt) == hasSupplied
	})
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
		m.SendStream(&wire.ReservationRelay{Requester: sender.ID, LogNonce: request.LogNonce}, local.FilterPeers(targets, r.admitRelayedSend)...)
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
		if requester := m.Members[requesterIndex]; report.Member == sender.ID && r.admitRelayedSend(requester) {
			m.SendStream(report, requester)
		}
	case own.requestedAt == 0 || m.Now.Monotonic > own.requestedAt+relayLifetime || !r.isPastOrCurrentNonce(report.LogNonce):
	case m.Verifier.VerifyIdentitySignature(index, report.BuildMessage(m.Verifier.NetworkID), report.Signature):
		if r.fence.AddReservation(report.Member, report.Reservation); report.Reservation.LastRound >= m.Round {
			own.receivedAt, r.peers.GetState(sender).suppliedAt = m.Now.Monotonic, m.Now.Monotonic
			r.lastRelayed[m.Members[index]] = signer.Position{SetNumber: m.Verifier.MemberSet.Number, Round: report.Reservation.LastRound}
		}
		if r.hasLease {
			m.Actions.RoundReports = append(m.Actions.RoundReports, report)
		}
	}
}
