// Package voter is every member's part in a round: it anchors, reviews the proposal, and sends its votes and complaints.
package voter

import (
	"math"
	"time"

	"laketon.example/laketon/internal/consensus/delivery"
	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/pacemaker"
	"laketon.example/laketon/internal/consensus/payload"
	"laketon.example/laketon/internal/consensus/recovery"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/wire"
)

// attempt is the member's work in one round on one batch.
type attempt struct {
	payload.Review
	isAnchorRequested, isRepeatRequested, isOwnCopyRequested bool
	// isFresh and isReached record the two readings of the wall clock, neither of which is repeated.
	isFresh, isReached bool
	// clockOrigin is the wall time of the monotonic clock's zero at the latest reading.
	clockOrigin time.Time
	// minOrigin and maxOrigin bound that time over the attempt. They differ if the wall clock has stepped.
	minOrigin, maxOrigin time.Time
	// advanceMillis is how far the header's time was ahead of the clock at the first reading.
	advanceMillis int64
	// refusal is set when the member will not prepare this coordinator's proposal.
	refusal local.Reason
	endedAt time.Duration
}

// roundVotes outlasts a change of the tip within a round.
type roundVotes struct {
	// preparedIn is the attempt in which the member asked for its prepare vote.
	preparedIn *attempt
	// logged holds the skip vote and the abstention, by type.
	logged          [protocol.TypeAbstain + 1]*wire.Vote
	isSkipRequested bool
}

func (votes *roundVotes) hasVoted() bool {
	return votes.preparedIn != nil || votes.isSkipRequested || votes.logged != [len(votes.logged)]*wire.Vote{}
}

// Voter holds one member's progress in its current round.
type Voter struct {
	member    *local.Member
	router    *delivery.Router
	pacemaker *pacemaker.Pacemaker
	payload   *payload.Payload
	recovery  *recovery.Recovery
	Clock     ClockGuard
	// TimeFailure is the latest cause for which an attempt at this batch failed on time, or empty.
	TimeFailure local.Reason
	// HasFailedProposal is set once a new header for this batch has been seen from a round that has ended.
	HasFailedProposal bool
	// MaxPreparedBatch is the highest new batch for which the member may sign a prepare vote.
	MaxPreparedBatch uint64
	// IsArchiveFailing extends that limit to skip votes, whose certificates the member could not store either.
	IsArchiveFailing bool

	// keptAdvanceMillis is how far a header may be ahead of the clock in any attempt, because the latest batch was as far ahead. It is usually 0.
	keptAdvanceMillis int64
	// highestBatch is the highest that has been the next batch.
	highestBatch uint64
	// lastPrepared is the latest attempt in which the member prepared a new header, or nil.
	lastPrepared *attempt
	// disagreementRound is the latest round that failed with ReasonClockDisagreement.
	disagreementRound uint64

	attempt *attempt
	votes   roundVotes
	chained chainedAnchor
	// ownCopies holds each peer's first proposal for its latest round, and forwarded the unread copies from collectors.
	ownCopies local.PeerMap[*wire.Proposal]
	forwarded []forwardedCopy
	// earlyAnchorRound is the latest round that this member anchored with a skip vote.
	earlyAnchorRound uint64
	// heldCommits holds the logged commit votes whose headers are unknown or ahead of the wall clock.
	heldCommits []*wire.Vote
}

// New returns the voter of member.
func New(
	member *local.Member, router *delivery.Router, timers *pacemaker.Pacemaker, content *payload.Payload, horizon *recovery.Recovery,
) *Voter {
	return &Voter{
		member: member, router: router, pacemaker: timers, payload: content, recovery: horizon,
		Clock: NewClockGuard(member.Now), attempt: new(attempt), MaxPreparedBatch: math.MaxUint64,
	}
}

// StartAttempt follows a new round, a new tip, or both.
func (v *Voter) StartAttempt(isNewRound, isNewBatch bool) {
	v.HasFailedProposal = v.HasFailedProposal || v.attempt.Proposal.GetHeader() != nil
	v.attempt.endedAt, v.attempt = v.member.Now.Monotonic, &attempt{endedAt: local.Never}
	if isNewRound {
		v.votes = roundVotes{}
	}
	if isNewBatch {
		v.TimeFailure, v.HasFailedProposal = "", false
	}
	if batch := v.member.Child.Batch; batch > v.highestBatch {
		v.highestBatch = batch
		v.keepAdvance()
	}
}

// disagreementRoundCount is for how many rounds of a batch a disagreement of clocks also explains stale headers. It exceeds a likely run of faulty coordinators.
const disagreementRoundCount = 8

// NoteTimeFailure records why the current attempt has failed on time. A header of a faulty coordinator, or of one with a slow clock, looks delayed.
func (v *Voter) NoteTimeFailure(reason local.Reason) {
	if reason == ReasonClockDisagreement {
		v.disagreementRound = v.member.Round
	} else if v.TimeFailure == ReasonClockDisagreement && v.member.Round <= v.disagreementRound+disagreementRoundCount {
		return
	}
	v.TimeFailure = reason
}

