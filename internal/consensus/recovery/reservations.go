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
	// At most maxRenewalSignatureCount renewals are signed in each renewalSignatureInterval, so that they delay no vote by much.
	maxRenewalSignatureCount = 16
	renewalSignatureInterval = 20 * time.Millisecond
	// A member whose round is not reserved queries its peers after lapseQueryDelay. The reservations are overdue after lapseTimeout.
	lapseQueryDelay = 50 * time.Millisecond
	lapseTimeout    = 500 * time.Millisecond
	// A confirmed log checks every raiseInterval whether it needs a higher ballot. Any faulty member can claim that, so the interval doubles with each request.
	raiseInterval        = 2 * time.Second
	maxRaiseBackoffCount = 10
	// horizonSpread is the number of rounds by which the horizon of a log usually exceeds what one of its witnesses can tell.
	horizonSpread = 2
)

// reserving is the state of the reservations that this member makes for others.
type reserving struct {
	// voted is the position of the latest logged vote.
	voted signer.Position
	// hasEarlierRounds is set once the registrar knows what an earlier process or holder of the lease can have reserved.
	hasEarlierRounds bool
	nextSignatureAt  time.Duration
	// awaitedRound is the last round that can be reserved for a rival of a log whose witness this member is.
	awaitedRound uint64
	// lastHurriedRound ends a run of rounds in which this member abstains without a timeout.
	lastHurriedRound uint64
}

// lapse is an interval in which the member has a horizon, and its round is not reserved.
type lapse struct {
	isOpen    bool
	startedAt time.Duration
}

// NoteLoggedVote lets the member reserve the rounds after position.
func (r *Recovery) NoteLoggedVote(position signer.Position) {
	if r.reserving.voted.IsBefore(position) {
		r.reserving.voted = position
	}
}

func (r *Recovery) computeLastReservedRound(voted signer.Position) uint64 {
	return restart.ComputeLastReservedRound(r.member.Trust, r.member.Verifier.MemberSet.Number, voted)
}

// computeEarlierLastRound bounds what an earlier process or holder of the lease has reserved. This node may be behind the latest logged vote, even by a member set.
func (r *Recovery) computeEarlierLastRound() uint64 {
	position, voted := r.member.GetPosition(), r.reserving.voted
	if voted.SetNumber > position.SetNumber {
		return max(position.Round, voted.Round) + restart.CountReservedRounds(protocol.MaxMemberCount)
	}
	return max(r.computeLastReservedRound(position), r.computeLastReservedRound(voted))
}

// reserveRounds returns the reservation in the reply to a request of claim's sender.
func (r *Recovery) reserveRounds(claim *restart.Claim) protocol.Reservation {
	m := r.member
	reservation := r.registrar.ReserveRounds(claim.Member, claim.LogNonce, r.computeLastReservedRound(r.reserving.voted))
	if claim.Kind == restart.KindRequest {
		// The horizon can be above reservation.RivalRound, because another witness that has restarted states every round that it can have reserved.
		r.reserving.awaitedRound = max(r.reserving.awaitedRound, r.computeLastReservedRound(m.GetPosition())+horizonSpread)
	}
	return reservation
}

// renewReservations sends the renewals that are due.
func (r *Recovery) renewReservations() {
	m, own := r.member, &r.reserving
	if r.Suspension != "" || m.HaltReason != "" || !m.HasKeys || m.IsAwaitingSet {
		return
	}
	signatureCount := 0
	if m.Now.Monotonic >= own.nextSignatureAt {
		signatureCount = maxRenewalSignatureCount
	}
	for _, renewal := range r.registrar.TakeRenewals(m.Now.Monotonic, r.computeLastReservedRound(own.voted), restart.ComputeRenewalInterval(len(m.Members)), m.Self.Index, signatureCount) {
		if !renewal.NeedsSignature {
			m.SendStream(&wire.ReservationRenewal{LogNonce: renewal.LogNonce, Reservation: renewal.Reservation}, m.GetPeer(renewal.Member))
			continue
		}
		own.nextSignatureAt = m.Now.Monotonic + renewalSignatureInterval
		r.requestReportSignature(renewal.Member, &wire.ReportRequest{LogNonce: renewal.LogNonce}, signer.RecordUnknown, renewal.Reservation)
	}
	if r.registrar.HasDueRenewals() {
		m.HasReached(max(own.nextSignatureAt, m.Now.Monotonic+time.Millisecond))
	}
}

