package consensus

import "laketon.example/laketon/protocol"

// State summarizes whether a member takes part in rounds.
type State string

// The states of a member.
const (
	StateVoting     State = "voting"
	StateRecovering State = "recovering"
	StateStalled    State = "stalled"
	StateHalted     State = "halted"
)

// Reason explains a state other than voting, or a leaderless round.
type Reason string

// Reasons for a leaderless round.
const (
	ReasonNoQuorum          Reason = "no_quorum"
	ReasonClockDisagreement Reason = "clock_disagreement"
	ReasonCoordinatorDown   Reason = "coordinator_down"
	ReasonInvalidProposal   Reason = "invalid_proposal"
	ReasonTimeout           Reason = "timeout"
)

// Reasons for recovering.
const (
	ReasonCatchingUp      Reason = "catching_up"
	ReasonAwaitingHorizon Reason = "awaiting_horizon"
	ReasonVoteLogLost     Reason = "vote_log_lost"
	ReasonNotMember       Reason = "not_a_member"
	ReasonKeysMissing     Reason = "keys_missing"
)

// Reasons for halting.
const (
	ReasonFork          Reason = "fork"
	ReasonSecondProcess Reason = "second_process"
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
	// LeaderlessReason is set while the current round has outlasted its slot.
	LeaderlessReason Reason
	// IsRoundActive is set while votes are being exchanged, except in a stall of more than activeRoundLimit periods.
	IsRoundActive bool
	// IsCoordinating is set while prepare or commit votes may be due at this member.
	IsCoordinating bool
}

const activeRoundLimit = 2

// GetStatus returns the state after the latest AdvanceState.
func (e *Engine) GetStatus() Status {
	isBehind := !e.recovery.hasQuorum || e.chain.isAwaitingSet
	status := Status{
		State:        StateVoting,
		SetNumber:    e.verifier.MemberSet.Number,
		Round:        e.round.number,
		Batch:        e.chain.head.header.Batch,
		Coordinator:  e.getCoordinator(e.round.number),
		IsCatchingUp: isBehind || e.isPendingRoundOpen(),
	}
	status.IsCoordinating = status.Coordinator == e.config.Self || e.fanOut.current != nil
	if e.batch.isSlotOpen || e.round.timers.isSkipDue {
		status.IsRoundActive = e.now.Monotonic < e.batch.slotStart+e.scalePeriod(activeRoundLimit)
	}
	if e.round.timers.isReported {
		status.LeaderlessReason = e.findLeaderlessReason()
	}
	switch {
	case e.haltReason != "":
		status.State, status.Reason = StateHalted, e.haltReason
	case e.hasLeft():
		status.State, status.Reason, status.IsCatchingUp = StateRecovering, ReasonNotMember, true
	case isBehind:
		status.State, status.Reason = StateRecovering, ReasonCatchingUp
	case e.selfIndex < 0:
		status.State, status.Reason = StateRecovering, e.getAbsenceReason()
	case e.recovery.horizon == nil && !e.isLogTrusted():
		status.State, status.Reason = StateRecovering, ReasonVoteLogLost
	case !e.recovery.isPast:
		status.State, status.Reason = StateRecovering, ReasonAwaitingHorizon
	case e.batch.isSlotOpen && e.now.Monotonic >= e.batch.slotStart+e.scalePeriod(1):
		status.State, status.Reason = StateStalled, e.findLeaderlessReason()
	case status.IsCatchingUp:
		status.State, status.Reason = StateRecovering, ReasonCatchingUp
	}
	return status
}

func (e *Engine) findLeaderlessReason() Reason {
	switch {
	case e.countLinkedMembers() < e.verifier.QuorumSize:
		return ReasonNoQuorum
	case e.batch.isClockDisagreement:
		return ReasonClockDisagreement
	case e.round.isProposalInvalid:
		return ReasonInvalidProposal
	case !e.isUp(e.peers.getPeer(e.getCoordinator(e.round.number))):
		return ReasonCoordinatorDown
	case e.round.timers.skipRetryCount >= 3:
		// Skip votes have reached maxSkipFanOut collectors, and none has a quorum.
		return ReasonNoQuorum
	default:
		return ReasonTimeout
	}
}

func (e *Engine) reportLeaderless() {
	if !e.round.timers.isReported {
		e.round.timers.isReported = true
		e.actions.Leaderless = append(e.actions.Leaderless, LeaderlessRound{Round: e.round.number, Reason: e.findLeaderlessReason()})
	}
}