// GetAnchor returns this member's anchor for the current round, or nil.
func (v *Voter) GetAnchor() *protocol.Anchor { return v.attempt.Anchor }

// GetRefusal returns why the member refused the current round's proposal, or "".
func (v *Voter) GetRefusal() local.Reason { return v.attempt.refusal }

// TakeAnchor requests this member's anchor, once in each round that allows a new header.
func (v *Voter) TakeAnchor() {
	v.attempt.noteOrigin(computeOrigin(v.member.Now))
	v.takeChainedAnchor()
	if v.attempt.isAnchorRequested || !v.pacemaker.Slot.IsOpen || !v.member.FindJustification().CanExtend || !v.mayAnchor() {
		return
	}
	if v.canReuseChainedAnchor() {
		v.attempt.isAnchorRequested = true
		v.SendAnchor(*v.chained.result)
	} else if _, isDrawn := v.payload.Tickets.GetLowest(); isDrawn {
		v.attempt.isAnchorRequested = true
		v.member.RequestUnlogged(signer.UnloggedRequest{Anchor: v.payload.BuildAnchor(v.member.Round)})
		v.payload.Stamps.NoteAnchor(&v.pacemaker.Slot)
		if m := v.member; m.GetAttempt() == 1 {
			v.payload.Stamps.ScheduleLateRoot(m.Tip.Header, m.GetCoordinatorPeer())
		}
	}
}

func (v *Voter) mayAnchor() bool {
	return v.recovery.MaySign(protocol.TypePrepare) && !v.Clock.HasStepped() && !v.recovery.IsTakingOver()
}

// SendAnchor sends a signed anchor: one of the current attempt, a chained one, or an early one for a retry in the next round.
func (v *Voter) SendAnchor(result signer.UnloggedResult) {
	m, current, message := v.member, v.attempt, &wire.Anchor{Anchor: *result.Anchor, Availability: v.payload.Seals.FindCitedAvailability(result.Anchor)}
	message.Signature = result.Signature
	coordinator := m.GetPeer(m.GetCoordinator(message.Round))
	switch {
	case message.Batch == m.Child.Batch+1 && message.Round >= m.Round && v.chained.isFor(message.Batch, message.Round):
		v.chained.result = &result
		if v.maySendChainedAnchor(&message.Anchor) {
			v.router.SendChainedAnchor(func() bool { return v.attempt != current }, message, v.chained.coordinator)
		}
	case message.Ticket != nil && m.IsConvicted(message.Ticket.Member):
		// The tip has changed while the signer held the request.
	case message.Batch != m.Child.Batch:
	case message.Round == m.Round+1:
		expiresAt := m.Now.Monotonic + m.GetEarlyAnchorLifetime()
		v.router.SendRetryAnchor(func() bool { return v.attempt != current || m.Now.Monotonic > expiresAt }, message)
	case message.Round == m.Round && current.Anchor == nil && v.mayAnchor():
		current.Anchor = &message.Anchor
		// Only the coordinator's own copy has this member's stamp path, which is of use until shortly after the round.
		v.router.SendAnchor(func() bool {
			isDecided := v.attempt != current || v.votes.preparedIn != nil || current.refusal != ""
			return v.hasOwnCopy(coordinator, message.Round) || v.votes.logged[protocol.TypeSkip] != nil || isDecided && message.StampRoot == nil || m.Now.Monotonic > current.endedAt+m.GetBaseDelayBound()
		}, func() bool { return current.Proposal.GetHeader() != nil }, message)
		v.router.RequestProposal(v.buildProposalStopCondition())
	}
}

// RequestRepeat asks for the proposal of a round that allows no new header. No anchor stands for that request at the coordinator.
func (v *Voter) RequestRepeat() {
	m := v.member
	if allowed := m.FindJustification(); !v.attempt.isRepeatRequested && !allowed.CanExtend && len(allowed.Repeatable) > 0 && v.pacemaker.IsCommitWaitOver() {
		v.attempt.isRepeatRequested = true
		v.router.RequestRepeatedProposal(v.buildProposalStopCondition())
	}
}

// buildProposalStopCondition returns the end of the requests for the current attempt's proposal.
func (v *Voter) buildProposalStopCondition() delivery.StopCondition {
	current := v.attempt
	return func() bool {
		return v.attempt != current || v.votes.logged[protocol.TypeSkip] != nil || current.Proposal.GetHeader() != nil
	}
}

// RequestCommit asks for the commit vote as the member leaves a round on its prepare certificate.
// After a skip vote that is still queued, the signer would spend a write on it, although the other members have skipped too.
func (v *Voter) RequestCommit(prepared *safety.AcceptedCertificate) {
	if m := v.member; prepared.Round > m.BaseRound && !m.IsAwaitingSet && !v.pacemaker.HasSkipped(prepared.Round) {
		if request := m.BuildCommitRequest(prepared); v.recovery.MaySignAt(request.Position) && m.HasKeys {
			m.RequestSignature(request)
		}
	}
}

