package recovery

import (
	"cmp"
	"time"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/restart"
	"laketon.example/laketon/internal/signer"
)

// A process that is cut off cannot know whether another machine has obtained witnesses meanwhile. Its peers refuse that machine for
// longer than restart.SilenceLimit, unless its links are reset. So it recovers after that time, and when a quorum's links are gone.
// Contact with n-q members leaves that machine too few witnesses. Requiring more would stop the survivors of every stall, which could then not repair a returning peer's record.

const (
	// After queryDelay without contact, the member queries all others, and repeats that every queryInterval.
	queryDelay    = restart.SilenceLimit / 2
	queryInterval = queryDelay / 2
	// silenceRoundTripCount lengthens the limit in a very slow network. Another machine needs more round trips before it can sign.
	silenceRoundTripCount = 3
)

// contact tracks when the member was last known to be connected.
type contact struct {
	// confirmedAt is the time of the latest new round, or of the query that n-q members have answered.
	confirmedAt time.Duration
	position    signer.Position
	// repliers holds the members that have replied since queriedAt. It is nil while no query is open.
	repliers               map[*local.Peer]bool
	queriedAt, nextQueryAt time.Duration
}

func (r *Recovery) confirmContact(confirmedAt time.Duration) {
	r.contact = contact{confirmedAt: confirmedAt, position: r.member.GetPosition(), nextQueryAt: confirmedAt + queryDelay}
}

// isUnreserved reports whether rounds and replies do not count as contact, because a rival may have had witnesses.
func (r *Recovery) isUnreserved() bool { return r.IsPast && r.lapse.isOpen }

// noteReply takes a reply to the current probe.
func (r *Recovery) noteReply(sender *local.Peer) {
	if m, contact := r.member, &r.contact; contact.repliers != nil && !r.isUnreserved() {
		if contact.repliers[sender] = true; len(contact.repliers) >= len(m.Members)-m.Verifier.QuorumSize {
			r.confirmContact(contact.queriedAt)
		}
	}
}

// noteRequest ends the backoff for a member that has resumed. The backlog of its pause may have used up the budget for this member's latest request.
func (r *Recovery) noteRequest(sender *local.Peer) {
	if _, hasReplied := r.fence.FindReply(sender.ID); !hasReplied && sender.IsMember() && r.IsAwaitingQuorum() {
		r.askCount, r.nextAskAt = 0, min(r.nextAskAt, r.member.Now.Monotonic+restart.ProbeDelay/2)
	}
}

func (r *Recovery) getSilenceDeadline() time.Duration {
	return r.contact.confirmedAt + max(restart.SilenceLimit, silenceRoundTripCount*r.member.GetQuorumRoundTrip())
}

// CheckSilence must precede the handling of any event at the current time.
func (r *Recovery) CheckSilence() {
	if r.member.Now.Monotonic >= r.getSilenceDeadline() {
		r.handleLostContact()
	}
}

// handleLostContact also drops the replies of a recovery that has had no quorum, because their senders may become witnesses of another machine.
func (r *Recovery) handleLostContact() {
	m := r.member
	if r.Suspension != "" || m.HaltReason != "" || !r.fence.HasHorizon() && !r.fence.HasReplies() {
		r.confirmContact(m.Now.Monotonic)
		return
	}
	formerHorizon := cmp.Or(r.fence.GetHorizon(), r.formerHorizon)
	r.restartRecovery(r.IsCurrent())
	r.formerHorizon, r.hasLostContact, m.Actions.IsGrantOutdated = formerHorizon, true, r.hasLease
}

// restoreHorizon reports whether matches have just shown that no other machine has signed since the loss of contact.
// This process has run throughout, so its former horizon still holds, and it can seal its open batches.
func (r *Recovery) restoreHorizon() bool {
	isConfirmed := !r.hasLease && r.fence.HasMatches() && r.GetLogState() == restart.LogConfirmed && r.isLogTrusted() && len(r.verifying) == 0
	// With an accepted risk, the member needs the rounds of its rivals again.
	if r.formerHorizon == nil || r.log.IsRiskAccepted() || r.fence.HasHorizon() || !r.HasQuorum || !isConfirmed || !r.fence.IsReserved(r.member.GetPosition()) {
		return false
	}
	r.fence.AdoptHorizon(*r.formerHorizon)
	return true
}

// maintainContact sends the queries that are due.
func (r *Recovery) maintainContact() {
	m, contact := r.member, &r.contact
	// The holder of a lease waits for the silence limit, so that a standby can take over without a new horizon.
	wasIsolated := r.isIsolated
	if r.isIsolated = len(m.Members)-m.LinkedCount >= m.Verifier.QuorumSize; r.isIsolated && !wasIsolated && !r.hasLease {
		r.handleLostContact()
	}
	// One peer can relay rounds.
	if contact.position != m.GetPosition() && !r.isIsolated && !r.isUnreserved() {
		nextQueryAt := contact.nextQueryAt
		if r.confirmContact(m.Now.Monotonic); r.lapse.isOpen {
			contact.nextQueryAt = nextQueryAt
		}
	}
	m.HasReached(r.getSilenceDeadline())
	r.hasLostContact = r.hasLostContact && !r.HasQuorum
	if !r.HasQuorum || r.getLogNonce() == 0 || !m.HasReached(contact.nextQueryAt) {
		return
	}
	if contact.nextQueryAt = m.ScheduleAfter(queryInterval); contact.repliers == nil {
		contact.repliers, contact.queriedAt = make(map[*local.Peer]bool), m.Now.Monotonic
	}
	m.SendStream(r.buildRequest(), m.SamplePeers(len(m.Members), func(peer *local.Peer) bool { return peer.IsMember() && (r.lapse.isOpen || !contact.repliers[peer]) })...)
}

// IsAwaitingQuorum reports whether the member recovers because it has lost contact, and has not regained it.
func (r *Recovery) IsAwaitingQuorum() bool { return r.hasLostContact && !r.HasQuorum }