func (r *Recovery) addDirectReservation(sender *local.Peer, reservation protocol.Reservation) {
	r.peers.GetState(sender).directLastRound = reservation.LastRound
	r.fence.AddReservation(sender.ID, reservation)
}

// HandleRenewal counts the reservation of a member at claimed. Each process of this member receives those of all its logs.
func (r *Recovery) HandleRenewal(sender *local.Peer, claimed wire.Progress, renewal *wire.ReservationRenewal) {
	if claimed.SetNumber == r.fence.GetSetNumber() && signer.AreNoncesRelated(renewal.LogNonce, r.log.GetLogNonce()) {
		r.addDirectReservation(sender, renewal.Reservation)
	}
}

// HandleLateRenewal takes a renewal of the previous member set, whose sender may have left since. It reports whether message is one.
func (r *Recovery) HandleLateRenewal(sender *local.Peer, message *wire.Message) bool {
	m := r.member
	if m.Verifier.MemberSet.Number == 0 {
		return false
	}
	previous := m.Trust.GetVerifier(m.Verifier.MemberSet.Number - 1)
	switch body := message.Body.(type) {
	case *wire.ReservationRenewal:
		isLate := message.Progress.SetNumber == previous.MemberSet.Number
		if isLate && previous.MemberSet.FindMember(sender.ID) != nil && signer.AreNoncesRelated(body.LogNonce, r.log.GetLogNonce()) {
			r.fence.AddLateReservation(sender.ID, body.Reservation)
		}
		return isLate
	case *protocol.RoundReport:
		isLate := body.Nonce == 0 && body.MemberSetHash == previous.MemberSetHash
		if isLate && r.hasLease && !r.IsPast && r.signatureChecks.AdmitCost(m.Now.Monotonic, sender.ID, 1) {
			m.Actions.RoundReports = append(m.Actions.RoundReports, body)
		}
		return isLate
	}
	return false
}

// relayRenewal passes a signed renewal to the remote signer. A peer can cause two signature checks in each renewal interval, and two in a second.
func (r *Recovery) relayRenewal(sender *local.Peer, report *protocol.RoundReport) {
	m, record := r.member, r.peers.GetState(sender)
	if !r.hasLease || report.MemberSetHash != m.Verifier.MemberSetHash || !r.isPastOrCurrentNonce(report.LogNonce) {
		return
	}
	if interval := restart.ComputeRenewalInterval(len(m.Members)); record.nextRenewalRound <= m.Round+interval {
		record.nextRenewalRound = max(record.nextRenewalRound, m.Round) + (interval+1)/2
	} else if !r.signatureChecks.AdmitCost(m.Now.Monotonic, sender.ID, 1) {
		return
	}
	r.addDirectReservation(sender, report.Reservation)
	m.Actions.RoundReports = append(m.Actions.RoundReports, report)
}

// SetSignerWindow follows the reservations that the remote signer has counted.
func (r *Recovery) SetSignerWindow(window restart.Window) {
	if r.signerWindow = window; r.hasLease {
		r.fence.AdoptWindow(window)
	}
}

// followLapse starts or ends a lapse. Only reservations end it, so it counts as a silence.
func (r *Recovery) followLapse() {
	m := r.member
	isOpen := m.HasKeys && r.getLogNonce() != 0 && !m.IsAwaitingSet && r.fence.HasHorizon() && !r.fence.IsReserved(m.GetPosition())
	if isOpen != r.lapse.isOpen {
		r.lapse = lapse{isOpen, m.Now.Monotonic}
		if isOpen {
			r.contact.nextQueryAt = m.Now.Monotonic + lapseQueryDelay
		} else {
			r.confirmContact(m.Now.Monotonic)
		}
	}
	if isOpen {
		m.HasReached(r.lapse.startedAt + lapseTimeout)
	}
}

// IsReservationOverdue reports whether the member is past its horizon, and has long lacked the reservations for its round.
func (r *Recovery) IsReservationOverdue() bool {
	return r.IsPast && r.lapse.isOpen && r.member.Now.Monotonic >= r.lapse.startedAt+lapseTimeout
}

// needsVoteToReserve reports whether the member must abstain although its round is not reserved. Two members that have
// missed many rounds can each need the other's reservation, which needs a recent vote.
func (r *Recovery) needsVoteToReserve() bool {
	return r.IsReservationOverdue() && r.computeLastReservedRound(r.reserving.voted) < r.member.Round
}

