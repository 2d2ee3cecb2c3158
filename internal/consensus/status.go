package consensus

import (
	"slices"

	"laketon.example/laketon/internal/consensus/local"
	"laketon.example/laketon/internal/consensus/safety"
	"laketon.example/laketon/internal/consensus/voter"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/restart"
)

// State summarizes whether a member takes part in rounds.
type State string

// The states of a member.
const (
	StateVoting     State = "voting"
	StateRecovering State = "recovering"
	StateStalled    State = "stalled"
	StateHalted     State = "halted"
)

// Reasons for a leaderless round.
const (
	ReasonNoQuorum          Reason = "no_quorum"
	ReasonClockDisagreement        = voter.ReasonClockDisagreement
	ReasonNetworkDelay             = voter.ReasonNetworkDelay
	ReasonCoordinatorDown   Reason = "coordinator_down"
	ReasonInvalidProposal          = voter.ReasonInvalidProposal
	ReasonTimeout           Reason = "timeout"
	// ReasonNotStarted and ReasonFutureTime mean that this member's clock has not reached the genesis time, or the latest certified time.
	ReasonNotStarted Reason = "not_started"
	ReasonFutureTime Reason = "future_time"
)

// Reasons for recovering.
const (
	ReasonCatchingUp         Reason = "catching_up"
	ReasonAwaitingHorizon    Reason = "awaiting_horizon"
	ReasonVoteLogLost        Reason = "vote_log_lost"
	ReasonVoteLogUnconfirmed Reason = "vote_log_unconfirmed"
	ReasonPreviousLinkOpen   Reason = "previous_link_open"
	ReasonNotMember          Reason = "not_a_member"
	ReasonKeysMissing        Reason = "keys_missing"
	ReasonClockStep          Reason = "clock_step"
)

// Reasons for halting.
const (
	ReasonFork          Reason = "fork"
	ReasonSecondProcess        = local.ReasonSecondProcess
	ReasonDiskFailure   Reason = "disk_failure"
)

// Status is a snapshot of an engine.
type Status struct {
	State  State
	Reason Reason
	// SetNumber and Round are the current position, and Batch the latest certified batch.
	SetNumber   uint32
	Round       uint64
	Batch       uint64
	Coordinator protocol.MemberID
	// IsCatchingUp is set while Batch may be far from the cluster's latest batch, or below one
	// that this member delivered before a restart.
	IsCatchingUp bool
	// IsAwaitingSet is set while the member holds a handover, but lacks the member set that it names.
	IsAwaitingSet bool
	// LeaderlessReason is set while the current round has outlasted its slot.
	LeaderlessReason Reason
}

// noQuorumSkipCount skip votes have reached every collector that will get one, and none has found a quorum.
const noQuorumSkipCount = 4

// GetStatus returns the state after the latest AdvanceState.
func (e *Engine) GetStatus() Status {
	m, slot := e.member, &e.pacemaker.Slot
	isBehind, latest := !e.recovery.IsCurrent() || m.IsAwaitingSet, m.Trust.GetLatestVerifier().MemberSet
	status := Status{
		State: StateVoting, SetNumber: m.Verifier.MemberSet.Number, Round: m.Round, Batch: m.Head.Header.Batch,
		Coordinator: m.GetCoordinator(e.pacemaker.GetActiveRound()), IsCatchingUp: isBehind || e.recovery.MayLackDeliveredBatch(),
		IsAwaitingSet: m.IsAwaitingSet,
	}
	if e.reportedAt == e.progress {
		status.LeaderlessReason = e.findLeaderlessReason()
	}
	switch {
	case m.HaltReason != "":
		status.State, status.Reason = StateHalted, m.HaltReason
	case m.Self.ID < latest.NextMemberID && latest.FindMember(m.Self.ID) == nil:
		// The member was removed, so nobody sends it certificates.
		status.State, status.Reason, status.IsCatchingUp = StateRecovering, ReasonNotMember, true
	case e.recovery.Suspension != "":
		status.State, status.Reason = StateRecovering, e.recovery.Suspension
	case e.lacksLatestKeys, m.Self.IsMember() && !m.HasKeys && (!isBehind || m.Verifier.MemberSet.Number >= latest.Number):
		status.State, status.Reason = StateRecovering, ReasonKeysMissing
	case e.recovery.IsAwaitingDeadLink():
		status.State, status.Reason = StateRecovering, ReasonPreviousLinkOpen
	case e.recovery.IsRefused():
		status.State, status.Reason = StateRecovering, ReasonSecondProcess
	case isBehind:
		status.State, status.Reason = StateRecovering, ReasonCatchingUp
	case !m.Self.IsMember():
		status.State, status.Reason = StateRecovering, ReasonNotMember
	case e.voter.Clock.HasStepped():
		status.State, status.Reason = StateRecovering, ReasonClockStep
	case e.recovery.IsAwaitingQuorum(), e.recovery.IsReservationOverdue():
		status.State, status.Reason = StateStalled, ReasonNoQuorum
	case e.recovery.IsLogLost():
		status.State, status.Reason = StateRecovering, ReasonVoteLogLost
	case e.recovery.IsAwaitingWitnesses(), e.recovery.MustAbstain() && e.recovery.GetLogState() != restart.LogConfirmed:
		status.State, status.Reason = StateRecovering, ReasonVoteLogUnconfirmed
	case !e.recovery.IsPast:
		status.State, status.Reason = StateRecovering, ReasonAwaitingHorizon
	case m.Head.Certificate == nil && slot.DueAt > m.Now.Monotonic+m.ScalePeriod(1):
		status.State, status.Reason = StateStalled, ReasonNotStarted
	case slot.IsOpen && m.Now.Monotonic >= e.pacemaker.GetSlotEnd():
		status.State, status.Reason = StateStalled, e.findLeaderlessReason()
	case status.IsCatchingUp:
		status.State, status.Reason = StateRecovering, ReasonCatchingUp
	}
	return status
}