// sendVote sends a logged vote until a certificate supersedes it.
func (v *Voter) sendVote(vote *wire.Vote) {
	m, round := v.member, vote.Statement.Round
	isSuperseded := func() bool { return !m.IsVoteUseful(&vote.Statement) }
	switch {
	case isSuperseded():
	case !vote.Statement.Type.SkipsRound():
		// The commit votes of a run of repeats all stay useful. Retransmitting more than the latest would exceed the recipients' datagram budgets.
		v.router.SendVote(func() bool { return isSuperseded() || m.Round > round+1 }, vote)
	case round == m.Round && v.votes.logged[vote.Statement.Type] == nil:
		v.votes.logged[vote.Statement.Type] = vote
		awaited := wire.AwaitsSkipVotes
		if vote.Statement.Type == protocol.TypeAbstain {
			awaited = wire.AwaitsAbstentions
		}
		v.router.SendSkipVote(isSuperseded, vote, v.recovery.ListIncompletePeers(awaited))
	}
}

// SkipRound requests or repeats the skip vote. An early anchor goes with it, so that the next
// coordinator can propose as soon as it has the skip certificate, which saves the retry a round trip.
func (v *Voter) SkipRound(skipNumber int) {
	m := v.member
	if !v.maySkipWith(protocol.TypeSkip) {
		return
	}
	if !v.votes.isSkipRequested {
		v.pacemaker.NoteSkipAllowed()
	}
	v.votes.isSkipRequested = true
	v.requestOrRepeatVote(protocol.TypeSkip, skipNumber)
	if next := m.GetPeer(m.GetCoordinator(m.Round + 1)); v.attempt.Anchor != nil && v.mayAnchor() && next.IsLinked() && !m.IsConvicted(next.ID) {
		v.earlyAnchorRound = m.Round + 1
		m.RequestUnlogged(signer.UnloggedRequest{Anchor: v.payload.BuildAnchor(m.Round + 1)})
	}
}

// AbstainFromRound requests or repeats the abstention.
func (v *Voter) AbstainFromRound(abstentionNumber int) {
	if v.maySkipWith(protocol.TypeAbstain) {
		v.requestOrRepeatVote(protocol.TypeAbstain, abstentionNumber)
	}
}

func (v *Voter) maySkipWith(voteType protocol.StatementType) bool {
	return v.recovery.MaySign(voteType) && (!v.IsArchiveFailing || v.member.Child.Batch <= v.MaxPreparedBatch)
}

// requestOrRepeatVote requests the skip vote or the abstention, or repeats it once it is logged.
func (v *Voter) requestOrRepeatVote(voteType protocol.StatementType, retryNumber int) {
	vote := v.votes.logged[voteType]
	if vote == nil {
		// The request is repeated while it is unanswered, because a full vote log refuses it.
		v.member.RequestSignature(v.member.BuildSkipRequest(voteType))
		return
	}
	v.router.RepeatSkipVote(vote, retryNumber, v.recovery.ListIncompletePeers(wire.AwaitsSkipVotes))
}

// RequestComplaint complains of the current round.
func (v *Voter) RequestComplaint() {
	if m := v.member; v.recovery.MaySign(protocol.TypePrepare) {
		m.RequestUnlogged(signer.UnloggedRequest{Complaint: &protocol.Complaint{MemberSetHash: m.Verifier.MemberSetHash, Round: m.Round}})
	}
}

// SendComplaint sends a signed complaint of the current round.
func (v *Voter) SendComplaint(result signer.UnloggedResult) {
	if result.Complaint.Round == v.member.Round {
		v.router.SendComplaint(&wire.Complaint{Complaint: *result.Complaint, Share: result.Share})
	}
}

// BuildObservation returns what the pacemaker needs to know about the proposal and this member's votes.
func (v *Voter) BuildObservation() pacemaker.Observation {
	// A member that has prepared a repeat, whose batch has been certified since, can vote for no new header in that round.
	hasUsedVote := v.votes.preparedIn != nil && v.votes.preparedIn != v.attempt
	mayOnlySkip := v.recovery.MaySign(protocol.TypeAbstain) && !v.recovery.MaySign(protocol.TypePrepare)
	mustHurry := v.recovery.MustHurry()
	return pacemaker.Observation{
		HasProposal: v.attempt.Proposal.GetHeader() != nil, HasAnchoredEarly: v.earlyAnchorRound == v.member.Round,
		HasFailed:  v.attempt.refusal != "" || hasUsedVote || mayOnlySkip || mustHurry,
		HasSkipped: v.votes.isSkipRequested, MustAbstain: v.recovery.MustAbstain() || mustHurry,
	}
}