// ListIncompletePeers returns the members whose requests include awaited, while a run of rounds may need their votes.
func (r *Recovery) ListIncompletePeers(awaited wire.AwaitedVotes) []*local.Peer {
	if r.member.Round > r.reserving.awaitedRound {
		return nil
	}
	return local.FilterPeers(r.member.Others, func(peer *local.Peer) bool { return r.peers.GetState(peer).awaited >= awaited })
}

// MustHurry reports whether the member abstains without a timeout. The previous round has needed abstentions, and so will each up to a peer's horizon.
// A run has a fixed end, and the next one starts only with a round that has timed out, so no faulty peer can prolong it.
func (r *Recovery) MustHurry() bool {
	m, own := r.member, &r.reserving
	if m.Round > own.awaitedRound {
		return false
	}
	if previous := m.FindCertificate(m.Round - 1); previous == nil || previous.Type != protocol.TypeAbstain {
		return false
	}
	if m.Round-1 > own.lastHurriedRound {
		own.lastHurriedRound = own.awaitedRound
	}
	return m.Round <= own.lastHurriedRound && r.MaySign(protocol.TypeAbstain)
}

// awaitRivalRounds restarts the fallback's wait with each batch in the rounds of a rival, because the cluster advances without this member.
func (r *Recovery) awaitRivalRounds() {
	m := r.member
	if batch := m.Head.Header.Batch; batch != r.headBatch {
		if r.headBatch = batch; r.fence.IsReservedForRival(m.Head.GetPosition()) {
			r.maySkip, r.fallbackStartedAt = false, m.Now.Monotonic
		}
	}
}

// selectBallot returns the ballot of a fencing request. A machine that waits for a rotation must not stop the one that has the keys.
func (r *Recovery) selectBallot(isFencing bool) uint64 {
	if !isFencing || r.buildClaimant().LacksKeys {
		return 0
	}
	if r.log.IsRiskAccepted() && r.ballot != 0 {
		return r.ballot
	}
	if r.ballot = r.fence.SelectBallot(r.ballot); r.firstBallot == 0 && !r.hasLease {
		r.fence.DropWitnessesBelow(r.ballot)
	}
	r.firstBallot = cmp.Or(r.firstBallot, r.ballot)
	return r.ballot
}

// replaceRejectedBallot reports whether a log with an accepted risk has just taken a higher ballot, for which it needs all its witnesses again.
// That log, or its remote signer, adopts any ballot that q-1 members have accepted. So its horizon must come from witnesses of the highest one that it requests.
func (r *Recovery) replaceRejectedBallot() bool {
	if r.ballot == 0 || !r.HasQuorum || r.fence.HasHorizon() || !r.fence.LacksWitnessesAtRisk() || !r.fence.HasSupersedingRival(r.ballot) {
		return false
	}
	r.ballot = r.fence.SelectBallot(r.ballot)
	r.firstBallot = r.ballot
	r.fence.DropWitnessesBelow(r.ballot)
	return true
}

// raiseBallot asks for a higher ballot while some member holds a rival's, and q others can accept one. The member would otherwise tolerate one fault fewer for good.
// Only a log whose round is reserved does that, because another may have replaced it.
func (r *Recovery) raiseBallot() {
	m, ballot := r.member, r.fence.GetBallot()
	if r.hasLease {
		ballot = r.signerWindow.Ballot
	}
	if m.Now.Monotonic < r.nextRaiseAt || !r.mayAnnounce() || !r.MaySign(protocol.TypePrepare) {
		return
	}
	if r.nextRaiseAt = m.Now.Monotonic + raiseInterval; m.LinkedCount > m.Verifier.QuorumSize && r.fence.HasSupersedingRival(ballot) {
		r.raiseCount++
		r.nextRaiseAt = m.Now.Monotonic + raiseInterval<<min(r.raiseCount, maxRaiseBackoffCount)
		request := r.buildRequest()
		request.Ballot = r.selectBallot(true)
		m.SendStream(request, m.Others...)
	}
}

// isWitness reports whether a reply to a fencing request has accepted a ballot of this recovery. A faulty member could otherwise lower the log's ballot.
func (r *Recovery) isWitness(isFencing bool, reservation protocol.Reservation) bool {
	return isFencing && reservation.Ballot >= r.firstBallot
}
