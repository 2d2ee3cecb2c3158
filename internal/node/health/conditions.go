package health

import (
	"cmp"
	"time"

	"laketon.example/laketon/internal/api"
	"laketon.example/laketon/internal/consensus"
	"laketon.example/laketon/internal/freshness"
	"laketon.example/laketon/internal/pause"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/document"
)

// The reasons for the state recovering that lie outside the engine.
const (
	reasonVoteLogFull     consensus.Reason = "vote_log_full"
	reasonVoteLogSlow     consensus.Reason = "vote_log_slow"
	reasonClockOffset     consensus.Reason = "clock_offset"
	reasonHistoryDisputed consensus.Reason = "history_disputed"
)

// laggingBatchCount late batches in succession make a voting node report the state recovering.
const laggingBatchCount = 8

// Delivery describes how far the node's disk lets it serve and vote.
type Delivery struct {
	// Batch is the latest that clients may see.
	Batch uint64
	// IsBehind means that the batches of a catch-up await their sync, and IsStuck that one has waited too long.
	IsBehind, IsStuck bool
	// These are set while a failing or late sync of the archive keeps the node from voting.
	IsSyncFailing, IsSyncLate bool
}

// LoopState holds the conditions that the voting loop observes in each pass.
type LoopState struct {
	consensus.Status
	Delivery Delivery
	// IsIsolated means that a quorum could certify batches without this node and the members that answer it. It changes no answer.
	IsIsolated bool
}

// MayLackBatch reports whether the engine or the disk is catching up.
func (state *LoopState) MayLackBatch() bool {
	return state.IsCatchingUp || state.Delivery.IsBehind || state.Delivery.IsStuck
}

// Snapshot is the voting loop's report.
type Snapshot struct {
	LoopState
	PeerCount    int
	ClockOffset  time.Duration
	IsClockWrong bool
	// TakenAt is a monotonic time.
	TakenAt time.Duration
	// Pauses is a copy of the engine's detector, so it shows a pause before the engine has run again.
	Pauses pause.Detector
}

// conditions holds everything that a member's status depends on.
type conditions struct {
	Snapshot
	self              protocol.MemberID
	freshness         freshness.State
	lastTimelyBatch   uint64
	isPaused          bool
	hasCaughtUp       bool
	isHistoryDisputed bool

	isVoteLogFull, isVoteLogSlow                                    bool
	areSignerKeysMissing, isSignerClockWrong, hasSignerClockStepped bool
	hasUnstoredProof                                                bool
}

// findObstacle returns the first reason not to sign that takes precedence over the engine's state, or "".
func (c *conditions) findObstacle() consensus.Reason {
	switch {
	case c.State == consensus.StateHalted:
		return ""
	case c.isHistoryDisputed:
		return reasonHistoryDisputed
	case c.isPaused:
		return consensus.ReasonCatchingUp
	case c.Reason == consensus.ReasonNotMember, c.Reason == consensus.ReasonStandby, c.Reason == consensus.ReasonSignerUnreachable:
		return ""
	case c.areSignerKeysMissing:
		return consensus.ReasonKeysMissing
	case c.isVoteLogFull:
		return reasonVoteLogFull
	case c.isVoteLogSlow:
		return reasonVoteLogSlow
	case c.State == consensus.StateRecovering:
		return ""
	case c.Delivery.IsSyncFailing:
		return reasonVoteLogFull
	case c.Delivery.IsSyncLate:
		return reasonVoteLogSlow
	case c.Delivery.IsBehind || c.Delivery.IsStuck:
		return consensus.ReasonCatchingUp
	case c.IsClockWrong || c.isSignerClockWrong:
		return reasonClockOffset
	case c.hasSignerClockStepped:
		return consensus.ReasonClockStep
	}
	return ""
}

// canVote reports whether the member would sign a valid proposal. A lagging node would, although it reports the state recovering.
func (c *conditions) canVote() bool {
	return (c.State == consensus.StateVoting || c.State == consensus.StateStalled) && c.findObstacle() == ""
}

// computeStatus is the only source of what a member reports to clients, metrics and the log.
func (c *conditions) computeStatus() api.NodeStatus {
	state, reason := c.State, c.Reason
	status := api.NodeStatus{
		Member: c.self, Round: c.Round, Batch: min(c.Batch, c.Delivery.Batch), Coordinator: c.Coordinator,
		PeerCount: c.PeerCount, ClockOffsetMillis: c.ClockOffset.Milliseconds(), IsIsolated: c.IsIsolated,
		IsStale: c.freshness.IsStale, IsCatchingUp: c.MayLackBatch() || c.isPaused, MayLackDeliveredBatch: !c.hasCaughtUp,
		HasUnstoredProof: c.hasUnstoredProof,
		IsForked:         reason == consensus.ReasonFork || c.isHistoryDisputed, IsHistoryDisputed: c.isHistoryDisputed,
	}
	isOutsideRounds := state == consensus.StateHalted || reason == consensus.ReasonNotMember || reason == consensus.ReasonStandby
	hasUnservedBatch := c.Batch > c.freshness.Batch
	status.IsDetached = c.freshness.IsIdle && (isOutsideRounds || c.Delivery.IsStuck || c.IsAwaitingSet && !hasUnservedBatch)
	switch {
	case status.IsCurrent():
		status.LeaderlessReason = string(c.LeaderlessReason)
	// A node that receives old batches, or holds one that it has not delivered, knows that its round may be decided.
	case !c.freshness.IsIdle || status.IsDetached || hasUnservedBatch || reason == consensus.ReasonNotStarted:
	default:
		status.LeaderlessReason = string(cmp.Or(c.LeaderlessReason, consensus.ReasonNoQuorum))
	}
	if obstacle := c.findObstacle(); obstacle != "" {
		state, reason = consensus.StateRecovering, obstacle
	} else if state == consensus.StateVoting && status.IsStale && status.Batch >= c.lastTimelyBatch+laggingBatchCount {
		state, reason = consensus.StateRecovering, consensus.ReasonCatchingUp
	}
	status.State, status.Reason = document.State(state), string(reason)
	return status
}