// IsCollecting reports whether this member coordinates, searches for invalid shares, or holds more skip votes than the faulty members alone can send.
func (e *Engine) IsCollecting() bool {
	m := e.member
	// While the head's child awaits its commit certificate, the next coordinator is only on standby.
	round := m.Round
	if missingRound := m.FindJustification().MissingRound; missingRound != 0 && !e.router.IsProposing() {
		round = missingRound
	}
	return m.GetCoordinator(round) == m.Self.ID || e.collector.IsSearching() || e.collector.CountSkipVotes() > protocol.ComputeFaultLimit(len(m.Members))
}

// IsVoteUseful reports whether the engine would send vote if it were signed now.
func (e *Engine) IsVoteUseful(vote *protocol.Statement) bool { return e.member.IsVoteUseful(vote) }

// ListCollectors returns the members that get the current round's votes, which may include this one.
func (e *Engine) ListCollectors() (ids []protocol.MemberID) {
	for _, peer := range e.router.ListRoundRecipients() {
		ids = append(ids, peer.ID)
	}
	// A member on a local network uses no collector, but distant members may use it.
	if self := e.member.Self; e.router.IsCollector(self) && !slices.Contains(ids, self.ID) {
		ids = append(ids, self.ID)
	}
	return ids
}

// findLeaderlessReason explains the attempt e.progress, which the member may just have left.
func (e *Engine) findLeaderlessReason() Reason {
	switch m := e.member; {
	case !m.HasLinkedQuorum:
		return ReasonNoQuorum
	case m.Head.Certificate == nil && m.Now.GetUnixMillis() < m.Verifier.StartTimeUnixMillis:
		return ReasonNotStarted
	case !safety.IsAtMostAfter(m.Head.Header.TimeUnixMillis, m.Now.GetUnixMillis(), m.GetTimeRule().GetMaxSpan()):
		return ReasonFutureTime
	case e.pacemaker.GetSkipCount() >= noQuorumSkipCount && m.Now.Monotonic > e.pacemaker.GetFirstSkipTime()+2*m.GetPeer(m.GetCoordinator(e.progress.Round)).RoundTrip:
		return ReasonNoQuorum
	case e.voter.TimeFailure != "":
		return e.voter.TimeFailure
	case e.voter.GetRefusal() != "":
		return e.voter.GetRefusal()
	case !m.GetPeer(m.GetCoordinator(e.progress.Round)).IsLinked():
		return ReasonCoordinatorDown
	default:
		return ReasonTimeout
	}
}

func (e *Engine) reportLeaderless() {
	if actions := &e.member.Actions; e.reportedAt != e.progress {
		e.reportedAt = e.progress
		actions.Leaderless = append(actions.Leaderless, local.LeaderlessRound{Round: e.progress.Round, Reason: e.findLeaderlessReason()})
	}
}
